package control

import (
	"fmt"

	"github.com/klauspost/compress/snappy"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/platform"
)

// minCompressedBytes is about one packet. Compression of less saves none.
const minCompressedBytes = 1 << 10

// wrapEntries compresses a burst of entries, in which definitions, members and witness sets repeat. Snappy keeps no state, and takes
// microseconds, so every inner node of the tree can afford it.
func (l local) wrapEntries(entries *controlpb.Entries) *controlpb.Envelope {
	if size := entries.SizeVT(); size >= minCompressedBytes && size <= platform.MaxMessageBytes && l.state.HasProtocol4() {
		if compressed := snappy.Encode(nil, platform.Encode(entries)); len(compressed) < size {
			return &controlpb.Envelope{Body: &controlpb.Envelope_CompressedEntries{CompressedEntries: compressed}}
		}
	}
	return &controlpb.Envelope{Body: &controlpb.Envelope_Entries{Entries: entries}}
}

func (f *fetcher) handleCompressedEntries(from string, compressed []byte) {
	if entries, err := decompressEntries(compressed); err != nil {
		f.env.Logger.Warn("malformed control entries", "from", from, "error", err)
	} else {
		f.handleEntries(from, entries)
	}
}

func decompressEntries(compressed []byte) (*controlpb.Entries, error) {
	if size, _ := snappy.DecodedLen(compressed); size > platform.MaxMessageBytes {
		return nil, fmt.Errorf("decoded size %d exceeds %d bytes", size, platform.MaxMessageBytes)
	}
	encoded, err := snappy.Decode(nil, compressed)
	if err != nil {
		return nil, err
	}
	entries := &controlpb.Entries{}
	return entries, entries.UnmarshalVT(encoded)
}
