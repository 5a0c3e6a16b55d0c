package audit

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func runOnSwitch(t *testing.T, faults ...fault) {
	runInNamespaces(t, func(furrowPath string) {
		(&devCluster{t: t}).runProgram("ip link set dev lo up")
		runTrial(t, furrowPath, scenario{nodeCount: 5, faults: faults, recreateCluster: (*devCluster).recreateOnSwitch},
			uint64(getSetting(t, "FURROW_AUDIT_FIRST_SEED")))
	})
}

func TestPromisesHoldUnderAddressChanges(t *testing.T) {
	runOnSwitch(t, fault{"change every address, then kill an owner", 5, (*injector).changeEveryAddress})
}

func TestPromisesHoldUnderSmallMTUs(t *testing.T) {
	runOnSwitch(t, fault{"reduce the MTU in steps, and kill an owner at each", 5, (*injector).reduceMTU})
}

func TestPromisesHoldUnderSendErrors(t *testing.T) {
	runOnSwitch(t, fault{"fail the writes of the clients and an owner", 5, (*injector).failWrites})
}

func (i *injector) changeEveryAddress() {
	replaceAddress := func(host string, hostNumber int) {
		i.runIP(host, "-4 address flush dev eth0")
		i.waitRandomTime()
		i.runIP(host, "address add %s%d/24 dev eth0", subnetPrefix, hostNumber)
	}
	replaceAddress(clientHost, 253)
	for index, member := range i.Nodes {
		replaceAddress(member.Name, 101+index)
		i.recordHostNumber(member, 101+index)
		i.waitForSuccess(func(ctx context.Context) error {
			records, err := i.Nodes[(index+1)%len(i.Nodes)].direct.ListMembers(ctx)
			if err == nil && !slices.ContainsFunc(records, func(record *furrowv1.Node) bool {
				return record.GetAddress() == member.Address && record.GetApiAddress() == member.APIAddress
			}) {
				return fmt.Errorf("node %s does not advertise %s: %v", member.Name, member.Address, records)
			}
			return err
		})
	}
	i.admin = i.Nodes[0].direct // An idle client knows only the old addresses.
	i.waitUntilHealthy()
	i.deliverWithoutOwner()
}

func (i *injector) reduceMTU() {
	for _, mtu := range []int{1468, 1280} {
		for _, host := range i.listHosts() {
			i.runIP(switchHost, "link set dev %s mtu %d", host, mtu)
		}
		// These two hosts know the MTU. The others' large frames vanish in the switch.
		i.runIP(i.Nodes[0].Name, "link set dev eth0 mtu %d", mtu)
		i.runIP(i.Nodes[1].Name, "route replace %s0/24 dev eth0 mtu %d", subnetPrefix, mtu)
		i.deliverWithoutOwner()
		i.waitUntilHealthy()
	}
	for _, host := range i.listHosts() {
		require.Zero(i.t, i.readCounter(host, "IpFragCreates"), "IP fragments from %s", host)
	}
}

func (i *injector) failWrites() {
	// A write to these routes fails with EINVAL, EHOSTUNREACH and EACCES.
	for _, routeType := range []string{"blackhole", "unreachable", "prohibit"} {
		hosts := []string{clientHost, i.chooseHolders(1)[0].Name}
		for _, operation := range []string{"add", "delete"} {
			for _, host := range hosts {
				i.runIP(host, "route %s %s %s0/25", operation, routeType, subnetPrefix)
				i.runIP(host, "route %s %s %s128/25", operation, routeType, subnetPrefix)
			}
			time.Sleep(time.Second)
		}
		i.waitUntilHealthy()
		for _, host := range hosts {
			start, initialCount := time.Now(), i.readCounter(host, "UdpOutDatagrams")
			time.Sleep(maxFaultDuration / 3)
			packetCount := i.readCounter(host, "UdpOutDatagrams") - initialCount
			require.Less(i.t, float64(packetCount)/time.Since(start).Seconds(), 10_000.0, "packets per second from %s", host)
		}
	}
	i.deliverWithoutOwner()
}

// deliverWithoutOwner requires a quorum and the delivery of a large message while one node is stopped.
func (i *injector) deliverWithoutOwner() {
	ctx, cancel := context.WithTimeout(i.t.Context(), waitTimeout)
	defer cancel()
	nodes := i.chooseHolders(2)
	i.killNodes(nodes[:1])
	defer i.startNodes(nodes[:1])
	config := i.config
	config.Addresses = []string{nodes[1].APIAddress}
	connection, name := i.newClient(config), fmt.Sprint("large-", i.random.Uint32())
	i.waitForSuccess(func(ctx context.Context) error {
		status, err := connection.GetPipelineStatus(ctx, i.pipeline)
		if err == nil && slices.ContainsFunc(status.GetTasks(), func(task *furrowv1.TaskStatus) bool { return task.GetNode() == nodes[0].Name }) {
			return fmt.Errorf("stopped node %s still owns a task", nodes[0].Name)
		}
		return err
	})
	_, err := connection.SubmitPipeline(ctx, &furrowv1.PipelineSpec{Name: name, Stages: []*furrowv1.StageSpec{{Name: "copy", Handler: "identity"}}}, "")
	require.NoError(i.t, err)
	payload := strings.Repeat("tile", 50_000)
	require.Equal(i.t, payload, i.deliverPayload(ctx, connection, name, payload))
}
