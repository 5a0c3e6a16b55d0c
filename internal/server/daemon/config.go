package daemon

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"time"
	"unicode/utf8"

	"furrow.example/furrow/internal/platform/vfs"
	"furrow.example/furrow/internal/platform/wal"
	"furrow.example/furrow/task"
)

// The defaults of Config.
const (
	DefaultListen    = ":7400"
	DefaultAPI       = ":7401"
	DefaultDiskLimit = int64(2 << 30)
)

// Config describes one node.
type Config struct {
	// DataDirectory holds everything that the node stores. It is created if it is missing.
	DataDirectory string
	// CredentialsPath is the file that "furrow node enroll" wrote.
	CredentialsPath string
	// Listen is the UDP address for other nodes, and Advertise the address under which they reach it.
	Listen, Advertise string
	// API is the TCP and UDP address for clients, and AdvertiseAPI the address under which they reach it.
	API, AdvertiseAPI string
	// These mean that the address is that of the only network at the start.
	isAdvertiseDerived, isAdvertiseAPIDerived bool
	// previousAdvertise is the last address of the node before a restart within the process, or "".
	previousAdvertise string
	// lastStore holds the WAL files open between two incarnations, so that no deletion can free them.
	lastStore *wal.Store
	// Join lists the advertised addresses of any nodes of the cluster.
	Join []string
	// Zone names the nodes that tend to fail together.
	Zone string
	// Labels are matched against the constraints of stages.
	Labels map[string]string
	// DiskLimit bounds the size of DataDirectory, in bytes.
	DiskLimit int64
	// SpoolLimit is the part of DiskLimit that spooled messages may take: by default a quarter, and at most half.
	SpoolLimit int64
	// Version is the version of the binary, which the node reports to the cluster.
	Version string
	// Handlers are the Go tasks that this node can run.
	Handlers task.Registry
	Logger   *slog.Logger
	System   System
}

// System is the node's access to the operating system. Zero fields select the real one; the testbed wraps them to
// inject faults.
type System struct {
	ListenPacket func(address string) (net.PacketConn, error)
	FS           vfs.FS
	WallTime     func() time.Time
	// OnStart runs once, when all parts of the node are running.
	OnStart func(*Daemon)

	listAddresses func() ([]interfaceAddress, error)
}

func (c *Config) applyDefaults() error {
	if c.DataDirectory == "" || c.CredentialsPath == "" {
		return errors.New("a node needs a data directory and a credentials file")
	}
	if !utf8.ValidString(fmt.Sprintln(c.Zone, c.Labels, c.Advertise, c.AdvertiseAPI)) {
		return fmt.Errorf("zone %q, labels %q and advertised addresses %q must be valid UTF-8", c.Zone, c.Labels, []string{c.Advertise, c.AdvertiseAPI})
	}
	c.Listen = cmp.Or(c.Listen, DefaultListen)
	c.API = cmp.Or(c.API, DefaultAPI)
	c.DiskLimit = cmp.Or(c.DiskLimit, DefaultDiskLimit)
	if c.SpoolLimit = cmp.Or(c.SpoolLimit, c.DiskLimit/4); c.SpoolLimit > c.DiskLimit/2 {
		return fmt.Errorf("spool limit of %d bytes exceeds half of the disk limit of %d bytes", c.SpoolLimit, c.DiskLimit)
	}
	c.Logger = cmp.Or(c.Logger, slog.Default())
	if c.System.ListenPacket == nil {
		c.System.ListenPacket = func(address string) (net.PacketConn, error) { return net.ListenPacket("udp", address) }
	}
	if c.System.FS == nil {
		c.System.FS = vfs.OS{}
	}
	if c.System.listAddresses == nil {
		c.System.listAddresses = listInterfaceAddresses
	}
	if c.System.WallTime == nil {
		c.System.WallTime = time.Now
	}
	for _, address := range append([]string{c.Advertise, c.AdvertiseAPI}, c.Join...) {
		if _, _, err := net.SplitHostPort(address); address != "" && err != nil {
			return fmt.Errorf("expected HOST:PORT: %w", err)
		}
	}
	return errors.Join(checkAdvertisedAddress(c.Advertise), checkAdvertisedAddress(c.AdvertiseAPI))
}

// checkAdvertisedAddress refuses an address that leads no other machine to this one. It accepts "".
func checkAdvertisedAddress(address string) error {
	host, port, _ := net.SplitHostPort(address)
	ip := net.ParseIP(host)
	if address != "" && (host == "" || port == "" || port == "0" || ip.IsMulticast() || ip.Equal(net.IPv4bcast) || ip.Equal(net.IPv6unspecified)) {
		return fmt.Errorf("advertised address %q must have the host name or unicast address of this machine, and a port", address)
	}
	return nil
}
