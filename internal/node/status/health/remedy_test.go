package health

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
)

func TestConsumerRemedySubscribesToNoOtherStage(t *testing.T) {
	file, err := spec.Parse([]byte("{name: p, stages: [{name: a, handler: identity, on_failure: dead_letter}, {name: b, handler: identity}]}"))
	require.NoError(t, err)
	subject := Subject{Record: &controlstate.Pipeline{Spec: file.Pipeline}, Task: ident.NewTaskID(1, 0, 0)}
	for consumer, expected := range map[taskstatus.Consumer]string{
		{Name: "c", IsStageScoped: true}: "`furrow consume p --stage a --consumer c`, or remove an unused consumer with `furrow consumer delete p c`",
		{Name: "c"}:                      "`furrow consume p --consumer c`",
		{}:                               "`furrow consume p --stage a --consumer NAME`",
		{IsDeadLetters: true}:            "`furrow consume p --dead-letters --consumer NAME`",
	} {
		require.Contains(t, subject.formatConsumerRemedy(consumer), expected)
	}
	removed := subject.getStage()
	removed.Name = spec.FormatRetiredName(removed, 0)
	require.Contains(t, subject.formatConsumerRemedy(taskstatus.Consumer{IsDeadLetters: true}), "--dead-letters --stage a --consumer NAME")
}

func TestRemedyOfAPermanentlyStoppedTaskIsANewPipeline(t *testing.T) {
	file, err := spec.Parse([]byte("{name: p, stages: [{name: a, handler: identity}]}"))
	require.NoError(t, err)
	subject := Subject{Record: &controlstate.Pipeline{Spec: file.Pipeline}, Task: ident.NewTaskID(1, 0, 0)}
	for condition, expected := range map[taskstatus.Condition]string{
		taskstatus.DescribePermanentLoss("the replicas have deleted the log"):                "`furrow pipeline submit FILE`",
		taskstatus.NewCondition(taskstatus.DataUnavailable, "no reachable node has entry 1"): "start the nodes",
	} {
		var status TaskStatus
		status.Condition = condition
		require.Contains(t, assessTask(subject, status).Remedy, expected)
	}
}
