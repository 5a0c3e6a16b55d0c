// Package nodeproc runs one node of the testbed as a child process: the production daemon, with its sockets, file
// system and wall clock wrapped. Process is the parent's end, and RunChild is the child's.
package nodeproc

import (
	"net/netip"
	"time"

	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/faultfs"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

// Subcommand is the argument with which the executable must call RunChild.
const Subcommand = "node"

// The child reads a Config and then commands from standard input, and confirms each with one byte.
const (
	confirmationDescriptor = 3
	ringDescriptor         = 4
	meshDescriptor         = 5
)

// realisticCoreCount is the number of cores of a typical field computer.
const realisticCoreCount = 4

// Config describes one run of a node.
type Config struct {
	DataDirectory, RollbackDirectory, CredentialsPath string
	Address, APIAddress                               netip.AddrPort
	JoinAddresses                                     []string
	Zone, Class                                       string
	DiskLimit                                         int64
	// Mesh is nil in a flat network.
	Mesh *mesh.Config
	// Seed determines the fades, the packet losses and the effect of a power loss.
	Seed       uint64
	Conditions Conditions
	// ProfilePathPrefix, unless empty, is where CPU and heap profiles of the measured period are written.
	ProfilePathPrefix string
	HasDebugLog       bool
	// HasRealisticRuntime makes the daemon find realisticCoreCount processors and no operator's GOMAXPROCS, so that it
	// chooses its settings as on a real node. It also sets faultfs.Config.WaitsInKernel.
	HasRealisticRuntime bool
}

// Conditions are everything that the testbed changes while a node runs.
type Conditions struct {
	Radio                           radio.Conditions
	IsDisconnected                  bool
	BlockedInbound, BlockedOutbound []netip.AddrPort
	Disk                            faultfs.Conditions
	ClockOffset                     time.Duration
	IsPaused                        bool
	// CPULimit, unless 0, is the CPU time that the node may use, in seconds per second.
	CPULimit float64
	// IsMeasured is copied to the node's history.Usage records.
	IsMeasured bool
}

// StopMode says how a node ends.
type StopMode int

// The modes of Process.Stop.
const (
	// StopPowerLoss is silent, and discards or tears unsynced writes.
	StopPowerLoss StopMode = iota + 1
	// StopKill is silent, and keeps unsynced writes.
	StopKill
	// StopShutdown is the orderly end of a drained node.
	StopShutdown
)

// command either stops the node or replaces its Conditions.
type command struct {
	Stop       StopMode
	Conditions Conditions
}
