package nodeproc

import (
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"sync/atomic"
	"syscall"
	"time"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/server/daemon"
	"furrow.example/furrow/internal/testing/testbed/faultfs"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/radio"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// child is the testbed's part of a node process.
type child struct {
	config      Config
	ring        *history.Ring
	radio       *radio.Radio
	disk        *faultfs.FS
	clockOffset atomic.Int64
	meter       *usageMeter
	profiler    Profiler

	stopDaemon    context.CancelFunc
	daemonStopped chan struct{}
}

// RunChild is the main function of a node process that Start created. It returns when the daemon fails or the parent
// ends.
func RunChild() error {
	commands := gob.NewDecoder(os.Stdin)
	c := &child{daemonStopped: make(chan struct{})}
	if err := commands.Decode(&c.config); err != nil {
		return fmt.Errorf("read the node's configuration from standard input: %w", err)
	}
	if err := c.wrapSystem(); err != nil {
		return err
	}
	var ctx context.Context
	ctx, c.stopDaemon = context.WithCancel(context.Background())
	failure := make(chan error, 2)
	go func() { failure <- c.serveCommands(commands, os.NewFile(confirmationDescriptor, "confirmations")) }()
	go func() {
		if err := daemon.Run(ctx, c.buildDaemonConfig()); ctx.Err() == nil {
			failure <- fmt.Errorf("the daemon stopped: %w", err)
		}
		close(c.daemonStopped)
	}()
	return <-failure
}

func (c *child) wrapSystem() (err error) {
	if c.config.HasRealisticRuntime {
		// The runtime has read the variable. The daemon would take it for an operator's setting.
		if err := os.Unsetenv("GOMAXPROCS"); err != nil {
			return err
		}
	}
	if c.ring, err = history.MapRing(os.NewFile(ringDescriptor, "ring")); err != nil {
		return err
	}
	recordSync := func(digest uint64) { c.ring.Record(&checker.Synced{Digest: digest}) }
	c.disk, err = faultfs.New(faultfs.Config{
		DataDirectory:     c.config.DataDirectory,
		RollbackDirectory: c.config.RollbackDirectory,
		WaitsInKernel:     c.config.HasRealisticRuntime,
		OnSynced:          func(data []byte) { workload.FindSampledPayloads(data, recordSync) },
	})
	if err != nil {
		return err
	}
	c.radio = radio.New(c.config.Seed, c.config.Conditions.Radio)
	if c.config.Mesh != nil {
		shared, err := radio.MapMesh(*c.config.Mesh, os.NewFile(meshDescriptor, "mesh"))
		if err != nil {
			return err
		}
		c.radio.JoinMesh(shared)
	}
	c.meter = &usageMeter{recorder: c.ring, radio: c.radio, disk: c.disk, diskLimit: c.config.DiskLimit, startTime: time.Now()}
	c.profiler.PathPrefix = c.config.ProfilePathPrefix
	go c.meter.recordPeriodically()
	return c.applyConditions(c.config.Conditions)
}

// buildDaemonConfig tells the node nothing about the scenario but its zone, class and disk limit.
func (c *child) buildDaemonConfig() daemon.Config {
	options := &slog.HandlerOptions{}
	if c.config.HasDebugLog {
		options.Level = slog.LevelDebug
	}
	return daemon.Config{
		DataDirectory:   c.config.DataDirectory,
		CredentialsPath: c.config.CredentialsPath,
		Listen:          c.config.Address.String(),
		API:             c.config.APIAddress.String(),
		Join:            c.config.JoinAddresses,
		Zone:            c.config.Zone,
		Labels:          map[string]string{workload.ClassLabel: c.config.Class},
		DiskLimit:       c.config.DiskLimit,
		Handlers:        workload.NewRegistry(c.ring),
		Logger:          slog.New(slog.NewMultiHandler(&traceHandler{recorder: c.ring}, slog.NewTextHandler(os.Stderr, options))),
		System: daemon.System{
			ListenPacket: c.listenPacket,
			FS:           c.disk,
			WallTime:     func() time.Time { return time.Now().Add(time.Duration(c.clockOffset.Load())).Round(0) },
			OnStart: func(started *daemon.Daemon) {
				c.meter.daemon.Store(started)
				started.Loop.Post(func() { observeNode(started.Node, c.ring) })
			},
		},
	}
}

func (c *child) listenPacket(address string) (net.PacketConn, error) {
	// Another process of the host may hold the port for a moment.
	const retryCount, retryInterval = 40, 50 * time.Millisecond
	conn, err := c.radio.ListenPacket(address)
	for retry := 0; retry < retryCount && errors.Is(err, syscall.EADDRINUSE); retry++ {
		time.Sleep(retryInterval)
		conn, err = c.radio.ListenPacket(address)
	}
	if err != nil || address != c.config.APIAddress.String() {
		return conn, err
	}
	return countingConn{PacketConn: conn, sentBytes: &c.meter.apiBytes}, nil
}

func (c *child) serveCommands(commands *gob.Decoder, confirmations *os.File) error {
	for {
		var next command
		_, err := confirmations.Write([]byte{0})
		if err := errors.Join(err, commands.Decode(&next)); err != nil {
			return fmt.Errorf("the testbed has ended: %w", err)
		}
		if next.Stop != 0 {
			err = c.stop(next.Stop)
		} else {
			err = c.applyConditions(next.Conditions)
		}
		if err != nil {
			return err
		}
	}
}

func (c *child) applyConditions(conditions Conditions) error {
	c.radio.SetConnected(!conditions.IsDisconnected)
	c.radio.SetBlocked(conditions.BlockedInbound, conditions.BlockedOutbound)
	c.radio.SetConditions(conditions.Radio)
	c.clockOffset.Store(int64(conditions.ClockOffset))
	c.meter.setState(meterState{isMeasured: conditions.IsMeasured, isDisconnected: conditions.IsDisconnected, cpuLimit: conditions.CPULimit})
	return errors.Join(c.disk.SetConditions(conditions.Disk), c.profiler.SetEnabled(conditions.IsMeasured))
}

// stop leaves the node unable to send or write. The parent then kills the process.
func (c *child) stop(mode StopMode) error {
	if mode == StopShutdown {
		c.stopDaemon()
		<-c.daemonStopped
	}
	c.radio.SetConnected(false)
	c.meter.setState(meterState{isDisconnected: true})
	var diskErr error
	if mode == StopPowerLoss {
		diskErr = c.disk.CutPower(rand.New(rand.NewPCG(c.config.Seed, 0)))
	} else {
		diskErr = c.disk.CrashProcess()
	}
	return errors.Join(diskErr, c.profiler.SetEnabled(false))
}
