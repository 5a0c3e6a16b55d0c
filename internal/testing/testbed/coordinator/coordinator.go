// Package coordinator runs a scenario. It tells the workers which nodes and clients to run and which faults to inject,
// and feeds their records to the checker and to the measurements.
//
// One event loop owns all state. Calls to workers and to the cluster run on other goroutines, and post their results
// to the loop. The steps of the run, in run.go, wait on the caller's goroutine.
package coordinator

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/measure"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/worker"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// Options are the settings of a run that are not part of the scenario.
type Options struct {
	// Seed and Duration, if not nil, replace those of the scenario.
	Seed     *uint64
	Duration *time.Duration
	// LoadFactor multiplies all input rates.
	LoadFactor float64
	// MaxOvertime bounds the wait for the messages that have missed the delivery deadline.
	MaxOvertime time.Duration

	// Listener accepts RemoteWorkerCount workers. If that is 0, one worker runs in this process, with LocalWorker.
	Listener          net.Listener
	RemoteWorkerCount int
	LocalWorker       worker.Config

	Storage           worker.Storage
	ProfiledNodeCount int
	ReducesWakeups    bool
	HasDebugLog       bool
	// HasRealisticRuntime is passed to nodeproc.Config.
	HasRealisticRuntime bool
	// KeepsFiles keeps the logs of a run without violations too.
	KeepsFiles bool
	// Progress receives a line for each step of the run.
	Progress io.Writer
}

// session is what all parts of the coordinator share.
type session struct {
	options  Options
	scenario *scenario.Scenario
	plan     *workload.Plan
	// ctx ends when the run does, or when abort reports a failure of the testbed itself.
	ctx   context.Context
	abort context.CancelCauseFunc
	loop  *eventloop.Loop
	// origin is the start of the run. It has no monotonic reading, because records carry calendar time.
	origin   time.Time
	machines []*machine
	merger   *history.Merger
	// tasks is updated as records arrive, ahead of the ordered history, so that faults act on recent placements.
	tasks *measure.TaskTable
	notes []string
	// mesh is nil in a flat network. It is the coordinator's own copy, so the operator's few requests have the delays
	// and faults of their routes, but do not wait in the queues of the others.
	mesh *radio.Mesh
}

// Run runs the scenario whose file has the content source. An error means that the run could not be completed; the
// report then covers the part that ran. Broken promises are in the report.
func Run(ctx context.Context, source []byte, options Options) (*report.Report, error) {
	parsed, err := scenario.Parse(source)
	if err != nil {
		return nil, err
	}
	s := &session{options: options, scenario: parsed, loop: eventloop.New(time.Now), origin: time.Now().Round(0), notes: []string{}}
	s.applyOverrides()
	s.plan = workload.NewPlan(parsed.Pipelines, parsed.Seed)
	if config := parsed.BuildMeshConfig(); config != nil {
		s.mesh = radio.NewMesh(*config)
	}
	s.tasks = measure.NewTaskTable(s.plan)
	s.ctx, s.abort = context.WithCancelCause(ctx)
	defer s.abort(nil)

	result := &report.Report{Scenario: parsed.Name, Seed: parsed.Seed, LoadFactor: options.LoadFactor, Notes: s.notes}
	if err = s.connectMachines(source); err == nil {
		err = s.runScenario(result)
	}
	if cause := context.Cause(s.ctx); err != nil && cause != nil {
		err = cause
	}
	if s.abort(nil); err != nil {
		result.Error = err.Error()
	}
	keepsFiles := err != nil || len(result.Violations) > 0 || options.KeepsFiles || options.ProfiledNodeCount > 0
	return result, errors.Join(err, s.shutDownMachines(keepsFiles))
}

func (s *session) applyOverrides() {
	if seed := s.options.Seed; seed != nil && *seed != s.scenario.Seed {
		s.addNote("the seed is %d instead of the scenario's %d", *seed, s.scenario.Seed)
		s.scenario.Seed = *seed
	}
	if duration := s.options.Duration; duration != nil && *duration != s.scenario.Duration {
		s.addNote("the duration is %v instead of the scenario's %v; later faults are left out", *duration, s.scenario.Duration)
		s.scenario.Duration = *duration
	}
	if s.scenario.ScaleLoad(s.options.LoadFactor); s.options.LoadFactor != 1 {
		s.addNote("all input rates are multiplied by %v", s.options.LoadFactor)
	}
	if s.options.ReducesWakeups {
		s.addNote("nodes were pinned to cores, with a timer slack")
	}
	if s.options.HasRealisticRuntime {
		s.addNote("nodes had the runtime of a machine with four cores, and their file calls waited in the kernel")
	}
	if s.options.ProfiledNodeCount > 0 {
		s.addNote("%d nodes were profiled, which raises their RSS and CPU time", s.options.ProfiledNodeCount)
	}
}

func (s *session) now() time.Duration { return time.Since(s.origin) }

// recordEvent adds an event of the coordinator to the history.
func (s *session) recordEvent(at time.Duration, node string, event any) {
	s.merger.Add(checker.Record{Time: at, Node: node, Event: event})
}

func (s *session) addNote(format string, arguments ...any) {
	s.notes = append(s.notes, fmt.Sprintf(format, arguments...))
}

func (s *session) printProgress(format string, arguments ...any) {
	fmt.Fprintf(s.options.Progress, "%7.1fs  %s\n", s.now().Seconds(), fmt.Sprintf(format, arguments...))
}

// newRandom returns a generator that depends only on the scenario's seed and on purpose, so that one random choice
// does not shift all later ones.
func (s *session) newRandom(purpose ...any) *rand.Rand {
	return rand.New(rand.NewPCG(s.scenario.Seed, xxhash.Sum64String(fmt.Sprintln(s.scenario.Seed, purpose))))
}

// drawSubset returns count random elements of candidates, or all of them if there are fewer.
func drawSubset[T any](random *rand.Rand, candidates []T, count int) []T {
	var subset []T
	for _, index := range random.Perm(len(candidates))[:min(count, len(candidates))] {
		subset = append(subset, candidates[index])
	}
	return subset
}
