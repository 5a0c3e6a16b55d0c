package spec

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"
	"unicode"
	"unicode/utf8"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	defaultSessionExpiry = 30 * 24 * time.Hour
	maxTopicCount        = 256
	// maxTopicLevels is the limit of mosquitto, which disconnects a client that exceeds it.
	maxTopicLevels = 200
	// maxMQTTStringBytes leaves space for the name of a node within the limit of the protocol.
	maxMQTTStringBytes = 16 << 10
)

// IsMQTTString reports whether no broker may disconnect a client for sending text.
func IsMQTTString(text string) bool {
	return len(text) <= maxMQTTStringBytes && utf8.ValidString(text) && !strings.ContainsFunc(text, func(character rune) bool {
		return unicode.IsControl(character) || character&0xFFFE == 0xFFFE || character >= 0xFDD0 && character <= 0xFDEF
	})
}

func checkTopicText(topic string) error {
	if topic == "" || !IsMQTTString(topic) || strings.Count(topic, "/") >= maxTopicLevels {
		return fmt.Errorf("topic %.80q is empty, has a control character or invalid UTF-8, or exceeds %d bytes or %d levels", topic, maxMQTTStringBytes, maxTopicLevels)
	}
	return nil
}

// CheckTopic returns why a sink cannot publish to topic.
func CheckTopic(topic string) error {
	if strings.ContainsAny(topic, "+#") {
		return fmt.Errorf("topic %.80q has the wildcard + or #", topic)
	}
	return checkTopicText(topic)
}

// splitFilter returns the levels of a topic filter, without the prefix of a shared subscription.
func splitFilter(filter string) []string {
	levels := strings.Split(filter, "/")
	if levels[0] == "$share" {
		return levels[min(2, len(levels)):]
	}
	return levels
}

func checkFilter(filter string) error {
	levels := splitFilter(filter)
	for index, level := range levels {
		if strings.ContainsAny(level, "+#") && level != "+" && (level != "#" || index < len(levels)-1) {
			return fmt.Errorf("in topic %.80q, + and # must be whole levels, and # the last", filter)
		}
	}
	if len(levels) == 0 {
		return fmt.Errorf("topic %.80q must have the form $share/GROUP/FILTER", filter)
	}
	return checkTopicText(filter)
}

// canMatchSameTopic takes the levels of two valid filters.
func canMatchSameTopic(first, second []string) bool {
	if strings.HasPrefix(first[0], "$") != strings.HasPrefix(second[0], "$") {
		return false
	}
	for ; len(first) > 0 && len(second) > 0 && first[0] != "#" && second[0] != "#"; first, second = first[1:], second[1:] {
		if first[0] != second[0] && first[0] != "+" && second[0] != "+" {
			return false
		}
	}
	return len(first)+len(second) == 0 || slices.Equal(first, []string{"#"}) || slices.Equal(second, []string{"#"})
}

// checkBroker checks what sources and sinks share. topics are the values of topicKey.
func checkBroker(stage *furrowv1.StageSpec, url, clientID string, settings *furrowv1.TlsSpec, topicKey string, topics ...string) *violation {
	endpoint, err := ParseMQTTURL(url)
	switch found := checkEndpoint(stage, settings, endpoint, err); {
	case found != nil:
		return found
	case !IsMQTTString(clientID):
		return newConnectorViolation("client_id", "client_id %.80q is too long, or has a control character", clientID)
	case !IsPerNode(stage) && strings.Contains(strings.Join(topics, "/"), NodePlaceholder):
		return newConnectorViolation(topicKey, "%s in a topic needs placement: per_node", NodePlaceholder)
	}
	return checkSecretKeys(stage, SecretMQTTPassword+" and "+SecretTLSKey, SecretMQTTPassword, SecretTLSKey)
}

func normalizeMQTTSource(stage *furrowv1.StageSpec, source *furrowv1.MqttSource) *violation {
	source.SessionExpiryMs = cmp.Or(source.SessionExpiryMs, uint64(defaultSessionExpiry.Milliseconds()))
	switch found := checkBroker(stage, source.Url, source.ClientId, source.Tls, "topics", source.Topics...); {
	case found != nil:
		return found
	case len(source.Topics) == 0 || len(source.Topics) > maxTopicCount:
		return newConnectorViolation("topics", "topics has %d filters; expected 1 to %d, as in [fleet/+/position]", len(source.Topics), maxTopicCount)
	case source.SessionExpiryMs < 1000 || source.SessionExpiryMs/1000 >= math.MaxUint32:
		return newConnectorViolation("session_expiry", "session_expiry of %d ms must be between 1 s and 136 years", source.SessionExpiryMs)
	}
	var checked [][]string
	for _, filter := range source.Topics {
		if err := checkFilter(filter); err != nil {
			return newConnectorViolation("topics", "%v", err)
		}
		levels := splitFilter(filter)
		if index := slices.IndexFunc(checked, func(earlier []string) bool { return canMatchSameTopic(earlier, levels) }); index >= 0 {
			return newConnectorViolation("topics", "topics %.80q and %.80q overlap, so the broker could deliver a message twice", source.Topics[index], filter)
		}
		checked = append(checked, levels)
	}
	return nil
}

func checkMQTTSink(stage *furrowv1.StageSpec, sink *furrowv1.MqttSink) *violation {
	if found := checkBroker(stage, sink.Url, sink.ClientId, sink.Tls, "topic", sink.Topic); found != nil {
		return found
	}
	if err := CheckTopic(sink.Topic); err != nil {
		return newConnectorViolation("topic", "%v", err)
	}
	return nil
}
