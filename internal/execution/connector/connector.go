// Package connector runs the sources and sinks of docs/connectors.md, as backends of the executor.
//
// A backend connects in its first call of Process. Standbys and start checks only start one, and so never reach the
// external system. Every failure of that system is a task.RetryError.
package connector

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"furrow.example/furrow/internal/base/redact"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// maxDetailBytes bounds the text of a server in a status or a log line.
const maxDetailBytes = 500

// Config is what all connectors of a node share.
type Config struct {
	NodeName string
	// OpenOutput returns the destination of a task's log lines.
	OpenOutput func(id ident.TaskID, stream string) io.WriteCloser
	// PrivateDirectories, with everything below them, and PrivateFile, with its siblings, are out of a directory source's reach.
	PrivateDirectories []string
	PrivateFile        string
}

// IsPrivatePath reports whether a directory source could never read path on this node. It needs no such directory, so that the node
// that receives a submission can answer for others with the same layout. directoryTree enforces the rule.
func (c Config) IsPrivatePath(path string) bool {
	path = filepath.Clean(strings.ReplaceAll(path, spec.NodePlaceholder, c.NodeName))
	isAncestor := func(directory string) bool {
		absolute, _ := filepath.Abs(directory)
		return strings.HasPrefix(path+"/", absolute+"/")
	}
	credentials, _ := filepath.Abs(c.PrivateFile)
	return slices.ContainsFunc(c.PrivateDirectories, isAncestor) || c.PrivateFile != "" && path == filepath.Dir(credentials)
}

// NewFactory returns a factory that runs the stages with a source or a sink, and passes the others to next.
func NewFactory(config Config, next executor.BackendFactory) executor.BackendFactory {
	return func(id ident.TaskID, pipeline *furrowv1.PipelineSpec) executor.Backend {
		stage := pipeline.Stages[id.StageIndex()]
		if !spec.IsConnector(stage) {
			return next(id, pipeline)
		}
		secrets := executor.NewTaskConfig(id, pipeline).Secrets
		i := &instance{
			Config: config, id: id, stage: stage, secrets: secrets, redactor: redact.New(secrets),
			timeout: time.Duration(stage.TimeoutMs) * time.Millisecond, logger: log.New(config.OpenOutput(id, "stderr"), "", 0),
		}
		if i.ctx, i.cancel = context.WithCancel(context.Background()); stage.Source != nil {
			return &sourceBackend{instance: i}
		}
		return &sinkBackend{instance: i, maxMessageCount: executor.MaxBatchSteps}
	}
}

// instance is what sources and sinks share, including the methods of executor.Backend for which they have no use.
type instance struct {
	Config
	id       ident.TaskID
	stage    *furrowv1.StageSpec
	secrets  task.Secrets
	redactor *redact.Redactor
	// timeout bounds one request.
	timeout time.Duration
	logger  *log.Logger
	// ctx is the lifetime of the instance.
	ctx    context.Context
	cancel context.CancelFunc
	executor.CommitCallbacks
}

func (*instance) Restore(io.Reader, int) error { return errors.New("a connector has no snapshot") }

func (*instance) Snapshot(io.Writer) (needsRestore bool, err error) { return false, nil }
func (*instance) ComputeChecksum() (uint32, error)                  { return 0, nil }
func (*instance) ComputePartialChecksum() (uint32, error)           { return 0, nil }
func (*instance) InspectState() (executor.Inspection, error)        { return executor.Inspection{}, nil }
func (i *instance) Interrupt()                                      { i.cancel() }

// formatDetail returns one short line for text from a server or a message, without the values of secrets.
func (i *instance) formatDetail(text string) string {
	lines := slices.Compact(strings.Split(i.redactor.RedactText(text), "\n")) // PostgreSQL's client has one for each attempt.
	text = strings.Join(strings.Fields(strings.Join(lines, " ")), " ")
	return strings.ToValidUTF8(text[:min(len(text), maxDetailBytes)], "?")
}

// newRetry returns err as a task.RetryError that names the connector.
func (i *instance) newRetry(err error) error {
	retry := &task.RetryError{Err: fmt.Errorf("%s: %s", spec.DescribeConnector(i.stage), i.formatDetail(err.Error()))}
	if inner, hasDelay := errors.AsType[*task.RetryError](err); hasDelay {
		retry.Delay = inner.Delay
	}
	return retry
}

func (i *instance) replaceNode(text string) string {
	return strings.ReplaceAll(text, spec.NodePlaceholder, i.NodeName)
}

// escapeText percent-encodes "%" and each byte that is not visible ASCII, so that any id or key fits a header or a column.
func escapeText(text string) string {
	needsEscape := func(character rune) bool { return character <= ' ' || character > '~' || character == '%' }
	if !strings.ContainsFunc(text, needsEscape) {
		return text
	}
	var escaped []byte
	for _, character := range []byte(text) {
		if needsEscape(rune(character)) {
			escaped = fmt.Appendf(escaped, "%%%02X", character)
		} else {
			escaped = append(escaped, character)
		}
	}
	return string(escaped)
}
