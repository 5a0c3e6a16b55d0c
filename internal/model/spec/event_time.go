package spec

import (
	"cmp"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	defaultAllowedLateness = 10 * time.Second
	defaultIdleTimeout     = 30 * time.Second
	defaultMaxAbsence      = 2 * time.Hour
	// minIdleTimeout exceeds a failover.
	minIdleTimeout = time.Second
	// maxEventTimeSpan keeps the sum of an event time and all durations of a stage within 64 bits of nanoseconds.
	maxEventTimeSpan = 366 * 24 * time.Hour
	// maxWindowOverlap bounds the number of windows of one message.
	maxWindowOverlap = 1000
)

// addEventTime reads the keys window and join into parsed.
func addEventTime(stage fields, parsed *furrowv1.StageSpec) {
	commonKeys := []string{"allowed_lateness", "idle_timeout", "max_absence"}
	readDuration := func(source fields, key string) uint64 {
		return parseField(source, key, "a duration of at least 1ms, such as 10m", parseMilliseconds)
	}
	var source fields
	switch hasWindow, hasJoin := stage.values["window"] != nil, stage.values["join"] != nil; {
	case hasWindow && hasJoin:
		stage.reader.fail(stage.getLine("join"), "stage %.80q: window and join exclude each other; give each a stage", parsed.Name)
		return
	case hasWindow:
		source = stage.getFields("window", append([]string{"size", "slide", "gap"}, commonKeys...)...)
		parsed.EventTime = &furrowv1.EventTimeSpec{
			WindowSizeMs: readDuration(source, "size"), WindowSlideMs: readDuration(source, "slide"), SessionGapMs: readDuration(source, "gap"),
		}
	case hasJoin:
		source = stage.getFields("join", append([]string{"left", "right", "tolerance"}, commonKeys...)...)
		parsed.EventTime = &furrowv1.EventTimeSpec{JoinLeft: source.getUserText("left"), JoinRight: source.getUserText("right")}
		if parsed.EventTime.JoinLeft == "" || source.getText("tolerance") == "" {
			stage.reader.fail(stage.getLine("join"), "stage %.80q: join needs left, right and tolerance", parsed.Name)
		}
		parsed.EventTime.JoinToleranceMs = parseField(source, "tolerance", "a duration, such as 2s", parseZeroOrMilliseconds)
	default:
		return
	}
	if source.getText("allowed_lateness") != "" {
		parsed.EventTime.AllowedLatenessMs = new(parseField(source, "allowed_lateness", "a duration, such as 10s", parseZeroOrMilliseconds))
	}
	parsed.EventTime.IdleTimeoutMs, parsed.EventTime.MaxAbsenceMs = readDuration(source, "idle_timeout"), readDuration(source, "max_absence")
}

func parseZeroOrMilliseconds(text string) (uint64, bool) {
	if duration, err := time.ParseDuration(text); err == nil && duration == 0 {
		return 0, true
	}
	return parseMilliseconds(text)
}

// DescribeOperator returns "window", "session window" or "join", or "" if stage has no EventTimeSpec.
func DescribeOperator(stage *furrowv1.StageSpec) string {
	switch settings := stage.GetEventTime(); {
	case settings == nil:
		return ""
	case settings.JoinLeft != "":
		return "join"
	case settings.SessionGapMs != 0:
		return "session window"
	}
	return "window"
}

func getOperatorKey(stage *furrowv1.StageSpec) string {
	if stage.GetEventTime().GetJoinLeft() != "" {
		return "join"
	}
	return "window"
}

