package simulator

import (
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/node"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/spool"
)

// LocalConsumer reads and acknowledges the outputs of a per-node task on its node, and continues when that restarts.
type LocalConsumer struct {
	// Results holds everything that was delivered, in order.
	Results []spool.LocalResult
	// Errors holds those of all calls. After CONFLICT, the consumer continues from its cursor.
	Errors []error
	// IsStalled ends the fetches.
	IsStalled bool

	cluster    *Cluster
	host       string
	consumer   spool.LocalConsumer
	afterID    string
	attachedTo *node.Node
}

// NewLocalConsumer returns a consumer of the results of a per-node stage on the named host.
func (c *Cluster) NewLocalConsumer(host string, pipeline *controlstate.Pipeline, stage string) *LocalConsumer {
	l := &LocalConsumer{cluster: c, host: host, consumer: spool.LocalConsumer{PipelineID: pipeline.ID, Pipeline: pipeline.Spec.Name, Stage: stage, Name: "display"}}
	l.pollNode()
	return l
}

func (l *LocalConsumer) pollNode() {
	l.cluster.World.After(clientCheckInterval, l.pollNode)
	if current := l.cluster.Node(l.host); l.cluster.isActive(current) && l.attachedTo != current && !l.IsStalled {
		l.attachedTo = current
		current.Spool.OpenLocalConsumer(l.consumer, l.fetchResults)
	}
}

// fetchResults follows a call that has returned err.
func (l *LocalConsumer) fetchResults(err error) {
	if err != nil {
		l.Errors = append(l.Errors, err)
	}
	if errcode.Of(err) == errcode.Conflict {
		l.afterID = ""
	}
	if err != nil || l.IsStalled {
		l.attachedTo = nil
		return
	}
	l.attachedTo.Spool.FetchLocal(l.consumer, l.afterID, 1+l.cluster.World.Random.IntN(20), nil, true, func(results []spool.LocalResult, err error) {
		if err != nil {
			l.fetchResults(err)
			return
		}
		l.Results, l.afterID = append(l.Results, results...), results[len(results)-1].ID
		l.attachedTo.Spool.AcknowledgeLocal(l.consumer, l.afterID, l.fetchResults)
	})
}
