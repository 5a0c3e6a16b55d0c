package spool

import (
	"fmt"

	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
)

// A state report concerns the log of a per-node task whose stage no longer exists. Its target has no pipeline id, so it holds no outputs.

func formatStateReportKey(logID uint64) string { return fmt.Sprint("state", logID) }

// ReportState tells the operator that the state in the log with logID may be lost.
func (s *Service) ReportState(logID uint64, pipeline, stage, cause string) {
	s.ensureHeldSpool(formatStateReportKey(logID), &spoolpb.Target{Pipeline: pipeline, Stage: stage}, "%s", cause)
}

// HasStateReport reports whether the result of ReportState is yet to be discarded.
func (s *Service) HasStateReport(logID uint64) bool {
	return s.spools[computeHeldID(formatStateReportKey(logID))] != nil
}

// RemoveStateReport undoes ReportState.
func (s *Service) RemoveStateReport(logID uint64) {
	if report := s.spools[computeHeldID(formatStateReportKey(logID))]; report != nil {
		report.remove()
	}
}
