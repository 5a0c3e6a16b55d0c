//go:build !linux

package cli

import "io"

// inspectPipe returns the zero value: only Linux tells the writer of a pipe how much is unread.
func inspectPipe(io.Writer) pipeState { return pipeState{} }
