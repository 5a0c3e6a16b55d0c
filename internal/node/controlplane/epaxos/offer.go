package epaxos

import (
	"maps"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

// offerRetention is how long an offer stays in memory after its last request. It outlasts the timeouts of a download.
const offerRetention = time.Minute

// offer serves the downloads of the Group's newest configuration. The first request makes the application encode a snapshot.
type offer struct {
	group       *Group
	expiryAlarm *platform.Alarm
	// digest is nil until snapshot has been encoded. Meanwhile, requests holds the indexes that each node has asked for.
	digest   *epaxospb.SnapshotDigest
	snapshot []byte
	requests map[string][]uint32
}

func (g *Group) serveChunk(to string, epoch uint64, index uint32) {
	if epoch != g.config.Epoch || epoch != g.snapshotEpoch {
		return
	}
	if g.offer == nil {
		g.offer = newOffer(g)
	}
	g.offer.sendChunk(to, index)
}

func newOffer(g *Group) *offer {
	o := &offer{group: g, requests: map[string][]uint32{}}
	o.expiryAlarm = platform.NewAlarm(g.env.Clock, func() {
		if g.offer == o {
			g.offer = nil
		}
	})
	g.application.EncodeSnapshot(func(snapshot []byte) {
		o.snapshot = snapshot
		o.digest = &epaxospb.SnapshotDigest{Checksum: xxhash.Sum64(snapshot), ChunkCount: uint32((len(snapshot) + chunkBytes - 1) / chunkBytes)}
		for _, name := range slices.Sorted(maps.Keys(o.requests)) {
			for _, index := range o.requests[name] {
				o.sendChunk(name, index)
			}
		}
	})
	return o
}

func (o *offer) sendChunk(to string, index uint32) {
	o.expiryAlarm.Reset(offerRetention)
	switch g := o.group; {
	case g.offer != o:
	case o.digest == nil && !slices.Contains(o.requests[to], index):
		o.requests[to] = append(o.requests[to], index)
	case index < o.digest.GetChunkCount():
		data := o.snapshot[int(index)*chunkBytes:]
		chunk := &epaxospb.Chunk{Digest: o.digest, Index: index, Data: data[:min(len(data), chunkBytes)]}
		g.sendMessage(to, platform.ClassBulk, &epaxospb.Envelope{Epoch: g.config.Epoch, Body: &epaxospb.Envelope_Chunk{Chunk: chunk}})
	}
}
