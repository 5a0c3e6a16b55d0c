package transport

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

// laneID selects one of a peer's queues. The values are part of the wire format.
type laneID uint8

// The fixed lanes carry the messages that belong to no flow.
const (
	// laneExpress carries small urgent messages. It sends each twice if the budget allows.
	laneExpress laneID = iota
	laneUrgent
	laneData
	laneBulk
	// laneLarge carries the messages of all classes that exceed maxOrderedBytes, so that they delay no smaller one.
	laneLarge
	fixedLaneCount
)

// The other lanes exist from protocol version 4. Each rank below rankUrgent has up to maxFlowLaneCount of them, which its flows
// use while they have unacknowledged messages. So a flow needs no field in a packet, and no state at the receiver.
const (
	flowRankCount    = int(rankCount - 1)
	maxFlowLaneCount = 20
	laneCount        = fixedLaneCount + laneID(flowRankCount*maxFlowLaneCount)
)

// rank is the order in which lanes are served. Each priority has one rank for ClassData, followed by one for ClassBulk.
type rank uint8

const (
	rankUrgent rank = 0
	rankCount       = 1 + 2*rank(ident.PriorityCount)
)

func computeRank(priority ident.Priority, class platform.Class) rank {
	return rank(1 + 2*priority.GetRank() + int(class-platform.ClassData))
}

// laneSetting is what both ends know about a lane from its id.
type laneSetting struct {
	class                           platform.Class
	priority                        ident.Priority
	rank                            rank
	maxMessageBytes, maxQueuedBytes int
}

var laneSettings = buildLaneSettings()

func buildLaneSettings() (settings [laneCount]laneSetting) {
	newOrderedLane := func(priority ident.Priority, class platform.Class) laneSetting {
		return laneSetting{class, priority, computeRank(priority, class), maxOrderedBytes, 16 << 20}
	}
	settings[laneExpress] = laneSetting{platform.ClassUrgent, ident.PriorityRealtime, rankUrgent, maxExpressBytes, shortLaneBytes}
	settings[laneUrgent] = laneSetting{platform.ClassUrgent, ident.PriorityRealtime, rankUrgent, maxOrderedBytes, 4 << 20}
	// Replies, acknowledgements and the control state must not wait for the payloads of any pipeline.
	settings[laneData] = newOrderedLane(ident.PriorityRealtime, platform.ClassData)
	settings[laneBulk] = newOrderedLane(ident.PriorityNormal, platform.ClassBulk)
	settings[laneLarge] = settings[laneBulk]
	settings[laneLarge].maxMessageBytes, settings[laneLarge].maxQueuedBytes = platform.MaxMessageBytes, 2*platform.MaxMessageBytes
	for priority := range ident.PriorityCount {
		for class := platform.ClassData; class < classCount; class++ {
			for index := range maxFlowLaneCount {
				settings[computeFlowLaneID(computeRank(priority, class), index)] = newOrderedLane(priority, class)
			}
		}
	}
	return settings
}

func computeFlowLaneID(laneRank rank, index int) laneID {
	return fixedLaneCount + laneID(index*flowRankCount) + laneID(laneRank-1)
}

func (l *lane) isRealtimeFlow() bool {
	return l.id >= fixedLaneCount && l.priority == ident.PriorityRealtime
}

// flowKey identifies the messages that stay in order.
type flowKey struct {
	task       ident.TaskID
	rank       rank
	isDelivery bool
}

// addLane creates the sending end of a lane.
func (p *peer) addLane(id laneID) *lane {
	added := &lane{id: id, laneSetting: &laneSettings[id], firstSequence: p.transport.firstCounters.sequence}
	p.lanes = append(p.lanes, added)
	return added
}

// selectLane returns the lane for a message of size bytes, and the key of its flow if it has one.
func (p *peer) selectLane(class platform.Class, flow ident.Flow, size int) (*lane, flowKey) {
	express := p.lanes[laneExpress]
	switch {
	case size > maxOrderedBytes:
		return p.lanes[laneLarge], flowKey{}
	case class == platform.ClassUrgent && size <= maxExpressBytes && express.queuedBytes+size < express.maxQueuedBytes:
		return express, flowKey{}
	case class == platform.ClassUrgent:
		return p.lanes[laneUrgent], flowKey{}
	case flow.Task != 0:
		key := flowKey{flow.Task, computeRank(flow.Priority, class), flow.IsDelivery}
		return p.selectFlowLane(key), key
	default:
		return p.lanes[selectFixedLane(class)], flowKey{}
	}
}

// selectFixedLane returns the lane for ordered messages without a flow.
func selectFixedLane(class platform.Class) laneID {
	if class == platform.ClassBulk {
		return laneBulk
	}
	return laneData
}

// selectFlowLane keeps a flow in its lane until the peer has delivered its last message. Otherwise the flow gets an empty
// lane or, if there can be none, the shortest.
func (p *peer) selectFlowLane(key flowKey) *lane {
	if last := p.lastFlowMessages[key]; last != nil {
		return last.lane
	}
	var shortest *lane
	count := 0
	for _, l := range p.lanes[fixedLaneCount:] {
		if l.rank == key.rank {
			if count++; shortest == nil || l.queuedBytes < shortest.queuedBytes {
				shortest = l
			}
		}
	}
	if shortest == nil || shortest.queuedBytes > 0 && count < maxFlowLaneCount {
		return p.addLane(computeFlowLaneID(key.rank, count))
	}
	return shortest
}

// getReassembler returns the receiving end of a lane.
func (p *peer) getReassembler(id laneID) *reassembler {
	if missingCount := int(id) + 1 - len(p.reassemblers); missingCount > 0 {
		p.reassemblers = append(p.reassemblers, make([]reassembler, missingCount)...)
	}
	return &p.reassemblers[id]
}
