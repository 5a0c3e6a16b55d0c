// Package guard runs a command so that none of its descendants outlives it, or the process that started it.
//
// This program starts again as the command's parent: the guard. On Linux it adopts orphans, so it also finds the
// descendants that have left the command's process group or session. See journal/decisions/subprocess-tasks.md.
package guard

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// Process is a command under its guard.
type Process struct {
	guard   *exec.Cmd
	reports *bufio.Reader
	// pipes holds this process's ends of the lifetime pipe and the report pipe.
	pipes []*os.File
	// PID is the command's process id, or 0 if it could not start.
	PID int
}

// Start passes startCommand a command that runs command under a guard. command must come from exec.CommandContext, and
// have exactly one of ExtraFiles. It is killed when its context or this process ends.
func Start(command *exec.Cmd, startCommand func(*exec.Cmd) error) (*Process, error) {
	executable, err := getExecutablePath()
	if err != nil {
		return nil, err
	}
	lifetimeReader, lifetimeWriter, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	reportReader, reportWriter, err := os.Pipe()
	if err != nil {
		closeFiles(lifetimeReader, lifetimeWriter)
		return nil, err
	}
	p := &Process{guard: command, reports: bufio.NewReader(reportReader), pipes: []*os.File{lifetimeWriter, reportReader}}

	command.Path, command.Args = executable, slices.Concat([]string{guardName, command.Path}, command.Args)
	command.ExtraFiles = append(command.ExtraFiles, lifetimeReader, reportWriter)
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel, command.WaitDelay = lifetimeWriter.Close, 2*killTimeout
	err = startCommand(command)
	closeFiles(lifetimeReader, reportWriter)
	if err != nil {
		closeFiles(p.pipes...)
		return nil, err
	}
	line, _ := p.reports.ReadString('\n') // Wait explains a missing line.
	p.PID, _ = strconv.Atoi(strings.TrimSpace(line))
	return p, nil
}

// Wait returns when the command and its descendants have ended, with the cause of the command's end.
func (p *Process) Wait() error {
	_ = p.guard.Wait() // ProcessState describes the exit.
	defer closeFiles(p.pipes...)
	if report, _ := io.ReadAll(p.reports); len(report) > 0 {
		return errors.New(string(report))
	}
	if p.PID != 0 {
		_ = syscall.Kill(-p.PID, syscall.SIGKILL)
	}
	return fmt.Errorf("its guard ended with %v", p.guard.ProcessState)
}

// ListPIDs returns the command's process and, on Linux, its descendants.
func (p *Process) ListPIDs() []int {
	if pids := listDescendants(p.guard.Process.Pid); len(pids) > 0 {
		return pids
	}
	return []int{p.PID}
}

func closeFiles(files ...*os.File) {
	for _, file := range files {
		_ = file.Close() // Nothing is buffered.
	}
}

// GetExecutablePath returns a path with which a command starts this program.
func GetExecutablePath() (string, error) { return getExecutablePath() }
