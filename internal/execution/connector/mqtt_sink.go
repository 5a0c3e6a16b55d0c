package connector

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	// idProperty is the user property that has the message's id.
	idProperty = "furrow-id"
	// publishOverheadBytes is the largest size of a packet without its topic, its payload and the value of idProperty.
	publishOverheadBytes = 12
	reasonPacketTooLarge = 0x95
	// maxPacketBytes is the limit of the protocol.
	maxPacketBytes = 1<<28 - 1
)

// mqttSink publishes with QoS 1, and has as many messages in flight as the broker accepts.
type mqttSink struct {
	mqttBroker
	settings   *furrowv1.MqttSink
	connection *mqttConnection
}

// pendingPublish has a refusal if the message was not sent.
type pendingPublish struct {
	topic   string
	reply   <-chan packets.ControlPacket
	refusal error
}

func newMQTTSink(i *instance, settings *furrowv1.MqttSink) (sink, error) {
	broker, err := newMQTTBroker(i, settings.Url, settings.Tls)
	return &mqttSink{mqttBroker: broker, settings: settings}, err
}

// selectClientID differs between tasks, which would disconnect each other. The default also differs from that of a former owner.
func (s *mqttSink) selectClientID() string {
	switch {
	case s.settings.ClientId == "":
		return "furrow" + rand.Text()[:17]
	case spec.IsPerNode(s.stage):
		return s.settings.ClientId + "-" + s.NodeName
	case s.id.Partition() > 0:
		return fmt.Sprintf("%s-%d", s.settings.ClientId, s.id.Partition())
	}
	return s.settings.ClientId
}

func (s *mqttSink) writeMessages(messages []task.Message, report reportFunc) (err error) {
	if s.connection != nil && s.connection.ended.Err() != nil {
		s.close()
	}
	if s.connection == nil {
		if s.connection, err = s.connect(&paho.Connect{ClientID: s.selectClientID(), CleanStart: true}, nil); err != nil {
			return err
		}
	}
	if err = s.publishMessages(messages, report); err != nil {
		s.close()
	}
	return err
}

func (s *mqttSink) publishMessages(messages []task.Message, report reportFunc) error {
	limits, window := s.connection.reply.Properties, math.MaxUint16
	if limits.MaximumQoS != nil && *limits.MaximumQoS == 0 || s.settings.Retain && !limits.RetainAvailable {
		return fmt.Errorf("%s does not support QoS 1, or retained messages", s.address)
	} else if limits.ReceiveMaximum != nil {
		window = max(1, int(*limits.ReceiveMaximum))
	}
	if !s.stage.DeadLetter { // No message may pass one that stops the task.
		window = 1
	}
	var inFlight []pendingPublish
	for len(messages)+len(inFlight) > 0 {
		for ; len(messages) > 0 && len(inFlight) < window; messages = messages[1:] {
			sent, err := s.sendMessage(messages[0])
			if inFlight = append(inFlight, sent); err != nil {
				return err
			}
		}
		refusal, err := s.awaitReply(inFlight[0])
		if inFlight = inFlight[1:]; err == nil {
			err = report(refusal)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *mqttSink) sendMessage(message task.Message) (sent pendingPublish, err error) {
	properties, propertyBytes, refusal := encodeMQTTProperties(message)
	maxBytes := maxPacketBytes
	if limit := s.connection.reply.Properties.MaximumPacketSize; limit != nil {
		maxBytes = int(min(*limit, maxPacketBytes))
	}
	sent.topic = strings.ReplaceAll(s.replaceNode(s.settings.Topic), spec.KeyPlaceholder, message.Key)
	switch size := publishOverheadBytes + len(sent.topic) + propertyBytes + len(message.Payload); {
	case refusal != nil:
		sent.refusal = refusal
	case strings.HasPrefix(sent.topic, "$") && !strings.HasPrefix(s.settings.Topic, "$"):
		sent.refusal = fmt.Errorf("topic %.80q starts with $, which is reserved for the broker", sent.topic)
	case size > maxBytes:
		sent.refusal = fmt.Errorf("the packet of %d bytes exceeds the broker's limit of %d", size, maxBytes)
	default:
		sent.refusal = spec.CheckTopic(sent.topic)
	}
	if sent.refusal != nil {
		return sent, nil
	}
	packet := &packets.Publish{
		Topic: sent.topic, QoS: 1, Retain: s.settings.Retain, Payload: message.Payload,
		Properties: &packets.Properties{User: properties},
	}
	// Client.Publish either waits for the reply, or discards it.
	if sent.reply, err = s.connection.session.AddToSession(s.ctx, packet); err == nil {
		_, err = packet.WriteTo(s.connection.socket)
	}
	return sent, err
}

func (s *mqttSink) awaitReply(sent pendingPublish) (refusal, err error) {
	if sent.refusal != nil {
		return sent.refusal, nil
	}
	var packet packets.ControlPacket
	select {
	case packet = <-sent.reply:
	case <-s.connection.ended.Done():
		if len(sent.reply) == 0 {
			return nil, context.Cause(s.connection.ended)
		}
		packet = <-sent.reply
	case <-time.After(s.timeout):
		return nil, fmt.Errorf("%s has not acknowledged a message within %v", s.address, s.timeout)
	case <-s.ctx.Done():
		return nil, s.ctx.Err()
	}
	reply, isAcknowledgement := packet.Content.(*packets.Puback)
	if !isAcknowledgement {
		return nil, errors.New("the connection has ended before the acknowledgement of a message")
	} else if reply.ReasonCode < packets.PubackUnspecifiedError {
		return nil, nil
	}
	err = fmt.Errorf("%s refused a message to %.80q with the reason 0x%02X: %s", s.address, sent.topic, reply.ReasonCode, reply.Reason())
	refusalCodes := []byte{packets.PubackTopicNameInvalid, packets.PubackPayloadFormatInvalid, reasonPacketTooLarge}
	if strings.Contains(s.settings.Topic, spec.KeyPlaceholder) { // With a fixed topic, the sink lacks the permission for all messages.
		refusalCodes = append(refusalCodes, packets.PubackNotAuthorized)
	}
	if slices.Contains(refusalCodes, reply.ReasonCode) {
		return err, nil
	}
	return nil, err
}

func (s *mqttSink) close() {
	s.connection.close()
	s.connection = nil
}
