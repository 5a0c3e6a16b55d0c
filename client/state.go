package client

import (
	"context"
	"errors"
	"io"
	"maps"
	"math/rand/v2"
	"slices"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/repartition"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/model/statefile"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// StateConfig selects the stage whose state is exported or imported.
type StateConfig struct {
	Pipeline, Stage string
	// OnPage, if set, is called for each page of the file, once it has been transferred. Other progress has an empty page.
	OnPage func(*furrowv1.StatePage)
}

// startTransfers returns the stage, and the first page of a transfer for each of its partitions.
func (c *Client) startTransfers(ctx context.Context, config StateConfig) (stage *furrowv1.StageSpec, transfers []*furrowv1.StateTransfer, _ error) {
	pipeline, err := c.GetPipeline(ctx, config.Pipeline)
	if err != nil {
		return nil, nil, err
	}
	stage = spec.GetStage(pipeline.GetSpec(), config.Stage)
	for partition := range stage.GetParallelism() {
		transfers = append(transfers, &furrowv1.StateTransfer{
			PipelineId: pipeline.GetId(), Revision: pipeline.GetRevision(), Stage: config.Stage, Partition: partition, Id: rand.Uint64(),
		})
	}
	if len(transfers) == 0 {
		return nil, nil, errcode.New(errcode.NotFound, "pipeline %q has no stage %.200q", config.Pipeline, config.Stage)
	}
	return stage, transfers, nil
}

func (s StateConfig) reportPage(page *furrowv1.StatePage) {
	if s.OnPage != nil {
		s.OnPage(page)
	}
}

// ExportState writes the entries, snapshots and timers of a stage to output, as a state file. The pipeline continues. Each
// partition is consistent in itself, and all are from one moment only if the pipeline is paused or idle.
func (c *Client) ExportState(ctx context.Context, config StateConfig, output io.Writer) error {
	_, transfers, err := c.startTransfers(ctx, config)
	if err != nil {
		return err
	}
	writer, err := statefile.NewWriter(output, &furrowv1.StateFileHeader{
		Pipeline: config.Pipeline, Stage: config.Stage, Revision: transfers[0].GetRevision(), Parallelism: uint32(len(transfers)),
	})
	for _, transfer := range transfers {
		for page := new(furrowv1.StatePage); err == nil && !page.GetIsLast(); transfer.PageIndex++ {
			if page, err = callIdempotent(withBulkTimeout(ctx), c, c.stateRPC.ReadState, &furrowv1.ReadStateRequest{Transfer: transfer}); err == nil {
				err = writer.WritePage(page)
				config.reportPage(page)
			}
		}
	}
	return err
}

// ImportState gives a stage the state in a file from ExportState. The pipeline must be paused, and the stage must never
// have run. Keyed state may come from any parallelism. After an error, the stage may not run until an import has succeeded.
func (c *Client) ImportState(ctx context.Context, config StateConfig, input io.Reader) error {
	reader, err := statefile.NewReader(input)
	if err != nil {
		return err
	}
	stage, transfers, err := c.startTransfers(ctx, config)
	if err != nil {
		return err
	}
	closedTimes := map[string]*furrowv1.StateEntry{}
	// All partitions start before the first and end after the last page, so that none runs on a part of the file.
	writeToAll := func(isLast bool) error {
		pages := map[int]*furrowv1.StatePage{}
		for partition := range transfers {
			pages[partition] = &furrowv1.StatePage{IsLast: isLast, Entries: slices.Collect(maps.Values(closedTimes))}
		}
		return c.writePages(ctx, transfers, pages)
	}
	var timers keylessTimers
	for hasStarted := false; ; hasStarted = true {
		partition, page, err := reader.ReadPage()
		switch {
		case errors.Is(err, io.EOF):
			for _, pages := range timers.dividePages() {
				if err := c.writePages(ctx, transfers, pages); err != nil {
					return err
				}
				config.reportPage(&furrowv1.StatePage{})
			}
			return writeToAll(true)
		case err != nil:
			return err
		case page.SnapshotBytes != nil && int(reader.Header.GetParallelism()) != len(transfers):
			return errcode.New(errcode.InvalidArgument, "the file has snapshots of %d partitions, which cannot be divided among the %d of stage %q",
				reader.Header.GetParallelism(), len(transfers), config.Stage)
		case !hasStarted:
			if err := writeToAll(false); err != nil {
				return err
			}
		}
		move := repartition.Move{SourcePartition: int(partition), SourceParallelism: int(reader.Header.GetParallelism()), TargetParallelism: len(transfers)}
		if stage.GetEventTime() != nil {
			page.Entries = takeClosedTimes(page.GetEntries(), closedTimes)
		}
		if err := c.writePages(ctx, transfers, dividePage(timers.takeTimers(page, move), move)); err != nil {
			return err
		}
		config.reportPage(page)
	}
}

// takeClosedTimes moves the closed times among entries to closedTimes, by name, and returns the other entries.
func takeClosedTimes(entries []*furrowv1.StateEntry, closedTimes map[string]*furrowv1.StateEntry) []*furrowv1.StateEntry {
	return slices.DeleteFunc(entries, func(entry *furrowv1.StateEntry) bool {
		_, found := statefile.DecodeClosedTime(entry)
		if found {
			closedTimes[string(entry.GetName())] = entry
		}
		return found
	})
}

// keylessTimers collects the timers without a key for another parallelism. One that may be named after a key follows
// that key. The others stay spread over the partitions, because no start step will set them again.
type keylessTimers struct {
	pages []timerPage
	// partitionCounts holds the number of partitions that have each name.
	partitionCounts map[string]int
}

type timerPage struct {
	move   repartition.Move
	timers []*furrowv1.StateTimer
}

// takeTimers returns the rest of page.
func (k *keylessTimers) takeTimers(page *furrowv1.StatePage, move repartition.Move) *furrowv1.StatePage {
	if move.SourceParallelism == move.TargetParallelism || len(page.GetTimers()) == 0 {
		return page
	}
	if k.partitionCounts == nil {
		k.partitionCounts = map[string]int{}
	}
	rest, taken := &furrowv1.StatePage{Entries: page.GetEntries()}, timerPage{move: move}
	for _, timer := range page.GetTimers() {
		if timer.Key != nil {
			rest.Timers = append(rest.Timers, timer)
		} else {
			taken.timers = append(taken.timers, timer)
			k.partitionCounts[string(timer.GetName())]++
		}
	}
	k.pages = append(k.pages, taken)
	return rest
}

// dividePages requires all pages of the file.
func (k *keylessTimers) dividePages() (divided []map[int]*furrowv1.StatePage) {
	for _, page := range k.pages {
		parts := map[int]*furrowv1.StatePage{}
		for _, timer := range page.timers {
			name, partition := string(timer.GetName()), page.move.SourcePartition%page.move.TargetParallelism
			if k.partitionCounts[name] == 1 && task.SelectPartition(name, page.move.SourceParallelism) == page.move.SourcePartition {
				partition = page.move.MapTimerName(name)
			}
			parts[partition] = &furrowv1.StatePage{Timers: append(parts[partition].GetTimers(), timer)}
		}
		divided = append(divided, parts)
	}
	return divided
}

// dividePage returns the parts of a page for the partitions of the importing stage.
func dividePage(page *furrowv1.StatePage, move repartition.Move) map[int]*furrowv1.StatePage {
	parts := map[int]*furrowv1.StatePage{}
	getPart := func(partition int) *furrowv1.StatePage {
		if parts[partition] == nil {
			parts[partition] = &furrowv1.StatePage{}
		}
		return parts[partition]
	}
	if page.SnapshotBytes != nil || len(page.GetSnapshotData()) > 0 {
		parts[move.SourcePartition%move.TargetParallelism] = &furrowv1.StatePage{SnapshotBytes: page.SnapshotBytes, SnapshotData: page.GetSnapshotData()}
	}
	for _, entry := range page.GetEntries() {
		partition, key := move.MapKey(string(entry.GetKey()))
		part := getPart(partition)
		part.Entries = append(part.Entries, &furrowv1.StateEntry{Key: []byte(key), Name: entry.GetName(), Value: entry.GetValue()})
	}
	for _, timer := range page.GetTimers() {
		partition := move.SourcePartition % move.TargetParallelism
		if timer.Key != nil {
			var key string
			partition, key = move.MapKey(string(timer.GetKey()))
			timer = &furrowv1.StateTimer{Key: []byte(key), Name: timer.GetName(), RemainingMs: timer.GetRemainingMs()}
		}
		part := getPart(partition)
		part.Timers = append(part.Timers, timer)
	}
	return parts
}

func (c *Client) writePages(ctx context.Context, transfers []*furrowv1.StateTransfer, pages map[int]*furrowv1.StatePage) error {
	const maxConcurrentPages = 16
	var group errgroup.Group
	group.SetLimit(maxConcurrentPages)
	for partition, page := range pages {
		group.Go(func() error {
			_, err := callIdempotent(withBulkTimeout(ctx), c, c.stateRPC.WriteState, &furrowv1.WriteStateRequest{Transfer: transfers[partition], Page: page})
			transfers[partition].PageIndex++
			return err
		})
	}
	return group.Wait()
}
