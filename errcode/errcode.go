// Package errcode defines the stable error codes that Furrow reports to its users.
package errcode

import (
	"errors"
	"fmt"
)

// Code classifies an error. Codes never change between releases; messages may.
type Code string

const (
	// NoQuorum means that the request was refused and will never take effect.
	NoQuorum Code = "NO_QUORUM"
	// OutcomeUnknown means that the request may still take effect. A retry with the same request id is safe.
	OutcomeUnknown Code = "OUTCOME_UNKNOWN"
	// Backpressure means that a queue or disk is full. A retry is safe.
	Backpressure Code = "BACKPRESSURE"
	// DataUnavailable means that no reachable node holds data that the request needs.
	DataUnavailable Code = "DATA_UNAVAILABLE"
	// InsufficientReplicas means that fewer than three nodes can store the data.
	InsufficientReplicas Code = "INSUFFICIENT_REPLICAS"
	// InvalidSpec means that a pipeline definition was refused.
	InvalidSpec Code = "INVALID_SPEC"
	// TooLarge means that a value exceeds a documented limit.
	TooLarge Code = "TOO_LARGE"
	// InvalidArgument means that the request is malformed.
	InvalidArgument Code = "INVALID_ARGUMENT"
	// NotFound means that the named pipeline, stage, task or node does not exist.
	NotFound Code = "NOT_FOUND"
	// AlreadyExists means that the name is in use.
	AlreadyExists Code = "ALREADY_EXISTS"
	// Conflict means that a concurrent change invalidated the request.
	Conflict Code = "CONFLICT"
	// ProducerMismatch means that a producer skipped sequence numbers, or repeated them with other messages.
	ProducerMismatch Code = "PRODUCER_MISMATCH"
	// SpoolFull means that a node's spool has no space for the messages. It refuses them until its upload has freed some.
	SpoolFull Code = "SPOOL_FULL"
	// SpoolLost means that a node's spool lacks messages that it had accepted, because its disk was lost or rolled back.
	SpoolLost Code = "SPOOL_LOST"
	// Unauthenticated means that the token is missing or invalid.
	Unauthenticated Code = "UNAUTHENTICATED"
	// PermissionDenied means that the token's role does not allow the request.
	PermissionDenied Code = "PERMISSION_DENIED"
	// Unavailable means that a node did not answer in time. A retry is safe.
	Unavailable Code = "UNAVAILABLE"
)

// Error is an error with a stable code.
type Error struct {
	Code    Code
	Message string
}

// New returns an Error with a formatted message.
func New(code Code, format string, arguments ...any) error {
	return &Error{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func (e *Error) Error() string { return string(e.Code) + ": " + e.Message }

// Of returns the code of the first Error in the chain of err, or "" if there is none.
func Of(err error) Code {
	if coded, ok := errors.AsType[*Error](err); ok {
		return coded.Code
	}
	return ""
}
