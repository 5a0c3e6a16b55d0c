package servers

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho"
	"github.com/stretchr/testify/require"
)

// Mosquitto is a broker that keeps its sessions across Stop, and queues any number of messages. It denies the topics below "denied".
type Mosquitto struct {
	*Server
	// URL names User. TLSURL needs the client certificate too.
	URL, TLSURL string
}

// StartMosquitto takes further lines of the broker's configuration.
func StartMosquitto(t testing.TB, settings ...string) *Mosquitto {
	m := &Mosquitto{Server: newServer(t, syscall.SIGTERM)}
	tlsPort := m.findFreePort()
	for tlsPort == m.port {
		tlsPort = m.findFreePort()
	}
	m.URL, m.TLSURL = fmt.Sprintf("mqtt://%s@%s", User, m.Address), fmt.Sprintf("mqtts://%s@%s:%s", User, m.host, tlsPort)
	m.runCommand(m.findProgram("/usr/bin", "mosquitto_passwd"), "-c", "-b", "passwords", User, Password)
	m.writeFile("permissions", "user "+User+"\ntopic readwrite #\ntopic deny denied/#\n")
	m.arguments = []string{m.findProgram("/usr/sbin", "mosquitto"), "-c", m.writeFile("config", strings.Join(append([]string{
		"password_file passwords", "acl_file permissions", "persistence true", "max_queued_messages 10000000", "set_tcp_nodelay true",
		"listener " + tlsPort + " " + m.host, "cafile certificate.pem", "certfile certificate.pem", "keyfile key.pem", "require_certificate true",
		"listener " + m.port + " " + m.host,
	}, settings...), "\n")+"\n")}
	m.Start()
	return m
}

// Client is a connection to a Mosquitto that lasts until the test ends.
type Client struct {
	t      testing.TB
	client *paho.Client

	mutex    sync.Mutex
	received []*paho.Publish
}

// packetSocket sends each packet with one write. The client writes it in parts, between Lock and Unlock.
type packetSocket struct {
	net.Conn
	sync.Mutex
	packet bytes.Buffer
}

func (s *packetSocket) Write(data []byte) (int, error) { return s.packet.Write(data) }

func (s *packetSocket) Unlock() {
	defer s.Mutex.Unlock()
	if _, err := s.packet.WriteTo(s.Conn); err != nil {
		_ = s.Close() // The client notices that.
	}
}

// Connect subscribes to filters with QoS 1.
func (m *Mosquitto) Connect(filters ...string) *Client {
	conn, err := net.Dial("tcp", m.Address)
	require.NoError(m.t, err)
	c := &Client{t: m.t, client: paho.NewClient(paho.ClientConfig{Conn: &packetSocket{Conn: conn}, PacketTimeout: waitTimeout})}
	c.client.AddOnPublishReceived(func(received paho.PublishReceived) (bool, error) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.received = append(c.received, received.Packet)
		return true, nil
	})
	_, err = c.client.Connect(context.Background(), &paho.Connect{CleanStart: true, Username: User, UsernameFlag: true, Password: []byte(Password), PasswordFlag: true})
	require.NoError(m.t, err)
	m.t.Cleanup(func() { _ = c.client.Disconnect(&paho.Disconnect{}) })
	for _, filter := range filters {
		_, err = c.client.Subscribe(context.Background(), &paho.Subscribe{Subscriptions: []paho.SubscribeOptions{{Topic: filter, QoS: 1}}})
		require.NoError(m.t, err)
	}
	return c
}

// Publish returns when the broker has acknowledged all payloads, which it does in order. It reports whether the last had a subscriber.
func (c *Client) Publish(topic string, payloads ...string) (hasSubscriber bool) {
	for _, payload := range payloads[:len(payloads)-1] {
		_, err := c.client.PublishWithOptions(context.Background(), &paho.Publish{Topic: topic, QoS: 1, Payload: []byte(payload)},
			paho.PublishOptions{Method: paho.PublishMethod_AsyncSend})
		require.NoError(c.t, err)
	}
	return c.PublishPacket(&paho.Publish{Topic: topic, QoS: 1, Payload: []byte(payloads[len(payloads)-1])})
}

// PublishPacket is Publish for any one message.
func (c *Client) PublishPacket(packet *paho.Publish) (hasSubscriber bool) {
	reply, err := c.client.Publish(context.Background(), packet)
	require.NoError(c.t, err)
	return reply.ReasonCode == packets.PubackSuccess
}

// ListReceived returns the messages so far.
func (c *Client) ListReceived() []*paho.Publish {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.received
}
