// Package nodetask runs this node's tasks of the stages with placement: per_node. They need no peer, and have no record in
// the control state.
//
// A run connects the same parts as a task of package runner, from supervisor to stepper, to a locallog.Log and a spool.Feed.
// Its input is a spool, and its outputs go to the spools of the next per-node stages, or to one that uploads them to the
// stage's collector. That is a replicated task without code, which stands for all of the stage's tasks in the pipeline's graph.
package nodetask

import (
	"slices"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/keyedstate"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Control is the part of the control plane that per-node tasks use.
type Control interface {
	State() *controlstate.State
	Watch(watcher func(controlstate.Change))
	IsMember() bool
	ConfirmDeleted(id ident.PipelineID, done func(isDeleted bool))
}

// Artifacts is the part of artifact.Service that tells whether code can start.
type Artifacts interface {
	HasArtifacts(stage *furrowv1.StageSpec) bool
	DescribeDownloads(stage *furrowv1.StageSpec) string
}

// Secrets is the part of secret.Service that tells whether code can start.
type Secrets interface {
	ExplainMissingValue(stage *furrowv1.StageSpec) string
}

// Config connects a Service to its node.
type Config struct {
	Control Control
	// Node holds the attributes with which this node joins. They apply also while it has no record.
	Node      controlstate.Node
	Spools    *spool.Service
	Artifacts Artifacts
	Secrets   Secrets
	Launcher  executor.Launcher
	Pages     *keyedstate.PageCache
}

// Service has a task for each per-node stage in this node's view, which it runs if the node meets the stage's constraints.
type Service struct {
	Config
	env   platform.Env
	tasks map[ident.TaskID]*task
	// storages holds those on the disk, which may lack a task.
	storages map[ident.TaskID]*storage
	// isDraining is the last status that this run had as a member.
	isDraining, isRevoked, isMember bool
	deletionAlarm                   *platform.Alarm
}

// New starts the tasks at the first change of the view, which has the stored records.
func New(env platform.Env, config Config) *Service {
	s := &Service{Config: config, env: env, tasks: map[ident.TaskID]*task{}, storages: loadStorages(env.Store)}
	s.deletionAlarm = platform.NewAlarm(env.Clock, s.deleteOrphanedStorages)
	env.Store.WatchDamage(platform.SpaceNodeTask, func(stream platform.Stream, index uint64) {
		if damaged := s.tasks[ident.TaskID(stream.ID[0])]; damaged != nil {
			damaged.handleDamage(stream, index)
		}
	})
	s.Control.Watch(s.handleChange)
	return s
}

func (s *Service) handleChange(change controlstate.Change) {
	state, self := s.Control.State(), s.env.Self.Name
	if len(change.Pipelines) == 0 && !slices.Contains(change.Nodes, self) {
		return
	}
	s.isRevoked, s.isMember = state.IsRevoked(self), s.isMember || s.Control.IsMember()
	if record, _ := state.Node(self); s.Control.IsMember() {
		s.isDraining = record.Status == controlstate.NodeDraining
	}
	for _, id := range change.Pipelines {
		if pipeline, found := state.Pipeline(id); found {
			s.addTasks(pipeline)
		}
	}
	for _, current := range platform.ListSortedValues(s.tasks) {
		if current.findStage() == nil {
			current.close()
			delete(s.tasks, current.id)
		} else {
			current.followView()
		}
	}
	s.deleteOrphanedStorages()
}

func (s *Service) addTasks(pipeline *controlstate.Pipeline) {
	for index, stage := range pipeline.Spec.Stages {
		id := ident.NewTaskID(pipeline.ID, index, 0)
		if replaced := s.tasks[id]; replaced != nil && replaced.findStage() == nil {
			replaced.close()
			delete(s.tasks, id)
		}
		if spec.IsPerNode(stage) && !spec.IsRetired(stage) && s.tasks[id] == nil {
			s.tasks[id] = newTask(s, id, pipeline.Spec.Name, stage.Name)
		}
	}
}

// ListStages returns the code that the tasks run, may need for a replay, or wait to adopt. A task that has ended can resume.
func (s *Service) ListStages() (stages []*furrowv1.StageSpec) {
	for _, listed := range platform.ListSortedValues(s.tasks) {
		if stage := listed.findStage(); stage != nil && s.Node.MeetsConstraints(stage) {
			stages = append(stages, stage)
		}
		if definition := listed.definition; definition != nil && !s.isRevoked {
			stages = append(stages, definition.Spec.Stages[listed.id.StageIndex()])
			for _, code := range definition.RetiredCode {
				stages = append(stages, code.Stage)
			}
		}
	}
	return stages
}
