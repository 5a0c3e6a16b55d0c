package connector

import (
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/stretchr/testify/require"
)

// reusingBroker has one session, and gives each message the lowest free packet id from firstID.
type reusingBroker struct {
	mutex          sync.Mutex
	conn           net.Conn
	unacknowledged []*packets.Publish
	firstID        uint16
	hasSession     bool
	// isIgnoring makes the broker lose all packets of the present connection.
	isIgnoring bool
	// subscriptionCodes has the reasons for which the next subscriptions fail.
	subscriptionCodes []byte
}

func startReusingBroker(t *testing.T) (*reusingBroker, *fixture) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	b, f := &reusingBroker{firstID: 2}, newFixture(t)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			for packet, err := packets.ReadPacket(conn); err == nil && packet.Type != packets.DISCONNECT; packet, err = packets.ReadPacket(conn) {
				b.update(func() { b.handlePacket(conn, packet) })
			}
			_ = conn.Close()
		}
	}()
	f.startMQTTSource("mqtt://"+listener.Addr().String(), "t")
	return b, f
}

func (b *reusingBroker) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

func (b *reusingBroker) handlePacket(conn net.Conn, packet *packets.ControlPacket) {
	if b.isIgnoring && conn == b.conn {
		return
	}
	switch content := packet.Content.(type) {
	case *packets.Connect:
		_, _ = (&packets.Connack{SessionPresent: b.hasSession, Properties: &packets.Properties{}}).WriteTo(conn)
		b.conn, b.hasSession, b.isIgnoring = conn, true, false
		for _, message := range b.unacknowledged {
			message.Duplicate = true
			_, _ = message.WriteTo(conn)
		}
	case *packets.Subscribe:
		codes := []byte{packets.SubackGrantedQoS1}
		if len(b.subscriptionCodes) > 0 {
			codes, b.subscriptionCodes = b.subscriptionCodes, b.subscriptionCodes[1:]
		}
		_, _ = (&packets.Suback{PacketID: content.PacketID, Reasons: codes[:1], Properties: &packets.Properties{}}).WriteTo(conn)
	case *packets.Pingreq:
		_, _ = (&packets.Pingresp{}).WriteTo(conn)
	case *packets.Puback:
		b.unacknowledged = slices.DeleteFunc(b.unacknowledged, func(message *packets.Publish) bool { return message.PacketID == content.PacketID })
	}
}

func (b *reusingBroker) publishMessages(payloads ...string) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, payload := range payloads {
		message := &packets.Publish{PacketID: b.firstID, QoS: 1, Topic: "t", Payload: []byte(payload), Properties: &packets.Properties{}}
		for slices.ContainsFunc(b.unacknowledged, func(other *packets.Publish) bool { return other.PacketID == message.PacketID }) {
			message.PacketID++
		}
		b.unacknowledged = append(b.unacknowledged, message)
		_, _ = message.WriteTo(b.conn)
	}
}

func (b *reusingBroker) countUnacknowledged() (count int) {
	b.update(func() { count = len(b.unacknowledged) })
	return count
}

func TestMQTTSourceKeepsAnEqualMessageWithAReusedPacketID(t *testing.T) {
	t.Parallel()
	broker, f := startReusingBroker(t)
	broker.publishMessages("open")
	f.requireOutputs("t=open")
	f.runCallbacks()
	f.stopBackend() // The broker now has the acknowledgements.
	broker.publishMessages("open", "last")
	f.startBackend("")
	_ = f.pollUntil(func(error) bool { return slices.Contains(f.outputs, "t=last") })
	require.Equal(t, []string{"t=open", "t=last"}, f.outputs)
}

func TestMQTTSourceEmitsEqualMessagesOnceAcrossFailovers(t *testing.T) {
	t.Parallel()
	broker, f := startReusingBroker(t)
	random, expectedCount := rand.New(rand.NewPCG(1, 2)), 0
	for round := range 200 {
		count := 1 + random.IntN(3)
		broker.publishMessages(slices.Repeat([]string{"open"}, count)...)
		expectedCount += count
		if random.IntN(3) > 0 { // Otherwise the delivery is interrupted.
			_ = f.pollUntil(func(error) bool { return len(f.outputs) >= expectedCount })
		}
		if random.IntN(3) > 0 {
			f.runCallbacks()
		}
		if random.IntN(2) == 0 {
			f.startBackend("")
		}
		if round%20 == 19 {
			marker := fmt.Sprint(round)
			broker.publishMessages(marker)
			expectedCount++
			_ = f.pollUntil(func(error) bool { return slices.Contains(f.outputs, "t="+marker) })
			require.Len(t, f.outputs, expectedCount)
		}
	}
}

