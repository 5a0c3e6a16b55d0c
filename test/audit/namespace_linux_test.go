package audit

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const (
	namespaceVariable = "FURROW_AUDIT_IN_NAMESPACE"
	subnetPrefix      = "10.42.0."
	// clientHost is the namespace of the test process.
	clientHost = "client"
	// switchHost holds the bridge, which has one port for each other host, named after it.
	switchHost = "switch"
)

// runInNamespaces runs test in a child process that is root in its own user, mount and network namespaces.
func runInNamespaces(t *testing.T, test func(furrowPath string)) {
	if furrowPath := os.Getenv(namespaceVariable); furrowPath != "" {
		test(furrowPath)
		return
	}
	t.Parallel()
	flags := []string{"--map-root-user", "--mount", "--net"}
	if output, err := exec.CommandContext(t.Context(), "unshare", append(flags, "ip", "link", "add", "type", "veth")...).CombinedOutput(); err != nil {
		t.Skipf("needs iproute2 and unprivileged network namespaces: %v: %s", err, output)
	}
	command := exec.CommandContext(t.Context(), "unshare", append(flags, os.Args[0], "-test.v", "-test.run", "^"+t.Name()+"$")...)
	command.Env = append(os.Environ(), namespaceVariable+"="+buildFurrow(t))
	command.Stdout, command.Stderr = t.Output(), t.Output()
	require.NoError(t, command.Run())
}

// runIP runs the ip command in the network namespace of host.
func (c *devCluster) runIP(host, format string, arguments ...any) {
	c.runProgram("ip -netns "+host+" "+format, arguments...)
}

func (c *devCluster) runProgram(format string, arguments ...any) string {
	argv := strings.Fields(fmt.Sprintf(format, arguments...))
	output, err := exec.CommandContext(c.t.Context(), argv[0], argv[1:]...).CombinedOutput()
	require.NoError(c.t, err, "%v: %s", argv, output)
	return string(output)
}

// recreateOnSwitch founds a new cluster in which each node has its own network namespace and the default addresses.
// It needs runInNamespaces.
func (c *devCluster) recreateOnSwitch() {
	c.killNodes(c.Nodes)
	c.runProgram("mount -t tmpfs tmpfs /run")
	c.runProgram("ip netns attach %s %d", clientHost, os.Getpid())
	c.runProgram("ip netns add %s", switchHost)
	c.runIP(switchHost, "link add name bridge0 up type bridge")
	c.connectHost(clientHost, 254)
	c.config.Addresses = nil
	for index, member := range c.Nodes {
		c.runProgram("ip netns add %s", member.Name)
		c.connectHost(member.Name, index+1)
		c.recordHostNumber(member, index+1)
		c.config.Addresses = append(c.config.Addresses, member.APIAddress)
		require.NoError(c.t, os.RemoveAll(member.DataDirectory))
	}
	furrowPath := c.Nodes[0].Argv[0]
	for _, member := range c.Nodes {
		argv := []string{"ip", "netns", "exec", member.Name, furrowPath, "agent", "--join", c.Nodes[0].Address}
		for _, flag := range []string{"--data-dir", "--credentials", "--zone"} {
			argv = append(argv, flag, member.Argv[slices.Index(member.Argv, flag)+1])
		}
		member.Argv = argv
	}
	c.startNodes(c.Nodes)
	c.admin = c.newClient(c.config)
	c.runProgram("%s --config %s/client.yaml --address %s --timeout %s cluster bootstrap --force", furrowPath, c.directory, c.Nodes[0].APIAddress, waitTimeout)
	c.waitUntilHealthy()
}

func (c *devCluster) connectHost(host string, hostNumber int) {
	// A batch of segments would pass the switch whatever its MTU.
	c.runIP(host, "link add name eth0 up gso_max_segs 1 type veth peer name %s netns %s", host, switchHost)
	c.runIP(switchHost, "link set dev %s up master bridge0", host)
	c.runIP(host, "link set dev lo up")
	c.runIP(host, "address add %s%d/24 dev eth0", subnetPrefix, hostNumber)
}

func (c *devCluster) recordHostNumber(member *node, hostNumber int) {
	ip := subnetPrefix + strconv.Itoa(hostNumber)
	member.Address, member.APIAddress = ip+":7400", ip+":7401"
	config := c.config
	config.Addresses, config.DisableDiscovery = []string{member.APIAddress}, true
	member.direct = c.newClient(config)
}

func (c *devCluster) listHosts() []string {
	hosts := []string{clientHost}
	for _, member := range c.Nodes {
		hosts = append(hosts, member.Name)
	}
	return hosts
}

// readCounter returns one of the kernel's SNMP counters on host.
func (c *devCluster) readCounter(host, name string) int {
	fields := strings.Fields(c.runProgram("ip netns exec %s nstat --ignore --noupdate --zeros %s", host, name))
	count, err := strconv.Atoi(fields[slices.Index(fields, name)+1])
	require.NoError(c.t, err)
	return count
}
