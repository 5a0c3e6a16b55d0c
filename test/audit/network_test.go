package audit

import (
	"os"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/nettest"
)

type link = nettest.Link

// recreateBehindRelays founds a new cluster on empty disks, because the old disks hold the listen addresses.
func (c *devCluster) recreateBehindRelays() {
	c.killNodes(c.Nodes)
	var addresses []string
	for _, member := range c.Nodes {
		addresses = append(addresses, member.Address)
	}
	c.network = nettest.StartRelayNetwork(c.t, addresses)
	for _, member := range c.Nodes {
		member.Argv = c.network.RewriteArgv(member.Address, member.Argv)
		require.NoError(c.t, os.RemoveAll(member.DataDirectory))
	}
	c.startNodes(c.Nodes)
	require.NoError(c.t, c.runCommand("cluster", "bootstrap", "--force"))
	c.waitUntilHealthy()
}

func listOutboundLinks(side, others []*node) (links []link) {
	for _, sender := range side {
		for _, receiver := range others {
			links = append(links, link{Sender: sender.Address, Receiver: receiver.Address})
		}
	}
	return links
}

func listInboundLinks(side, others []*node) []link { return listOutboundLinks(others, side) }

func listTwoWayLinks(side, others []*node) []link {
	return append(listOutboundLinks(side, others), listInboundLinks(side, others)...)
}
