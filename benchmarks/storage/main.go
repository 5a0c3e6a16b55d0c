// Command storage compares Furrow's WAL with Pebble on the write pattern of one node: 25 logs of 4 KiB entries, two
// entries per fsync, each log trimmed to its last MiB.
//
//	go run ./storage -engine wal
//	go run ./storage -engine pebble
package main

import (
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/platform/vfs"
	"furrow.example/furrow/internal/platform/wal"
)

const (
	logCount         = 25
	entryBytes       = 4 << 10
	entriesPerCommit = 2
	retainedEntries  = 256
	trimInterval     = 32
	commitCount      = 25_000
)

// commitFunc durably stores entriesPerCommit copies of value from index on, and deletes the entries below trimIndex.
type commitFunc func(logID, index, trimIndex uint64, value []byte) error

func main() {
	engine := flag.String("engine", "wal", "wal or pebble")
	flag.Parse()
	open, found := map[string]func(string) (commitFunc, error){"wal": openWAL, "pebble": openPebble}[*engine]
	if !found {
		log.Fatalf("unknown engine %q", *engine)
	}
	if err := measureEngine(open); err != nil {
		log.Fatal(err)
	}
}

func measureEngine(open func(directory string) (commitFunc, error)) error {
	directory, err := os.MkdirTemp("", "furrow-storage-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	commit, err := open(directory)
	if err != nil {
		return err
	}
	value, latencies := make([]byte, entryBytes), make([]time.Duration, commitCount)
	for count := range uint64(commitCount) {
		_, _ = rand.Read(value)
		index, trimIndex := count/logCount*entriesPerCommit, uint64(0)
		if index > retainedEntries && index%trimInterval == 0 {
			trimIndex = index - retainedEntries
		}
		start := time.Now()
		if err := commit(count%logCount, index, trimIndex, value); err != nil {
			return err
		}
		latencies[count] = time.Since(start)
	}
	slices.Sort(latencies)
	var usage syscall.Rusage
	err = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	fmt.Printf("commit p50 %v, p99 %v; %.2f bytes written per payload byte; CPU %v per commit; peak RSS %d MiB\n",
		latencies[commitCount/2], latencies[commitCount*99/100], float64(usage.Oublock)*512/(commitCount*entriesPerCommit*entryBytes),
		time.Duration(usage.Utime.Nano()+usage.Stime.Nano())/commitCount, usage.Maxrss>>10)
	return err
}

func openWAL(directory string) (commitFunc, error) {
	loop := eventloop.New(time.Now)
	store, err := wal.Open(wal.Options{FS: vfs.OS{}, Directory: directory, LimitBytes: 2 << 30, Clock: loop, Post: loop.Post, Logger: slog.Default()})
	if err != nil {
		return nil, err
	}
	results := make(chan error, 1)
	go func() { results <- store.Run(context.Background()) }()
	go loop.Run(context.Background())
	return func(logID, index, trimIndex uint64, value []byte) error {
		loop.Post(func() {
			stream := platform.Stream{Space: platform.SpaceEntries, ID: [3]uint64{logID}}
			for offset := range uint64(entriesPerCommit) {
				store.Put(stream, index+offset, value)
			}
			store.Delete(stream, 0, trimIndex)
			store.Sync(func() { results <- nil })
		})
		return <-results
	}, nil
}

func openPebble(directory string) (commitFunc, error) {
	options := &pebble.Options{}
	options.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	database, err := pebble.Open(directory, options)
	encodeKey := func(logID, index uint64) []byte { return binary.BigEndian.AppendUint64([]byte{byte(logID)}, index) }
	return func(logID, index, trimIndex uint64, value []byte) (err error) {
		batch := database.NewBatch()
		for offset := range uint64(entriesPerCommit) {
			err = errors.Join(err, batch.Set(encodeKey(logID, index+offset), value, nil))
		}
		if trimIndex > 0 {
			err = errors.Join(err, batch.DeleteRange(encodeKey(logID, 0), encodeKey(logID, trimIndex), nil))
		}
		return errors.Join(err, batch.Commit(pebble.Sync), batch.Close())
	}, err
}
