package health

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// minToleratedDelay is the lag, and the time without progress, that is still healthy. It outlasts any usual failover.
	minToleratedDelay = 30 * time.Second
	// A stage with slow messages tolerates its timeout divided by timeoutDivisor. The default gives minToleratedDelay.
	timeoutDivisor = 10
)

// Subject names a task in causes and remedies.
type Subject struct {
	// Record is that of the task's pipeline.
	Record *controlstate.Pipeline
	Task   ident.TaskID
}

func computeToleratedDelay(stage *furrowv1.StageSpec) time.Duration {
	return max(minToleratedDelay, time.Duration(stage.GetTimeoutMs())*time.Millisecond/timeoutDivisor)
}

// assessTask returns the health of a task that this node owns.
func assessTask(subject Subject, status TaskStatus) *furrowv1.Health {
	toleratedDelay := computeToleratedDelay(subject.getStage())
	idleTime := max(status.inputDelay.idleTime, status.CallTime)
	inputLag, outputLag := max(status.inputDelay.lag, idleTime), time.Duration(0)
	var lateConsumer taskstatus.Consumer
	for index, consumer := range status.Consumers {
		if lag := status.ConsumerLags[index]; !consumer.IsDeadLetters && lag > outputLag {
			lateConsumer, outputLag = consumer, lag
		}
	}
	deadLetterConsumer := taskstatus.FindSlowestConsumer(status.Consumers, true)
	showStatus, showLogs := subject.formatCommand("pipeline status"), subject.formatTaskCommand("logs")

	var health *furrowv1.Health
	switch state := status.State; {
	case status.Cause == taskstatus.CauseIncompleteImport:
		health = subject.newHealth(Failed, status.Reason, "run "+subject.formatCommand("pipeline pause")+", and repeat `furrow state import`")
	case state == taskstatus.Failed || state == taskstatus.ReplayDiverged:
		health = subject.newHealth(Failed, status.Reason,
			"correct the code and run `furrow pipeline update FILE`, or retry with "+subject.formatCommand("pipeline resume"))
	case status.BlockingConsumer != nil:
		health = subject.newHealth(Blocked, status.Reason, subject.formatConsumerRemedy(*status.BlockingConsumer))
	case status.IsBlockedByTask:
		health = subject.newHealth(Late, status.Reason, "find the later stage with a backlog in "+showStatus)
	case state == taskstatus.Blocked:
		health = subject.newHealth(Stalled, status.Reason, "start a node, or raise `disk-limit` on a full one; see `furrow node list`")
	case status.Cause == taskstatus.CausePermanentLoss:
		health = subject.newHealth(Stalled, status.Reason, "read the remaining results, and submit a new pipeline with `furrow pipeline submit FILE`")
	case state == taskstatus.DataUnavailable:
		health = subject.newHealth(Stalled, status.Reason, "start the nodes that hold its log, with their disks; see `furrow node list`")
	case state == taskstatus.Unplaced:
		health = subject.AssessUnowned(status.Reason)
	case state == taskstatus.Paused:
		return subject.AssessPaused()
	case state == taskstatus.Waiting:
		health = subject.newHealth(Late, status.Reason, "restore the external system, or correct the stage's settings or secrets; the task continues by itself")
		if idleTime >= toleratedDelay {
			health.State = Stalled
		}
	case status.isAwaitingArtifacts:
		health = subject.newHealth(Late, status.Reason, "wait for the download; "+showStatus+" shows its progress")
	case idleTime >= toleratedDelay:
		cause := strings.TrimSuffix(fmt.Sprintf("no message has completed for %s; %s", FormatDuration(idleTime), status.Reason), "; ")
		health = subject.newHealth(Stalled, cause, "read "+showLogs+"; restart the task with "+subject.formatTaskCommand("move"))
	case status.hasRecentDeadLetter:
		health = subject.assessDeadLetters(status, deadLetterConsumer)
	case inputLag >= toleratedDelay && inputLag >= outputLag:
		cause := fmt.Sprintf("%d messages wait, which takes %s at the present rate", status.BacklogCount, FormatDuration(inputLag))
		health = subject.newHealth(Late, cause,
			"raise the stage's `parallelism` if the messages have many keys, or use a faster node: "+subject.formatTaskCommand("move", "--to", "NODE"))
	case outputLag >= toleratedDelay:
		health = subject.newHealth(Late, lateConsumer.DescribeBacklog(), subject.formatConsumerRemedy(lateConsumer))
	case deadLetterConsumer != nil:
		health = subject.assessDeadLetters(status, deadLetterConsumer)
	default:
		health = &furrowv1.Health{State: Healthy}
	}
	health.LagMs = new(uint64(max(inputLag, outputLag).Milliseconds()))
	return health
}

