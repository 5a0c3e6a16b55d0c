package udpbatch

import (
	"net"
	"net/netip"
	"strconv"
)

// zoneCache maps the zones of link-local addresses to the indexes of their interfaces. Package net does not export its own.
type zoneCache map[string]int

// findIndex accepts the name or the index of an interface. It returns 0 for an unknown name.
func (c zoneCache) findIndex(zone string) int {
	if c[zone] == 0 {
		if device, err := net.InterfaceByName(zone); err == nil {
			c[zone] = device.Index
		} else {
			index, _ := strconv.Atoi(zone)
			return index
		}
	}
	return c[zone]
}

// decodeAddress is SocketAddress.Decode with the zone.
func (c zoneCache) decodeAddress(encoded *SocketAddress) netip.AddrPort {
	address := encoded.Decode()
	if index := encoded.getInterfaceIndex(); index != 0 {
		return netip.AddrPortFrom(address.Addr().WithZone(c.findZone(index)), address.Port())
	}
	return address
}

// findZone returns the name of an interface, or "" if it has been removed.
func (c zoneCache) findZone(interfaceIndex int) string {
	for zone, index := range c {
		if index == interfaceIndex {
			return zone
		}
	}
	device, err := net.InterfaceByIndex(interfaceIndex)
	if err != nil {
		return ""
	}
	c[device.Name] = interfaceIndex
	return device.Name
}
