// Package replica stores a node's copies of logs, and enforces the rules that a replica follows. It sends nothing.
//
// Entries are stored by (task, creating epoch, index), which names their content. A write therefore never overwrites
// or truncates anything, writes may arrive in any order, and an entry that belongs to several segments is stored once.
package replica

import (
	"fmt"
	"maps"
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// recordStream holds one ReplicaRecord per task, indexed by the task id.
var recordStream = platform.Stream{Space: platform.SpaceReplica}

// EntryStream returns the stream that holds the entries that the owner of epoch created, by index.
func EntryStream(task ident.TaskID, epoch uint64) platform.Stream {
	return platform.Stream{Space: platform.SpaceEntries, ID: [3]uint64{uint64(task), epoch}}
}

// DecodeEntryStream is the inverse of EntryStream.
func DecodeEntryStream(stream platform.Stream) (task ident.TaskID, epoch uint64) {
	return ident.TaskID(stream.ID[0]), stream.ID[1]
}

// Store holds the replicas of one node.
type Store struct {
	disk     platform.Store
	replicas map[ident.TaskID]*Replica
}

// Load returns the replicas on disk, including the entries that outlived a corruption without their record.
func Load(disk platform.Store) *Store {
	store := &Store{disk: disk, replicas: map[ident.TaskID]*Replica{}}
	for _, stream := range disk.ListStreams(platform.SpaceEntries) {
		task, epoch := DecodeEntryStream(stream)
		loaded := store.GetOrCreate(task)
		for index := range disk.IterateIndexes(stream) {
			data, found := disk.Get(stream, index)
			loaded.noteEntry(epoch, index, len(data))
			if !found {
				loaded.MarkDamaged(epoch, index)
			}
		}
	}
	for _, task := range disk.ListIndexes(recordStream) {
		encoded, _ := disk.Get(recordStream, task)
		var record replogpb.ReplicaRecord
		if err := record.UnmarshalVT(encoded); err != nil {
			panic(fmt.Errorf("decode the replica record of task %v: %w", ident.TaskID(task), err))
		}
		loaded := store.GetOrCreate(ident.TaskID(task))
		loaded.fenceEpoch, loaded.accepted = record.FenceEpoch, manifest.DecodeVersion(record.Accepted)
		loaded.holdings.FirstIndex, loaded.holdings.CommitIndex = record.FirstIndex, record.CommitIndex
		loaded.recordedManifest, loaded.firstGeneration = record.Manifest, record.FirstGeneration
		if loaded.generation = record.GetGeneration(); record.Generation == nil {
			loaded.generation = controlstate.GenerationOf(loaded.accepted.Epoch)
		}
		loaded.deleteEntries(record.FirstIndex) // A crash may have interrupted Trim.
	}
	return store
}

// Find returns the replica of task, if this node has one.
func (s *Store) Find(task ident.TaskID) (*Replica, bool) {
	existing, found := s.replicas[task]
	return existing, found
}

// GetOrCreate returns the replica of task, which is empty if this node had none.
func (s *Store) GetOrCreate(task ident.TaskID) *Replica {
	if _, found := s.replicas[task]; !found {
		s.replicas[task] = &Replica{disk: s.disk, task: task, holdings: manifest.Holdings{FirstIndex: 1}}
	}
	return s.replicas[task]
}

// ListTasks returns the tasks that have a replica or only a fence epoch here, sorted.
func (s *Store) ListTasks() []ident.TaskID { return slices.Sorted(maps.Keys(s.replicas)) }

// ListTasksWithEntries returns the tasks whose replica is not empty, sorted.
func (s *Store) ListTasksWithEntries() (tasks []ident.TaskID) {
	for task, stored := range s.replicas {
		if len(stored.holdings.Extents) > 0 {
			tasks = append(tasks, task)
		}
	}
	slices.Sort(tasks)
	return tasks
}

// Delete removes the replica of task together with its fence epoch. The task must have been deleted.
func (s *Store) Delete(task ident.TaskID) {
	if deleted, found := s.replicas[task]; found {
		deleted.deleteEntries(manifest.MaxIndex)
		s.disk.Delete(recordStream, uint64(task), uint64(task)+1)
		delete(s.replicas, task)
	}
}
