package replog

import (
	"slices"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replica"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// history records what all owners of one log have acknowledged, and checks the five invariants of
// docs/replicated-log.md against it and against the fsynced content of the disks.
type history struct {
	*cluster
	task   ident.TaskID
	owners []*testOwner
	// epochs[index-1] is the creating epoch of the acknowledged entry at index.
	epochs     []uint64
	firstIndex uint64
}

func (h *history) getRecord() *controlstate.Task {
	record, _ := h.authority.State().Task(h.task)
	return record
}

func (h *history) assign(owner, standby string) {
	h.apply(controlstate.Assign{Task: h.task, Epoch: h.getRecord().Epoch, Owner: h.nodes[owner].env.Self, Standby: standby, EnablesClaims: h.enablesClaims})
}

// claimOn passes the named node an intent about the record in its own view, which may be outdated.
func (h *history) claimOn(claimant, standby string, isProposed bool) {
	node := h.nodes[claimant]
	node.env.Clock.AfterFunc(0, func() {
		if record, found := node.control.State().Task(h.task); found && record.Owner.Name != claimant {
			expected := node.control.State().PredictAssignment(record, controlstate.Assign{Owner: node.env.Self, Standby: standby})
			node.service.ClaimLog(record, expected, isProposed)
		}
	})
}

// startOn assigns the task and returns its owner as soon as that has called Open.
func (h *history) startOn(owner, standby string) *testOwner {
	h.t.Helper()
	h.assign(owner, standby)
	h.waitUntil(time.Second, "the owner learns of its assignment", func() bool { return h.findOwner() != nil })
	return h.findOwner()
}

// openOn assigns the task and returns its owner when that has completed the failover.
func (h *history) openOn(owner, standby string) *testOwner {
	h.t.Helper()
	started := h.startOn(owner, standby)
	started.waitUntilCommitted(5 * time.Second)
	return started
}

func (h *history) openOnce(node *testNode, record *controlstate.Task) {
	if !slices.ContainsFunc(h.owners, func(owner *testOwner) bool { return owner.isNamedBy(record) }) {
		owner := &testOwner{history: h, startTime: h.Now()}
		owner.log = node.service.Open(record, owner)
		h.owners = append(h.owners, owner)
	}
}

// findOwner returns the owner of the latest epoch, or nil if it has not opened the log.
func (h *history) findOwner() *testOwner {
	record := h.getRecord()
	for _, owner := range slices.Backward(h.owners) {
		if record != nil && owner.isNamedBy(record) {
			return owner
		}
	}
	return nil
}

// recordAppend checks that an epoch has one writer.
func (h *history) recordAppend(owner *testOwner) {
	owner.token = owner.log.Ballot()
	for _, other := range h.owners {
		if other != owner && other.token != 0 && other.log.epoch == owner.log.epoch {
			h.t.Fatalf("one-writer: %v and %v append to task %v in epoch %d", other.log.env.Self, owner.log.env.Self, h.task, owner.log.epoch)
		}
	}
}

// recordCommit checks agreement, epoch-order, three-copies and no-loss for the entries of owner from firstIndex.
func (h *history) recordCommit(owner *testOwner, firstIndex uint64) {
	require.LessOrEqual(h.t, owner.log.FirstIndex(), h.firstIndex, "the first index exceeds every trim")
	for index := max(firstIndex, owner.log.FirstIndex()); index <= owner.commitIndex; index++ {
		epoch, _ := owner.log.layout.FindRun(index)
		if index <= uint64(len(h.epochs)) {
			if h.epochs[index-1] != epoch {
				h.t.Fatalf("agreement: task %v committed epochs %d and %d at index %d", h.task, h.epochs[index-1], epoch, index)
			}
			continue
		}
		if index > 1 && epoch < h.epochs[index-2] {
			h.t.Fatalf("epoch-order: task %v committed epoch %d at index %d after epoch %d", h.task, epoch, index, h.epochs[index-2])
		}
		h.epochs = append(h.epochs, epoch)
		h.checkCopies(index)
	}
	for _, other := range h.owners {
		h.checkNoLoss(owner, other)
		h.checkNoLoss(other, owner)
	}
}

func (h *history) checkNoLoss(earlier, later *testOwner) {
	if later.isOpen && earlier.log.epoch < later.log.epoch && later.adoptedIndex < earlier.commitIndex {
		h.t.Fatalf("no-loss: epoch %d of task %v acknowledged index %d, and epoch %d adopted up to %d",
			earlier.log.epoch, h.task, earlier.commitIndex, later.log.epoch, later.adoptedIndex)
	}
}

func (h *history) checkCopies(index uint64) {
	copyCount := 0
	for _, host := range h.Hosts() {
		if h.damagedHosts[host.Name] || h.isStoredOn(host.Name, index) {
			copyCount++
		}
	}
	if copyCount < manifest.ReplicaCount {
		h.t.Fatalf("three-copies: at %v entry %d of task %v is on %d disks", h.Now(), index, h.task, copyCount)
	}
}

// checkDisks checks three-copies and recoverability for all acknowledged entries that are not trimmed.
func (h *history) checkDisks() {
	adoptable := h.listAdoptableManifests()
	for index := h.firstIndex; index <= uint64(len(h.epochs)); index++ {
		h.checkCopies(index)
		for _, candidate := range adoptable {
			epoch, _ := candidate.FindRun(index)
			replicas, _ := candidate.FindSegment(index)
			for _, member := range replicas {
				if epoch != h.epochs[index-1] || !h.damagedRuns[member] && !h.isStoredOn(member.Name, index) {
					h.t.Fatalf("recoverability: at %v entry %d of task %v (epoch %d) is not on %v, as %+v says",
						h.Now(), index, h.task, h.epochs[index-1], member, candidate)
				}
			}
		}
	}
}

// listAdoptableManifests returns each manifest that is the highest of some majority of undamaged witnesses.
func (h *history) listAdoptableManifests() (adoptable []*manifest.Manifest) {
	members := h.getRecord().Witnesses.Members
	var stored []*manifest.Manifest
	for _, member := range members {
		if !h.damagedRuns[member] {
			stored = append(stored, h.loadManifest(member.Name))
		}
	}
	for _, candidate := range stored {
		coveredCount := 0
		for _, other := range stored {
			if !other.Version.IsAfter(candidate.Version) {
				coveredCount++
			}
		}
		isListed := slices.ContainsFunc(adoptable, func(listed *manifest.Manifest) bool { return listed.Version == candidate.Version })
		if coveredCount > len(members)/2 && !isListed {
			adoptable = append(adoptable, candidate)
		}
	}
	return adoptable
}

// loadManifest returns the manifest that the named witness has fsynced, or an empty one.
func (h *history) loadManifest(name string) *manifest.Manifest {
	encoded, _ := h.Host(name).SyncedDisk().Get(platform.Stream{Space: platform.SpaceWitness}, uint64(h.task))
	var record replogpb.WitnessRecord
	require.NoError(h.t, record.UnmarshalVT(encoded))
	if stored, isValid := manifest.Decode(record.Manifest); isValid {
		return stored
	}
	return manifest.NewEmpty()
}

func (h *history) isStoredOn(name string, index uint64) bool {
	_, found := h.Host(name).SyncedDisk().Get(replica.EntryStream(h.task, h.epochs[index-1]), index)
	return found
}
