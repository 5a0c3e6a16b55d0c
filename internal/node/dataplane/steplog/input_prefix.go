package steplog

import (
	"bytes"
	"fmt"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/task"
)

// largeFragmentBytes is the size of the entries of a large payload. A follower forwards only whole entries, and smaller
// messages to the same node wait for one.
const largeFragmentBytes = 32 << 10

// InputPrefix is the start of a published payload, which a stateful source logs while the rest arrives. Its step then has
// only that rest, and a new owner continues the upload after it.
//
// A log has at most one. The next checkpoint ends it, so it never delays a trim; a step without it has the whole payload.
type InputPrefix struct {
	// Header describes the payload, without offset and data. It is nil if there is no prefix.
	Header *steplogpb.InputRange
	Data   []byte
	// interleavedBytes is the size of the other records that an Appender has added since it has started or adopted the prefix.
	interleavedBytes int
}

// isInputOf reports whether step consumes the message that has the prefix's sequence number.
func (p *InputPrefix) isInputOf(step *steplogpb.Step) bool {
	producer := step.GetPublished().GetProducer()
	return p.Header != nil && producer.GetName() == p.Header.Producer && producer.GetSequence() == p.Header.Sequence
}

// addRange follows a record that was read from the log.
func (p *InputPrefix) addRange(index uint64, added *steplogpb.InputRange) error {
	data, offset := added.Data, int(added.Offset)
	if offset == 0 && added.PayloadBytes <= task.MaxMessageBytes {
		added.Data = nil
		*p = InputPrefix{Header: added, Data: make([]byte, 0, added.PayloadBytes)}
	}
	if p.Header == nil || offset != len(p.Data) || len(data) > cap(p.Data)-offset {
		return newFormatError(index, fmt.Sprintf("its input range starts at offset %d, expected %d", offset, len(p.Data)))
	}
	p.Data = append(p.Data, data...)
	return nil
}

// completeInput gives a step that was read from the log its whole published payload.
func (p *InputPrefix) completeInput(record Record) error {
	if published := record.Step.GetPublished(); published.GetPrefixBytes() != 0 {
		if !p.isInputOf(record.Step) || int(published.PrefixBytes) != len(p.Data) {
			return newFormatError(record.Index, fmt.Sprintf("its input has a prefix of %d bytes, expected %d", len(p.Data), published.PrefixBytes))
		}
		published.Payload, published.PrefixBytes = append(p.Data, published.Payload...), 0
	}
	if p.isInputOf(record.Step) {
		*p = InputPrefix{}
	}
	return nil
}

// GetInputPrefix returns what the log has of a message whose step is still to come. The caller must not modify those bytes.
func (a *Appender) GetInputPrefix() InputPrefix { return a.prefix }

// ExtendInputPrefix logs the next bytes of data, which is the start of the payload that header describes, and returns their
// size. Another header than that of GetInputPrefix replaces the prefix.
func (a *Appender) ExtendInputPrefix(header *steplogpb.InputRange, data []byte) (byteCount int) {
	if header != a.prefix.Header {
		a.prefix = InputPrefix{Header: header}
	}
	offset, end := len(a.prefix.Data), min(len(data), len(a.prefix.Data)+largeFragmentBytes)
	added := &steplogpb.InputRange{Offset: uint32(offset), Data: data[offset:end]}
	if offset == 0 {
		added.Producer, added.Sequence, added.PayloadBytes, added.Checksum = header.Producer, header.Sequence, header.PayloadBytes, header.Checksum
	}
	a.Append(&steplogpb.Record{InputRange: added})
	a.prefix.Data = data[:end]
	return end - offset
}

// DiscardInputPrefix follows the end of an upload that no step will consume.
func (a *Appender) DiscardInputPrefix() { a.prefix = InputPrefix{} }

// IsInputPrefixCostlier reports whether a checkpoint would cost more, by ending the prefix, than the records since its start.
func (a *Appender) IsInputPrefixCostlier() bool {
	return a.prefix.Header != nil && a.prefix.interleavedBytes < int(a.prefix.Header.PayloadBytes)
}

// IsLargeInputRepeated reports whether the last large published payload was also an output, so that a prefix would store it twice.
func (a *Appender) IsLargeInputRepeated() bool { return a.isLargeInputRepeated }

// removeInputPrefix shortens the published payloads of content by what the log already has of them.
func (a *Appender) removeInputPrefix(content *steplogpb.Record) {
	shortenInput := func(step *steplogpb.Step) {
		published := step.GetPublished()
		if published.GetProducer().GetStagedHash() != 0 {
			a.isLargeInputRepeated = published.PayloadOutput != 0
		}
		if !a.prefix.isInputOf(step) {
			return
		}
		if rest, found := bytes.CutPrefix(published.Payload, a.prefix.Data); found {
			if len(rest) < len(a.prefix.Data) { // The record then does not retain the whole payload until it has committed.
				rest = bytes.Clone(rest)
			}
			published.Payload, published.PrefixBytes = rest, uint32(len(a.prefix.Data))
		}
		a.DiscardInputPrefix()
	}
	shortenInput(content.Step)
	for _, batched := range content.BatchedSteps {
		shortenInput(batched.Step)
	}
	if content.Checkpoint != nil {
		a.DiscardInputPrefix()
	}
}
