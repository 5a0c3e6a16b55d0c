package producerhash

import (
	"hash"
	"hash/adler32"
	"hash/crc32"
)

// Checksum identifies a staged payload, together with its size. It is the exclusive or of the payload's CRC-32 and Adler-32,
// which zlib provides. A CRC-32 alone is the same for all payloads whose records end with their own CRC-32.
type Checksum struct{ crc, adler hash.Hash32 }

// NewChecksum returns the Checksum of a payload that starts with prefix.
func NewChecksum(prefix []byte) Checksum {
	c := Checksum{crc32.NewIEEE(), adler32.New()}
	_, _ = c.Write(prefix)
	return c
}

// ComputeChecksum returns the sum of a whole payload.
func ComputeChecksum(payload []byte) uint32 { return NewChecksum(payload).Sum32() }

// Write adds the next bytes of the payload. It never fails.
func (c Checksum) Write(data []byte) (int, error) {
	_, _ = c.crc.Write(data)
	return c.adler.Write(data)
}

// Sum32 returns the sum of the bytes so far.
func (c Checksum) Sum32() uint32 { return c.crc.Sum32() ^ c.adler.Sum32() }
