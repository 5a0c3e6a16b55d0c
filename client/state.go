package client

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"

	"golang.org/x/sync/errgroup"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/repartition"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/model/statefile"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// StateConfig selects the stage whose state is exported or imported.
type StateConfig struct {
	Pipeline, Stage string
	// OnPage, if set, is called for each page of the file, once it has been transferred.
	OnPage func(*furrowv1.StatePage)
}

// startTransfers returns the first page of a transfer for each partition of the stage.
func (c *Client) startTransfers(ctx context.Context, config StateConfig) (transfers []*furrowv1.StateTransfer, _ error) {
	pipeline, err := c.GetPipeline(ctx, config.Pipeline)
	if err != nil {
		return nil, err
	}
	for partition := range spec.GetStage(pipeline.GetSpec(), config.Stage).GetParallelism() {
		transfers = append(transfers, &furrowv1.StateTransfer{
			PipelineId: pipeline.GetId(), Revision: pipeline.GetRevision(), Stage: config.Stage, Partition: partition, Id: rand.Uint64(),
		})
	}
	if len(transfers) == 0 {
		return nil, errcode.New(errcode.NotFound, "pipeline %q has no stage %.200q", config.Pipeline, config.Stage)
	}
	return transfers, nil
}

func (s StateConfig) reportPage(page *furrowv1.StatePage) {
	if s.OnPage != nil {
		s.OnPage(page)
	}
}

// ExportState writes the entries, snapshots and timers of a stage to output, as a state file. The pipeline continues. Each
// partition is consistent in itself, and all are from one moment only if the pipeline is paused.
func (c *Client) ExportState(ctx context.Context, config StateConfig, output io.Writer) error {
	transfers, err := c.startTransfers(ctx, config)
	if err != nil {
		return err
	}
	writer, err := statefile.NewWriter(output, &furrowv1.StateFileHeader{
		Pipeline: config.Pipeline, Stage: config.Stage, Revision: transfers[0].GetRevision(), Parallelism: uint32(len(transfers)),
	})
	for _, transfer := range transfers {
		for page := new(furrowv1.StatePage); err == nil && !page.GetIsLast(); transfer.PageIndex++ {
			if page, err = callIdempotent(ctx, c, c.stateRPC.ReadState, &furrowv1.ReadStateRequest{Transfer: transfer}); err == nil {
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
	transfers, err := c.startTransfers(ctx, config)
	if err != nil {
		return err
	}
	// All partitions start before the first and end after the last page, so that none runs on a part of the file.
	writeToAll := func(isLast bool) error {
		pages := map[int]*furrowv1.StatePage{}
		for partition := range transfers {
			pages[partition] = &furrowv1.StatePage{IsLast: isLast}
		}
		return c.writePages(ctx, transfers, pages)
	}
	for hasStarted := false; ; hasStarted = true {
		partition, page, err := reader.ReadPage()
		switch {
		case errors.Is(err, io.EOF):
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
		if err := c.writePages(ctx, transfers, dividePage(page, move)); err != nil {
			return err
		}
		config.reportPage(page)
	}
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
		partition := move.MapTimerName(string(timer.GetName()))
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
			_, err := callIdempotent(ctx, c, c.stateRPC.WriteState, &furrowv1.WriteStateRequest{Transfer: transfers[partition], Page: page})
			transfers[partition].PageIndex++
			return err
		})
	}
	return group.Wait()
}
