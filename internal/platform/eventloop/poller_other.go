//go:build !linux

package eventloop

func openSystemPoller() (poller, error) { return newChannelPoller(), nil }
