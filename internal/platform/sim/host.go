package sim

import (
	"log/slog"
	"math/rand/v2"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// wallTimeOrigin is the calendar time at which every world starts.
var wallTimeOrigin = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// Host is a machine with one disk that runs at most one process. Its address is its name.
type Host struct {
	// Name is the node name.
	Name string
	// DiskCapacity is the CapacityBytes that the store reports.
	DiskCapacity int64
	// DiskReadBytes and DiskWrittenBytes count the values that the host has read and written.
	DiskReadBytes, DiskWrittenBytes int64
	// UplinkBytes and DownlinkBytes count the packets of Link.HasTransport that have entered each queue of the host's link.
	UplinkBytes, DownlinkBytes int64
	// SyncCount counts the fsyncs that had something to write.
	SyncCount int
	// HasDiskFault is set once the disk has been wiped, rolled back or damaged.
	HasDiskFault bool
	// SyncDelay is the duration of one fsync.
	SyncDelay time.Duration
	// MessageTime is the CPU time of sending or receiving one message, and KibibyteTime is added for each KiB of it. All events
	// of the host wait meanwhile, its timers too.
	MessageTime, KibibyteTime time.Duration
	// CPULimit, if not zero, is the CPU time that the host has per second, in seconds. Otherwise it has one core.
	CPULimit float64
	// Link degrades the host's link. It may be changed at any time.
	Link HostLink
	// ReportedBacklog is the least Uplink.Backlog of an ideal link. It makes the node count as behind, and delays no message.
	ReportedBacklog time.Duration
	// Cell locates the host in World.Mesh. It may be changed at any time.
	Cell int
	// WallTimeOffset is the error of the host's calendar time.
	WallTimeOffset time.Duration
	// ClockRate is the speed of the monotonic clock relative to virtual time. It is read at Start.
	ClockRate float64

	world   *World
	boot    func(platform.Env)
	disk    DiskImage
	process *process
	radio   radio
	cpuTime time.Duration
	// nameHash selects the route to the host among equally short ones.
	nameHash uint64
}

// AddHost adds a stopped host with an empty disk. boot builds the host's state machines at each Start.
func (w *World) AddHost(name string, boot func(env platform.Env)) *Host {
	host := w.AddClientHost(name, boot)
	w.hostOrder = append(w.hostOrder, host)
	return host
}

// AddClientHost is AddHost for a machine that is no node, and that Hosts does not list.
func (w *World) AddClientHost(name string, boot func(env platform.Env)) *Host {
	host := &Host{Name: name, DiskCapacity: 1 << 30, SyncDelay: 10 * time.Millisecond, ClockRate: 1, world: w, boot: boot}
	host.nameHash = xxhash.Sum64String(name)
	host.WipeDisk()
	host.HasDiskFault = false
	w.hosts[name] = host
	return host
}

// Start starts a process with a new incarnation, unless one is running.
func (h *Host) Start() {
	if h.IsRunning() {
		return
	}
	random := h.world.Random
	started := &process{host: h, clockRate: h.ClockRate}
	started.processor.host = h
	started.store = newStore(started)
	started.network = newNetwork(started)
	started.env = platform.Env{
		Self:    ident.Member{Name: h.Name, Disk: h.disk.id, Incarnation: random.Uint64()},
		Clock:   started,
		Network: started.network,
		Store:   started.store,
		Budget:  platform.NewBudget(started, started.network),
		Random:  rand.New(rand.NewPCG(random.Uint64(), 0)),
		Logger:  slog.New(h.world.logHandler).With("host", h.Name),
	}
	h.process = started
	h.boot(started.env)
}

// Crash cuts the power: the process ends, and the disk keeps a random prefix of the unsynced writes.
func (h *Host) Crash() {
	if h.IsRunning() {
		h.process.hasEnded = true
		h.process.store.persist(h.world.Random.IntN(len(h.process.store.unsynced) + 1))
	}
}

// Pause holds back the process's timers, messages and fsync completions until Resume.
func (h *Host) Pause() {
	if h.IsRunning() {
		h.process.isPaused = true
	}
}

// Resume continues a paused process.
func (h *Host) Resume() {
	if h.IsPaused() {
		h.process.isPaused = false
		h.process.scheduleHeldEvents()
	}
}

// IsRunning reports whether the host has a process, paused or not.
func (h *Host) IsRunning() bool { return h.process != nil && !h.process.hasEnded }

// IsPaused reports whether the host has a paused process.
func (h *Host) IsPaused() bool { return h.IsRunning() && h.process.isPaused }

// CPUTime returns the CPU time that all processes of the host have used.
func (h *Host) CPUTime() time.Duration { return h.cpuTime }

// Env returns the environment of the latest process.
func (h *Host) Env() platform.Env { return h.process.env }
