package artifact

import (
	"fmt"

	"github.com/dustin/go-humanize"

	"furrow.example/furrow/internal/model/chunktree"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// IsDownloading reports whether this node is downloading an artifact of a task's stage.
func (s *Service) IsDownloading(task ident.TaskID) bool {
	if s.reconcileAlarm.IsPending() { // The node may just have become the task's standby.
		s.reconcileArtifacts()
	}
	pipeline, found := s.control.State().Pipeline(task.Pipeline())
	return found && task.StageIndex() < len(pipeline.Spec.GetStages()) && s.DescribeDownloads(pipeline.GetTaskStage(task)) != ""
}

// DescribeDownloads returns the progress of the artifacts of stage that this node is downloading, or "" if there are none.
func (s *Service) DescribeDownloads(stage *furrowv1.StageSpec) string {
	var sizeBytes, missingBytes int64
	isDownloading, isKnown := false, true
	entries := spec.SelectArtifacts(stage, getArchitecture(s.control.State(), s.env.Self.Name))
	for _, entry := range entries {
		if running := s.treeDownloads[entry.GetHash()]; running != nil {
			treeBytes, treeMissingBytes, isTreeKnown := s.chunks.MeasureDownload(running.root)
			sizeBytes, missingBytes, isDownloading, isKnown = sizeBytes+treeBytes, missingBytes+treeMissingBytes, true, isKnown && isTreeKnown
		} else if running := s.downloads[entry.GetHash()]; running != nil {
			sizeBytes, missingBytes = sizeBytes+running.sizeBytes, missingBytes+max(0, running.sizeBytes-int64(running.hashedCount)*chunkBytes)
			isDownloading, isKnown = true, isKnown && running.sizeBytes > 0
		}
	}
	switch {
	case !isDownloading:
		return ""
	case !isKnown:
		return "the task waits for its artifacts, whose download is starting"
	}
	for _, entry := range entries { // The total stays the same when one of several downloads ends.
		if root, isTree := chunktree.ParseID(entry.GetHash()); isTree && s.copies[entry.GetHash()] != nil {
			if parsed := s.chunks.ReadRoot(root); parsed != nil {
				sizeBytes += parsed.SizeBytes
			}
		}
	}
	return fmt.Sprintf("the task waits for its artifacts: %s of %s have arrived (%d%%)", humanize.IBytes(uint64(sizeBytes-missingBytes)),
		humanize.IBytes(uint64(sizeBytes)), 100*(sizeBytes-missingBytes)/max(1, sizeBytes))
}
