package replica

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
)

// A forced recovery may continue a log from a prefix of what an earlier cluster generation has committed and trimmed.
// A replica's first index and commit index, its bounds, therefore grow only within one generation.

// ReplaceEarlierBounds takes the bounds of the log of the owner of epoch, if those of the replica have an earlier generation.
func (r *Replica) ReplaceEarlierBounds(epoch, firstIndex, commitIndex uint64) {
	if !r.HasEarlierBounds(epoch) {
		return
	}
	r.generation, r.fenceEpoch = controlstate.GenerationOf(epoch), max(r.fenceEpoch, controlstate.TruncateToGeneration(epoch))
	r.holdings.FirstIndex, r.holdings.CommitIndex = max(firstIndex, 1), commitIndex
	r.knownCommitIndex = 0
	r.storeRecord()
	r.deleteEntries(firstIndex)
}

// HasEarlierBounds reports whether the bounds of the replica precede the generation of epoch.
func (r *Replica) HasEarlierBounds(epoch uint64) bool {
	return r.generation < controlstate.GenerationOf(epoch)
}

// LacksHistory reports whether a forced recovery separates the owner of epoch from that of writerEpoch, and the replica has
// no record of a write from before it. The recovery may then have undone a deletion that the replica has executed.
func (r *Replica) LacksHistory(writerEpoch, epoch uint64) bool {
	writerGeneration := controlstate.GenerationOf(writerEpoch)
	return writerGeneration < controlstate.GenerationOf(epoch) && (r.accepted.Epoch == 0 || r.firstGeneration > writerGeneration)
}

// deleteDiscardedEntries deletes the entries of earlier generations at the indexes that the known manifest gives to its own.
func (r *Replica) deleteDiscardedEntries() {
	firstEpoch := controlstate.TruncateToGeneration(r.known.WriterEpoch())
	firstRun := r.known.Runs[slices.IndexFunc(r.known.Runs, func(run manifest.Run) bool { return run.Epoch >= firstEpoch })]
	isDiscarded := func(extent manifest.Extent) bool {
		return extent.Epoch < firstEpoch && extent.Last >= firstRun.FirstIndex
	}
	if !slices.ContainsFunc(r.holdings.Extents, isDiscarded) && !slices.ContainsFunc(r.damaged, isDiscarded) {
		return
	}
	r.sizes = sizeIndex{}
	for _, extents := range [...]*manifest.Extents{&r.holdings.Extents, &r.damaged} {
		var retained manifest.Extents
		for _, extent := range *extents {
			stream := EntryStream(r.task, extent.Epoch)
			if isDiscarded(extent) {
				r.disk.Delete(stream, max(extent.First, firstRun.FirstIndex), extent.Last+1)
				extent.Last = firstRun.FirstIndex - 1
			}
			if extent.IsValid() {
				retained.Add(extent)
			}
			for index := extent.First; index <= extent.Last; index++ {
				data, _ := r.disk.Get(stream, index)
				r.sizes.add(index, int64(len(data)))
			}
		}
		*extents = retained
	}
}
