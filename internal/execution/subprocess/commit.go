package subprocess

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"furrow.example/furrow/internal/base/redact"
	"furrow.example/furrow/task"
)

// Frame types and result flags of limitVersion.
const (
	frameCommit    = 'A'
	frameCommitted = 'a'
	frameRetry     = 'w'

	flagEndsBatch    = 1
	flagHasCallbacks = 2
	flagHasMetadata  = 4

	// maxRetryTextBytes keeps a retry below maxReplyBytes.
	maxRetryTextBytes = 8 << 10
)

func (b *backend) RunCommitCallbacks(tokens []uint64) error {
	var body encoder
	body.writeUint32(len(tokens))
	for _, token := range tokens {
		body.writeUint64(token)
	}
	_, err := b.sendRequest(frameCommit, body, frameCommitted)
	return err
}

// readRetry returns nil unless the task's next frame is a retry, which replaces the result of a step.
func (b *backend) readRetry() error {
	if header, _ := b.process.reader.Peek(1); b.version < limitVersion || len(header) == 0 || header[0] != frameRetry {
		return nil
	}
	body, err := b.readReply(frameRetry, maxReplyBytes)
	if err != nil {
		return err
	}
	d := &decoder{data: body}
	stepNumber, retry := d.readUint64(), &task.RetryError{Delay: time.Duration(d.readUint64()), Err: errors.New(d.readString())}
	if b.stepCount++; stepNumber != b.stepCount {
		return errSurplusResult
	}
	if err := d.checkEnd(); err != nil {
		return err
	}
	return retry
}

func (s *server) runCommitCallbacks(body []byte) error {
	d := &decoder{data: body}
	tokens := readList(d, d.readUint64)
	if err := d.checkEnd(); err != nil {
		return err
	}
	return s.replyUnlessFailed(frameCommitted, nil, s.backend.RunCommitCallbacks(tokens))
}

// sendRetry returns the error of a step, unless the node can continue after it.
func (s *server) sendRetry(err error) error {
	retry, isRetry := errors.AsType[*task.RetryError](err)
	if !isRetry || s.version < limitVersion {
		return err
	}
	var reply encoder
	s.stepCount++
	reply.writeUint64(s.stepCount)
	reply.writeUint64(uint64(max(0, retry.Delay)))
	text := redact.New(readSecrets()).RedactText(err.Error()) // The node would not recognize a truncated secret.
	reply.writeString(strings.ToValidUTF8(text[:min(len(text), maxRetryTextBytes)], "?"))
	return writeFrame(s.socket, frameRetry, reply)
}

func (s *server) newCallbackVersionError() error {
	return fmt.Errorf("OnCommit needs subprocess protocol %d, and the node has %d: upgrade the node", limitVersion, s.version)
}
