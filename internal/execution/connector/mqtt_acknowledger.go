package connector

import (
	"time"

	"github.com/eclipse/paho.golang/packets"
)

// idleTimeout is the time without a message after which a source acknowledges the withheld one. See packetHistory.
const idleTimeout = time.Second

// mqttAcknowledger acknowledges the messages of one connection, in their order.
type mqttAcknowledger struct {
	connection *mqttConnection
	wake       func()
	// withheldIDs has the packet ids that no step has scheduled yet.
	withheldIDs []uint16
	// pendingCount counts the steps whose acknowledgements wait for the commit.
	pendingCount int
	// pingTime is when the source becomes idle. pingNumber is that of the ping that it has sent since, or 0.
	pingTime   time.Time
	pingNumber uint64
	timer      *time.Timer
}

func newMQTTAcknowledger(connection *mqttConnection, wake func()) *mqttAcknowledger {
	return &mqttAcknowledger{connection: connection, wake: wake, pingTime: time.Now().Add(idleTimeout), timer: time.AfterFunc(idleTimeout, wake)}
}

func (a *mqttAcknowledger) addPackets(packetIDs ...uint16) {
	a.withheldIDs = append(a.withheldIDs, packetIDs...)
}

// scheduleAcknowledgements lets the commit of step acknowledge all packets but the last withheldCount.
func (a *mqttAcknowledger) scheduleAcknowledgements(step *sourceStep, withheldCount int) {
	count := max(0, len(a.withheldIDs)-withheldCount)
	packetIDs := a.withheldIDs[:count]
	a.withheldIDs, a.pendingCount, a.pingNumber = a.withheldIDs[count:], a.pendingCount+1, 0
	step.callbacks = append(step.callbacks, func() error {
		if a.connection.ended.Err() != nil { // The broker sends the messages again.
			return nil
		}
		a.connection.socket.setCorked(true)
		for _, id := range packetIDs {
			_ = a.connection.session.Ack(&packets.Publish{PacketID: id, QoS: 1})
		}
		a.connection.socket.setCorked(false)
		a.pendingCount, a.pingTime = a.pendingCount-1, time.Now().Add(idleTimeout)
		a.timer.Reset(idleTimeout)
		return nil
	})
}

// confirmIdle reports whether the broker has answered a ping after idleTimeout, and so has all earlier acknowledgements. A connection
// that has failed without a sign must keep the history.
func (a *mqttAcknowledger) confirmIdle() bool {
	if a.pingNumber == 0 && a.pendingCount == 0 && !time.Now().Before(a.pingTime) {
		a.pingNumber = a.connection.pinger.sendPing(a.connection.socket, a.wake)
	}
	return a.pingNumber > 0 && a.connection.pinger.hasReply(a.pingNumber)
}
