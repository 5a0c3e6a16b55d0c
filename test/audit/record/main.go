// Command record loads a running cluster while something else injects faults, and then checks the promises. It exits
// 1 if one is violated, and 2 if it could not run. SIGINT or SIGTERM ends the load early.
package main

import (
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"furrow.example/furrow/client"
	"furrow.example/furrow/test/audit"
)

const maxSubmissionCount = 100

func main() {
	violations, err := runAudit()
	if err != nil {
		fmt.Fprintln(os.Stderr, "record:", err)
		os.Exit(2)
	}
	if len(violations) > 0 {
		os.Exit(1)
	}
}

func runAudit() (violations audit.Violations, err error) {
	var options audit.Options
	configPath := flag.String("config", os.Getenv("FURROW_CONFIG"), "client configuration with an admin token")
	duration := flag.Duration("duration", time.Minute, "duration of the load")
	historyPath := flag.String("history", "", "file that receives the history as JSON")
	flag.IntVar(&options.MessageRate, "rate", 200, "published messages per second; each has about 1 KiB and gives four results")
	flag.DurationVar(&options.DrainTimeout, "drain-timeout", 3*time.Minute, "maximum wait for outstanding results after the load")
	flag.DurationVar(&options.SubmissionInterval, "submission-interval", 0, "time between submissions of idle pipelines (default a hundredth of --duration, at least 1s)")
	flag.DurationVar(&options.SampleInterval, "sample-interval", audit.DefaultSampleInterval, "time between requests for the pipeline's status")
	flag.DurationVar(&options.ReconnectInterval, "reconnect-interval", audit.DefaultReconnectInterval, "time between reconnections of the second consumer")
	flag.Uint64Var(&options.Seed, "seed", 1, "seed of the keys")
	flag.Parse()
	if options.MessageRate <= 0 {
		return nil, fmt.Errorf("--rate is %d, expected a positive number", options.MessageRate)
	}
	options.SubmissionInterval = cmp.Or(options.SubmissionInterval, max(time.Second, *duration/maxSubmissionCount))
	if options.Config, err = client.LoadConfig(*configPath); err != nil {
		return nil, err
	}

	history, err := audit.Record(context.Background(), options, func(pipeline string) {
		fmt.Printf("loading pipeline %s for %s from unix %d\n", pipeline, *duration, time.Now().Unix())
		interrupted, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
		defer stop()
		select {
		case <-interrupted.Done():
		case <-time.After(*duration):
		}
	})
	if err != nil {
		return nil, err
	}
	violations = audit.CheckHistory(history)
	audit.WriteReport(os.Stdout, history, violations)
	if *historyPath == "" {
		return violations, nil
	}
	content, err := json.Marshal(history)
	if err != nil {
		return nil, err
	}
	return violations, os.WriteFile(*historyPath, content, 0o600)
}
