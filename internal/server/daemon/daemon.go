// Package daemon runs a node as a process: it gives the state machines a real event loop, WAL and transport, and
// serves the API.
package daemon

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/gofrs/flock"
	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/execution/sandbox"
	"furrow.example/furrow/internal/execution/subprocess"
	"furrow.example/furrow/internal/execution/tasklog"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/network/transport"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/control"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/degradation"
	"furrow.example/furrow/internal/node/dataplane/secret"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/platform/wal"
)

// Daemon is the parts of a running node.
type Daemon struct {
	Loop      *eventloop.Loop
	Store     *wal.Store
	Transport *transport.Transport
	Node      *node.Node

	config        Config
	credentials   *pki.Credentials
	sockets       sockets
	directoryLock *flock.Flock
	// resources are closed in reverse order.
	resources []io.Closer
}

// Run runs a node until its disk fails, or until ctx has ended and the node has handed over its tasks.
// It restarts a node that has lost votes or fences, which then rejoins as a new member, one whose pending writes no longer
// fit, and one whose WAL files it has restored.
func Run(ctx context.Context, config Config) (err error) {
	if err := config.applyDefaults(); err != nil {
		return err
	}
	credentials, err := pki.LoadCredentials(config.CredentialsPath) // A restart must not depend on the file.
	if err != nil {
		return err
	}
	defer func() {
		if config.lastStore != nil {
			err = errors.Join(err, ignoreClosed(config.lastStore.Close()))
		}
	}()
	for {
		err := wal.RunUntilDamaged(func() error { return runIncarnation(ctx, &config, credentials) })
		if !errors.Is(err, wal.ErrStateDamaged) && !errors.Is(err, wal.ErrSpaceLost) && !errors.Is(err, errFilesRestored) || ctx.Err() != nil {
			return err
		}
		config.Logger.Error("node restarts", "error", err)
	}
}

// runIncarnation updates config.previousAdvertise and config.lastStore.
func runIncarnation(ctx context.Context, config *Config, credentials *pki.Credentials) (err error) {
	d := &Daemon{config: *config, credentials: credentials}
	d.Store, config.lastStore, d.config.lastStore = config.lastStore, nil, nil
	defer func() { err, config.lastStore = errors.Join(err, d.closeResources()), d.Store }()
	for _, start := range []func() error{d.openLoop, d.lockDataDirectory, d.openSockets, d.openStore, d.startNode, d.startAPI} {
		if err := start(); err != nil {
			return err
		}
	}
	d.startProcessorGovernor()
	startCollectorTuning() // The start reads every stored entry, which must not count as a busy period.
	config.Logger.Info("node started", "member", d.Node.Env.Self.String(), "address", d.config.Advertise, "api", d.config.AdvertiseAPI)

	running, stop := context.WithCancel(context.WithoutCancel(ctx))
	defer stop()
	defer context.AfterFunc(ctx, func() {
		time.AfterFunc(degradation.HandoverTimeout, stop) // The event loop may be stuck.
		d.Loop.Post(func() { d.Node.Degradation.HandOverRoles(stop) })
	})()
	group, ctx := errgroup.WithContext(running)
	group.Go(d.watchForDuplicate(ctx))
	group.Go(func() error {
		config.previousAdvertise = d.followAddresses(ctx)
		return nil
	})
	group.Go(func() error {
		d.watchFiles(ctx)
		return nil
	})
	group.Go(func() error { return d.Store.Run(ctx) })
	group.Go(func() error {
		return wal.RunUntilDamaged(func() error {
			d.Loop.Run(ctx)
			return nil
		})
	})
	if config.System.OnStart != nil {
		config.System.OnStart(d)
	}
	return group.Wait()
}

func (d *Daemon) closeResources() (err error) {
	for _, resource := range slices.Backward(d.resources) {
		err = errors.Join(err, ignoreClosed(resource.Close()))
	}
	return err
}

func (d *Daemon) openLoop() (err error) {
	if d.Loop, err = eventloop.Open(d.config.System.WallTime); err == nil {
		d.resources = append(d.resources, d.Loop)
	}
	return err
}

