package connector

import (
	"bufio"
	"context"
	"net"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"
	paholog "github.com/eclipse/paho.golang/paho/log"
)

const keepAliveSeconds = 15

// mqttSocket buffers a connection. The client writes each packet in parts, between Lock and Unlock.
type mqttSocket struct {
	net.Conn
	reader *bufio.Reader
	// timeout bounds the write of a packet, and the silence of the broker if it is long enough for a ping.
	timeout time.Duration
	queue   *mqttQueue

	mutex  sync.Mutex
	writer *bufio.Writer
	// isCorked keeps packets in the buffer.
	isCorked bool
}

func newMQTTSocket(conn net.Conn, timeout time.Duration, queue *mqttQueue) *mqttSocket {
	return &mqttSocket{Conn: conn, reader: bufio.NewReaderSize(conn, 32<<10), writer: bufio.NewWriter(conn), timeout: timeout, queue: queue}
}

// Read waits while the queue is full, because the broker limits only the number of unacknowledged messages, and none of QoS 0.
func (s *mqttSocket) Read(data []byte) (int, error) {
	if s.reader.Buffered() > 0 {
		return s.reader.Read(data)
	}
	if s.queue != nil {
		s.queue.waitForSpace()
	}
	_ = s.SetReadDeadline(time.Now().Add(max(s.timeout, 2*keepAliveSeconds*time.Second))) // A closed connection fails the read.
	return s.reader.Read(data)
}

func (s *mqttSocket) Write(data []byte) (int, error) { return s.writer.Write(data) }

func (s *mqttSocket) Lock() {
	if s.mutex.Lock(); !s.isCorked {
		_ = s.SetWriteDeadline(time.Now().Add(s.timeout)) // A closed connection fails the write.
	}
}

func (s *mqttSocket) Unlock() {
	defer s.mutex.Unlock()
	if !s.isCorked && s.writer.Flush() != nil {
		_ = s.Close() // The client notices that.
	}
}

func (s *mqttSocket) setCorked(isCorked bool) {
	s.Lock()
	defer s.Unlock()
	s.isCorked = isCorked
}

func (s *mqttSocket) Close() error {
	if s.queue != nil {
		s.queue.markClosed()
	}
	return s.Conn.Close()
}

// mqttPinger leaves the detection of a silent broker to mqttSocket.Read. The client's own ends a connection whose reply
// waits behind a backlog, as on a slow link or while the task is paused.
type mqttPinger struct {
	mutex                 sync.Mutex
	pingCount, replyCount uint64
	// onReply is nil, or follows each reply.
	onReply func()
}

func (p *mqttPinger) Run(ctx context.Context, conn net.Conn, brokerKeepAliveSeconds uint16) error {
	interval := time.Duration(keepAliveSeconds) * time.Second
	if brokerKeepAliveSeconds > 0 {
		interval = min(interval, time.Duration(brokerKeepAliveSeconds)*time.Second)
	}
	for ticks := time.Tick(interval); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
			p.sendPing(conn, nil)
		}
	}
}

// sendPing returns the number of the ping. onReply, unless nil, replaces the previous function.
func (p *mqttPinger) sendPing(conn net.Conn, onReply func()) (number uint64) {
	p.mutex.Lock()
	if p.pingCount++; onReply != nil {
		p.onReply = onReply
	}
	number = p.pingCount
	p.mutex.Unlock()
	_, _ = packets.NewControlPacket(packets.PINGREQ).WriteTo(conn) // After an error, the socket is closed.
	return number
}

func (p *mqttPinger) hasReply(number uint64) bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.replyCount >= number
}

func (p *mqttPinger) PingResp() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.replyCount++; p.onReply != nil {
		p.onReply()
	}
}

func (*mqttPinger) PacketSent()             {}
func (*mqttPinger) PacketReceived()         {}
func (*mqttPinger) SetDebug(paholog.Logger) {}
