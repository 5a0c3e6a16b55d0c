package spool

import (
	"slices"

	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
)

// comparison checks that the position of each task is a prefix of the messages that the spool may have sent to it.
//
// Otherwise the task has messages that this disk does not know, and which of the earlier runs' messages precede those is
// undecidable: the rollback may have happened at any start of the node.
type comparison struct {
	*session
	// positions is indexed by partition, and follows the batches before nextBatch. It stops at the task's sequence number.
	positions []position
	nextBatch uint64
}

// readStoredPositions starts the comparison when all tasks have answered.
func (s *session) readStoredPositions() {
	remainingCount := len(s.tasks)
	for partition, id := range s.tasks {
		s.positionReads = append(s.positionReads, s.spool.gateway.GetProducerRun(id, s.producer, 0, func(run gateway.ProducerRun, err error) {
			if err != nil {
				s.retryAfter(err)
				return
			}
			stored := run.Position
			s.storedClientHashes = steplog.MergeClientHashes(s.storedClientHashes, run.Spool.GetClientHashes())
			s.releasedCount, s.coveredCount = s.releasedCount+run.ReleasedCount, s.coveredCount+run.Spool.GetCoveredCount()
			s.addClientPositions(partition, run.Spool.GetClients())
			s.stored[partition], s.origins[partition] = position{stored.Sequence, stored.Hash}, stored.GetOrigin()
			if remainingCount--; remainingCount == 0 {
				s.bindTasks()
				s.comparison = &comparison{session: s, positions: s.listTrimmedPositions()}
				s.advance()
			}
		}))
	}
}

// bindTasks makes the state refer to the tasks of the session. The positions of earlier tasks ended with them.
func (s *session) bindTasks() {
	state := s.spool.state
	if state.FirstTask == uint64(s.tasks[0]) {
		return
	}
	state.Partitions = make([]*spoolpb.Partition, len(s.tasks))
	for partition := range s.tasks {
		state.Partitions[partition] = &spoolpb.Partition{}
		if state.FirstTask != 0 {
			s.adoptStoredPosition(partition)
		}
	}
	state.FirstTask = uint64(s.tasks[0])
	s.spool.writeState()
}

func (s *session) adoptStoredPosition(partition int) {
	s.spool.state.Partitions[partition] = &spoolpb.Partition{Position: s.stored[partition].encode(), FirstCertainBatch: s.firstUnsentBatch}
}

func (s *session) listTrimmedPositions() (positions []position) {
	for _, partition := range s.spool.state.Partitions {
		positions = append(positions, decodePosition(partition.Position))
	}
	return positions
}

func (s *session) hasReachedStored(positions []position) bool {
	return slices.EqualFunc(positions, s.stored, func(own, stored position) bool { return own.sequence >= stored.sequence })
}

// compareNextBatch reports false if no further batch can change the outcome.
func (c *comparison) compareNextBatch() bool {
	batches := c.spool.batches
	index, _ := c.spool.searchBatch(c.nextBatch)
	if c.hasReachedStored(c.positions) || index == len(batches) || batches[index].number >= c.firstUnsentBatch {
		return false
	}
	if !c.hashPayload(batches[index], c.positions) {
		return true
	}
	number := batches[index].number
	batch := c.readBatch(number)
	if batch == nil {
		c.damagedBatches = append(c.damagedBatches, number)
	}
	for index, message := range batch.GetMessages() {
		if partition, isCertain := c.routeMessage(number, batch, index); isCertain && c.positions[partition].sequence < c.stored[partition].sequence {
			c.positions[partition] = c.addMessage(c.positions[partition], message)
			if origin := c.origins[partition]; c.positions[partition] == c.stored[partition] && origin != 0 && origin != batch.Incarnation {
				c.positions[partition].hash++ // The task has an equal message of another run, so the positions must differ.
			}
		}
	}
	c.nextBatch = number + 1
	return true
}

// resolveDifferences continues each partition that differs after the position of its task, and reports that.
func (c *comparison) resolveDifferences() {
	if slices.Equal(c.positions, c.stored) {
		return
	}
	var storedCount, uncertainCount uint64
	for partition, stored := range c.stored {
		storedCount += stored.sequence
		uncertainCount += stored.sequence - min(stored.sequence, c.spool.state.Partitions[partition].Position.GetSequence())
		if c.positions[partition] != stored {
			c.adoptStoredPosition(partition)
		}
	}
	const format = "the stage has %d messages from the spool of node %s, and they are not those that its disk knows: " +
		"the disk was probably lost, damaged or rolled back, and messages that were spooled after them may be lost"
	if c.coveredCount >= storedCount+c.releasedCount {
		c.spool.reportLoss("upload", c.spool.state.Target, format, storedCount, c.spool.env.Self.Name)
		c.spool.writeState()
		return
	}
	c.spool.markUncertainPositions(uncertainCount+c.releasedCount, c.storedClientHashes)
	c.spool.reportLostPositions("upload", c.firstUnsentBatch, format, storedCount, c.spool.env.Self.Name)
}
