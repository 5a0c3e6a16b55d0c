package audit

import (
	"context"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// dialFromHost connects to address from the network namespace of host.
func dialFromHost(ctx context.Context, host, address string) (connection net.Conn, err error) {
	namespace, err := os.Open(filepath.Join("/run/netns", host))
	if err != nil {
		return nil, err
	}
	defer namespace.Close()
	var group errgroup.Group
	group.Go(func() (err error) {
		runtime.LockOSThread() // The thread ends with the goroutine.
		if err = unix.Setns(int(namespace.Fd()), unix.CLONE_NEWNET); err == nil {
			connection, err = new(net.Dialer).DialContext(ctx, "tcp", address)
		}
		return err
	})
	err = group.Wait()
	return connection, err
}

func TestResultsAreAcknowledgedOnceARemoteTCPPeerHasReceivedThem(t *testing.T) {
	runInNamespaces(t, func(furrowPath string) {
		c := &devCluster{t: t}
		c.runProgram("ip link set dev lo up")
		c.runProgram("mount -t tmpfs tmpfs /run")
		c.runProgram("ip netns add reader")
		c.runProgram("ip link add name eth0 up type veth peer name eth0 netns reader")
		c.runProgram("ip address add %s1/24 dev eth0", subnetPrefix)
		c.runIP("reader", "address add %s2/24 dev eth0", subnetPrefix)
		c.runIP("reader", "link set dev eth0 up")
		listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", subnetPrefix+"1:0")
		require.NoError(t, err)
		defer listener.Close()
		reader, err := dialFromHost(t.Context(), "reader", listener.Addr().String())
		require.NoError(t, err)
		defer reader.Close()
		connection, err := listener.Accept()
		require.NoError(t, err)
		defer connection.Close()
		writer, err := connection.(*net.TCPConn).File()
		require.NoError(t, err)
		defer writer.Close()

		c = startDevCluster(t, furrowPath, 3)
		c.waitUntilHealthy()
		newCommand := func(input string, arguments ...string) *exec.Cmd {
			command := exec.CommandContext(t.Context(), furrowPath, append(arguments, "--config", filepath.Join(c.directory, "client.yaml"))...)
			command.Stdin, command.Stderr = strings.NewReader(input), t.Output()
			return command
		}
		require.NoError(t, newCommand("{name: tcp, stages: [{name: copy, handler: identity}]}", "pipeline", "submit", "-").Run())
		require.NoError(t, newCommand("line\n", "publish", "tcp").Run())
		consume := newCommand("", "consume", "tcp", "--consumer", "test", "--count", "1")
		consume.Stdout = writer
		require.NoError(t, consume.Run())
		repeated, err := newCommand("", "consume", "tcp", "--consumer", "test").Output()
		require.NoError(t, err)
		require.Empty(t, repeated)
		received := make([]byte, len("line\n"))
		_, err = io.ReadFull(reader, received)
		require.NoError(t, err)
		require.Equal(t, "line\n", string(received))
	})
}
