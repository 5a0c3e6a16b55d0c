package e2e

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/execution/handlers"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/server/daemon"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

// nodeProcessVariable holds a nodeProcessConfig in JSON, and makes the test binary run that node instead of any test.
const nodeProcessVariable = "FURROW_TEST_NODE"

type nodeProcessConfig struct {
	Directory, Zone string
	Join            []string
	Seed            uint64
	// Conditions is nil for plain loopback.
	Conditions *radio.Conditions
}

// runNodeProcess prints the node's two addresses. It then answers each line of standard input with the bytes that the
// radio has received, and ends with that input.
func runNodeProcess(encoded string) error {
	var config nodeProcessConfig
	if err := json.Unmarshal([]byte(encoded), &config); err != nil {
		return err
	}
	listen, countBytes := func(address string) (net.PacketConn, error) { return net.ListenPacket("udp", address) }, func() uint64 { return 0 }
	if config.Conditions != nil {
		link := radio.New(config.Seed, *config.Conditions)
		listen, countBytes = link.ListenPacket, func() uint64 { return link.Stats().ReceivedBytes }
	}
	ctx, cancel := context.WithCancel(context.Background())
	go func() {
		defer cancel()
		for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
			fmt.Println(countBytes())
		}
	}()
	return daemon.Run(ctx, daemon.Config{
		DataDirectory: filepath.Join(config.Directory, "data"), CredentialsPath: filepath.Join(config.Directory, "node.pem"), Zone: config.Zone,
		Listen: "127.0.0.1:0", API: "127.0.0.1:0", Join: config.Join, Handlers: handlers.Stock(), DiskLimit: 16 << 30,
		Logger: slog.New(slog.NewTextHandler(os.Stderr, nil)),
		System: daemon.System{ListenPacket: func(address string) (net.PacketConn, error) {
			socket, err := listen(address)
			if err == nil {
				fmt.Println(socket.LocalAddr())
			}
			return socket, err
		}},
	})
}

// processCluster is nodes in three zones and a client, all behind the same kind of link.
type processCluster struct {
	b      *testing.B
	client *client.Client
	config client.Config
	nodes  []*nodeProcess
}

type nodeProcess struct {
	command *exec.Cmd
	input   io.WriteCloser
	output  io.Reader
}

func startProcessCluster(b *testing.B, nodeCount int, conditions *radio.Conditions) *processCluster {
	authority, err := pki.GenerateAuthority()
	require.NoError(b, err)
	c := &processCluster{b: b, config: client.Config{Authority: string(authority.Trust().Encode())}}
	c.config.Token, err = authority.IssueToken(pki.RoleAdmin)
	require.NoError(b, err)
	var join []string
	for index := range nodeCount {
		config := nodeProcessConfig{Directory: b.TempDir(), Zone: fmt.Sprint("zone", index%3), Join: slices.Clone(join), Seed: uint64(index + 1), Conditions: conditions}
		credentials, err := authority.IssueCredentials(fmt.Sprint("node", index+1))
		require.NoError(b, err)
		require.NoError(b, os.WriteFile(filepath.Join(config.Directory, "node.pem"), credentials.Encode(), 0o600))
		var address, apiAddress string
		_, err = fmt.Fscan(c.startNode(config).output, &address, &apiAddress)
		require.NoError(b, err)
		join, c.config.Addresses = append(join, address), append(c.config.Addresses, apiAddress)
	}
	c.client = c.newClient(conditions)
	require.NoError(b, c.client.Bootstrap(b.Context(), c.config.Addresses[0], authority.Encode()))
	require.Eventually(b, func() bool {
		status, _ := c.client.GetQuorumStatus(b.Context())
		return status.GetHasQuorum() && int(status.GetLiveNodeCount()) == nodeCount && len(status.GetVoters()) >= int(status.GetTargetVoterCount())
	}, waitTimeout, pollInterval)
	return c
}

func (c *processCluster) newClient(conditions *radio.Conditions) *client.Client {
	config := c.config
	if conditions != nil {
		socket, err := radio.New(0, *conditions).ListenPacket("127.0.0.1:0")
		require.NoError(c.b, err)
		config.PacketConn = socket
		c.b.Cleanup(func() { _ = socket.Close() })
	}
	connection, err := client.New(config)
	require.NoError(c.b, err)
	c.b.Cleanup(func() { connection.Close() })
	return connection
}

func (c *processCluster) startNode(config nodeProcessConfig) *nodeProcess {
	encoded, err := json.Marshal(config)
	require.NoError(c.b, err)
	node := &nodeProcess{command: exec.Command(os.Args[0])}
	node.command.Env = append(os.Environ(), nodeProcessVariable+"="+string(encoded))
	if testing.Verbose() {
		node.command.Stderr = os.Stderr
	}
	node.input, err = node.command.StdinPipe()
	require.NoError(c.b, err)
	node.output, err = node.command.StdoutPipe()
	require.NoError(c.b, err)
	require.NoError(c.b, node.command.Start())
	c.b.Cleanup(func() {
		_ = node.command.Process.Kill() // Wait reports only that.
		_ = node.command.Wait()
	})
	c.nodes = append(c.nodes, node)
	return node
}

// measurePeakMemory returns the highest resident memory of any node so far.
func (c *processCluster) measurePeakMemory() (peakKiB int64) {
	for _, node := range c.nodes {
		status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", node.command.Process.Pid))
		require.NoError(c.b, err)
		_, value, _ := strings.Cut(string(status), "VmHWM:")
		var nodeKiB int64
		_, err = fmt.Sscan(value, &nodeKiB)
		require.NoError(c.b, err)
		peakKiB = max(peakKiB, nodeKiB)
	}
	return peakKiB
}

func (c *processCluster) countReceivedBytes() []int64 {
	counts := make([]int64, len(c.nodes))
	for index, node := range c.nodes {
		_, err := fmt.Fprintln(node.input)
		require.NoError(c.b, err)
		_, err = fmt.Fscan(node.output, &counts[index])
		require.NoError(c.b, err)
	}
	return counts
}
