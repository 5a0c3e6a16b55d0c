package nodeproc

import (
	"context"
	"log/slog"
	"slices"

	"furrow.example/furrow/checker"
	"furrow.example/furrow/internal/node/dataplane/spool"
	"furrow.example/furrow/internal/testing/testbed/history"
	"furrow.example/furrow/internal/testing/testbed/workload"
)

// traceHandler is a slog.Handler that records the log records that the measurements read.
type traceHandler struct {
	recorder   workload.Recorder
	attributes []slog.Attr
}

func (h *traceHandler) Enabled(_ context.Context, level slog.Level) bool {
	return level >= slog.LevelInfo
}

func (h *traceHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	return &traceHandler{recorder: h.recorder, attributes: slices.Concat(h.attributes, attributes)}
}

func (h *traceHandler) WithGroup(string) slog.Handler { return h }

func (h *traceHandler) Handle(_ context.Context, record slog.Record) error {
	if record.Message == spool.OperatorLogMessage {
		for attribute := range record.Attrs {
			if attribute.Key == "cause" {
				h.recorder.Record(&checker.SpoolReported{Detail: attribute.Value.String()})
			}
		}
	}
	if !slices.Contains(history.TraceMessages, record.Message) {
		return nil
	}
	trace := history.Trace{Message: record.Message}
	for _, attribute := range slices.AppendSeq(slices.Clip(h.attributes), record.Attrs) {
		setTraceField(&trace, attribute.Key, attribute.Value.Resolve())
	}
	h.recorder.Record(&trace)
	return nil
}

// setTraceField panics if an attribute has another type than expected, which would otherwise falsify a measurement.
func setTraceField(trace *history.Trace, key string, value slog.Value) {
	switch key {
	case "task":
		trace.Task = value.String()
	case "pipeline":
		trace.Pipeline = value.String()
	case "epoch":
		trace.Epoch = value.Uint64()
	case "node":
		trace.Node = value.String()
	case "previous":
		trace.Previous = value.String()
	case "planned":
		trace.IsPlanned = value.Bool()
	case "replicas":
		trace.Replicas = value.Any().([]string)
	case "duration":
		trace.Duration = value.Duration()
	}
}
