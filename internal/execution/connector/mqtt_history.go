package connector

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/eclipse/paho.golang/paho"
)

const (
	// The entry of a step has historyPrefix and the step's number as its name. Its value has the packet id and the hash of each message.
	historyPrefix = "packets/"
	packetBytes   = 10
)

// packetHistory recognizes the messages that a broker sends again, because the acknowledgement after their commit was lost.
//
// A packet id and a content prove nothing, because a broker may reuse an acknowledged id for an equal message. The source
// therefore withholds the acknowledgement of the history's last message until a later message, or the deletion of the history,
// has committed. The broker cannot reuse that id, and starts the next connection with all unacknowledged messages in their
// order. Those up to the withheld one are thus repetitions, and all later ones are new.
type packetHistory struct {
	// sessionName is a part of each hash, so that no message of another session matches, and no imported history.
	sessionName string
	// steps has the last receiveMaximum messages or more, without those of current.
	steps       []historyStep
	current     []byte
	packetCount int
	nextNumber  uint64
	// obsolete has the numbers of the entries that the next step deletes.
	obsolete []uint64

	// expected has the packets that this connection may still repeat. It ends with the withheld one, or is empty.
	expected []byte
	// repeatedIDs has the packet ids that have matched so far.
	repeatedIDs []uint16
}

type historyStep struct {
	number  uint64
	packets []byte
}

func formatHistoryName(number uint64) string { return fmt.Sprintf("%s%016x", historyPrefix, number) }

func (h *packetHistory) restore(entries map[string][]byte) {
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if suffix, isStep := strings.CutPrefix(name, historyPrefix); isStep {
			number, _ := strconv.ParseUint(suffix, 16, 64)
			h.steps, h.nextNumber = append(h.steps, historyStep{number: number, packets: entries[name]}), number+1
			h.packetCount += len(entries[name]) / packetBytes
		}
	}
}

func (h *packetHistory) isEmpty() bool { return len(h.steps)+len(h.current) == 0 }

// isMatching reports whether the connection has yet to repeat the withheld message.
func (h *packetHistory) isMatching() bool { return len(h.expected) > 0 }

// startConnection follows the end of a step.
func (h *packetHistory) startConnection() {
	h.expected, h.repeatedIDs = nil, nil
	for _, step := range h.steps {
		h.expected = append(h.expected, step.packets...)
	}
}

func (h *packetHistory) encodePacket(message *paho.Publish) []byte {
	hash := xxhash.Sum64(binary.BigEndian.AppendUint64([]byte(h.sessionName+message.Topic), xxhash.Sum64(message.Payload)))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint16(make([]byte, 0, packetBytes), message.PacketID), hash)
}

// matchMessage reports whether message continues a repetition of the history's end. If that is complete, it returns its packet ids.
func (h *packetHistory) matchMessage(message *paho.Publish) (isMatch bool, repeatedIDs []uint16) {
	packet, offset := h.encodePacket(message), 0
	if len(h.repeatedIDs) == 0 { // An unacknowledged message is the last with its id.
		for offset = len(h.expected) - packetBytes; offset > 0 && !bytes.HasPrefix(h.expected[offset:], packet[:2]); {
			offset -= packetBytes
		}
	}
	if !message.Duplicate() || offset < 0 || !bytes.HasPrefix(h.expected[offset:], packet) {
		return false, nil
	}
	// A broker such as RabbitMQ numbers the messages of each connection from 1. This may then be a later message with equal content.
	if len(h.repeatedIDs) == 0 && message.PacketID == 1 && bytes.Contains(h.expected[offset+packetBytes:], packet[2:]) {
		return false, nil
	}
	if h.expected, h.repeatedIDs = h.expected[offset+packetBytes:], append(h.repeatedIDs, message.PacketID); !h.isMatching() {
		repeatedIDs, h.repeatedIDs = h.repeatedIDs, nil
	}
	return true, repeatedIDs
}

func (h *packetHistory) addMessage(message *paho.Publish) {
	h.current, h.packetCount = append(h.current, h.encodePacket(message)...), h.packetCount+1
}

// deleteMessages precedes the first addMessage of a step. It reports whether a part of a repetition had matched.
func (h *packetHistory) deleteMessages() (hadPartialMatch bool) {
	for len(h.steps) > 0 {
		h.removeOldestStep()
	}
	hadPartialMatch, h.expected, h.repeatedIDs = len(h.repeatedIDs) > 0, nil, nil
	return hadPartialMatch
}

// finishStep adds the changes since its last call to writes.
func (h *packetHistory) finishStep(writes map[string][]byte) {
	if len(h.current) > 0 {
		writes[formatHistoryName(h.nextNumber)] = h.current
		h.steps, h.current = append(h.steps, historyStep{number: h.nextNumber, packets: h.current}), nil
		h.nextNumber++
	}
	for len(h.steps) > 0 && h.packetCount-len(h.steps[0].packets)/packetBytes >= receiveMaximum {
		h.removeOldestStep()
	}
	for _, number := range h.obsolete {
		writes[formatHistoryName(number)] = nil
	}
	h.obsolete = nil
}

func (h *packetHistory) removeOldestStep() {
	h.packetCount -= len(h.steps[0].packets) / packetBytes
	h.obsolete, h.steps[0], h.steps = append(h.obsolete, h.steps[0].number), historyStep{}, h.steps[1:]
}
