// Package sim implements platform.Env from a seed: a virtual clock, network and disks for any number of hosts in one
// goroutine. The same seed and the same calls give the same run.
package sim

import (
	"io"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"time"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/platform/timerqueue"
)

// World holds the virtual time, the hosts and the links between them.
type World struct {
	// Link describes every link. It may be changed at any time.
	Link Link
	// Mesh is nil in a flat network. See EnableMesh.
	Mesh *mesh.Mesh
	// CongestionChance is the probability that a call of IsCongested returns true although the path is not congested.
	CongestionChance float64
	// ReportsSaturation makes every link count as saturated in both directions, and delays no message.
	ReportsSaturation bool
	// Random is the source of all randomness in the run.
	Random *rand.Rand
	// Intercept, if set, sees each message when it is sent, and drops it by returning false. It must not start or
	// stop hosts directly; use After.
	Intercept func(packet Packet) bool

	now        time.Duration
	events     timerqueue.Queue
	hosts      map[string]*Host
	hostOrder  []*Host
	blocked    map[route]bool
	isolated   map[string]bool
	logHandler slog.Handler
	traffic    Traffic
	router     *mesh.Router
	addresses  addressBook
}

// NewWorld returns a world without hosts whose links take 20 ms and lose nothing.
func NewWorld(seed uint64) *World {
	return &World{
		Link:       Link{Delay: 20 * time.Millisecond},
		Random:     rand.New(rand.NewPCG(seed, 0)),
		hosts:      map[string]*Host{},
		blocked:    map[route]bool{},
		isolated:   map[string]bool{},
		addresses:  addressBook{entries: map[string]addressEntry{}, names: map[netip.AddrPort]string{}},
		logHandler: slog.DiscardHandler,
	}
}

// LogTo writes the logs of the hosts that start afterwards to output, with virtual timestamps.
func (w *World) LogTo(output io.Writer) { w.SetLogHandler(w.NewTextLogHandler(output)) }

// NewTextLogHandler returns a handler that writes to output with virtual timestamps.
func (w *World) NewTextLogHandler(output io.Writer) slog.Handler {
	return slog.NewTextHandler(output, &slog.HandlerOptions{
		Level: slog.LevelDebug,
		ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
			if attribute.Key == slog.TimeKey {
				return slog.Duration(slog.TimeKey, w.now.Round(time.Millisecond))
			}
			return attribute
		},
	})
}

// SetLogHandler sends the logs of the hosts that start afterwards to handler, with the attribute "host".
func (w *World) SetLogHandler(handler slog.Handler) { w.logHandler = handler }

// Now returns the virtual time.
func (w *World) Now() time.Duration { return w.now }

// After runs callback after delay, outside any host.
func (w *World) After(delay time.Duration, callback func()) platform.Timer {
	return w.events.Add(w.now+max(0, delay), callback)
}

// RunFor advances the virtual time by duration.
func (w *World) RunFor(duration time.Duration) {
	w.RunUntil(duration, func() bool { return false })
}

// RunUntil runs events until condition holds, and reports whether it did so within timeout.
func (w *World) RunUntil(timeout time.Duration, condition func() bool) bool {
	end := w.now + timeout
	for !condition() {
		deadline, found := w.events.NextDeadline()
		if !found || deadline > end {
			w.now = end
			return false
		}
		w.now = deadline
		w.events.RunNext()
	}
	return true
}

// Host returns the named host, or nil.
func (w *World) Host(name string) *Host { return w.hosts[name] }

// Hosts returns the hosts in the order in which they were added.
func (w *World) Hosts() []*Host { return w.hostOrder }

// DrawDuration returns a uniformly distributed duration in [0, limit].
func (w *World) DrawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.Random.Int64N(int64(limit) + 1))
}

// DrawChance returns true with the given probability.
func (w *World) DrawChance(probability float64) bool {
	return probability > 0 && w.Random.Float64() < probability
}
