// Command keyedstores measures designs for keyed state on one replica: the real WAL, one commit per step, no network.
// journal/decisions/keyed-state.md has the results.
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"log/slog"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform/eventloop"
	"furrow.example/furrow/internal/platform/vfs"
	"furrow.example/furrow/internal/platform/wal"
)

const keyCount = 1000

var (
	directory       = flag.String("directory", os.TempDir(), "parent of the data directory")
	storeName       = flag.String("store", "log", "log, pebble, or none for the outputs alone")
	stateMiB        = flag.Int("state-mib", 128, "size of the state")
	entryBytes      = flag.Int("entry-bytes", 256, "size of an entry")
	outputBytes     = flag.Int("output-bytes", 4096, "size of a step's output")
	stepCount       = flag.Int("steps", 200_000, "number of measured steps")
	checkpointSteps = flag.Int("checkpoint-steps", 1, "steps whose writes are combined; 1 logs each step's writes")
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func drawBytes(source *rand.ChaCha8, byteCount int) []byte {
	value := make([]byte, byteCount)
	_, _ = source.Read(value) // It never fails.
	return value
}

func main() {
	flag.Parse()
	path, err := os.MkdirTemp(*directory, "keyedstores")
	check(err)
	defer os.RemoveAll(path)
	check(os.Mkdir(filepath.Join(path, "wal"), 0o700))

	ctx, loop := context.Background(), eventloop.New(time.Now)
	disk, err := wal.Open(wal.Options{FS: vfs.OS{}, Directory: filepath.Join(path, "wal"), LimitBytes: 8 << 30, Clock: loop, Post: loop.Post, Logger: slog.Default()})
	check(err)
	go loop.Run(ctx)
	go func() { check(disk.Run(ctx)) }()
	commit := func(write func()) {
		synced := make(chan struct{})
		loop.Post(func() {
			write()
			disk.Sync(func() { close(synced) })
		})
		<-synced
	}

	entries := &replicaLog{disk: disk, firstIndex: 1}
	var store entryStore
	commit(func() { store = openStore(*storeName, entries, filepath.Join(path, "pebble")) })
	source, entriesPerKey := rand.NewChaCha8([32]byte{}), max(1, *stateMiB<<20 / *entryBytes / keyCount)
	newWrite := func(rank, index int) *steplogpb.KeyedWrite {
		return &steplogpb.KeyedWrite{Key: fmt.Append(nil, "key-", rank), Name: fmt.Append(nil, index), Value: drawBytes(source, *entryBytes)}
	}
	for rank := range keyCount {
		var writes []*steplogpb.KeyedWrite
		for index := range entriesPerKey {
			writes = append(writes, newWrite(rank, index))
		}
		commit(func() { store.appendStep(&steplogpb.Step{}, writes) })
	}

	random := rand.New(source)
	keys, changed := rand.NewZipf(random, 1.1, 1, keyCount-1), map[string]*steplogpb.KeyedWrite{}
	runSteps := func() {
		for stepIndex := range *stepCount {
			write := newWrite(int(keys.Uint64()), random.IntN(entriesPerKey))
			step := &steplogpb.Step{Outputs: []*steplogpb.Output{{Key: write.Key, Payload: drawBytes(source, *outputBytes)}}}
			commit(func() {
				id := string(write.Key) + "/" + string(write.Name)
				if changed[id] == nil && len(store.readValue(write.Key, write.Name)) != *entryBytes {
					log.Fatalf("entry %s is missing", id)
				}
				var writes []*steplogpb.KeyedWrite
				if changed[id] = write; (stepIndex+1)%*checkpointSteps == 0 {
					writes = slices.Collect(maps.Values(changed))
					clear(changed)
				}
				store.appendStep(step, writes)
			})
		}
	}
	measure := func() (counters [3]float64) {
		var usage syscall.Rusage
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		commit(func() {
			counters = [3]float64{float64(entries.appendedBytes), float64(disk.Stats().WrittenBytes + store.countWrittenBytes()), float64(usage.Utime.Nano()+usage.Stime.Nano()) / 1000}
		})
		return counters
	}
	runSteps() // Reaches the steady state.
	before := measure()
	runSteps()
	after, steps := measure(), float64(*stepCount)
	commit(func() {
		fmt.Printf("per step: %.0f B replicated, %.0f B of flash, %.1f us of CPU; peak RSS %d MiB; %d MiB stored\n", (after[0]-before[0])/steps,
			(after[1]-before[1])/steps, (after[2]-before[2])/steps, readPeakRSSKiB()>>10, (disk.Usage().LiveBytes+store.countStoredBytes())>>20)
	})
}

func readPeakRSSKiB() int {
	status, err := os.ReadFile("/proc/self/status")
	_, suffix, _ := strings.Cut(string(status), "VmHWM:")
	kibibytes, parseErr := strconv.Atoi(strings.Fields(suffix)[0])
	check(cmp.Or(err, parseErr))
	return kibibytes
}
