package connector

import (
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
)

const (
	// The entry of a step has historyPrefix and the step's number as its name. Its value is the byte hasProof, and then
	// the packet id and the hash of each message.
	historyPrefix = "packets/"
	packetBytes   = 10
	// reuseDelay is the time after an acknowledgement from which a broker that reuses packet ids early would do so.
	reuseDelay = time.Second
)

// packetHistory recognizes the messages that a broker sends again, because the acknowledgement after their commit was
// lost. Such a message has the flag DUP, and the packet id and content of one in the history.
//
// So may a new message, if the broker has reused an acknowledged id for equal content. The history therefore drops nothing until it
// has proof that the broker counts through all ids: no id in it repeats, and either it has more ids than can be
// unacknowledged, or a message has had a new id long after an acknowledgement had freed one.
type packetHistory struct {
	// steps has the last receiveMaximum+1 messages or more, without those of current.
	steps   []historyStep
	current []byte
	// packets has the newest hash of each id, and packetCount the number of messages, both with current.
	packets     map[uint16]packetUse
	packetCount int
	hasProof    bool
	// acknowledgementTime is that of the first acknowledgement on this connection, or zero.
	acknowledgementTime time.Time
	nextNumber          uint64
	// obsolete has the numbers of the entries that the next step deletes.
	obsolete []uint64
}

type historyStep struct {
	number  uint64
	packets []byte
}

type packetUse struct {
	hash  uint64
	count int
}

func formatHistoryName(number uint64) string { return fmt.Sprintf("%s%016x", historyPrefix, number) }

func (h *packetHistory) restore(entries map[string][]byte) {
	h.packets = map[uint16]packetUse{}
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if suffix, isStep := strings.CutPrefix(name, historyPrefix); isStep && len(entries[name])%packetBytes == 1 {
			number, _ := strconv.ParseUint(suffix, 16, 64)
			step := historyStep{number: number, packets: entries[name][1:]}
			h.steps, h.hasProof, h.nextNumber = append(h.steps, step), entries[name][0] != 0, number+1
			for packet := range slices.Chunk(step.packets, packetBytes) {
				h.addPacket(binary.BigEndian.Uint16(packet), binary.BigEndian.Uint64(packet[2:]))
			}
		}
	}
}

func (h *packetHistory) addPacket(id uint16, hash uint64) {
	h.packets[id], h.packetCount = packetUse{hash: hash, count: h.packets[id].count + 1}, h.packetCount+1
}

// startConnection forgets the messages of another session.
func (h *packetHistory) startConnection(isSameSession bool) {
	h.acknowledgementTime, h.hasProof = time.Time{}, h.hasProof && isSameSession
	for !isSameSession && len(h.steps) > 0 {
		h.removeOldestStep()
	}
}

func (h *packetHistory) noteAcknowledgement(now time.Time) {
	if h.acknowledgementTime.IsZero() {
		h.acknowledgementTime = now
	}
}

// addMessage reports whether a message of QoS 1 is new.
func (h *packetHistory) addMessage(message receivedMessage) (isNew bool) {
	hash := xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(message.Topic), xxhash.Sum64(message.Payload)))
	isTrusted := len(h.packets) == h.packetCount && (h.hasProof || h.packetCount > receiveMaximum)
	if use, found := h.packets[message.PacketID]; found && use.hash == hash && message.Duplicate() && isTrusted {
		return false
	}
	h.addPacket(message.PacketID, hash)
	h.current = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(h.current, message.PacketID), hash)
	isLate := !h.acknowledgementTime.IsZero() && message.arrivalTime.Sub(h.acknowledgementTime) >= reuseDelay
	h.hasProof = len(h.packets) == h.packetCount && (h.hasProof || isLate)
	return true
}

// finishStep adds the changes since its last call to writes.
func (h *packetHistory) finishStep(writes map[string][]byte) {
	if len(h.current) > 0 {
		value := append([]byte{0}, h.current...)
		if h.hasProof {
			value[0] = 1
		}
		writes[formatHistoryName(h.nextNumber)] = value
		h.steps, h.current = append(h.steps, historyStep{number: h.nextNumber, packets: value[1:]}), h.current[:0]
		h.nextNumber++
	}
	for len(h.steps) > 0 && h.packetCount-len(h.steps[0].packets)/packetBytes > receiveMaximum {
		h.removeOldestStep()
	}
	for _, number := range h.obsolete {
		writes[formatHistoryName(number)] = nil
	}
	h.obsolete = nil
}

func (h *packetHistory) removeOldestStep() {
	for packet := range slices.Chunk(h.steps[0].packets, packetBytes) {
		id := binary.BigEndian.Uint16(packet)
		if use := h.packets[id]; use.count > 1 {
			h.packets[id] = packetUse{hash: use.hash, count: use.count - 1}
		} else {
			delete(h.packets, id)
		}
		h.packetCount--
	}
	h.obsolete, h.steps[0], h.steps = append(h.obsolete, h.steps[0].number), historyStep{}, h.steps[1:]
}
