package connector

import (
	"fmt"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"

	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/metadata"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	// eventTimeProperty is the user property of MQTT that has an event time.
	eventTimeProperty = "furrow-event-time"
	// propertyOverheadBytes is the identifier and the two lengths of a user property.
	propertyOverheadBytes = 5
)

func formatEventTime(eventTime time.Time) string { return eventTime.UTC().Format(time.RFC3339Nano) }

// decodeMQTTMessage gives no event time to a message whose own cannot be read.
func decodeMQTTMessage(settings *furrowv1.MqttSource, received *paho.Publish) executor.Output {
	output, timeText := executor.Output{Key: received.Topic, Payload: received.Payload}, ""
	if received.Properties != nil {
		for _, property := range received.Properties.User {
			switch {
			case property.Key == eventTimeProperty:
				timeText = property.Value
			case property.Key == idProperty || property.Key == "":
			case output.Headers == nil:
				output.Headers = map[string]string{property.Key: property.Value}
			default:
				output.Headers[property.Key] = property.Value
			}
		}
	}
	var err error
	switch {
	case settings.EventTimeField != "":
		output.EventTime, err = metadata.ParseTimeField(received.Payload, settings.EventTimeField)
	case timeText != "":
		output.EventTime, err = metadata.ParseTime(timeText)
	}
	if err != nil {
		output.EventTime = time.Time{}
	}
	if output.EventTime.IsZero() && settings.HasArrivalTime {
		output.EventTime = time.Now()
	}
	return output
}

// encodeMQTTProperties returns the user properties of message and their size, or why no broker would accept them.
func encodeMQTTProperties(message task.Message) (properties []packets.User, byteCount int, refusal error) {
	properties = []packets.User{{Key: idProperty, Value: escapeText(message.ID)}}
	if !message.EventTime.IsZero() {
		properties = append(properties, packets.User{Key: eventTimeProperty, Value: formatEventTime(message.EventTime)})
	}
	for _, name := range slices.Sorted(maps.Keys(message.Headers)) {
		if value := message.Headers[name]; !spec.IsMQTTString(name + value) {
			refusal = fmt.Errorf("header %.80q has a control character or a noncharacter", name)
		} else if name != idProperty && name != eventTimeProperty {
			properties = append(properties, packets.User{Key: name, Value: value})
		}
	}
	for _, property := range properties {
		byteCount += propertyOverheadBytes + len(property.Key) + len(property.Value)
	}
	return properties, byteCount, refusal
}

// addHTTPMetadata puts all headers of message into one, so that none can replace a header of the protocol or of the sink.
func addHTTPMetadata(header http.Header, message task.Message) {
	if !message.EventTime.IsZero() {
		header.Set(spec.EventTimeHeader, formatEventTime(message.EventTime))
	}
	if len(message.Headers) > 0 {
		values := url.Values{}
		for name, value := range message.Headers {
			values.Set(name, value)
		}
		header.Set(spec.HeadersHeader, values.Encode())
	}
}
