package cli

import (
	"errors"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/model/metadata"
)

// metadataFlags selects the event time and the headers of published messages.
type metadataFlags struct {
	headers        map[string]string
	eventTime      time.Time
	isEventTimeNow bool
	eventTimeField string
}

func (f *metadataFlags) addFlags(command *cobra.Command) {
	command.Flags().Func("header", "give the messages a header, as `NAME=VALUE`; repeatable", func(text string) error {
		name, value, found := strings.Cut(text, "=")
		if !found {
			return errors.New("expected NAME=VALUE")
		} else if f.headers == nil {
			f.headers = map[string]string{}
		}
		f.headers[name] = value
		return metadata.Validate(time.Time{}, f.headers)
	})
	command.Flags().Func("event-time", "event `TIME` of the messages: RFC 3339, seconds since 1970, or \"now\" for when each is read", func(text string) (err error) {
		if f.isEventTimeNow = text == "now"; !f.isEventTimeNow {
			f.eventTime, err = metadata.ParseTime(text)
		}
		return err
	})
	command.Flags().StringVar(&f.eventTimeField, "event-time-field", "", "take each event time from the field `NAME` of the payload, which is a JSON object")
	command.MarkFlagsMutuallyExclusive("event-time", "event-time-field")
}

func (f *metadataFlags) addMetadata(message *client.Message) (err error) {
	switch message.EventTime, message.Headers = f.eventTime, f.headers; {
	case f.isEventTimeNow:
		message.EventTime = time.Now()
	case f.eventTimeField != "":
		message.EventTime, err = metadata.ParseTimeField(message.Payload, f.eventTimeField)
	}
	return err
}
