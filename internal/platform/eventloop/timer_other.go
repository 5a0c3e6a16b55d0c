//go:build !linux

package eventloop

func newSystemTimer(callback func()) wakeupTimer { return newRuntimeTimer(callback) }