// assessDeadLetters accepts a nil consumer, if all dead letters are acknowledged.
func (s Subject) assessDeadLetters(status TaskStatus, consumer *taskstatus.Consumer) *furrowv1.Health {
	cause := fmt.Sprintf("%d of %d messages became dead letters", status.DeadLetterCount, status.InputCount)
	remedy := "correct the errors in " + s.formatTaskCommand("logs")
	if status.Epoch > 1 && !status.hasOwnDeadLetter {
		remedy += " or " + s.formatTaskCommand("logs", "--node", "FORMER_OWNER")
	}
	if s.getStage().GetEventTime() != nil {
		remedy = "read their header furrow-reason; for late messages, raise `allowed_lateness`, `idle_timeout` or `max_absence`; otherwise " + remedy
	}
	if consumer != nil {
		cause, remedy = cause+"; "+consumer.DescribeBacklog(), remedy+"; "+s.formatConsumerRemedy(*consumer)
	}
	return s.newHealth(DeadLettering, cause, remedy)
}

// AssessPaused returns the health of a task whose pipeline is paused.
func (s Subject) AssessPaused() *furrowv1.Health {
	return &furrowv1.Health{State: Paused, Cause: "the pipeline is paused", Remedy: s.formatCommand("pipeline resume")}
}

// AssessUnowned returns the health of a task that has no live owner.
func (s Subject) AssessUnowned(reason string) *furrowv1.Health {
	return s.newHealth(Stalled, reason, "start a node that can run it, or run `furrow pipeline update FILE`; see `furrow cluster status`")
}

// AssessUnreported returns the health of a task whose owner has not assessed it, for the given reason.
func (s Subject) AssessUnreported(reason string) *furrowv1.Health {
	return s.newHealth(Unknown, reason, "ask its owner again with "+s.formatCommand("pipeline status")+"; see `furrow node list`")
}

func (s Subject) getStage() *furrowv1.StageSpec {
	return s.Record.Spec.GetStages()[s.Task.StageIndex()]
}

// newHealth keeps reason at the end of the cause, where taskstatus.RedactTaskError expects the error of a task.
func (s Subject) newHealth(state, reason, remedy string) *furrowv1.Health {
	return &furrowv1.Health{State: state, Cause: fmt.Sprintf("%s/%d: %s", s.getStage().GetName(), s.Task.Partition(), reason), Remedy: remedy}
}

func (s Subject) formatConsumerRemedy(consumer taskstatus.Consumer) string {
	name, flags := quoteArgument(cmp.Or(consumer.Name, "NAME")), []string{}
	if consumer.IsDeadLetters {
		flags = append(flags, "--dead-letters")
	}
	var stageFlags []string // Without them, the command would subscribe the consumer to all stages permanently.
	if consumer.IsStageScoped || consumer.Name == "" && (spec.IsRetired(s.getStage()) || s.countOutputStages(consumer.IsDeadLetters) > 1) {
		stageFlags = []string{"--stage", spec.GetDefinedName(s.getStage())}
	}
	remedy := "read them with " + s.formatCommand("consume", slices.Concat(flags, stageFlags, []string{"--consumer", name})...)
	if consumer.Name == "" {
		return remedy
	}
	if strings.HasPrefix(consumer.Name, "-") {
		flags = append(flags, "--")
	}
	return remedy + ", or remove an unused consumer with " + s.formatCommand("consumer delete", append(flags, name)...)
}

func (s Subject) countOutputStages(isDeadLetters bool) (stageCount int) {
	if !isDeadLetters {
		return len(spec.ListFinals(s.Record.Spec))
	}
	for _, stage := range s.Record.Spec.GetStages() {
		if spec.HasDeadLetters(stage) && !spec.IsRetired(stage) {
			stageCount++
		}
	}
	return stageCount
}

func (s Subject) formatTaskCommand(name string, flags ...string) string {
	arguments := []string{s.getStage().GetName()}
	if partition := s.Task.Partition(); partition > 0 {
		arguments = append(arguments, "--partition", fmt.Sprint(partition))
	}
	return s.formatCommand("task "+name, append(arguments, flags...)...)
}

func (s Subject) formatCommand(name string, arguments ...string) string {
	return "`" + strings.Join(append([]string{"furrow", name, s.Record.Spec.GetName()}, arguments...), " ") + "`"
}

var plainArgument = regexp.MustCompile(`^[\w.:/@-]+$`)

// quoteArgument returns text as one word of a POSIX shell. The name of a consumer may be any text.
func quoteArgument(text string) string {
	if plainArgument.MatchString(text) {
		return text
	}
	return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'"
}

// FormatDuration rounds duration to a whole number of seconds, minutes or hours.
func FormatDuration(duration time.Duration) string {
	switch {
	case duration < 2*time.Minute:
		return fmt.Sprintf("%.0f s", duration.Seconds())
	case duration < 2*time.Hour:
		return fmt.Sprintf("%.0f min", duration.Minutes())
	}
	return fmt.Sprintf("%.0f h", duration.Hours())
}
