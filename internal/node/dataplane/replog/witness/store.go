// Package witness stores the manifests for which a node is a witness, and counts witness quorums. It sends nothing.
package witness

import (
	"fmt"
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// recordStream holds one WitnessRecord per task, indexed by the task id.
var recordStream = platform.Stream{Space: platform.SpaceWitness}

// Store holds the witness records of one node. Its changes are durable after the next platform.Store.Sync.
type Store struct {
	disk              platform.Store
	tasksWithManifest map[ident.TaskID]struct{}
}

// Load returns the witness records on disk.
func Load(disk platform.Store) *Store {
	store := &Store{disk: disk, tasksWithManifest: map[ident.TaskID]struct{}{}}
	for _, task := range store.ListTasks() {
		if store.loadRecord(task).Manifest != nil {
			store.tasksWithManifest[task] = struct{}{}
		}
	}
	return store
}

// Fence raises the fence of task to ballot, and returns the stored manifest, if any, and the resulting fence. A ballot
// that consensus has not assigned comes with a claimant other than 0, and is accepted from the first one only.
func (s *Store) Fence(task ident.TaskID, ballot, claimant uint64) (stored *replogpb.Manifest, fence uint64, isAccepted bool) {
	record := s.loadRecord(task)
	if ballot > record.FenceEpoch {
		record.FenceEpoch, record.Claimant = ballot, claimant
		s.storeRecord(task, record)
	}
	return record.Manifest, record.FenceEpoch, ballot == record.FenceEpoch && (claimant == 0 || claimant == record.Claimant)
}

// Put accepts a manifest that is written with ballot to the witness set with this generation, and keeps the higher of
// it and the stored one. It returns the resulting fence, which exceeds ballot if the manifest was rejected.
func (s *Store) Put(task ident.TaskID, ballot, generation uint64, written *manifest.Manifest) (fence uint64) {
	record := s.loadRecord(task)
	if ballot < record.FenceEpoch {
		return record.FenceEpoch
	}
	if ballot > record.FenceEpoch {
		record.FenceEpoch, record.Claimant = ballot, 0
	}
	record.Generation = max(record.Generation, generation)
	if written.Version.IsAfter(manifest.DecodeVersion(record.Manifest.GetVersion())) {
		record.Manifest = written.Encode()
	}
	s.storeRecord(task, record)
	s.tasksWithManifest[task] = struct{}{}
	return ballot
}

// Release takes evidence that the committed witness set with this generation excludes this node. It deletes the
// manifest, unless it was written for that generation or a later one. The fence remains.
func (s *Store) Release(task ident.TaskID, committedGeneration uint64) {
	if record := s.loadRecord(task); record.Manifest != nil && committedGeneration > record.Generation {
		record.Manifest = nil
		s.storeRecord(task, record)
		delete(s.tasksWithManifest, task)
	}
}

// GetManifest returns the stored manifest of task, or nil.
func (s *Store) GetManifest(task ident.TaskID) *replogpb.Manifest { return s.loadRecord(task).Manifest }

// Delete removes the manifest of task together with its fence epoch. The task must have been deleted.
func (s *Store) Delete(task ident.TaskID) {
	s.disk.Delete(recordStream, uint64(task), uint64(task)+1)
	delete(s.tasksWithManifest, task)
}

// ListTasks returns the tasks that have a manifest or only a fence epoch here, sorted.
func (s *Store) ListTasks() (tasks []ident.TaskID) {
	for _, task := range s.disk.ListIndexes(recordStream) {
		tasks = append(tasks, ident.TaskID(task))
	}
	return tasks
}

// ListTasksWithManifest returns the tasks that have a manifest here, sorted.
func (s *Store) ListTasksWithManifest() []ident.TaskID {
	return slices.Sorted(maps.Keys(s.tasksWithManifest))
}

func (s *Store) loadRecord(task ident.TaskID) *replogpb.WitnessRecord {
	encoded, _ := s.disk.Get(recordStream, uint64(task))
	record := &replogpb.WitnessRecord{}
	if err := record.UnmarshalVT(encoded); err != nil {
		panic(fmt.Errorf("decode the witness record of task %v: %w", task, err))
	}
	return record
}

func (s *Store) storeRecord(task ident.TaskID, record *replogpb.WitnessRecord) {
	s.disk.Put(recordStream, uint64(task), platform.Encode(record))
}
