package control

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform/sim"
)

var seedCount = flag.Uint64("control.seeds", 10, "number of seeds of TestRandomFaults")

// faultSimulation mixes requests with faults from which the cluster can recover by itself.
type faultSimulation struct {
	*testCluster
	// submissions[index] created pipeline index+1.
	submissions []*outcome
	// owners holds the first owner that any view showed for a task epoch.
	owners map[taskEpoch]ident.Member
	// oldDisk is an earlier image of the disk of n1, the one node that rolls back.
	oldDisk sim.DiskImage
}

type taskEpoch struct {
	task  ident.TaskID
	epoch uint64
}

func TestRandomFaults(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := &faultSimulation{testCluster: startCluster(t, seed, 10, 5), owners: map[taskEpoch]ident.Member{}}
			s.Link = sim.Link{Delay: 20 * time.Millisecond, Jitter: 10 * time.Millisecond, Loss: 0.03, Duplication: 0.02, Reordering: 0.02}
			s.oldDisk = s.Host("n1").CopyDisk()
			for range 400 {
				host := s.Hosts()[s.Random.IntN(len(s.Hosts()))]
				if s.DrawChance(0.25) {
					s.changeFault(host)
				} else if host.IsRunning() && !host.IsPaused() {
					s.sendRequest(s.services[host.Name])
				}
				s.RunFor(s.DrawDuration(200 * time.Millisecond))
			}
			s.endFaults()
			s.RunFor(10 * time.Second)
			s.waitForConvergence()
			s.checkSubmissions()
			s.requireSuccess(s.submit("n9", 0, newCreation(1<<20)))
		})
	}
}

func (s *faultSimulation) changeFault(host *sim.Host) {
	switch s.Random.IntN(13) {
	case 0:
		host.Crash()
	case 1:
		host.Pause()
	case 2:
		s.Isolate(host.Name)
	case 3, 4:
		s.Block(host.Name, s.Hosts()[s.Random.IntN(len(s.Hosts()))].Name)
	case 5:
		s.partitionNodes(nameNodes(0, s.Random.IntN(len(s.Hosts())))...)
	case 6:
		if s.DrawChance(0.1) {
			s.crashNodes(nameNodes(0, len(s.Hosts()))...)
		}
	case 7:
		s.crashNodes("n1")
		if s.DrawChance(0.5) {
			s.oldDisk = s.Host("n1").CopyDisk()
		} else {
			s.Host("n1").RestoreDisk(s.oldDisk)
		}
	default:
		s.endFaults()
	}
}

func (s *faultSimulation) endFaults() {
	s.Heal()
	for _, host := range s.Hosts() {
		host.Resume()
		host.Start()
	}
}

func (s *faultSimulation) sendRequest(service *Service) {
	nodes, pipelines := service.state.Nodes(), service.state.Pipelines()
	node := nodes[s.Random.IntN(len(nodes))]
	propose := func(operations ...controlstate.Operation) { service.Propose(0, operations, requestTimeout, nil) }
	switch choice := s.Random.IntN(10); {
	case choice < 2 || len(pipelines) == 0:
		creation := s.newLargeCreation(ident.PipelineID(len(s.submissions)+1), s.Random.IntN(2)*s.Random.IntN(4<<10))
		s.submissions = append(s.submissions, s.startSubmit(service.env.Self.Name, 0, creation))
	case choice == 2:
		propose(controlstate.MarkDown{Member: node.Member, JoinCount: node.JoinCount},
			controlstate.Remove{Member: node.Member, JoinCount: node.JoinCount + s.Random.Uint64N(2)})
	case choice < 5:
		var voters []ident.Member
		for _, index := range s.Random.Perm(len(nodes)) {
			if member := nodes[index].Member; s.services[member.Name].env.Self == member {
				voters = append(voters, member)
			}
		}
		if voterCount := 3 + 2*s.Random.IntN(3); len(voters) >= voterCount {
			service.Reconfigure(slices.Clip(voters[:voterCount]))
		}
	default:
		tasks := service.state.TasksOfPipeline(pipelines[0].ID)
		s.checkOwners(tasks)
		task := tasks[s.Random.IntN(len(tasks))]
		propose(controlstate.Assign{Task: task.ID, Epoch: task.Epoch, Owner: node.Member})
	}
}

func (s *faultSimulation) checkOwners(tasks []*controlstate.Task) {
	for _, task := range tasks {
		key := taskEpoch{task.ID, task.Epoch}
		if expected, found := s.owners[key]; found {
			require.Equal(s, expected, task.Owner, "task %s has two owners in epoch %d", task.ID, task.Epoch)
		}
		s.owners[key] = task.Owner
	}
}

func (s *faultSimulation) checkSubmissions() {
	require.NotEmpty(s, s.owners, "no request succeeded during the faults")
	for index, submission := range s.submissions {
		id := ident.PipelineID(index + 1)
		switch {
		case !submission.isDone || errcode.Of(submission.err) == errcode.OutcomeUnknown:
		case submission.err == nil:
			s.requireSuccess(submission)
			require.True(s, s.hasPipeline("n0", id), "acknowledged pipeline %d is missing", id)
		default:
			require.False(s, s.hasPipeline("n0", id), "pipeline %d exists after %v", id, submission.err)
		}
	}
}
