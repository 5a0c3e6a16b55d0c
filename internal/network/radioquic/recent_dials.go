package radioquic

import (
	"maps"
	"net"
	"net/netip"
	"sync"
	"time"

	"furrow.example/furrow/internal/network/udpbatch"
)

// dialMemory outlasts a failed dial and the backoff after it.
const dialMemory = 10 * time.Second

// recentDials holds the addresses that an endpoint has dialed within dialMemory. The zero value is empty.
type recentDials struct {
	mutex       sync.Mutex
	dialTimes   map[netip.AddrPort]time.Time
	cleanupTime time.Time
}

func (d *recentDials) add(address net.Addr) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	now := time.Now()
	if d.dialTimes == nil {
		d.dialTimes = map[netip.AddrPort]time.Time{}
	}
	if now.Sub(d.cleanupTime) >= dialMemory {
		maps.DeleteFunc(d.dialTimes, func(_ netip.AddrPort, dialTime time.Time) bool { return now.Sub(dialTime) >= dialMemory })
		d.cleanupTime = now
	}
	d.dialTimes[udpbatch.ConvertAddress(address)] = now
}

func (d *recentDials) contains(address net.Addr) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return time.Since(d.dialTimes[udpbatch.ConvertAddress(address)]) < dialMemory
}
