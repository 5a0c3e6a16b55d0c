package transport

import (
	"encoding/binary"
	"maps"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/handshake"
	"furrow.example/furrow/internal/platform"
)

func (n *testNode) listPeerNames() []string {
	return queryNode(n, func() []string { return slices.Sorted(maps.Keys(n.transport.peers)) })
}

func TestRecordsOfFormerMembersAreDeleted(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a := cluster.startNode("a")
		for _, name := range []string{"member", "removed", "revoked", "unjoined"} {
			other := cluster.startNode(name)
			other.learnAddress(a)
			other.deliverMessage(t, a, platform.ClassData, 100)
			if name != "unjoined" {
				a.learnAddress(other)
			}
			other.crash()
			a.sendMessage(name, platform.ClassData, 100)
		}
		a.Revoke("revoked")
		a.Forget("revoked")
		a.Forget("removed")
		time.Sleep(forgottenRetention + time.Minute)
		require.Equal(t, []string{"member", "revoked", "unjoined"}, a.listPeerNames())
		time.Sleep(initialRetention)
		require.Equal(t, []string{"member", "revoked"}, a.listPeerNames())
		require.Equal(t, 1, a.Stats().SessionCount)
		require.Zero(t, a.Stats().QueuedBytes)
	})
}

func TestProcessReturnsAfterItsRecordWasDeleted(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		a, b := cluster.startPair()
		b.learnAddress(a)
		for _, order := range [][2]*testNode{{a, b}, {b, a}, {a, b}} {
			a.learnAddress(b)
			for _, class := range reliableClasses {
				order[0].deliverMessage(t, order[1], class, 20_000)
				order[1].deliverMessage(t, order[0], class, 20_000)
			}
			require.Len(t, a.takeReceipts(), len(reliableClasses))
			require.Len(t, b.takeReceipts(), len(reliableClasses))
			a.Forget("b")
			time.Sleep(forgottenRetention + time.Minute)
			require.Empty(t, a.listPeerNames())
		}
	})
}

func TestOnlySessionsOfNonMembersAreLimited(t *testing.T) {
	runInVirtualTime(t, cleanLink, func(t *testing.T, cluster *testCluster) {
		const peerCount = maxNonMemberSessionCount + 3
		voter := cluster.startNode("voter")
		voter.call(func() {
			for index := range 2 * peerCount {
				added := handshake.Session{PeerName: strconv.Itoa(index)}
				binary.BigEndian.PutUint64(added.ID[:], uint64(index))
				if index < peerCount {
					voter.transport.SetAddress(added.PeerName, "127.0.0.1:1")
				}
				assert.NoError(t, voter.transport.AddSession(added))
			}
		})
		time.Sleep(10 * maintenanceInterval)
		require.Equal(t, peerCount+maxNonMemberSessionCount, voter.Stats().SessionCount)
	})
}
