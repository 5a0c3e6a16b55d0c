package cli

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/status/health"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func newPipelineCommand(connector *connector, handlers task.Registry) *cobra.Command {
	newAction := func(name, summary, outcome string, action func(*client.Client, context.Context, string) error) *cobra.Command {
		return &cobra.Command{
			Use: name + " NAME", Short: summary, Args: requireArguments(1),
			RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
				return in.printOnSuccess(action(in.client, ctx, in.arguments[0]), "%s pipeline %s.", outcome, in.arguments[0])
			}),
		}
	}
	return newGroupCommand("pipeline", "Submit, inspect and change pipelines",
		newSubmitCommand(connector),
		addJSONFlag(&cobra.Command{
			Use: "validate FILE", Short: "Check a pipeline file, offline", Args: requireArguments(1),
			RunE: func(command *cobra.Command, arguments []string) error {
				return validatePipeline(command, arguments[0], handlers)
			},
		}),
		newUpdateCommand(connector),
		newListCommand(connector),
		addJSONFlag(&cobra.Command{
			Use: "status NAME", Short: "Show the state of each task", Args: requireArguments(1), RunE: connector.withClient(showPipelineStatus),
		}),
		newTopCommand(connector),
		newAction("pause", "Stop processing, and keep all messages and state", "Paused", (*client.Client).PausePipeline),
		&cobra.Command{
			Use: "resume NAME", Short: "Continue a paused pipeline, and restart its failed tasks", Args: requireArguments(1),
			RunE: connector.withClient(resumePipeline),
		},
		newDeleteCommand(connector),
	)
}

// readFile returns the content of path, or of standard input for "-". It refuses more than maxBytes without reading it all.
func readFile(ctx context.Context, command *cobra.Command, path string, maxBytes int64) ([]byte, error) {
	reader, size := command.InOrStdin(), int64(0)
	if path != "-" {
		file, err := openInputFile(ctx, path)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		info, err := file.Stat()
		if err != nil {
			return nil, err
		}
		reader, size = file, info.Size()
	}
	content, err := io.ReadAll(io.LimitReader(interruptibleStream{ctx: ctx, input: reader}, maxBytes+1))
	if size = max(size, int64(len(content))); size > maxBytes {
		return nil, errcode.New(errcode.TooLarge, "file %s has %d bytes or more; the limit is %d bytes (%d MiB)", path, size, maxBytes, maxBytes>>20)
	}
	return content, err
}

