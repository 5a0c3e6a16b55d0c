package spec

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// MaxFileBytes is the largest pipeline definition.
	MaxFileBytes = 1 << 20

	// With the default delays, the attempts span 21 s. One fewer, 5 s, keeps dead letters from stalling a task.
	defaultMaxAttempts        = 4
	defaultDeadLetterAttempts = 3
	defaultTimeout            = 5 * time.Minute
	maxTimeout                = 7 * 24 * time.Hour
	maxCPU                    = 1 << 16
	minMemoryBytes            = 1_000_000
	maxMemoryBytes            = 1 << 50
)

// namePattern leaves out the length limit, because a counted repetition of these classes compiles to 1.5 MiB.
var namePattern = regexp.MustCompile(`^[\pL\pN][\pL\pN\pM_.-]*$`)

// violation is a broken rule, with the key that a pipeline file would have to change.
type violation struct {
	code       errcode.Code
	stageIndex int // -1 for a key of the pipeline itself
	key        string
	cause      string
}

func newViolation(key, format string, arguments ...any) *violation {
	return &violation{code: errcode.InvalidSpec, stageIndex: -1, key: key, cause: fmt.Sprintf(format, arguments...)}
}

func newLimitViolation(key, quantity string, value, limit uint64) *violation {
	found := newViolation(key, "%s %d exceeds the limit of %d", quantity, value, limit)
	found.code = errcode.TooLarge
	return found
}

func (v *violation) attachStage(index int, stage *furrowv1.StageSpec) *violation {
	v.stageIndex = index
	v.cause = fmt.Sprintf("stage %.80q: %s", stage.GetName(), v.cause)
	return v
}

// Normalize fills in the defaults of pipeline, and returns INVALID_SPEC or TOO_LARGE if it cannot run.
func Normalize(pipeline *furrowv1.PipelineSpec) error {
	if found := normalizePipeline(pipeline); found != nil {
		return errcode.New(found.code, "%s", found.cause)
	}
	return nil
}

func normalizePipeline(pipeline *furrowv1.PipelineSpec) *violation {
	if found := cmp.Or(checkName(pipeline.GetName()), checkPriority(pipeline.GetPriority()), checkStageCount(len(pipeline.GetStages()))); found != nil {
		return found
	}
	switch stageCount, size := len(pipeline.Stages), pipeline.SizeVT(); {
	case stageCount == 0:
		return newViolation("stages", "stages must list at least one stage")
	case size > MaxFileBytes:
		return newLimitViolation("stages", "pipeline size in bytes", uint64(size), MaxFileBytes)
	}
	for index, stage := range pipeline.Stages {
		found := checkName(stage.GetName())
		if found == nil {
			found = cmp.Or(checkEdges(pipeline, index), checkCode(stage), checkQuantities(stage), checkTTL(stage), normalizeEventTime(stage), checkPlacement(stage), checkSecrets(stage), checkEncoding(stage))
		}
		if found != nil {
			return found.attachStage(index, stage)
		}
		stage.Parallelism = cmp.Or(stage.Parallelism, 1)
		if stage.DeadLetter {
			stage.MaxAttempts = cmp.Or(stage.MaxAttempts, defaultDeadLetterAttempts)
		}
		stage.MaxAttempts = cmp.Or(stage.MaxAttempts, defaultMaxAttempts)
		stage.TimeoutMs = cmp.Or(stage.TimeoutMs, uint64(defaultTimeout.Milliseconds()))
	}
	for index, stage := range pipeline.Stages {
		if found := checkPerNodeInputs(pipeline, stage); found != nil {
			return found.attachStage(index, stage)
		}
	}
	if cycle := findCycle(pipeline); cycle != nil {
		index, _ := FindStage(pipeline, cycle[0])
		found := newViolation("inputs", "inputs form a cycle: %s", strings.Join(cycle, " reads "))
		return found.attachStage(index, pipeline.Stages[index])
	}
	return nil
}

func checkStageCount(count int) *violation {
	if count > ident.MaxStages {
		return newLimitViolation("stages", "stage count", uint64(count), ident.MaxStages)
	}
	return nil
}

// checkEncoding refuses a stage that the API could not return.
func checkEncoding(stage *furrowv1.StageSpec) *violation {
	if _, err := proto.Marshal(stage); err != nil {
		return newViolation("name", "all keys and values must be valid UTF-8")
	}
	return nil
}

// IsValidName reports whether a pipeline or stage may have that name.
func IsValidName(name string) bool { return checkName(name) == nil }

func checkName(name string) *violation {
	switch {
	case name == "":
		return newViolation("name", "name is missing")
	case !namePattern.MatchString(name) || len([]rune(name)) > 63:
		return newViolation("name", "name %.80q must be up to 63 letters, digits, '_', '.' and '-', starting with a letter or digit", name)
	}
	return nil
}

func checkEdges(pipeline *furrowv1.PipelineSpec, stageIndex int) *violation {
	stage := pipeline.Stages[stageIndex]
	if firstIndex, _ := FindStage(pipeline, stage.Name); firstIndex != stageIndex {
		return newViolation("name", "an earlier stage has the same name")
	}
	for index, input := range stage.Inputs {
		if _, found := FindStage(pipeline, input); !found {
			return newViolation("inputs", "input %.80q is not a stage of this pipeline (names are case-sensitive)", input)
		}
		if GetStage(pipeline, input).GetSink() != nil {
			return newViolation("inputs", "input %q is a sink, which emits nothing; read its inputs instead", input)
		}
		if slices.Contains(stage.Inputs[:index], input) {
			return newViolation("inputs", "input %q is listed twice", input)
		}
	}
	return nil
}

func checkCode(stage *furrowv1.StageSpec) *violation {
	switch hasHandler, hasCommand := stage.Handler != "", len(stage.Command) > 0; {
	case IsConnector(stage):
		return normalizeConnector(stage)
	case hasHandler && hasCommand:
		return newViolation("command", "handler and command exclude each other")
	case !hasHandler && !hasCommand:
		return newViolation("handler", "either handler or command is required, or a source or a sink")
	case hasCommand && stage.Command[0] == "":
		return newViolation("command", "the program name in command is empty")
	}
	return checkArtifacts(stage)
}

func checkQuantities(stage *furrowv1.StageSpec) *violation {
	isCPUInRange := stage.Cpu >= 0 && stage.Cpu <= maxCPU // false for NaN
	switch {
	case stage.Parallelism > ident.MaxParallelism:
		return newLimitViolation("parallelism", "parallelism", uint64(stage.Parallelism), ident.MaxParallelism)
	case !isCPUInRange:
		return newViolation("resources", "cpu %v must be between 0 and %d cores", stage.Cpu, maxCPU)
	case stage.MemoryBytes != 0 && (stage.MemoryBytes < minMemoryBytes || stage.MemoryBytes > maxMemoryBytes):
		return newViolation("resources", "memory of %d bytes must be between 1MB and 1PiB; write a unit, as in 256MiB", stage.MemoryBytes)
	case stage.TimeoutMs > uint64(maxTimeout.Milliseconds()):
		return newViolation("timeout", "timeout of %d ms exceeds %v", stage.TimeoutMs, maxTimeout)
	case stage.RetryDelayMs > uint64(maxTimeout.Milliseconds()):
		return newViolation("retry_delay", "retry_delay of %d ms exceeds %v", stage.RetryDelayMs, maxTimeout)
	}
	return nil
}
