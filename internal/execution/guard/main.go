package guard

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const (
	// guardName is the first of a guard's arguments: "furrow-task-guard PROGRAM ARGV...".
	guardName = "furrow-task-guard"
	// The command inherits the descriptors below lifetimeDescriptor. That pipe reaches its end when the guard's parent
	// closes it or ends in any way, SIGKILL included. The guard reports the command's process id, a newline, and then
	// the cause of the command's end.
	extraDescriptor    = 3
	lifetimeDescriptor = 4
	reportDescriptor   = 5

	// terminateTimeout is how long descendants have between SIGTERM and SIGKILL. In that time, Python's resource tracker
	// removes the shared memory and semaphores of the others.
	terminateTimeout = time.Second
	// killTimeout, also from SIGTERM, ends the wait for processes that are blocked in the kernel.
	killTimeout  = 2 * terminateTimeout
	pollInterval = 10 * time.Millisecond
)

// init takes over before main, which belongs to the user in a custom node binary.
func init() {
	if len(os.Args) < 3 || os.Args[0] != guardName {
		return
	}
	syscall.CloseOnExec(lifetimeDescriptor)
	syscall.CloseOnExec(reportDescriptor)
	reports := os.NewFile(reportDescriptor, "report pipe")
	pid, err := startChild(os.Args[1], os.Args[2:])
	_ = syscall.Close(extraDescriptor) // Its peer must see when the command closes it.
	fmt.Fprintln(reports, pid)
	if err != nil {
		fmt.Fprintf(reports, "execute %s: %v", os.Args[1], err)
	} else {
		fmt.Fprint(reports, superviseChild(pid))
	}
	syscall.Exit(0) // os.Exit(0) sleeps for a second under the race detector.
}

func startChild(program string, arguments []string) (pid int, err error) {
	// The child would inherit the effect of signal.Ignore.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	if err := adoptOrphans(); err != nil {
		return 0, err
	}
	return syscall.ForkExec(program, arguments, &syscall.ProcAttr{
		Env: os.Environ(), Files: []uintptr{0, 1, 2, extraDescriptor}, Sys: &syscall.SysProcAttr{Setpgid: true},
	})
}

// superviseChild returns the cause of the child's end, after it has ended the other descendants.
func superviseChild(pid int) (cause string) {
	canceled, exited, allExited := make(chan struct{}), make(chan string, 1), make(chan struct{})
	go func() {
		_, _ = io.Copy(io.Discard, os.NewFile(lifetimeDescriptor, "lifetime pipe"))
		close(canceled)
	}()
	go func() {
		reapChildren(pid, exited)
		close(allExited)
	}()
	select {
	case cause = <-exited:
	case <-canceled:
		_ = syscall.Kill(pid, syscall.SIGKILL)
		cause = "stopped by its node"
	}
	endDescendants(pid, allExited)
	return cause
}

// reapChildren returns when this process has no child left.
func reapChildren(commandPID int, exited chan<- string) {
	for {
		var status syscall.WaitStatus
		switch pid, err := syscall.Wait4(-1, &status, 0, nil); {
		case errors.Is(err, syscall.ECHILD):
			return
		case pid != commandPID:
		case status.Signaled():
			exited <- fmt.Sprint("signal: ", status.Signal())
			commandPID = 0 // An orphan may get the same id.
		default:
			exited <- fmt.Sprint("exit status ", status.ExitStatus())
			commandPID = 0
		}
	}
}

func endDescendants(group int, allExited <-chan struct{}) {
	signalDescendants(group, syscall.SIGTERM)
	for startTime := time.Now(); time.Since(startTime) < killTimeout; {
		select {
		case <-allExited:
			if syscall.Kill(-group, 0) != nil { // Without adoption, orphans remain only in the group.
				return
			}
			time.Sleep(pollInterval)
		case <-time.After(pollInterval):
		}
		if time.Since(startTime) >= terminateTimeout {
			signalDescendants(group, syscall.SIGKILL)
		}
	}
}

func signalDescendants(group int, sent syscall.Signal) {
	for _, pid := range listDescendants(os.Getpid()) {
		if ownGroup, _ := syscall.Getpgid(pid); ownGroup != group {
			_ = syscall.Kill(pid, sent) // It may have exited.
		}
	}
	_ = syscall.Kill(-group, sent)
}
