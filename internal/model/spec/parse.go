package spec

import (
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/yamlfile"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// File is a parsed pipeline file.
type File struct {
	// Pipeline is normalized. It lacks the hashes of LocalArtifacts.
	Pipeline       *furrowv1.PipelineSpec
	LocalArtifacts []LocalArtifact
	// causeLines has the line of each error that only a node can find. See LocateError.
	causeLines map[string]int
}

// Parse reads a pipeline file. Its errors are INVALID_SPEC or TOO_LARGE, and name the line and the cause.
func Parse(source []byte) (*File, error) {
	if len(source) > MaxFileBytes {
		return nil, errcode.New(errcode.TooLarge, "pipeline file of %d bytes exceeds the limit of %d", len(source), MaxFileBytes)
	}
	root, err := yamlfile.ReadDocument(source)
	if err != nil {
		return nil, errcode.New(errcode.InvalidSpec, "%v", err)
	}

	reader := &nodeReader{}
	top := reader.readFields(root, "the pipeline", "name", "priority", "stages")
	file := &File{Pipeline: &furrowv1.PipelineSpec{Name: top.getText("name")}, causeLines: map[string]int{}}
	file.Pipeline.Priority = parseField(top, "priority", PriorityChoices, ParsePriority)
	var stages []fields
	stageNodes := top.getList("stages")
	if found := checkStageCount(len(stageNodes)); found != nil {
		return nil, errcode.New(found.code, "line %d: %s", top.getLine(found.key), found.cause)
	}
	for _, node := range stageNodes {
		stage := reader.readFields(node, "a stage", stageKeys...)
		stages = append(stages, stage)
		file.addStage(stage)
	}
	if reader.err != nil {
		return nil, reader.err
	}

	if found := normalizePipeline(file.Pipeline); found != nil {
		location := top
		if found.stageIndex >= 0 {
			location = stages[found.stageIndex]
		}
		return nil, errcode.New(found.code, "line %d: %s", location.getLine(found.key), found.cause)
	}
	for index, stage := range file.Pipeline.Stages {
		if stage.GetSource().GetDirectory() != nil {
			file.causeLines[describePrivatePath(stage)] = stages[index].getLine(connectorKeyPrefix + "path")
		}
	}
	for _, artifact := range file.LocalArtifacts {
		artifact.SetHash("")
	}
	return file, nil
}

var stageKeys = []string{
	"name", "inputs", "handler", "command", "artifact", "artifacts", "parallelism", "constraints", "resources", "standby", "config",
	"checkpoint", "max_attempts", "retry_delay", "on_failure", "timeout", "replays_revision", "placement", "secrets", "source", "sink",
	"ttl", "window", "join",
}

func (f *File) addStage(stage fields) {
	resources := stage.getFields("resources", "cpu", "memory")
	parsed := &furrowv1.StageSpec{
		Name:                stage.getText("name"),
		Inputs:              stage.getTextList("inputs"),
		Handler:             stage.getText("handler"),
		Command:             stage.getTextList("command"),
		Parallelism:         parseField(stage, "parallelism", "a whole number from 1 to 1024", parseCount),
		Cpu:                 parseField(resources, "cpu", "a number of cores, such as 0.5", parseCores),
		MemoryBytes:         parseField(resources, "memory", "a size, such as 256MiB", ParseSize),
		Standby:             parseField(stage, "standby", "true or false", parseBoolean),
		Config:              stage.getTextMap("config"),
		CheckpointEveryStep: parseChoice(stage, "checkpoint", "auto", "every_step"),
		MaxAttempts:         parseField(stage, "max_attempts", "a positive whole number", parseCount),
		RetryDelayMs:        parseField(stage, "retry_delay", "a duration of at least 1ms, such as 5s", parseMilliseconds),
		DeadLetter:          parseChoice(stage, "on_failure", "stop", "dead_letter"),
		TimeoutMs:           parseField(stage, "timeout", "a duration of at least 1ms, such as 30s", parseMilliseconds),
		TtlMs:               parseField(stage, "ttl", "a duration of at least 1ms, such as 2s", parseMilliseconds),
		ReplaysRevision:     uint64(parseField(stage, "replays_revision", "a revision of the pipeline", parseCount)),
	}
	f.Pipeline.Stages = append(f.Pipeline.Stages, parsed)
	addPlacement(stage, parsed)
	f.addArtifacts(stage, parsed)
	f.addSecrets(stage, parsed)
	addEventTime(stage, parsed)
	addConnector(stage, parsed)
}

// parseField converts the value of key. A missing key gives the zero value.
func parseField[T any](source fields, key, expected string, parse func(text string) (T, bool)) (value T) {
	if text := source.getText(key); text != "" {
		var isValid bool
		if value, isValid = parse(strings.ToLower(strings.TrimSpace(text))); !isValid {
			source.reader.fail(source.getLine(key), "%s is %.80q; expected %s", key, text, expected)
		}
	}
	return value
}

// parseChoice reports whether key has the value alternative instead of standard.
func parseChoice(source fields, key, standard, alternative string) bool {
	return parseField(source, key, standard+" or "+alternative, func(text string) (bool, bool) {
		return text == alternative, text == standard || text == alternative
	})
}

func parseCount(text string) (uint32, bool) {
	count, err := strconv.ParseUint(text, 10, 32)
	return uint32(count), err == nil && count > 0
}

func parseCores(text string) (float64, bool) {
	cores, err := strconv.ParseFloat(text, 64)
	return cores, err == nil && !math.IsNaN(cores)
}

// ParseSize reads a positive size such as 256MiB. It refuses commas, which separate thousands for some writers and
// decimals for others.
func ParseSize(text string) (size uint64, isValid bool) {
	size, err := humanize.ParseBytes(text)
	return size, err == nil && size > 0 && !strings.Contains(text, ",")
}

func parseBoolean(text string) (value, isValid bool) {
	err := (&yaml.Node{Kind: yaml.ScalarNode, Value: text}).Decode(&value)
	return value, err == nil
}

func parseMilliseconds(text string) (uint64, bool) {
	duration, err := time.ParseDuration(strings.ReplaceAll(text, " ", ""))
	return uint64(duration.Milliseconds()), err == nil && duration >= time.Millisecond
}
