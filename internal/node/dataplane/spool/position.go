package spool

import (
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/spool/spoolpb"
)

// position identifies a prefix of the messages of a client in a spool, or of a spool in a task.
type position struct{ sequence, hash uint64 }

func (p position) addMessage(key string, payload []byte) position {
	return position{p.sequence + 1, producerhash.Extend(p.hash, key, payload)}
}

func (p position) encode() *spoolpb.Position {
	return &spoolpb.Position{Sequence: p.sequence, Hash: p.hash}
}

func decodePosition(encoded *spoolpb.Position) position {
	return position{encoded.GetSequence(), encoded.GetHash()}
}
