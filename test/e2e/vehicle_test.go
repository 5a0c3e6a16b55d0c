package e2e

import (
	"context"
	"encoding/json"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"os/signal"
	"sync/atomic"
	"syscall"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/handlers"
	"furrow.example/furrow/internal/server/daemon"
)

// vehicleVariable holds a vehicleConfig in JSON, and makes the test binary run that node instead of any test. The signals
// cut it off from the other nodes, and connect it again. Its API and its connectors keep working.
const (
	vehicleVariable  = "FURROW_TEST_VEHICLE"
	leaveRangeSignal = syscall.SIGUSR1
	returnSignal     = syscall.SIGUSR2
)

type vehicleConfig struct {
	// Argv is that of the devNode.
	Argv         []string
	Labels       map[string]string
	IsOutOfRange bool
}

// vehicleSocket drops all packets while isOutOfRange.
type vehicleSocket struct {
	net.PacketConn
	isOutOfRange *atomic.Bool
}

func (s vehicleSocket) ReadFrom(data []byte) (int, net.Addr, error) {
	for {
		if count, address, err := s.PacketConn.ReadFrom(data); err != nil || !s.isOutOfRange.Load() {
			return count, address, err
		}
	}
}

func (s vehicleSocket) WriteTo(data []byte, address net.Addr) (int, error) {
	if s.isOutOfRange.Load() {
		return len(data), nil
	}
	return s.PacketConn.WriteTo(data, address)
}

func runVehicle(encoded string) error {
	var vehicle vehicleConfig
	if err := json.Unmarshal([]byte(encoded), &vehicle); err != nil {
		return err
	}
	config := daemon.Config{Labels: vehicle.Labels, Handlers: handlers.Stock(), Logger: slog.New(slog.NewTextHandler(os.Stderr, nil))}
	var flags pflag.FlagSet
	for name, value := range map[string]*string{
		"data-dir": &config.DataDirectory, "credentials": &config.CredentialsPath, "listen": &config.Listen, "api": &config.API, "zone": &config.Zone,
	} {
		flags.StringVar(value, name, "", "")
	}
	flags.StringArrayVar(&config.Join, "join", nil, "")
	if err := flags.Parse(vehicle.Argv[2:]); err != nil {
		return err
	}
	var isOutOfRange atomic.Bool
	isOutOfRange.Store(vehicle.IsOutOfRange)
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, leaveRangeSignal, returnSignal)
	go func() {
		for received := range signals {
			isOutOfRange.Store(received == leaveRangeSignal)
		}
	}()
	config.System.ListenPacket = func(address string) (net.PacketConn, error) {
		socket, err := net.ListenPacket("udp", address)
		if err == nil && address == config.Listen {
			socket = vehicleSocket{socket, &isOutOfRange}
		}
		return socket, err
	}
	return daemon.Run(context.Background(), config)
}

// restartVehicle kills a node unless it has exited, and starts it as a vehicle. It returns when the API answers.
func (c *cluster) restartVehicle(name string, config vehicleConfig) {
	c.t.Helper()
	node := c.findNode(name)
	if node.restarted != nil {
		_ = node.restarted.Process.Kill()
		_ = node.restarted.Wait()
	} else {
		_ = syscall.Kill(node.PID, syscall.SIGKILL)
		c.waitUntil(name+" has exited", func() bool { return syscall.Kill(node.PID, 0) != nil })
	}
	config.Argv = node.Argv
	encoded, err := json.Marshal(config)
	require.NoError(c.t, err)
	command := exec.CommandContext(c.t.Context(), os.Args[0])
	command.Env = append(os.Environ(), vehicleVariable+"="+string(encoded))
	node.restarted = c.startCommand(name, command)
	node.PID = command.Process.Pid
	c.waitUntil(name+" has started", func() bool {
		conn, err := net.Dial("tcp", node.APIAddress)
		return err == nil && conn.Close() == nil && (config.IsOutOfRange || c.isMember(*node))
	})
}
