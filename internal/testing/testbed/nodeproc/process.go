package nodeproc

import (
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"sync/atomic"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/testing/testbed/faultfs"
	"furrow.example/furrow/internal/testing/testbed/history"
)

// commandTimeout bounds the wait for a child, which handles commands on a goroutine of their own.
const commandTimeout = 30 * time.Second

// Options describe how the host runs a node.
type Options struct {
	// Executable calls RunChild when its argument is Subcommand.
	Executable string
	// LogPath is the file to which the node's log is appended.
	LogPath string
	// MeshFile holds the state of Config.Mesh.
	MeshFile *os.File
	// IsSingleThreaded sets GOMAXPROCS=1, unless Config.HasRealisticRuntime is set.
	IsSingleThreaded bool
	// HasLowPriority lets the parent run first, on Linux. The parent stands in for hundreds of client devices, and
	// would otherwise get no larger share of the CPU than a few nodes.
	HasLowPriority bool
	// ReducesWakeups pins the node to the core with index CoreIndex modulo the core count, and sets a timer slack.
	ReducesWakeups bool
	CoreIndex      int
}

// Process is a running node. CollectRecords and Kill may be called at any time; other calls must not overlap.
type Process struct {
	child          *exec.Cmd
	commands       *gob.Encoder
	confirmations  *os.File
	ring           *history.Ring
	records        *history.Buffer
	suspender      suspender
	isPaused       bool
	isStopExpected atomic.Bool
	exited         chan struct{}
}

// Start starts a node, which ends at the latest with this process. All of its records go to records, followed by
// checker.Exited.
func Start(config Config, options Options, records *history.Buffer) (*Process, error) {
	log, err := os.OpenFile(options.LogPath, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return nil, err
	}
	defer log.Close()
	ringFile, err := history.CreateRingFile()
	if err != nil {
		return nil, err
	}
	defer ringFile.Close()
	confirmations, childConfirmations, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer childConfirmations.Close()

	child := exec.Command(options.Executable, Subcommand)
	child.Stdout, child.Stderr, child.ExtraFiles = log, log, []*os.File{childConfirmations, ringFile, options.MeshFile}
	if config.HasRealisticRuntime {
		child.Env = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", realisticCoreCount))
	} else if options.IsSingleThreaded {
		child.Env = append(os.Environ(), "GOMAXPROCS=1")
	}
	commands, commandsErr := child.StdinPipe()
	ring, mapErr := history.MapRing(ringFile)
	if err := errors.Join(commandsErr, mapErr); err != nil {
		return nil, errors.Join(err, confirmations.Close())
	}
	if err := startChild(child, options); err != nil {
		return nil, errors.Join(err, confirmations.Close(), ring.Close())
	}

	p := &Process{
		child: child, commands: gob.NewEncoder(commands), confirmations: confirmations,
		ring: ring, records: records, exited: make(chan struct{}), suspender: suspender{process: child.Process},
	}
	go p.waitForExit(config, options.LogPath)
	if err := errors.Join(p.exchange(config), p.applySuspension(config.Conditions)); err != nil {
		p.Kill()
		return nil, err
	}
	return p, nil
}

func (p *Process) waitForExit(config Config, logPath string) {
	defer close(p.exited)
	_ = p.child.Wait() // ProcessState has the exit status.
	p.CollectRecords()
	_ = errors.Join(p.ring.Close(), p.confirmations.Close()) // Both were only read.
	// This includes any files that the node wrote without the wrapped file system.
	if usedBytes, err := faultfs.MeasureDirectory(config.DataDirectory); err == nil {
		p.records.Record(&checker.DiskUsed{Bytes: usedBytes, LimitBytes: config.DiskLimit})
	}
	exited := checker.Exited{IsInjected: p.isStopExpected.Load()}
	if !exited.IsInjected {
		exited.Detail = fmt.Sprintf("%v: %s (see %s)", p.child.ProcessState, findExitCause(logPath), logPath)
	}
	p.records.Record(&exited)
}

var exitCausePattern = regexp.MustCompile(`(?m)^(panic|fatal error|Error): .*`)

func findExitCause(logPath string) string {
	log, _ := os.ReadFile(logPath) // An unreadable log has no match.
	return string(exitCausePattern.Find(log))
}

// CollectRecords moves the records that the node has written so far to the Buffer that was given to Start.
func (p *Process) CollectRecords() { p.records.DrainRing(p.ring) }

// SetConditions returns when conditions are in effect. A paused node learns of them when it resumes.
func (p *Process) SetConditions(conditions Conditions) error {
	if conditions.IsPaused {
		return p.applySuspension(conditions)
	}
	return errors.Join(p.exchange(command{Conditions: conditions}), p.applySuspension(conditions))
}

func (p *Process) applySuspension(conditions Conditions) error {
	p.isPaused = conditions.IsPaused
	return p.suspender.apply(conditions)
}

// Stop returns when the node is silent. Kill must follow.
func (p *Process) Stop(mode StopMode) error {
	p.isStopExpected.Store(true)
	if p.isPaused {
		return nil // The node must not run again, so its unsynced writes are lost in every mode.
	}
	return p.exchange(command{Stop: mode})
}

// Kill ends the process and waits until its last record has been collected.
func (p *Process) Kill() {
	p.isStopExpected.Store(true)
	_ = p.child.Process.Kill() // It fails only if the child has exited.
	<-p.exited
}

// exchange resumes the child, sends it message and waits for its confirmation. The exit of the child is no error
// here, because waitForExit records it.
func (p *Process) exchange(message any) error {
	sendErr := p.commands.Encode(message)
	if err := p.applySuspension(Conditions{}); err != nil {
		return err
	}
	if sendErr != nil || p.confirmations.SetReadDeadline(time.Now().Add(commandTimeout)) != nil {
		return nil
	}
	if _, err := p.confirmations.Read(make([]byte, 1)); errors.Is(err, os.ErrDeadlineExceeded) {
		return fmt.Errorf("process %d did not confirm a command within %v", p.child.Process.Pid, commandTimeout)
	}
	return nil
}