func parsePipelineFile(ctx context.Context, command *cobra.Command, path string) (*spec.File, error) {
	source, err := readFile(ctx, command, path, spec.MaxFileBytes)
	if err != nil {
		return nil, err
	}
	file, err := spec.Parse(source)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

func countTasks(definition *furrowv1.PipelineSpec) (count uint32) {
	for _, stage := range definition.GetStages() {
		count += stage.GetParallelism()
	}
	return count
}

func validatePipeline(command *cobra.Command, path string, handlers task.Registry) error {
	file, err := parsePipelineFile(command.Context(), command, path)
	if err != nil {
		return err
	}
	listed := slices.DeleteFunc(slices.Clone(file.LocalArtifacts), func(use spec.LocalArtifact) bool { return use.Entry == nil })
	if err := checkArtifacts(listed, path); err != nil {
		return err
	}
	single := slices.DeleteFunc(file.LocalArtifacts, func(use spec.LocalArtifact) bool { return use.Entry != nil })
	if err := checkArtifacts(single, path); err != nil {
		// The artifact may be the output of a later build step.
		command.PrintErrln("furrow: warning:", err)
	}
	definition := file.Pipeline
	for _, stage := range definition.GetStages() {
		// The nodes may run another binary, so this is no error.
		if _, found := handlers[stage.GetHandler()]; !found && stage.GetHandler() != "" {
			command.PrintErrf("furrow: warning: stage %s has the handler %q; this binary has only %s\n",
				stage.GetName(), stage.GetHandler(), formatNames(slices.Sorted(maps.Keys(handlers))))
		}
	}
	return printValue(command, definition, func() {
		command.Printf("Pipeline %s is valid (stages: %d, tasks: %d).\n", definition.GetName(), len(definition.GetStages()), countTasks(definition))
	})
}

func newSubmitCommand(connector *connector) *cobra.Command {
	var requestID string
	var isPaused bool
	command := addJSONFlag(&cobra.Command{
		Use: "submit FILE", Short: "Create a pipeline from a file, or from standard input for -", Args: requireArguments(1),
		RunE: connector.withDefinition(func(ctx context.Context, in *invocation, definition *furrowv1.PipelineSpec) error {
			submit := in.client.SubmitPipeline
			if isPaused {
				submit = in.client.SubmitPausedPipeline
			}
			pipeline, err := submit(ctx, definition, requestID)
			if errcode.Of(err) == errcode.OutcomeUnknown {
				return fmt.Errorf("%w\nIt is safe to repeat the command with --request-id %s", err, client.GetRetryID(err))
			} else if err != nil {
				return err
			}
			return printValue(in.Command, pipeline, func() { in.Printf("Submitted pipeline %s.\n", pipeline.GetName()) })
		}),
	})
	command.Flags().StringVar(&requestID, "request-id", "", "`ID` that makes the submission safe to repeat (default random)")
	command.Flags().BoolVar(&isPaused, "paused", false, "run no step before 'pipeline resume', so that state can be imported")
	return command
}

func newUpdateCommand(connector *connector) *cobra.Command {
	var options client.UpdateOptions
	command := addJSONFlag(&cobra.Command{
		Use: "update FILE", Short: "Change a pipeline's code, stages or parallelism, and keep its messages and state", Args: requireArguments(1),
		RunE: connector.withDefinition(func(ctx context.Context, in *invocation, definition *furrowv1.PipelineSpec) error {
			pipeline, err := in.client.UpdatePipelineWithOptions(ctx, definition, options)
			if err != nil {
				return err
			}
			return printValue(in.Command, pipeline, func() {
				in.Printf("Updated pipeline %s to revision %d.\n", pipeline.GetName(), pipeline.GetRevision())
			})
		}),
	})
	command.Flags().StringSliceVar(&options.DiscardedStages, "discard-state", nil, "allow the removal of this `STAGE`, although it has state")
	command.Flags().BoolVar(&options.SkipStartCheck, "skip-start-check", false, "replace code without first starting it on a node")
	return command
}

func resumePipeline(ctx context.Context, in *invocation) error {
	name := in.arguments[0]
	status, err := in.client.GetPipelineStatus(ctx, name)
	if err != nil {
		return err
	}
	if err := in.client.ResumePipeline(ctx, name); err != nil {
		return err
	}
	var failedTasks []string
	for _, task := range status.GetTasks() {
		if task.GetHealth().GetState() == health.Failed {
			failedTasks = append(failedTasks, fmt.Sprintf("%s/%d", task.GetStage(), task.GetPartition()))
		}
	}
	failedTasks = append(failedTasks, listFailedNodeTasks(status)...)
	if status.GetIsPaused() {
		in.Printf("Resumed pipeline %s.\n", name)
	}
	if status.GetIsPaused() && len(failedTasks) > 0 { // A node that cannot restart them only ends the pause.
		resumed, err := in.client.GetPipeline(ctx, name)
		if err != nil {
			return err
		}
		if resumed.GetRevision() == status.GetRevision() {
			in.Printf("The failed tasks of pipeline %s were not restarted: %s. Repeat the command for the reason.\n", name, formatNames(failedTasks))
			return nil
		}
	}
	if len(failedTasks) > 0 {
		in.Printf("Restarted the failed tasks of pipeline %s: %s.\n", name, formatNames(failedTasks))
	} else if !status.GetIsPaused() {
		in.Printf("Pipeline %s is not paused, and no task reports a failure.\n", name)
	}
	return nil
}

func newListCommand(connector *connector) *cobra.Command {
	var states []string
	command := addJSONFlag(&cobra.Command{
		Use: "list", Short: "List the pipelines with their health and lag", Args: requireArguments(0),
		RunE: connector.withClient(func(ctx context.Context, in *invocation) error { return listPipelines(ctx, in, states) }),
	})
	command.Flags().StringSliceVar(&states, "health", nil, "list only the pipelines with one of these `STATES`, such as late,stalled")
	return command
}

func listPipelines(ctx context.Context, in *invocation, states []string) error {
	for _, state := range states {
		if err := health.CheckState(state); err != nil {
			return err
		}
	}
	pipelines, err := in.client.ListPipelinesWithHealth(ctx)
	if err != nil {
		return err
	}
	pipelines = slices.DeleteFunc(pipelines, func(p *furrowv1.Pipeline) bool {
		return len(states) > 0 && !slices.Contains(states, p.GetHealth().GetState())
	})
	return printValue(in.Command, &furrowv1.ListPipelinesResponse{Pipelines: pipelines}, func() {
		header := table.Row{"name", "revision", "paused", "stages", "tasks", "health", "lag", "priority"}
		printTable(in.Command, header, pipelines, func(p *furrowv1.Pipeline) table.Row {
			condition := p.GetHealth()
			return table.Row{
				p.GetName(), p.GetRevision(), formatBool(p.GetIsPaused()), len(p.GetSpec().GetStages()), countTasks(p.GetSpec()),
				condition.GetState(), formatLag(condition.LagMs), spec.FormatPriority(p.GetSpec().GetPriority()),
			}
		})
		for _, pipeline := range pipelines {
			printHealth(in.Command, pipeline.GetName(), pipeline.GetHealth())
		}
	})
}

func showPipelineStatus(ctx context.Context, in *invocation) error {
	status, err := in.client.GetPipelineStatus(ctx, in.arguments[0])
	if err != nil {
		return err
	}
	return printValue(in.Command, status, func() {
		header := table.Row{"stage", "partition", "node", "epoch", "state", "replicas", "inputs", "outputs", "backlog", "reason"}
		printTable(in.Command, header, status.GetTasks(), func(task *furrowv1.TaskStatus) table.Row {
			return table.Row{
				task.GetStage(), formatPartition(task), cmp.Or(task.GetNode(), "-"), task.GetEpoch(), task.GetState(),
				formatNames(task.GetReplicas()), formatCount(task.InputCount), formatCount(task.OutputCount), formatCount(task.BacklogCount),
				task.GetReason(),
			}
		})
		printPerNodeStages(in.Command, status.GetPerNodeStages())
		printSpoolBacklogs(in.Command, status.GetSpools())
		printExpiredCounts(in.Command, status)
		if priority := status.GetPriority(); priority != furrowv1.Priority_PRIORITY_NORMAL {
			in.Printf("Priority: %s.\n", spec.FormatPriority(priority))
		}
		printWatermarks(in.Command, status)
		printHealth(in.Command, status.GetName(), status.GetHealth())
	})
}
