//go:build !linux

package cli

// inspectPipe returns the zero value: only Linux tells the writer of a pipe how much is unread.
func (*resultPrinter) inspectPipe() pipeState { return pipeState{} }
