package connector

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"net"
	"strconv"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/eclipse/paho.golang/paho/session/state"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// disconnectTimeout bounds the wait for the broker to read the last acknowledgements.
const disconnectTimeout = time.Second

// mqttBroker is what sources and sinks need to connect.
type mqttBroker struct {
	*instance
	endpoint  spec.Endpoint
	address   string
	tlsConfig *tls.Config
}

func newMQTTBroker(i *instance, url string, settings *furrowv1.TlsSpec) (broker mqttBroker, err error) {
	if broker.endpoint, err = spec.ParseMQTTURL(url); err != nil {
		return broker, err
	}
	broker.instance, broker.address = i, net.JoinHostPort(broker.endpoint.Host, strconv.Itoa(int(broker.endpoint.Port)))
	broker.tlsConfig, err = i.newTLSConfig(broker.endpoint, settings)
	return broker, err
}

// mqttConnection is one connection. Its successor repeats nothing of it, because the task does that.
type mqttConnection struct {
	client  *paho.Client
	session *state.State
	socket  *mqttSocket
	pinger  mqttPinger
	reply   *paho.Connack
	// ended has the cause of the connection's end.
	ended context.Context
	end   context.CancelCauseFunc
}

// unacknowledgingSession leaves the acknowledgements to the source. The client's own mode for that sends them from a
// timer, and searches all pending messages for each.
type unacknowledgingSession struct{ *state.State }

func (unacknowledgingSession) Ack(*packets.Publish) error { return nil }

// refusingAuther answers a broker that uses enhanced authentication, for which the client would otherwise call a nil handler.
type refusingAuther struct{}

func (refusingAuther) Authenticate(*paho.Auth) *paho.Auth { return &paho.Auth{} }
func (refusingAuther) Authenticated()                     {}

// connect completes request with the credentials. queue, unless nil, receives the broker's messages.
func (b mqttBroker) connect(request *paho.Connect, queue *mqttQueue) (*mqttConnection, error) {
	dial := b.newDialer().DialContext
	if b.tlsConfig != nil {
		dial = (&tls.Dialer{NetDialer: b.newDialer(), Config: b.tlsConfig}).DialContext
	}
	conn, err := dial(b.ctx, "tcp", b.address)
	if err != nil {
		return nil, fmt.Errorf("connect to %s: %w", b.address, err)
	}
	return b.startSession(conn, request, queue)
}

func (b mqttBroker) startSession(conn net.Conn, request *paho.Connect, queue *mqttQueue) (_ *mqttConnection, err error) {
	ended, end := context.WithCancelCause(context.Background())
	c := &mqttConnection{session: state.NewInMemory(), socket: newMQTTSocket(conn, b.timeout, queue), ended: ended, end: end}
	c.client = paho.NewClient(paho.ClientConfig{
		Conn: c.socket, Session: unacknowledgingSession{c.session}, AuthHandler: refusingAuther{}, PingHandler: &c.pinger,
		PacketTimeout: math.MaxInt64 / 2, // The reply to a subscription can follow a long backlog.
		OnClientError: func(err error) { end(fmt.Errorf("the connection to %s has ended: %w", b.address, err)) },
		OnServerDisconnect: func(packet *paho.Disconnect) {
			end(fmt.Errorf("%s has disconnected: %s", b.address, (&packets.Disconnect{ReasonCode: packet.ReasonCode}).Reason()))
		},
	})
	if queue != nil {
		c.client.AddOnPublishReceived(queue.addMessage)
	}
	request.KeepAlive, request.Username, request.Password = keepAliveSeconds, b.endpoint.User, []byte(b.secrets.Get(spec.SecretMQTTPassword))
	request.UsernameFlag, request.PasswordFlag = request.Username != "", len(request.Password) > 0
	ctx, cancel := context.WithTimeout(b.ctx, b.timeout)
	defer cancel()
	if c.reply, err = c.client.Connect(ctx, request); err != nil && c.reply != nil {
		err = errors.New((&packets.Connack{ReasonCode: c.reply.ReasonCode}).Reason())
	}
	if err != nil {
		return nil, fmt.Errorf("open an MQTT 5 session at %s: %w", b.address, err)
	}
	if c.reply.Properties == nil {
		c.reply.Properties = &paho.ConnackProperties{RetainAvailable: true}
	}
	return c, nil
}

// close accepts nil. It lets the broker end the connection: a socket that is closed with unread data sends a reset,
// for which the broker may discard the last acknowledgements.
func (c *mqttConnection) close() {
	if c == nil {
		return
	}
	c.end(net.ErrClosed)
	timer := time.AfterFunc(disconnectTimeout, func() { _ = c.socket.Close() })
	defer timer.Stop()
	_, _ = (&paho.Disconnect{}).Packet().WriteTo(c.socket) // After an error, the client ends too.
	<-c.client.Done()
	_ = c.session.Close()
}
