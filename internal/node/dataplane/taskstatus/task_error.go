package taskstatus

import "strings"

// taskErrorSeparator ends the part of a reason that every role may read. What follows comes from the task's code. It
// may quote messages, state or settings, so it is as confidential as the task's logs.
const taskErrorSeparator = "; task error: "

// maxTaskErrorBytes bounds what the event loop writes to the node's log.
const maxTaskErrorBytes = 8 << 10

// AppendTaskError returns reason with an error of the task's code, which RedactTaskError removes.
func AppendTaskError(reason, taskError string) string {
	return reason + taskErrorSeparator + strings.ToValidUTF8(taskError[:min(len(taskError), maxTaskErrorBytes)], "?")
}

// RedactTaskError returns the reason of a task's state for a client that may not read the task's logs.
func RedactTaskError(reason string) string {
	if public, _, found := strings.Cut(reason, taskErrorSeparator); found {
		return AppendTaskError(public, "shown by `furrow pipeline status` to the roles read and admin")
	}
	return reason
}
