package connector

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// receiveMaximum bounds the messages that the broker has sent and the source has not acknowledged.
	receiveMaximum = 4096
	// sessionEntry has the broker's address, the client id and the topic filters of the last connection, one a line.
	sessionEntry   = "session"
	clientIDLine   = 1
	firstTopicLine = 2
	// retainOnNewSubscription keeps a reconnection from repeating retained messages.
	retainOnNewSubscription = 1
	// resubscribeDelay follows the refusal of a packet id. Some brokers count their own unacknowledged messages against it.
	resubscribeDelay = 100 * time.Millisecond
)

var errSubscription = errors.New("subscribe")

// mqttSource receives with QoS 1 in a session that outlasts its connections and owners.
type mqttSource struct {
	mqttBroker
	settings     *furrowv1.MqttSource
	connection   *mqttConnection
	queue        *mqttQueue
	acknowledger *mqttAcknowledger
	// subscribed ends when the connection has the current topics. startSubscription is nil once it has been called or scheduled.
	subscribed        context.Context
	startSubscription func() error
	// hasSubscriptionFailed means that this has ended the last connection.
	hasSubscriptionFailed bool
	// session has the lines that sessionEntry should have, and storedSession those that it has.
	session, storedSession []string
	history                packetHistory
}

func newMQTTSource(i *instance, settings *furrowv1.MqttSource) (source, error) {
	broker, err := newMQTTBroker(i, settings.Url, settings.Tls)
	if err != nil {
		return nil, err
	}
	s := &mqttSource{mqttBroker: broker, settings: settings}
	s.session = []string{s.address, s.selectClientID()}
	s.history.sessionName = fmt.Sprintln(s.id, s.session)
	for _, topic := range settings.Topics {
		s.session = append(s.session, s.replaceNode(topic))
	}
	return s, nil
}

func (s *mqttSource) restoreState(entries map[string][]byte) {
	s.storedSession = strings.Split(string(entries[sessionEntry]), "\n")
	s.history.restore(entries)
}

func (s *mqttSource) selectClientID() string {
	clientID := s.settings.ClientId
	if clientID == "" {
		clientID = fmt.Sprintf("furrow%xs%d", uint64(s.id.Pipeline()), s.id.StageIndex())
	}
	if spec.IsPerNode(s.stage) {
		clientID += "-" + s.NodeName
	}
	return clientID
}

func (s *mqttSource) poll(step *sourceStep) error {
	if s.connection == nil {
		if err := s.openSession(step.wake); err != nil {
			return err
		}
	}
	endError := context.Cause(s.connection.ended) // All its messages are queued by then.
	switch hasPackets := s.takeMessages(step); {
	case hasPackets:
		s.acknowledger.scheduleAcknowledgements(step, 1)
	case endError == nil && !s.history.isEmpty() && s.acknowledger.confirmIdle():
		s.deleteHistory()
		s.acknowledger.scheduleAcknowledgements(step, 0)
	}
	if s.history.finishStep(step.writes); s.startSubscription != nil && !s.history.isMatching() {
		step.callbacks, s.startSubscription = append(step.callbacks, s.startSubscription), nil
	}
	if s.subscribed.Err() != nil && endError == nil && !slices.Equal(s.storedSession, s.session) {
		s.storedSession, step.writes[sessionEntry] = s.session, []byte(strings.Join(s.session, "\n"))
	}
	if !step.isEmpty() {
		step.wake()
	} else if endError != nil {
		s.close()
		s.hasSubscriptionFailed = errors.Is(endError, errSubscription)
		return endError
	}
	return nil
}

// takeMessages reports whether step has added packets to the acknowledger.
func (s *mqttSource) takeMessages(step *sourceStep) (hasPackets bool) {
	for !step.isFull() {
		message, found := s.queue.takeMessage(step.wake)
		if !found {
			break
		}
		if message.QoS > 0 && s.history.isMatching() {
			if isMatch, repeatedIDs := s.history.matchMessage(message); isMatch {
				s.acknowledger.addPackets(repeatedIDs...)
				hasPackets = len(repeatedIDs) > 0
				continue
			} else if s.deleteHistory() {
				break
			}
		}
		if step.emit(decodeMQTTMessage(s.settings, message)); message.QoS > 0 {
			s.history.addMessage(message)
			s.acknowledger.addPackets(message.PacketID)
			hasPackets = true
		}
	}
	return hasPackets
}

// deleteHistory ends the connection if the source has skipped messages that may be new. The next one delivers them again.
func (s *mqttSource) deleteHistory() (hasEndedConnection bool) {
	if !s.history.deleteMessages() {
		return false
	}
	s.queue.discardMessages()
	s.connection.end(fmt.Errorf("%s has repeated only a part of the unacknowledged messages, so the source receives them again as new", s.address))
	return true
}

