package runner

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

// stageCode is what an instance runs: a spec of its stage, and a revision of the pipeline that had that code.
type stageCode struct {
	stage    *furrowv1.StageSpec
	revision uint64
}

func getCurrentCode(pipeline *controlstate.Pipeline, id ident.TaskID) stageCode {
	return stageCode{stage: pipeline.GetTaskStage(id), revision: pipeline.Revision}
}

// adoptCode replaces c with next if an instance of one serves for the other, and otherwise reports false.
func (c *stageCode) adoptCode(next stageCode) bool {
	isEquivalent := c.stage == next.stage ||
		spec.HasSameCode(c.stage, next.stage) && c.stage.MemoryBytes == next.stage.MemoryBytes && c.stage.TimeoutMs == next.stage.TimeoutMs
	if isEquivalent {
		*c = next
	}
	return isEquivalent
}

// computeCodeChecksum covers what spec.HasSameCode compares, and is never 0. It is part of the disk format.
func computeCodeChecksum(stage *furrowv1.StageSpec) uint32 {
	quote := func(text string) string { return string(stablequote.Append(nil, text)) }
	var arguments, settings []string
	for _, argument := range stage.GetCommand() {
		arguments = append(arguments, quote(argument))
	}
	for _, name := range slices.Sorted(maps.Keys(stage.GetConfig())) {
		settings = append(settings, quote(name)+":"+quote(stage.Config[name]))
	}
	formatted := quote(stage.GetHandler()) + "[" + strings.Join(arguments, " ") + "]" + quote(stage.GetArtifact()) + "map[" + strings.Join(settings, " ") + "]"
	return max(1, crc32.ChecksumIEEE([]byte(formatted)))
}

// selectReplayCode returns the code that replays the steps of history, which may be nil: the current code if it may, and
// otherwise that of the last step. One code suffices, because a checkpoint separates the steps of different code.
func selectReplayCode(pipeline *controlstate.Pipeline, id ident.TaskID, history *steplog.History) (stageCode, error) {
	var stepRevisions []uint64
	if history != nil {
		stepRevisions = history.StepRevisions
	}
	isUndone := false
	hasRun := func(stage *furrowv1.StageSpec, revision uint64) bool {
		recorded, checksum := pipeline.FindCode(id.StageIndex(), revision), history.CodeChecksums[slices.Index(stepRevisions, revision)]
		if recorded != nil && checksum != 0 && checksum != computeCodeChecksum(recorded) {
			isUndone = true
			return checksum == computeCodeChecksum(stage)
		}
		return spec.HasSameCode(stage, recorded)
	}
	mayReplay := func(stage *furrowv1.StageSpec) bool {
		return stage != nil && !slices.ContainsFunc(stepRevisions, func(revision uint64) bool {
			return revision > stage.ReplaysRevision && !hasRun(stage, revision)
		})
	}
	current := getCurrentCode(pipeline, id)
	if mayReplay(current.stage) || pipeline.HasTaskEnded(id) {
		return current, nil
	}
	revision := slices.Max(stepRevisions)
	retired := pipeline.FindCode(id.StageIndex(), revision)
	if !mayReplay(retired) {
		if isUndone {
			return stageCode{}, fmt.Errorf("the log has steps of an update that a forced recovery has undone, and revision %d now has other code; "+
				"update the stage with the code of that update, or, %s", revision, describeReplayOverride(revision))
		}
		return stageCode{}, fmt.Errorf("the log has steps of revision %d, whose code an earlier release has replaced without keeping it; %s",
			stepRevisions[0], describeReplayOverride(revision))
	}
	// An update may have raised a limit that the retired code exceeds.
	retired = proto.CloneOf(retired)
	retired.TimeoutMs = max(retired.TimeoutMs, current.stage.TimeoutMs)
	if limit := current.stage.MemoryBytes; retired.MemoryBytes != 0 && (limit == 0 || limit > retired.MemoryBytes) {
		retired.MemoryBytes = limit
	}
	return stageCode{stage: retired, revision: revision}, nil
}

// describeRetiredCode returns a suffix for the reason of a failure, if the instance runs code that was replaced.
func describeRetiredCode(failed *instance, current stageCode) string {
	if spec.HasSameCode(failed.stage, current.stage) {
		return ""
	}
	return fmt.Sprintf("; the code of revision %d must replay its steps and take a snapshot before newer code starts; %s",
		failed.revision, describeReplayOverride(failed.revision))
}

func describeReplayOverride(revision uint64) string {
	return fmt.Sprintf("to replay these steps with the current code, which may change the state, update the stage with replays_revision: %d", revision)
}
