// Package taskcode selects the code that a task runs, and launches instances of it.
package taskcode

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/base/stablequote"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// Code is what an instance runs: a spec of its stage, and a revision of the pipeline that had that code.
type Code struct {
	Stage    *furrowv1.StageSpec
	Revision uint64
}

// GetCurrent returns the code of a task at the pipeline's revision.
func GetCurrent(pipeline *controlstate.Pipeline, id ident.TaskID) Code {
	return Code{Stage: pipeline.GetTaskStage(id), Revision: pipeline.Revision}
}

// Adopt replaces c with next if an instance of one serves for the other, and otherwise reports false.
func (c *Code) Adopt(next Code) bool {
	isEquivalent := c.Stage == next.Stage ||
		spec.HasSameCode(c.Stage, next.Stage) && c.Stage.MemoryBytes == next.Stage.MemoryBytes && c.Stage.TimeoutMs == next.Stage.TimeoutMs &&
			maps.Equal(c.Stage.Secrets, next.Stage.Secrets)
	if isEquivalent {
		*c = next
	}
	return isEquivalent
}

// ComputeChecksum covers what spec.HasSameCode compares in code that can need a replay, and is never 0. It is part of the disk format.
func ComputeChecksum(stage *furrowv1.StageSpec) uint32 {
	quote := func(text string) string { return string(stablequote.Append(nil, text)) }
	var arguments, settings []string
	for _, argument := range stage.GetCommand() {
		arguments = append(arguments, quote(argument))
	}
	for _, name := range slices.Sorted(maps.Keys(stage.GetConfig())) {
		settings = append(settings, quote(name)+":"+quote(stage.Config[name]))
	}
	formatted := quote(stage.GetHandler()) + "[" + strings.Join(arguments, " ") + "]" + quote(stage.GetArtifact()) + "map[" + strings.Join(settings, " ") + "]"
	for _, entry := range stage.GetArtifacts() {
		formatted += quote(entry.GetHash()) + quote(entry.GetMount()) + quote(entry.GetArch())
	}
	return max(1, crc32.ChecksumIEEE([]byte(formatted)))
}

// SelectForReplay returns the code that replays the steps of history, which may be nil: the current code if it may, and
// otherwise that of the last step. One code suffices, because a checkpoint separates the steps of different code.
func SelectForReplay(pipeline *controlstate.Pipeline, id ident.TaskID, history *steplog.History) (Code, error) {
	var stepRevisions []uint64
	if history != nil {
		stepRevisions = history.StepRevisions
	}
	isUndone := false
	hasRun := func(stage *furrowv1.StageSpec, revision uint64) bool {
		recorded, checksum := pipeline.FindCode(id.StageIndex(), revision), history.CodeChecksums[slices.Index(stepRevisions, revision)]
		if recorded != nil && checksum != 0 && checksum != ComputeChecksum(recorded) {
			isUndone = true
			return checksum == ComputeChecksum(stage)
		}
		return spec.HasSameCode(stage, recorded)
	}
	mayReplay := func(stage *furrowv1.StageSpec) bool {
		return stage != nil && !slices.ContainsFunc(stepRevisions, func(revision uint64) bool {
			return revision > stage.ReplaysRevision && !hasRun(stage, revision)
		})
	}
	current := GetCurrent(pipeline, id)
	if mayReplay(current.Stage) || pipeline.HasTaskEnded(id) {
		return current, nil
	}
	revision := slices.Max(stepRevisions)
	retired := pipeline.FindCode(id.StageIndex(), revision)
	if !mayReplay(retired) {
		if isUndone {
			return Code{}, fmt.Errorf("the log has steps of an update that a forced recovery has undone, and revision %d now has other code; "+
				"update the stage with the code of that update, or, %s", revision, DescribeReplayOverride(revision))
		}
		return Code{}, fmt.Errorf("the log has steps of revision %d, whose code an earlier release has replaced without keeping it; %s",
			stepRevisions[0], DescribeReplayOverride(revision))
	}
	// An update may have raised a limit that the retired code exceeds.
	retired = proto.CloneOf(retired)
	retired.TimeoutMs = max(retired.TimeoutMs, current.Stage.TimeoutMs)
	if limit := current.Stage.MemoryBytes; retired.MemoryBytes != 0 && (limit == 0 || limit > retired.MemoryBytes) {
		retired.MemoryBytes = limit
	}
	return Code{Stage: retired, Revision: revision}, nil
}

// DescribeRetired returns a suffix for the reason of a failure, if the failed code was replaced.
func DescribeRetired(failed, current Code) string {
	if spec.HasSameCode(failed.Stage, current.Stage) {
		return ""
	}
	return fmt.Sprintf("; the code of revision %d must replay its steps and take a snapshot before newer code starts; %s",
		failed.Revision, DescribeReplayOverride(failed.Revision))
}

// DescribeReplayOverride tells users how to replay the steps up to revision with the current code.
func DescribeReplayOverride(revision uint64) string {
	return fmt.Sprintf("to replay these steps with the current code, which may change the state, update the stage with replays_revision: %d", revision)
}