// openStore replaces d.Store, which is nil or that of the previous incarnation.
func (d *Daemon) openStore() error {
	descriptorLimit, committer := readDescriptorLimit(), d.openCommitter()
	if committer != nil {
		d.resources = append(d.resources, committer)
	}
	store, err := wal.Open(wal.Options{
		Predecessor:  d.Store,
		Committer:    committer,
		FS:           d.config.System.FS,
		Directory:    filepath.Join(d.config.DataDirectory, WALDirectoryName),
		LimitBytes:   d.config.DiskLimit,
		MaxFileCount: descriptorLimit / 2, // The others are for tasks and clients.
		CacheBytes:   walCacheBytes,
		Owner:        xxhash.Sum64String(d.credentials.Trust().ClusterID() + "/" + d.credentials.Name()),
		Clock:        d.Loop,
		Post:         d.Loop.Post,
		OnRead:       recordDiskRead,
		Logger:       d.config.Logger,
	})
	if errors.Is(err, wal.ErrTooFewDescriptors) {
		return fmt.Errorf("%w; it may use half of RLIMIT_NOFILE, which is %d: raise that (ulimit -Hn, or LimitNOFILE in systemd)", err, descriptorLimit)
	} else if err != nil {
		return err
	}
	d.Store = store
	d.Store.Sync(func() {}) // Makes a new disk id durable.
	return nil
}

func (d *Daemon) startNode() (err error) {
	config := d.config
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // Documented never to fail.
	random := rand.New(rand.NewChaCha8(seed))
	self := ident.Member{Name: d.credentials.Name(), Disk: d.Store.Disk(), Incarnation: random.Uint64()}

	if err := d.startTransport(self, random); err != nil {
		return err
	}

	env := platform.Env{
		Self: self, Clock: d.Loop, Network: d.Transport, Store: d.Store, Budget: platform.NewBudget(d.Loop, d.Transport),
		Random: random, Logger: config.Logger,
	}
	taskLogs := &tasklog.Store{}
	subprocesses := subprocess.Config{Directory: filepath.Join(config.DataDirectory, taskDirectoryName), OpenOutput: taskLogs.OpenOutput}
	artifacts, err := d.newArtifactCache()
	if err != nil {
		return err
	}
	subprocesses.PrepareArtifacts, subprocesses.StartCommand = artifacts.PrepareWorkingDirectory, d.startTaskCommand
	subprocesses.HiddenFile = config.CredentialsPath
	newLauncher := func(backends executor.BackendFactory) executor.Launcher {
		return d.trackInstances(executor.NewLauncher(d.Loop.Post, backends, subprocesses.Directory))
	}
	inProcess := executor.NewInProcessFactory(config.Handlers)
	launcher := executor.IsolatingLauncher{
		Launcher: newLauncher(d.addConnectors(taskLogs, subprocess.NewFactory(subprocesses, inProcess))),
		Isolated: newLauncher(subprocess.NewHandlerFactory(subprocesses, inProcess)), Handlers: subprocess.ListServedHandlers(),
	}
	cpuCount, memoryBytes := measureCapacity()
	d.Node = node.New(env, node.Config{
		Control: control.Config{JoinAddresses: config.Join, Node: controlstate.Node{
			Member:       self,
			Address:      config.Advertise,
			APIAddress:   config.AdvertiseAPI,
			Zone:         config.Zone,
			Release:      config.Version,
			Labels:       config.Labels,
			CPU:          cpuCount,
			MemoryBytes:  memoryBytes,
			DiskLimit:    config.DiskLimit,
			Architecture: runtime.GOARCH,
			Handlers:     slices.Sorted(maps.Keys(config.Handlers)),
		}},
		Secrets:         secret.Config{SealingKey: d.credentials.DeriveSecret("sealed keys of secrets"), Entropy: cryptorand.Reader},
		SpoolLimitBytes: config.SpoolLimit,
		Launcher:        launcher,
	})
	d.Node.Query.ReadLogs = taskLogs.ReadLogs
	return nil
}

// startTaskCommand starts a task process that has no access to the node's credentials and WAL.
func (d *Daemon) startTaskCommand(command *exec.Cmd) error {
	mechanism, err := sandbox.StartCommand(command, []string{d.config.CredentialsPath, filepath.Join(d.config.DataDirectory, WALDirectoryName)},
		filepath.Join(d.config.DataDirectory, taskDirectoryName, subprocess.PythonDirectoryName))
	if err == nil && mechanism == sandbox.MechanismNone {
		d.config.Logger.Warn("task process can access the node's credentials or WAL; allow unprivileged user namespaces on Linux")
	} else if err == nil {
		d.config.Logger.Info("task process started", "isolation", mechanism)
	}
	return err
}
