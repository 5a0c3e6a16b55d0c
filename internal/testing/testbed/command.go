// Package testbed is the command line of furrow-testbed. docs/testbed.md describes the testbed and its packages.
package testbed

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"

	"furrow.example/furrow/internal/testing/testbed/coordinator"
	"furrow.example/furrow/internal/testing/testbed/generator"
	"furrow.example/furrow/internal/testing/testbed/nodeproc"
	"furrow.example/furrow/internal/testing/testbed/report"
	"furrow.example/furrow/internal/testing/testbed/scenario"
	"furrow.example/furrow/internal/testing/testbed/worker"
)

// The exit codes besides 0.
const (
	ExitViolation = 1
	ExitError     = 2
)

var errViolation = errors.New("a promise was broken")

// Main runs the command line, and returns the exit code.
func Main(arguments []string, stdout, stderr io.Writer) int {
	var profiler nodeproc.Profiler
	root := &cobra.Command{
		Use:           "furrow-testbed",
		Short:         "Run a fleet of Furrow nodes under load and faults, and check its promises",
		SilenceUsage:  true,
		SilenceErrors: true,

		PersistentPreRunE: func(*cobra.Command, []string) error { return profiler.SetEnabled(true) },
	}
	root.PersistentFlags().StringVar(&profiler.PathPrefix, "profile-self", "",
		"write CPU and heap profiles of this process, which runs the clients and the checker, to files with this `prefix`")
	root.AddCommand(newRunCommand(), newValidateCommand(), newGenerateCommand(), newWorkerCommand(), &cobra.Command{
		Use: nodeproc.Subcommand, Hidden: true, RunE: func(*cobra.Command, []string) error { return nodeproc.RunChild() },
	})
	root.SetArgs(arguments)
	root.SetOut(stdout)
	root.SetErr(stderr)
	switch err := errors.Join(root.Execute(), profiler.SetEnabled(false)); {
	case errors.Is(err, errViolation):
		return ExitViolation
	case err != nil:
		fmt.Fprintln(stderr, "Error:", err)
		return ExitError
	}
	return 0
}

type runFlags struct {
	options                   coordinator.Options
	reportPath, listenAddress string
	seed                      uint64
	duration                  time.Duration
}

func newRunCommand() *cobra.Command {
	var f runFlags
	command := &cobra.Command{
		Use:     "run SCENARIO.yaml",
		Short:   "Run a scenario; exit with 1 if a promise was broken",
		Example: "  furrow-testbed run scenarios/smoke.yaml --report report.json",
		Args:    cobra.ExactArgs(1),
		RunE:    func(command *cobra.Command, arguments []string) error { return f.run(command, arguments[0]) },
	}
	flags := command.Flags()
	flags.StringVar(&f.reportPath, "report", "", "write the report to this JSON `file`, and an HTML page beside it")
	flags.Uint64Var(&f.seed, "seed", 0, "replace the scenario's seed")
	flags.DurationVar(&f.duration, "duration", 0, "replace the scenario's duration, for development")
	flags.Float64Var(&f.options.LoadFactor, "load-factor", 1, "multiply all input rates by this `factor`")
	flags.DurationVar(&f.options.MaxOvertime, "max-overtime", 5*time.Minute, "how long to wait for messages that have missed the delivery deadline")
	flags.StringVar((*string)(&f.options.Storage), "storage", string(worker.StorageAuto),
		"where data directories are: disk, tmpfs, or auto (tmpfs above 20 nodes on a machine)")
	flags.BoolVar(&f.options.KeepsFiles, "keep", false, "keep the nodes' logs even if no promise was broken")
	flags.BoolVar(&f.options.HasDebugLog, "debug-log", false, "include debug messages in the nodes' logs")
	flags.IntVar(&f.options.ProfiledNodeCount, "profile", 0, "write CPU and heap profiles of this `number` of nodes beside their logs")
	flags.BoolVar(&f.options.ReducesWakeups, "reduce-wakeups", false,
		"pin each node to a core, with 2 ms of timer slack: saves CPU on a full Linux host, but delays timers")
	flags.BoolVar(&f.options.HasRealisticRuntime, "realistic-runtime", false,
		"run each node as on a machine with four cores, and with file calls that wait in the kernel: shows a real node's CPU time")
	command.MarkFlagsMutuallyExclusive("reduce-wakeups", "realistic-runtime")
	flags.IntVar(&f.options.RemoteWorkerCount, "workers", 0, "run the nodes and clients on this `number` of workers instead of here")
	flags.StringVar(&f.listenAddress, "listen", "", "the `HOST:PORT` to which the workers connect")
	command.MarkFlagsRequiredTogether("workers", "listen")
	addMachineFlags(command, &f.options.LocalWorker)
	return command
}

func addMachineFlags(command *cobra.Command, config *worker.Config) {
	command.Flags().StringVar(&config.ParentDirectory, "work-dir", "",
		"create the `directory` for logs and data under this one (default: the temporary directory)")
	command.Flags().Uint16Var(&config.PortBase, "port-base", 0, "the first `port` for nodes, which take 3 each (default: random)")
}

