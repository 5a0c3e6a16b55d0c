package replica

import (
	"slices"

	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
)

// MarkDamaged records that a stored entry cannot be read. It leaves the holdings until Put stores it again.
func (r *Replica) MarkDamaged(epoch, index uint64) {
	if r.holdings.Extents.Remove(epoch, index) {
		r.damaged.Add(manifest.Extent{Epoch: epoch, First: index, Last: index})
	}
}

// Damaged returns the entries that the replica has stored and cannot read. They are valid until the replica changes.
func (r *Replica) Damaged() manifest.Extents { return r.damaged }

// ReportToFailover returns a copy of the holdings whose extents include the damaged entries. Without those, the log would
// appear to end before entries that may have committed.
//
// It omits a commit index that may come from an owner with a ballot above epoch. The failover has then lost, and its
// manifest may name other entries for that index.
func (r *Replica) ReportToFailover(epoch uint64) manifest.Holdings {
	reported := r.holdings
	reported.Extents, reported.Damaged = slices.Clone(reported.Extents), slices.Clone(r.damaged)
	reported.Extents.AddAll(r.damaged)
	if r.accepted.Epoch > epoch {
		reported.CommitIndex = max(reported.FirstIndex, 1) - 1
	}
	return reported
}
