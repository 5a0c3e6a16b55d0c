package daemon

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"furrow.example/furrow/internal/network/udpbatch"
)

const addressPollInterval = time.Second

// deriveAdvertisedAddresses fills in the advertised addresses that are not set, from the addresses of the sockets.
func (c *Config) deriveAdvertisedAddresses(nodeAddress, apiAddress net.Addr) (err error) {
	c.isAdvertiseDerived, c.isAdvertiseAPIDerived = c.Advertise == "", c.Advertise == "" && c.AdvertiseAPI == ""
	if c.Advertise == "" {
		if c.Advertise, err = replaceWildcard(nodeAddress, c.findOnlyInterfaceAddress); err != nil {
			return err
		}
	}
	if c.AdvertiseAPI == "" {
		c.AdvertiseAPI, err = replaceWildcard(apiAddress, func() (string, error) {
			host, _, err := net.SplitHostPort(c.Advertise)
			return host, err
		})
	}
	return err
}

func replaceWildcard(bound net.Addr, getHost func() (string, error)) (string, error) {
	address, err := net.ResolveUDPAddr("udp", bound.String())
	if err != nil || !address.IP.IsUnspecified() {
		return bound.String(), err
	}
	host, err := getHost()
	return net.JoinHostPort(host, strconv.Itoa(address.Port)), err
}

// findOnlyInterfaceAddress refuses to choose among several networks, because only one of them may be the mesh. A machine
// without any address, such as a drone that starts out of range, gets the unspecified one until it has a lease.
// A restart within the process keeps the choice of the previous incarnation.
func (c *Config) findOnlyInterfaceAddress() (string, error) {
	assigned, err := c.System.listAddresses()
	if err != nil {
		return "", err
	}
	if len(assigned) == 0 {
		return netip.IPv4Unspecified().String(), nil
	}
	var candidates []string
	for _, address := range assigned {
		if address.ip.Is4() {
			candidates = append(candidates, address.ip.String())
		}
	}
	if len(candidates) != 1 {
		if host, _, err := net.SplitHostPort(c.previousAdvertise); err == nil {
			return host, nil
		}
		return "", fmt.Errorf("set --advertise to the HOST:PORT at which other nodes reach this one; its IPv4 addresses are %v", candidates)
	}
	return candidates[0], nil
}

// followAddresses advertises the addresses that replace the initial ones, as after a new DHCP lease, until ctx ends.
// It returns the last address of the node.
func (d *Daemon) followAddresses(ctx context.Context) string {
	node := newAddressTracker(d.config.Advertise, d.sockets.node.LocalAddr())
	api := newAddressTracker(d.config.AdvertiseAPI, d.sockets.apiUDP.LocalAddr())
	if d.config.isAdvertiseDerived {
		node.findRouteSource = d.findRouteSource
	}
	if d.config.isAdvertiseAPIDerived {
		api.findRouteSource = d.findRouteSource
	}
	for node.canChange || api.canChange {
		if assigned, err := d.config.System.listAddresses(); err != nil {
			d.config.Logger.Debug("cannot list the network interfaces", "error", err)
		} else if hasNodeChanged, hasAPIChanged := node.update(assigned), api.update(assigned); hasNodeChanged || hasAPIChanged {
			address, apiAddress := node.address, api.address
			d.config.Logger.Info("address changed", "address", address, "api", apiAddress)
			d.Loop.Post(func() { d.Node.Control.SetAddresses(address, apiAddress) })
		}
		select {
		case <-ctx.Done():
			return node.address
		case <-time.After(addressPollInterval):
		}
	}
	return node.address
}

// findRouteSource returns the local address of the route to a join address, or the zero Addr. It sends that no packet.
func (d *Daemon) findRouteSource() netip.Addr {
	for _, address := range d.config.Join {
		if conn, err := net.DialTimeout("udp4", address, addressPollInterval/time.Duration(len(d.config.Join))); err == nil {
			_ = conn.Close()
			return udpbatch.ConvertAddress(conn.LocalAddr()).Addr()
		}
	}
	return netip.Addr{}
}

// interfaceAddress is a global unicast address of this machine.
type interfaceAddress struct {
	interfaceName string
	ip            netip.Addr
}

func listInterfaceAddresses() (assigned []interfaceAddress, err error) {
	interfaces, err := net.Interfaces()
	if err != nil {
		return nil, err
	}
	for _, device := range interfaces {
		addresses, err := device.Addrs()
		if err != nil {
			return nil, err
		}
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && prefix.Addr().IsGlobalUnicast() {
				assigned = append(assigned, interfaceAddress{device.Name, prefix.Addr()})
			}
		}
	}
	return assigned, nil
}

// addressTracker keeps an advertised address on the interface that had it. A host name, an address of another machine
// such as a NAT router, and the address of a socket that is bound to one IP address never change.
type addressTracker struct {
	address       string
	interfaceName string
	canChange     bool
	// findRouteSource, if not nil, chooses among several networks. It is set unless the operator has chosen.
	findRouteSource func() netip.Addr
}

func newAddressTracker(advertised string, bound net.Addr) *addressTracker {
	_, err := netip.ParseAddrPort(advertised)
	return &addressTracker{address: advertised, canChange: err == nil && udpbatch.ConvertAddress(bound).Addr().IsUnspecified()}
}

// update replaces an address that is no longer assigned by one of the same interface and IP version, if there is one.
// Any interface may replace the unspecified address.
func (t *addressTracker) update(assigned []interfaceAddress) (hasChanged bool) {
	if !t.canChange {
		return false
	}
	current := netip.MustParseAddrPort(t.address)
	if t.findRouteSource != nil && slices.ContainsFunc(assigned, func(a interfaceAddress) bool { return a.ip.Is4() && a.ip != current.Addr() }) {
		source := t.findRouteSource()
		if index := slices.IndexFunc(assigned, func(a interfaceAddress) bool { return a.ip == source }); index >= 0 && source != current.Addr() {
			t.address, t.interfaceName = netip.AddrPortFrom(source, current.Port()).String(), assigned[index].interfaceName
			return true
		}
	}
	if index := slices.IndexFunc(assigned, func(a interfaceAddress) bool { return a.ip == current.Addr() }); index >= 0 {
		t.interfaceName = assigned[index].interfaceName
		return false
	}
	for _, candidate := range assigned {
		if (candidate.interfaceName == t.interfaceName || current.Addr().IsUnspecified()) && candidate.ip.Is4() == current.Addr().Is4() {
			t.address = netip.AddrPortFrom(candidate.ip, current.Port()).String()
			return true
		}
	}
	return false
}