func normalizeEventTime(stage *furrowv1.StageSpec) *violation {
	s, key := stage.EventTime, getOperatorKey(stage)
	if s == nil {
		return nil
	}
	s.WindowSlideMs, s.AllowedLatenessMs = cmp.Or(s.WindowSlideMs, s.WindowSizeMs), cmp.Or(s.AllowedLatenessMs, new(uint64(defaultAllowedLateness.Milliseconds())))
	s.IdleTimeoutMs = cmp.Or(s.IdleTimeoutMs, uint64(defaultIdleTimeout.Milliseconds()))
	s.MaxAbsenceMs = cmp.Or(s.MaxAbsenceMs, max(s.IdleTimeoutMs, uint64(defaultMaxAbsence.Milliseconds())))
	switch isJoin := s.JoinLeft != ""; {
	case IsConnector(stage):
		return newViolation(key, "%s needs a handler or a command; put it in a stage of its own", key)
	case isJoin && (s.WindowSlideMs != 0 || s.SessionGapMs != 0) || !isJoin && (s.JoinRight != "" || s.JoinToleranceMs != 0):
		return newViolation(key, "window and join exclude each other")
	case isJoin && (len(stage.Inputs) != 2 || s.JoinLeft == s.JoinRight || !slices.Contains(stage.Inputs, s.JoinLeft) || !slices.Contains(stage.Inputs, s.JoinRight)):
		return newViolation(key, "left %.80q and right %.80q must be the two inputs of the stage, which has %q", s.JoinLeft, s.JoinRight, stage.Inputs)
	case !isJoin && (s.WindowSizeMs == 0) == (s.SessionGapMs == 0):
		return newViolation(key, "window needs either size or gap")
	case max(s.WindowSizeMs, s.SessionGapMs, s.JoinToleranceMs, s.GetAllowedLatenessMs(), s.IdleTimeoutMs, s.MaxAbsenceMs) > uint64(maxEventTimeSpan.Milliseconds()):
		return newViolation(key, "a duration of %s exceeds %v", key, maxEventTimeSpan)
	case s.WindowSlideMs > s.WindowSizeMs || s.WindowSlideMs*maxWindowOverlap < s.WindowSizeMs:
		return newViolation(key, "slide of %d ms needs a size of 1 to %d times that; size is %d ms", s.WindowSlideMs, maxWindowOverlap, s.WindowSizeMs)
	case s.IdleTimeoutMs < uint64(minIdleTimeout.Milliseconds()) || s.MaxAbsenceMs < s.IdleTimeoutMs:
		return newViolation(key, "idle_timeout of %d ms must be from %v to max_absence, which is %d ms", s.IdleTimeoutMs, minIdleTimeout, s.MaxAbsenceMs)
	}
	return nil
}

// checkOperatorUpdate refuses a change after which the waiting messages of a stage would have no meaning.
func checkOperatorUpdate(before, after *furrowv1.StageSpec) error {
	if DescribeOperator(before) != DescribeOperator(after) {
		return errcode.New(errcode.InvalidSpec, "stage %q: it changes from a %s to a %s, which cannot continue its state; add a stage with another name instead",
			before.Name, cmp.Or(DescribeOperator(before), "plain stage"), cmp.Or(DescribeOperator(after), "plain stage"))
	}
	if left := before.EventTime.GetJoinLeft(); left != "" && (left == after.EventTime.JoinRight || before.EventTime.JoinRight == after.EventTime.JoinLeft) {
		return errcode.New(errcode.InvalidSpec, "stage %q: an input of its join changes sides; add a stage with another name instead", before.Name)
	}
	return nil
}

// HasDeadLetters reports whether stage has that output. A window or a join sends late messages there, whatever its on_failure.
func HasDeadLetters(stage *furrowv1.StageSpec) bool {
	return stage.GetDeadLetter() || stage.GetEventTime() != nil
}

// FindWatermarkLimits returns the longest idle timeout and absence of a pipeline. Both are 0 if it has no window and no join.
func FindWatermarkLimits(pipeline *furrowv1.PipelineSpec) (idleTimeout, maxAbsence time.Duration) {
	for _, stage := range pipeline.GetStages() {
		if settings := stage.GetEventTime(); settings != nil && !IsRetired(stage) {
			idleTimeout = max(idleTimeout, time.Duration(settings.IdleTimeoutMs)*time.Millisecond)
			maxAbsence = max(maxAbsence, time.Duration(settings.MaxAbsenceMs)*time.Millisecond)
		}
	}
	return idleTimeout, maxAbsence
}

// ListWatermarkReaders returns the replicated stages that read the stage at stageIndex, and are or lead to a window or a join.
func ListWatermarkReaders(pipeline *furrowv1.PipelineSpec, stageIndex int) []int {
	needsWatermark := map[string]bool{}
	var markInputs func(stage *furrowv1.StageSpec)
	markInputs = func(stage *furrowv1.StageSpec) {
		if stage != nil && !IsPerNode(stage) && !needsWatermark[stage.Name] {
			needsWatermark[stage.Name] = true
			for _, input := range stage.Inputs {
				markInputs(GetStage(pipeline, input))
			}
		}
	}
	for _, stage := range pipeline.Stages {
		if stage.EventTime != nil {
			markInputs(stage)
		}
	}
	if len(needsWatermark) == 0 {
		return nil
	}
	return slices.DeleteFunc(ListReaders(pipeline, stageIndex), func(index int) bool { return !needsWatermark[pipeline.Stages[index].Name] })
}

// IsWatermarkSource reports whether the replicated tasks of the source at stageIndex track the event times of their producers.
func IsWatermarkSource(pipeline *furrowv1.PipelineSpec, stageIndex int) bool {
	stage := pipeline.Stages[stageIndex]
	return stage.EventTime != nil && !IsPerNode(stage) || len(ListWatermarkReaders(pipeline, stageIndex)) > 0
}