func (s *mqttSource) openSession(wake func()) error {
	queue := newMQTTQueue()
	connection, err := s.connect(&paho.Connect{ClientID: s.session[clientIDLine], Properties: &paho.ConnectProperties{
		SessionExpiryInterval: new(uint32(s.settings.SessionExpiryMs / 1000)), ReceiveMaximum: new(uint16(receiveMaximum)), RequestProblemInfo: true,
	}}, queue)
	if err != nil {
		return err
	}
	storedTopics := s.storedSession[min(firstTopicLine, len(s.storedSession)):]
	isKnown := len(storedTopics) > 0 && slices.Equal(s.storedSession[:firstTopicLine], s.session[:firstTopicLine])
	if isKnown && !connection.reply.SessionPresent {
		s.logger.Printf("%s has lost the session %q, and with it any messages that it had not delivered", s.address, s.session[clientIDLine])
	}
	subscribed, finishSubscription := context.WithCancel(context.Background())
	startSubscription := func() error {
		go func() {
			if err := s.subscribe(connection, storedTopics); err != nil {
				connection.end(err)
			} else {
				finishSubscription()
				wake()
			}
		}()
		return nil
	}
	s.connection, s.queue, s.acknowledger, s.subscribed = connection, queue, newMQTTAcknowledger(connection, wake), subscribed
	context.AfterFunc(connection.ended, wake)
	s.history.startConnection()
	// A new session starts its packet ids again. It must get no message while a successor could match that with the history.
	if !s.history.isEmpty() && (!s.hasSubscriptionFailed || !connection.reply.SessionPresent) {
		if s.startSubscription = startSubscription; !connection.reply.SessionPresent {
			s.history.deleteMessages()
		}
		return nil
	}
	s.startSubscription, _ = nil, startSubscription()
	return s.waitForSubscription()
}

// waitForSubscription returns with the first message if that precedes the reply, which may wait behind a backlog. After a failed
// subscription it does not, because the task would then be waiting only for moments.
func (s *mqttSource) waitForSubscription() error {
	firstMessage := s.queue.firstMessage
	if s.hasSubscriptionFailed {
		firstMessage = nil
	}
	select {
	case <-s.subscribed.Done():
	case <-firstMessage:
	case <-s.connection.ended.Done():
		err := context.Cause(s.connection.ended)
		if s.hasSubscriptionFailed = errors.Is(err, errSubscription); s.hasSubscriptionFailed {
			s.close()
			return err
		}
	case <-time.After(s.timeout):
		if s.hasSubscriptionFailed = false; firstMessage != nil {
			s.connection.end(fmt.Errorf("%s has not answered the subscription within %v", s.address, s.timeout))
		}
	}
	return nil
}

// subscribe replaces storedTopics with the current ones. The broker keeps the messages of those that remain.
func (s *mqttSource) subscribe(connection *mqttConnection, storedTopics []string) error {
	topics, request := s.session[firstTopicLine:], &paho.Subscribe{}
	for _, topic := range topics {
		request.Subscriptions = append(request.Subscriptions, paho.SubscribeOptions{Topic: topic, QoS: 1, RetainHandling: retainOnNewSubscription})
	}
	reply, err := connection.client.Subscribe(s.ctx, request)
	for reply != nil && slices.Contains(reply.Reasons, packets.SubackPacketIdentifierinuse) {
		time.Sleep(resubscribeDelay)
		reply, err = connection.client.Subscribe(s.ctx, request)
	}
	if reply != nil {
		if index := slices.IndexFunc(reply.Reasons, func(code byte) bool { return code != packets.SubackGrantedQoS1 }); index >= 0 && index < len(topics) {
			err = fmt.Errorf("%q was not granted with QoS 1: the reason is 0x%02X", topics[index], reply.Reasons[index])
		}
	}
	obsolete := slices.DeleteFunc(slices.Clone(storedTopics), func(topic string) bool { return slices.Contains(topics, topic) })
	if err == nil && len(obsolete) > 0 {
		_, err = connection.client.Unsubscribe(s.ctx, &paho.Unsubscribe{Topics: obsolete})
	}
	if err != nil {
		return fmt.Errorf("%w at %s: %w", errSubscription, s.address, err)
	}
	return nil
}

func (s *mqttSource) close() {
	if s.connection != nil {
		s.queue.discardMessages()
		s.acknowledger.timer.Stop()
	}
	s.connection.close()
	s.connection = nil
}
