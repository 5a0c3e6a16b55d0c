package connector

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
)

func TestMQTTConnectionOutlastsASlowBacklogButNotSilence(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		local, remote := net.Pipe()
		var sent bytes.Buffer
		_, _ = (&packets.Publish{Topic: "t", Payload: make([]byte, 100), Properties: &packets.Properties{}}).WriteTo(&sent)
		receivedBytes := make(chan int64)
		go func() {
			_, _ = packets.ReadPacket(remote)
			_, _ = (&packets.Connack{Properties: &packets.Properties{}}).WriteTo(remote)
			go func() {
				for character := range slices.Chunk(sent.Bytes(), 1) {
					time.Sleep(time.Second)
					_, _ = remote.Write(character)
				}
			}()
			count, _ := io.Copy(io.Discard, remote)
			receivedBytes <- count
		}()
		queue, broker := newMQTTQueue(), mqttBroker{instance: &instance{ctx: t.Context(), timeout: time.Second}}
		connection, err := broker.startSession(local, &paho.Connect{}, queue)
		require.NoError(t, err)
		startTime := time.Now()
		<-connection.ended.Done()
		require.ErrorIs(t, context.Cause(connection.ended), os.ErrDeadlineExceeded)
		require.Equal(t, time.Duration(sent.Len()+2*keepAliveSeconds)*time.Second, time.Since(startTime))
		require.Len(t, queue.messages, 1)
		require.GreaterOrEqual(t, <-receivedBytes, int64(2*sent.Len()/keepAliveSeconds), "the broker lacks pings")
		connection.close()
	})
}

// slowSink takes a second for each message of a batch, and stores none of a batch that exceeds the timeout.
type slowSink struct{ timeout time.Duration }

func (slowSink) close() {}

func (s slowSink) writeMessages(messages []task.Message, report reportFunc) (err error) {
	duration := time.Duration(len(messages)) * time.Second
	if time.Sleep(min(duration, s.timeout)); duration > s.timeout {
		return errors.New("timeout")
	}
	for range messages {
		err = report(nil)
	}
	return err
}

func TestSinkShrinksABatchThatItsLinkCannotCarryInTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		f.startBackend("sink: {http: {url: 'http://replaced.invalid'}}")
		f.backend.(*sinkBackend).sink = slowSink{timeout: 30 * time.Second}
		for messages, failureCount := make([]task.Message, 1024), 0; len(messages) > 0; failureCount++ {
			require.Less(t, failureCount, 3)
			messages, _ = f.writeMessages(messages)
		}
	})
}
