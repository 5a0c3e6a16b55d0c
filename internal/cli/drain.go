package cli

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// drainPollInterval is long because each poll queries every task owner.
const drainPollInterval = time.Second

func newDrainCommand(connector *connector) *cobra.Command {
	var isDetached, isCancellation bool
	command := &cobra.Command{
		Use: "drain NAME", Short: "Move all work off a node, and wait until it can be switched off", Args: requireArguments(1),
		RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
			name := in.arguments[0]
			if isCancellation {
				return in.printOnSuccess(in.client.CancelDrain(ctx, name), "Node %s is not draining, and accepts work.", name)
			}
			if err := in.client.DrainNode(ctx, name); err != nil || isDetached {
				return in.printOnSuccess(err, "Node %s is draining.", name)
			}
			return in.printOnSuccess(waitUntilDrained(ctx, in, name), "Node %s is drained, and can be switched off.", name)
		}),
	}
	command.Flags().BoolVar(&isDetached, "detach", false, "return as soon as the drain has started")
	command.Flags().BoolVar(&isCancellation, "cancel", false, "end the drain, so that the node accepts work again")
	command.MarkFlagsMutuallyExclusive("detach", "cancel")
	return command
}

func waitUntilDrained(ctx context.Context, in *invocation, name string) error {
	for lastProgress := ""; ; {
		reasons, err := pollDrain(ctx, in, name)
		if ctx.Err() != nil {
			return fmt.Errorf("node %s is still draining (%w); see `furrow cluster status`, or end the drain with `furrow node drain %[1]s --cancel`",
				name, ctx.Err())
		}
		if err != nil || len(reasons) == 0 {
			return err
		}
		if progress := "Draining: " + strings.Join(reasons, "; "); progress != lastProgress {
			in.PrintErrln(progress)
			lastProgress = progress
		}
		time.Sleep(drainPollInterval)
	}
}

// pollDrain returns the reasons why the named node cannot be switched off yet.
func pollDrain(ctx context.Context, in *invocation, name string) ([]string, error) {
	status, err := in.client.GetClusterStatus(ctx)
	if err != nil {
		return nil, err
	}
	if slices.Contains(status.GetDrainingNodes(), name) {
		return listDependencies(status, name), nil
	}
	members, err := in.client.ListMembers(ctx)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(members, func(member *furrowv1.Node) bool { return member.GetName() == name && member.GetStatus() != "up" }) {
		return []string{"the node is down, and its drain continues if it returns without a restart"}, nil
	}
	return nil, fmt.Errorf("node %s is no longer draining according to node %s; a restart, a removal or --cancel ends a drain", name, status.GetNode())
}

// listDependencies describes what depends on the named node. A task that is under-replicated, or whose owner did not
// report its replicas, may still need the node's copy.
func listDependencies(status *furrowv1.ClusterStatus, name string) (descriptions []string) {
	if slices.Contains(status.GetSilentNodes(), name) {
		descriptions = append(descriptions, "the node does not answer, so its spools are unknown")
	}
	if slices.Contains(status.GetVoters(), name) {
		descriptions = append(descriptions, "the node is a voter")
	}
	if slices.Contains(status.GetDrainingWitnesses(), name) {
		descriptions = append(descriptions, "the node is a witness")
	}
	if slices.Contains(status.GetDrainingArtifactHolders(), name) {
		descriptions = append(descriptions, "the node has an artifact, or the key of a secret, that is not on three other nodes yet")
	}
	for _, spool := range status.GetSpools() {
		if spool.GetNode() == name && spool.GetMessageCount() > 0 {
			descriptions = append(descriptions, fmt.Sprintf("messages in its %s spool %s: %d", spool.GetState(), spool.GetId(), spool.GetMessageCount()))
		}
	}
	addTasks := func(description string, tasks []*furrowv1.TaskStatus, matches func(*furrowv1.TaskStatus) bool) {
		if count := len(slices.DeleteFunc(slices.Clone(tasks), func(task *furrowv1.TaskStatus) bool { return !matches(task) })); count > 0 {
			descriptions = append(descriptions, fmt.Sprintf("%s: %d", description, count))
		}
	}
	addTasks("tasks with a replica on it", status.GetDrainingTasks(), func(task *furrowv1.TaskStatus) bool {
		return slices.Contains(task.GetReplicas(), name)
	})
	addTasks("tasks whose owner does not answer", status.GetWaitingTasks(), func(task *furrowv1.TaskStatus) bool {
		return task.GetNode() != "" && len(task.GetReplicas()) == 0
	})
	addTasks("under-replicated tasks", status.GetUnderReplicatedTasks(), func(*furrowv1.TaskStatus) bool { return true })

	const maxNamedTaskCount = 3
	ownedTasks := slices.DeleteFunc(slices.Clone(status.GetDrainingTasks()), func(task *furrowv1.TaskStatus) bool { return task.GetNode() != name })
	for _, task := range ownedTasks[:min(len(ownedTasks), maxNamedTaskCount)] {
		descriptions = append(descriptions, fmt.Sprintf("%s/%s/%d: %s", task.GetPipeline(), task.GetStage(), task.GetPartition(), escapeCell(task.GetReason())))
	}
	return descriptions
}
