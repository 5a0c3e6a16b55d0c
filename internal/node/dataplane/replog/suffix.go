package replog

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/replog/replogpb"
	"furrow.example/furrow/internal/platform"
)

// A successor without a replica needs a round trip each for the end of the log, its uncommitted entries, its last record,
// and the checkpoint that this names. Its claim therefore asks a replica for the last entries, which needs no fence.

// suffixBytes usually includes the uncommitted entries and, with small messages, the last checkpoint. The adoption waits for the
// whole reply, so more would delay it beyond the replica's fence.
const suffixBytes = 24 << 10

// requestSuffix follows the witness fence of a claim.
func (l *Log) requestSuffix() {
	latest := l.witnesses.latest
	replicas := latest.LastSegment().Replicas
	if l.claim.hasRequestedSuffix || slices.ContainsFunc(replicas[:], l.env.Self.HasSameDisk) {
		return
	}
	l.claim.hasRequestedSuffix = true
	position := slices.IndexFunc(replicas[:], func(member ident.Member) bool { return l.getSourceHealth(member.Name) == detector.Alive })
	if position >= 0 {
		read := &replogpb.Read{EntryEpoch: latest.WriterEpoch(), IsSuffix: true, MaxBytes: uint32(flowcontrol.ScaleToLink(suffixBytes, l.service.measureLinkRate()))}
		l.sendMessage(replicas[position].Name, platform.ClassUrgent, &replogpb.Message{Body: &replogpb.Message_Read{Read: read}})
	}
}

// storeSuffix accepts entries of any earlier epoch, because epoch and index name their content.
func (l *Log) storeSuffix(entries *replogpb.Entries) {
	_, byteCount, isValid := measureEntries(entries)
	if isValid && byteCount > 0 && entries.Epoch < l.epoch && admitsBytes(l.service.disk.measure(), platform.ClassBulk, l.local.ByteCount(), byteCount, 0) {
		storeEntries(l.local, entries)
		l.needsSync = true
	}
}

func (s *server) serveSuffix(origin request, read *replogpb.Read) {
	if source, found := s.replicas.Find(origin.task); found && !isQueueFull(s.env, origin.from, platform.ClassData) {
		entries := &replogpb.Entries{Epoch: read.EntryEpoch}
		entries.FirstIndex, entries.Data = source.ReadLast(read.EntryEpoch, int(min(read.MaxBytes, maxFetchBytes)))
		s.sendReply(origin, platform.ClassData, &replogpb.Message{Body: &replogpb.Message_ReadReply{ReadReply: &replogpb.ReadReply{Entries: entries, IsSuffix: true}}})
	}
}
