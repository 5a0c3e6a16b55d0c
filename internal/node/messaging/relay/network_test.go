package relay

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/base/timescale"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/messaging/relay/relaypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

const sendInterval = 100 * time.Millisecond

// testCluster has the hosts a to e, of which only a sends messages, and only to b.
type testCluster struct {
	*sim.World
	networks      map[string]*Network
	receivedCount int
	class         platform.Class
	// contactedNames holds the receivers of the packets of a.
	contactedNames []string
}

func startTestCluster(furtherNames ...string) *testCluster {
	c := &testCluster{World: sim.NewWorld(1), networks: map[string]*Network{}, class: platform.ClassData}
	c.Link = sim.Link{Delay: 20 * time.Millisecond}
	c.Intercept = func(packet sim.Packet) bool {
		if packet.From.Name == "a" && !slices.Contains(c.contactedNames, packet.To) {
			c.contactedNames = append(c.contactedNames, packet.To)
		}
		return true
	}
	authority := controltest.NewAuthority()
	for _, name := range append([]string{"a", "b", "c", "d", "e"}, furtherNames...) {
		c.AddHost(name, func(env platform.Env) {
			c.networks[name] = NewNetwork(env, authority.Join(env, controlstate.Node{}).State())
			c.networks[name].Handle(platform.ServiceDelivery, func(ident.Member, []byte) { c.receivedCount++ })
		}).Start()
	}
	c.RunFor(time.Second)
	return c
}

// sendMessages returns the number of messages that b has received meanwhile.
func (c *testCluster) sendMessages(duration time.Duration) (receivedCount int) {
	c.receivedCount = 0
	for range duration / sendInterval {
		c.networks["a"].Send("b", platform.ServiceDelivery, c.class, &relaypb.Message{})
		c.RunFor(sendInterval)
	}
	return c.receivedCount
}

func TestPeerThatNeverAnswersInvolvesNoThirdNode(t *testing.T) {
	c := startTestCluster()
	require.Equal(t, 300, c.sendMessages(30*time.Second))
	require.Equal(t, []string{"b"}, c.contactedNames)
}

func TestRelayCarriesMessagesOnlyDuringACut(t *testing.T) {
	c := startTestCluster()
	c.Block("a", "b")
	c.sendMessages(2500 * time.Millisecond)
	require.Equal(t, 100, c.sendMessages(10*time.Second))
	require.NotEqual(t, "b", c.networks["a"].findFirstHop("b"))

	c.Heal()
	c.sendMessages(5 * time.Second)
	require.Equal(t, "b", c.networks["a"].findFirstHop("b"))
}

func TestOneMessageIntoACutFindsARelay(t *testing.T) {
	c := startTestCluster()
	c.Link.HasTransport = true
	c.Block("a", "b")
	c.sendMessages(sendInterval)
	c.RunFor(2500 * time.Millisecond)
	require.NotEqual(t, "b", c.networks["a"].findFirstHop("b"))
}

func TestDatagramsFindARelayAndStayDatagrams(t *testing.T) {
	c := startTestCluster()
	c.class = platform.ClassHeartbeat
	c.Block("a", "b")
	c.sendMessages(3 * time.Second)
	relayedCount := 0
	c.Intercept = func(packet sim.Packet) bool {
		if packet.To == "b" && packet.Class == platform.ClassHeartbeat {
			relayedCount++
		}
		return true
	}
	require.Equal(t, 100, c.sendMessages(10*time.Second))
	require.Equal(t, 100, relayedCount)
}

func TestDelayAndFadesInvolveNoThirdNode(t *testing.T) {
	c := startTestCluster()
	c.Link.HasTransport = true
	c.networks["a"].SetTimeScale(timescale.New(3 * time.Second))
	c.Host("b").Fade(3 * time.Second)
	c.sendMessages(10 * time.Second)

	// The event loop of b is seconds behind, but its transport acknowledges.
	c.networks["a"].SetTimeScale(timescale.Scale{})
	c.Host("b").MessageTime = 2 * sendInterval
	c.sendMessages(30 * time.Second)
	require.Greater(t, c.networks["b"].InboxDelay(), 10*time.Second)
	require.Equal(t, []string{"b"}, c.contactedNames)
}

func TestFailedRouteToSeveralPeersIsRelayedOnlyIfItLasts(t *testing.T) {
	c := startTestCluster()
	c.Link.HasTransport = true
	peers := []string{"b", "c", "d"}
	for _, name := range peers {
		c.Block("a", name)
		c.networks["a"].Send(name, platform.ServiceDelivery, platform.ClassData, &relaypb.Message{})
	}
	c.RunFor(2200 * time.Millisecond)
	require.Equal(t, peers, c.contactedNames)
	c.RunFor(2500 * time.Millisecond)
	for _, name := range peers {
		require.Equal(t, "e", c.networks["a"].findFirstHop(name))
	}
}

func TestOverloadedNodeDefersItsSearchButFindsARelay(t *testing.T) {
	c := startTestCluster()
	c.Link.HasTransport, c.Link.BytesPerSecond = true, 200<<10
	for range 100 {
		c.networks["a"].Send("c", platform.ServiceLog, platform.ClassData, &relaypb.Message{Payload: make([]byte, 100<<10)})
	}
	c.Block("a", "b")
	c.sendMessages(5 * time.Second)
	require.Equal(t, []string{"c", "b"}, c.contactedNames)
	c.sendMessages(5 * time.Second)
	require.True(t, c.networks["a"].MeasureUplink().IsBehind())
	require.NotEqual(t, "b", c.networks["a"].findFirstHop("b"))
}

func TestIsolatedNodeDialsFewRelaysForAllItsRoutes(t *testing.T) {
	var names []string
	for index := range 200 {
		names = append(names, fmt.Sprint("n", index))
	}
	c, peers := startTestCluster(names...), names[:20]
	c.Link.HasTransport = true
	c.Isolate("a")
	for _, name := range peers {
		c.networks["a"].Send(name, platform.ServiceDelivery, platform.ClassData, &relaypb.Message{})
	}
	const checkCount = 3
	c.RunFor(checkCount * checkTimeoutCount * c.networks["a"].TimeScale().FailureTimeout())
	require.Greater(t, len(c.contactedNames), len(peers))
	require.LessOrEqual(t, len(c.contactedNames), len(peers)+checkCount*candidateCount)
}