func (f *runFlags) completeOptions(command *cobra.Command) (err error) {
	options := &f.options
	if command.Flags().Changed("seed") {
		options.Seed = &f.seed
	}
	if command.Flags().Changed("duration") {
		if options.Duration = &f.duration; f.duration <= 0 {
			return fmt.Errorf("--duration %v must be positive", f.duration)
		}
	}
	if kinds := []worker.Storage{worker.StorageAuto, worker.StorageDisk, worker.StorageTmpfs}; !slices.Contains(kinds, options.Storage) {
		return fmt.Errorf("--storage %q is unknown: expected one of %v", options.Storage, kinds)
	}
	if !(options.LoadFactor > 0) || math.IsInf(options.LoadFactor, 0) {
		return fmt.Errorf("--load-factor %v must be positive and finite", options.LoadFactor)
	}
	if options.MaxOvertime < 0 {
		return fmt.Errorf("--max-overtime %v is negative", options.MaxOvertime)
	}
	if options.RemoteWorkerCount < 0 {
		return fmt.Errorf("--workers %d is negative", options.RemoteWorkerCount)
	}
	options.Progress, options.LocalWorker.Host = command.ErrOrStderr(), netip.MustParseAddr("127.0.0.1")
	options.LocalWorker.Executable, err = os.Executable()
	return err
}

func (f *runFlags) run(command *cobra.Command, scenarioPath string) error {
	source, err := readScenario(scenarioPath)
	if err := errors.Join(err, f.completeOptions(command), os.MkdirAll(filepath.Dir(f.reportPath), 0o755)); err != nil {
		return err
	}
	if f.options.RemoteWorkerCount > 0 {
		if f.options.Listener, err = net.Listen("tcp", f.listenAddress); err != nil {
			return err
		}
		defer f.options.Listener.Close()
	}
	ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	result, err := coordinator.Run(ctx, source, f.options)
	if result == nil {
		return err
	}
	err = errors.Join(err, writeReportFiles(result, f.reportPath), result.WriteSummary(command.OutOrStdout()))
	if err == nil && len(result.Violations) > 0 {
		return errViolation
	}
	return err
}

// readScenario returns the content of a valid scenario file.
func readScenario(path string) ([]byte, error) {
	source, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if _, err := scenario.Parse(source); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return source, nil
}

func writeReportFiles(result *report.Report, jsonPath string) error {
	if jsonPath == "" {
		return nil
	}
	var encoded, page bytes.Buffer
	return errors.Join(
		result.WriteJSON(&encoded), os.WriteFile(jsonPath, encoded.Bytes(), 0o644),
		result.WritePage(&page), os.WriteFile(strings.TrimSuffix(jsonPath, ".json")+".html", page.Bytes(), 0o644))
}

func newValidateCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "validate SCENARIO.yaml...",
		Short: "Check scenario files without running them",
		Args:  cobra.MinimumNArgs(1),
		RunE: func(_ *cobra.Command, paths []string) (err error) {
			for _, path := range paths {
				_, readErr := readScenario(path)
				err = errors.Join(err, readErr)
			}
			return err
		},
	}
}

func newGenerateCommand() *cobra.Command {
	var seed uint64
	command := &cobra.Command{
		Use:     "generate",
		Short:   "Write a random scenario with every kind of fault to standard output",
		Example: "  furrow-testbed generate --seed 7 > generated.yaml",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			_, err := command.OutOrStdout().Write(generator.Generate(seed))
			return err
		},
	}
	command.Flags().Uint64Var(&seed, "seed", 1, "the seed; with a multiple of 5, one fault exceeds the promises")
	return command
}

func newWorkerCommand() *cobra.Command {
	var config worker.Config
	var coordinatorAddress, advertisedHost string
	command := &cobra.Command{
		Use:   "worker --coordinator HOST:PORT",
		Short: "Host a share of the nodes and clients of one run",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt, syscall.SIGTERM)
			defer stop()
			return runWorker(ctx, coordinatorAddress, advertisedHost, config)
		},
	}
	command.Flags().StringVar(&coordinatorAddress, "coordinator", "", "the `HOST:PORT` that the coordinator has as --listen")
	command.Flags().StringVar(&advertisedHost, "advertise", "",
		"the `host` at which other machines reach this one (default: the address that reaches the coordinator)")
	cobra.CheckErr(command.MarkFlagRequired("coordinator"))
	addMachineFlags(command, &config)
	return command
}

func runWorker(ctx context.Context, coordinatorAddress, advertisedHost string, config worker.Config) (err error) {
	if config.Executable, err = os.Executable(); err != nil {
		return err
	}
	conn, err := dialCoordinator(ctx, coordinatorAddress)
	if err != nil {
		return err
	}
	defer conn.Close()
	address := conn.LocalAddr().(*net.TCPAddr)
	if advertisedHost != "" {
		if address, err = net.ResolveTCPAddr("tcp", net.JoinHostPort(advertisedHost, "0")); err != nil {
			return fmt.Errorf("--advertise %q: %w", advertisedHost, err)
		}
	}
	config.Host = address.AddrPort().Addr().Unmap()
	return worker.Serve(ctx, conn, config)
}

// dialCoordinator retries while the connection is refused, so that workers may be started before the coordinator.
func dialCoordinator(ctx context.Context, address string) (net.Conn, error) {
	const timeout, retryInterval = 5 * time.Minute, 200 * time.Millisecond
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		if conn, err := new(net.Dialer).DialContext(ctx, "tcp", address); !errors.Is(err, syscall.ECONNREFUSED) {
			return conn, err
		}
		time.Sleep(retryInterval)
	}
}
