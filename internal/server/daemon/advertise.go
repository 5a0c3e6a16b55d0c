package daemon

import (
	"cmp"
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
// A link-local address counts only if there is no other IPv4 address.
// A restart within the process keeps the choice of the previous incarnation.
func (c *Config) findOnlyInterfaceAddress() (string, error) {
	assigned, err := c.System.listAddresses()
	if err != nil {
		return "", err
	}
	if len(assigned) == 0 {
		if index := slices.IndexFunc(c.Join, isLinkLocalIPv6); index >= 0 {
			return "", fmt.Errorf("set --advertise to the HOST:PORT at which other nodes reach this one; it has no address but link-local "+
				"IPv6 ones like the join address %s, whose interface name may differ between machines", c.Join[index])
		}
		return netip.IPv4Unspecified().String(), nil
	}
	isRoutable := func(address interfaceAddress) bool { return !address.ip.IsLinkLocalUnicast() }
	hasRoutableIPv4 := slices.ContainsFunc(assigned, func(address interfaceAddress) bool { return address.ip.Is4() && isRoutable(address) })
	var candidates []string
	for _, address := range assigned {
		if address.ip.Is4() && isRoutable(address) == hasRoutableIPv4 {
			candidates = append(candidates, address.ip.String())
		}
	}
	// Interfaces that wait for a lease have link-local addresses, and the route to a join address corrects the choice.
	if len(candidates) == 0 || len(candidates) > 1 && (hasRoutableIPv4 || len(c.Join) == 0) {
		if host, _, err := net.SplitHostPort(c.previousAdvertise); err == nil {
			return host, nil
		}
		return "", fmt.Errorf("set --advertise to the HOST:PORT at which other nodes reach this one; its IPv4 addresses are %v", candidates)
	}
	return candidates[0], nil
}

func isLinkLocalIPv6(address string) bool {
	parsed, err := netip.ParseAddrPort(address)
	return err == nil && parsed.Addr().Is6() && parsed.Addr().IsLinkLocalUnicast()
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
	node.isLinkLocalChosen = !d.config.isAdvertiseDerived && node.isLinkLocal()
	api.isLinkLocalChosen = !d.config.isAdvertiseAPIDerived && api.isLinkLocal()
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

// findRouteSource returns the local address of the route to a join address, or the zero Addr. It prefers IPv4, and sends no packet.
func (d *Daemon) findRouteSource() netip.Addr {
	for _, network := range []string{"udp4", "udp6"} {
		for _, address := range d.config.Join {
			if conn, err := net.DialTimeout(network, address, addressPollInterval/time.Duration(len(d.config.Join))); err == nil {
				_ = conn.Close()
				return udpbatch.ConvertAddress(conn.LocalAddr()).Addr()
			}
		}
	}
	return netip.Addr{}
}

// interfaceAddress is a global unicast or link-local IPv4 address of this machine.
type interfaceAddress struct {
	interfaceName string
	ip            netip.Addr
}

func canAdvertise(ip netip.Addr) bool {
	return ip.IsGlobalUnicast() || ip.Is4() && ip.IsLinkLocalUnicast()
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
			if prefix, err := netip.ParsePrefix(address.String()); err == nil && canAdvertise(prefix.Addr()) {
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
	// isLinkLocalChosen means that the operator has set a link-local address, which then yields to no routable one.
	isLinkLocalChosen bool
	// findRouteSource, if not nil, chooses among several networks. It is set unless the operator has chosen.
	findRouteSource func() netip.Addr
}

func newAddressTracker(advertised string, bound net.Addr) *addressTracker {
	_, err := netip.ParseAddrPort(advertised)
	return &addressTracker{address: advertised, canChange: err == nil && udpbatch.ConvertAddress(bound).Addr().IsUnspecified()}
}

func (t *addressTracker) isLinkLocal() bool {
	parsed, _ := netip.ParseAddrPort(t.address) // A host name gives the zero address.
	return parsed.Addr().IsLinkLocalUnicast()
}

// update replaces an address that is no longer assigned by one of the same interface and IP version, if there is one.
// Any interface may replace the unspecified address. A link-local address yields to a lease, unless it has the route.
func (t *addressTracker) update(assigned []interfaceAddress) (hasChanged bool) {
	if !t.canChange {
		return false
	}
	current := netip.MustParseAddrPort(t.address)
	chosen, found := t.chooseAddress(assigned, current.Addr())
	if !found {
		return false
	}
	if t.interfaceName = chosen.interfaceName; chosen.ip == current.Addr() {
		return false
	}
	t.address = netip.AddrPortFrom(chosen.ip, current.Port()).String()
	return true
}

func (t *addressTracker) chooseAddress(assigned []interfaceAddress, current netip.Addr) (interfaceAddress, bool) {
	findAddress := func(matches func(interfaceAddress) bool) (interfaceAddress, bool) {
		if index := slices.IndexFunc(assigned, matches); index >= 0 {
			return assigned[index], true
		}
		return interfaceAddress{}, false
	}
	kept, isKept := findAddress(func(a interfaceAddress) bool { return a.ip == current })
	// Most machines have IPv6 addresses beside their IPv4 one. They need no lookup of a route while that is assigned.
	_, hasAlternative := findAddress(func(a interfaceAddress) bool { return a.ip != current && (a.ip.Is4() || !isKept) })
	if t.findRouteSource != nil && hasAlternative {
		source := t.findRouteSource()
		if routed, found := findAddress(func(a interfaceAddress) bool { return a.ip == source }); found {
			return routed, true
		}
	}
	if isKept && (t.isLinkLocalChosen || !current.IsLinkLocalUnicast()) {
		return kept, true
	}
	acceptsAnyInterface := current.IsUnspecified() || t.findRouteSource != nil && current.IsLinkLocalUnicast()
	isCandidate := func(a interfaceAddress) bool {
		return (acceptsAnyInterface || a.interfaceName == cmp.Or(kept.interfaceName, t.interfaceName)) && a.ip.Is4() == current.Is4()
	}
	if leased, found := findAddress(func(a interfaceAddress) bool { return isCandidate(a) && !a.ip.IsLinkLocalUnicast() }); found || isKept {
		return cmp.Or(leased, kept), true
	}
	return findAddress(isCandidate)
}
