package radioquic

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"sync"

	"github.com/apernet/quic-go"
)

// QUIC encrypts its packet numbers, so a socket cannot sort packets by them. The connection IDs of an API endpoint
// therefore end in connectionIDMarker. A sender that finds it overwrites its last two bytes with a sequence number, and
// the receiver restores them before QUIC authenticates the packet. Other QUIC implementations notice neither.
//
//	short header: | flags (1) | flow (4) | marker (1) | marker or sequence (2) | ...
const (
	flowBytes      = 4
	markerOffset   = 1 + flowBytes
	sequenceOffset = markerOffset + 1
	longHeaderBit  = 0x80
	// sequenceStep keeps sequence numbers odd, which the end of the marker is not.
	sequenceStep = 2
	// maxFlowCount bounds each generation of a flowTable.
	maxFlowCount = 2048
)

var connectionIDMarker = []byte{0xf5, 0x7c, 0x2a}

// flowID is the random part of a connection ID.
type flowID [flowBytes]byte

// markedIDGenerator implements quic.ConnectionIDGenerator.
type markedIDGenerator struct{}

func (markedIDGenerator) ConnectionIDLen() int { return flowBytes + len(connectionIDMarker) }

func (markedIDGenerator) GenerateConnectionID() (quic.ConnectionID, error) {
	var flow flowID
	_, err := rand.Read(flow[:])
	return quic.ConnectionIDFromBytes(append(flow[:], connectionIDMarker...)), err
}

func hasShortHeader(packet []byte) bool {
	return len(packet) >= markerOffset+len(connectionIDMarker) && packet[0]&longHeaderBit == 0
}

// sequenceWriter numbers the packets of each flow. It is safe for concurrent use.
type sequenceWriter struct {
	mutex  sync.Mutex
	counts flowTable[uint16]
}

// writeSequence numbers packet in place, if its connection ID has the marker.
func (w *sequenceWriter) writeSequence(packet []byte) {
	if !hasShortHeader(packet) || !bytes.HasPrefix(packet[markerOffset:], connectionIDMarker) {
		return
	}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	count := w.counts.getEntry(flowID(packet[1:markerOffset]))
	binary.BigEndian.PutUint16(packet[sequenceOffset:], *count*sequenceStep+1)
	*count++
}

// removeSequence is the inverse of writeSequence, for a packet to an endpoint that uses markedIDGenerator.
func removeSequence(packet []byte) (flow flowID, sequence uint16, found bool) {
	if !hasShortHeader(packet) || packet[markerOffset] != connectionIDMarker[0] {
		return flow, 0, false
	}
	if sequence = binary.BigEndian.Uint16(packet[sequenceOffset:]); sequence%sequenceStep == 0 {
		return flow, 0, false
	}
	copy(packet[markerOffset:], connectionIDMarker)
	return flowID(packet[1:markerOffset]), sequence, true
}

// flowTable keeps an entry for each recently used flow. The zero value is empty.
type flowTable[Entry any] struct{ current, previous map[flowID]*Entry }

// getEntry returns the zero Entry for an unknown flow.
func (t *flowTable[Entry]) getEntry(flow flowID) *Entry {
	if entry := t.current[flow]; entry != nil {
		return entry
	}
	entry := t.previous[flow]
	if entry == nil {
		entry = new(Entry)
	}
	if t.current == nil || len(t.current) >= maxFlowCount {
		t.current, t.previous = map[flowID]*Entry{}, t.current
	}
	t.current[flow] = entry
	return entry
}
