// Package steplog defines what a task writes to its replicated log, and reads it back.
//
// The log is a sequence of records: steps, checkpoints, cursors and failed attempts. A step holds the identity of its
// input, its determinants and all its outputs, so the order of a task's inputs and the messages that it sent are one
// atomic record. State is the fold of all records. An Appender appends records and keeps their State; LoadHistory
// rebuilds the State, and what a replay needs, from the last complete checkpoint.
package steplog

import (
	"strconv"
	"strings"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// Edge names one destination of a task's outputs. The values are part of the log format.
type Edge uint32

// The edges that clients read. All higher values name consuming tasks.
const (
	ResultEdge Edge = iota
	DeadLetterEdge
	firstTaskEdge
)

// EdgeTo returns the edge that consumer reads in each of its upstream tasks.
func EdgeTo(consumer ident.TaskID) Edge {
	return firstTaskEdge + Edge(consumer.StageIndex()*ident.MaxParallelism+consumer.Partition())
}

// Consumer is the inverse of EdgeTo.
func (e Edge) Consumer(pipeline ident.PipelineID) ident.TaskID {
	number := int(e - firstTaskEdge)
	return ident.NewTaskID(pipeline, number/ident.MaxParallelism, number%ident.MaxParallelism)
}

// IsClientEdge reports whether the edge is read by named consumers instead of a task.
func (e Edge) IsClientEdge() bool { return e < firstTaskEdge }

func (e Edge) String() string {
	switch e {
	case ResultEdge:
		return "results"
	case DeadLetterEdge:
		return "dead-letters"
	}
	consumer := e.Consumer(0)
	return strconv.Itoa(consumer.StageIndex()) + "." + strconv.Itoa(consumer.Partition())
}

// MessageIDPrefix is the part that the ids of all messages of one edge share.
type MessageIDPrefix string

// NewMessageIDPrefix returns the prefix for an edge of sender.
func NewMessageIDPrefix(sender ident.TaskID, edge Edge) MessageIDPrefix {
	return MessageIDPrefix(sender.String() + "/" + edge.String() + "/")
}

// generationTag precedes the cluster generation in an id. It has no slash, at which clients split off the prefix.
const generationTag = "-r"

// FormatID returns the id of the message that was created in epoch. A forced recovery reuses the sequence numbers of
// lost messages, so later ids include its generation.
func (p MessageIDPrefix) FormatID(sequence, epoch uint64) string {
	id := string(p) + strconv.FormatUint(sequence, 10)
	if epoch > controlstate.MaxUntaggedEpoch {
		id += generationTag + strconv.FormatUint(controlstate.GenerationOf(epoch), 10)
	}
	return id
}

// ParseIDEpoch returns an epoch for which FormatID returns id, if id is valid. Its generation is not below the message's.
func ParseIDEpoch(id string) uint64 {
	_, tag, _ := strings.Cut(id[strings.LastIndexByte(id, '/')+1:], generationTag)
	generation, _ := strconv.ParseUint(tag, 10, 32)
	return max(controlstate.GetFirstEpoch(generation), controlstate.MaxUntaggedEpoch)
}

// Position names a message of an edge. The zero Position precedes the first message.
type Position struct {
	// Sequence counts the messages of the edge from 1.
	Sequence uint64
	// Index and Epoch identify the first entry of the record that holds the message. If Epoch is 0, Index is only a
	// lower bound for the records of later messages.
	Index, Epoch uint64
}

// Encode returns the wire form of p, which is nil for the zero Position.
func (p Position) Encode() *steplogpb.Position {
	if p == (Position{}) {
		return nil
	}
	return &steplogpb.Position{Sequence: p.Sequence, Index: p.Index, Epoch: p.Epoch}
}

// DecodePosition is the inverse of Position.Encode.
func DecodePosition(encoded *steplogpb.Position) Position {
	return Position{Sequence: encoded.GetSequence(), Index: encoded.GetIndex(), Epoch: encoded.GetEpoch()}
}

// InputPositions holds a position for each upstream task. A missing task has the zero Position.
type InputPositions map[ident.TaskID]Position

// MessageOverheadBytes is added to the size of each message, so that limits in bytes also bound empty messages.
const MessageOverheadBytes = 64

// Message is an output as one edge carries it.
type Message struct {
	Position
	Key     string
	Payload []byte
	// Metadata is an encoding of package metadata.
	Metadata []byte
	// Stored is not nil if Payload was left in the log.
	Stored *StoredPayload
	// PayloadBytes, if not 0, is the size of a payload of which Payload is only the range at PayloadOffset.
	PayloadBytes, PayloadOffset uint32
	// IsControl means that Payload is a steplogpb.Control.
	IsControl bool
}

// Size returns the bytes that the message counts for in queues and credits.
func (m Message) Size() int {
	return len(m.Key) + len(m.Metadata) + m.CountPayloadBytes() + MessageOverheadBytes
}

// CountPayloadBytes returns the size of Payload, or of the stored one.
func (m Message) CountPayloadBytes() int {
	if m.Stored != nil {
		return m.Stored.Size
	}
	return len(m.Payload)
}
