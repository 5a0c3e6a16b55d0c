//go:build linux

// Command compare measures Furrow beside Apache Flink, NATS JetStream and Restate: failover after the loss of a node, and
// publish throughput. It expects the peers in the directory of its executable. See ../README.md for the method.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"syscall"
	"time"

	"furrow.example/furrow/agent"
)

type options struct {
	furrowPath, peersDirectory, outputDirectory string
	failoverDirectory, throughputDirectory      string
	filter                                      regexp.Regexp
	sampleCount, cpuCount, repeatCount          int
	windowCount                                 int
	keepsLogs, variesStateSize                  bool
	failoverTimeout, throughputDuration         time.Duration
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "agent" {
		os.Exit(agent.Main(paddedHandlers))
	}
	run := runComparison
	subcommands := map[string]func() error{workerCommand: runJetStreamWorker, restateServiceCommand: runRestateService}
	if len(os.Args) > 1 && subcommands[os.Args[1]] != nil {
		run = subcommands[os.Args[1]]
	}
	if err := run(); err != nil {
		log.Fatal(err)
	}
}

func parseOptions() (*options, error) {
	o := &options{}
	flag.StringVar(&o.furrowPath, "furrow", "", "`path` of the furrow binary (required)")
	flag.StringVar(&o.outputDirectory, "output", "", "`directory` for results.json and the logs of failed clusters (required)")
	flag.TextVar(&o.filter, "run", regexp.MustCompile(""), "`regexp` that selects measurements, such as failover/lossy/furrow or throughput/6/")
	flag.IntVar(&o.sampleCount, "samples", 100, "faults per system and link")
	flag.IntVar(&o.cpuCount, "cpus", runtime.NumCPU(), "CPU count to which the number of concurrent clusters is scaled")
	flag.DurationVar(&o.failoverTimeout, "failover-timeout", 0, "time after which no further sample starts; 0 is unlimited")
	flag.StringVar(&o.failoverDirectory, "failover-directory", "/dev/shm", "`directory` for the nodes' data in failover measurements")
	flag.IntVar(&o.repeatCount, "repeats", 3, "throughput runs per system and pipeline count")
	flag.DurationVar(&o.throughputDuration, "throughput-duration", 4*time.Second, "measured time of one throughput run")
	flag.StringVar(&o.throughputDirectory, "throughput-directory", "/var/tmp", "`directory`, on a real disk, for the nodes' data in throughput runs")
	flag.IntVar(&o.windowCount, "jetstream-window", 2048, "unacknowledged messages per JetStream stream in throughput runs")
	flag.BoolVar(&o.keepsLogs, "keep-logs", false, "also keep the logs of clusters that did not fail")
	flag.BoolVar(&o.variesStateSize, "state-sizes", false, "measure only Furrow's failover, with 64 KiB to 256 MiB of state, and plot it")
	flag.Parse()
	if o.furrowPath == "" || o.outputDirectory == "" {
		return nil, errors.New("-furrow and -output are required")
	}
	if min(o.sampleCount, o.cpuCount, o.repeatCount) < 1 {
		return nil, fmt.Errorf("-samples %d, -cpus %d, -repeats %d: expected positive values", o.sampleCount, o.cpuCount, o.repeatCount)
	}
	if _, err := os.Stat(o.furrowPath); err != nil {
		return nil, fmt.Errorf("-furrow: %w", err)
	}
	executable, err := os.Executable()
	o.peersDirectory = filepath.Dir(executable)
	return o, errors.Join(err, os.MkdirAll(o.outputDirectory, 0o755))
}

func runComparison() error {
	o, err := parseOptions()
	if err != nil {
		return err
	}
	ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGINT, syscall.SIGTERM)
	defer stop()

	results := &report{CPUCount: runtime.NumCPU()}
	stopMonitor := startCPUMonitor()
	results.Failover = measureFailovers(ctx, o)
	results.FailoverCPUPercent = stopMonitor()
	if err := results.writeJSON(o.outputDirectory); err != nil {
		return err
	}
	if !o.variesStateSize {
		results.Throughput = measureThroughputs(ctx, o)
	} else if err := writeStatePlot(filepath.Join(o.outputDirectory, "failover-by-state-size.svg"), results.Failover); err != nil {
		return err
	}
	if len(results.Failover)+len(results.Throughput) == 0 {
		return fmt.Errorf("-run %q selects no measurement", &o.filter)
	}
	if err := errors.Join(results.writeJSON(o.outputDirectory), results.printTables(os.Stdout)); err != nil {
		return err
	}
	if count := results.countErrors(); count > 0 {
		return fmt.Errorf("%d clusters failed; see the errors in results.json", count)
	}
	return nil
}