func TestMQTTSourceKeepsMessagesThatMatchOnlyAPartOfItsHistory(t *testing.T) {
	t.Parallel()
	for name, payloads := range map[string][]string{"another message follows": {"open", "other"}, "no message follows": {"open"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			broker, f := startReusingBroker(t)
			broker.publishMessages("open", "closed")
			f.requireOutputs("t=open", "t=closed")
			f.stopBackend()
			broker.update(func() { broker.unacknowledged = nil }) // It was restored from an older file.
			broker.publishMessages(payloads...)
			f.startBackend("")
			_ = f.pollUntil(func(error) bool { return len(f.outputs) >= len(payloads) })
			require.Equal(t, "t="+strings.Join(payloads, " t="), strings.Join(f.outputs, " "))
		})
	}
}

func TestIdleMQTTSourceAcknowledgesItsLastMessageOnlyOnAWorkingConnection(t *testing.T) {
	t.Parallel()
	broker, f := startReusingBroker(t)
	broker.update(func() { broker.isIgnoring = true })
	broker.publishMessages("1", "2")
	f.requireOutputs("t=1", "t=2")
	f.runCallbacks()
	time.Sleep(idleTimeout)
	require.NoError(t, f.poll())
	require.NoError(t, f.poll())

	f.startBackend("")
	_ = f.pollUntil(func(error) bool {
		f.runCallbacks()
		names, _ := f.entries.ListNames("")
		return slices.Equal(names, []string{sessionEntry})
	})
	require.Empty(t, f.outputs)
	require.Eventually(t, func() bool { return broker.countUnacknowledged() == 0 }, waitTimeout, time.Millisecond)
}

func TestMQTTSourceKeepsWaitingWhileItsSubscriptionIsRefused(t *testing.T) {
	t.Parallel()
	broker, f := startReusingBroker(t)
	broker.publishMessages("1")
	f.requireOutputs("t=1")
	broker.update(func() { broker.subscriptionCodes = slices.Repeat([]byte{packets.SubackNotauthorized}, 3) })
	f.startBackend("")
	f.requireRetry("0x87", f.pollUntil(func(err error) bool {
		f.runCallbacks()
		return err != nil
	}))
	f.requireRetry("0x87", f.poll()) // A successful poll would end the status waiting, and the backoff.
	f.requireRetry("0x87", f.poll())
	f.awaitSubscription()
	broker.publishMessages("2")
	f.requireOutputs("t=2")
}

func TestMQTTSourceRepeatsASubscriptionWhosePacketIDIsInUse(t *testing.T) {
	t.Parallel()
	broker, f := startReusingBroker(t)
	broker.update(func() { broker.subscriptionCodes = []byte{packets.SubackPacketIdentifierinuse} })
	f.startBackend("")
	require.NoError(t, f.poll())
}

func TestMQTTSourceIgnoresTheImportedHistoryOfAnotherPipeline(t *testing.T) {
	t.Parallel()
	broker, f := startReusingBroker(t)
	f.startBackend("%s", strings.Replace(f.settings, "topics:", "client_id: shared, topics:", 1))
	f.awaitSubscription()
	broker.publishMessages("open")
	f.requireOutputs("t=open")
	f.stopBackend()
	broker.update(func() { broker.unacknowledged = nil }) // The first pipeline has continued after the export.
	broker.publishMessages("open", "last")
	f.pipelineID++
	f.startBackend("")
	_ = f.pollUntil(func(error) bool { return slices.Contains(f.outputs, "t=last") })
	require.Equal(t, []string{"t=open", "t=last"}, f.outputs)
}

func TestMQTTSourceKeepsEqualMessagesThatItsBrokerRenumbers(t *testing.T) {
	t.Parallel()
	broker, f := startReusingBroker(t)
	broker.update(func() { broker.firstID = 1 })
	broker.publishMessages("open", "open")
	f.requireOutputs("t=open", "t=open")
	f.runCallbacks()
	f.stopBackend()
	broker.update(func() { broker.unacknowledged[0].PacketID = 1 }) // As RabbitMQ does for each connection.
	broker.publishMessages("open", "last")
	f.startBackend("")
	_ = f.pollUntil(func(error) bool { return slices.Contains(f.outputs, "t=last") })
	require.Contains(t, f.outputs, "t=open")
}
