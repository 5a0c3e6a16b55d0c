package proxy

import (
	"math"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

// cacheStreamKind is the first id component of the streams in platform.SpaceCache that hold prefetched inputs.
const cacheStreamKind = 0x696e707574 // "input"

// messageBuffer is a queue of consecutive messages. A prefix of it may be on disk.
type messageBuffer struct {
	store  platform.Store
	stream platform.Stream
	// The records of stream from diskStart up to diskEnd, exclusive, precede memory.
	diskStart, diskEnd uint64
	memory             []steplog.Message
}

func newMessageBuffer(store platform.Store, consumer, upstream ident.TaskID) messageBuffer {
	id := [3]uint64{cacheStreamKind, uint64(consumer), uint64(upstream)}
	return messageBuffer{store: store, stream: platform.Stream{Space: platform.SpaceCache, ID: id}}
}

// DeleteCache deletes the inputs that an earlier run of this node prefetched.
func DeleteCache(store platform.Store) {
	for _, stream := range store.ListStreams(platform.SpaceCache) {
		if stream.ID[0] == cacheStreamKind {
			store.Delete(stream, 0, math.MaxUint64)
		}
	}
}

// HasCacheRoom reports whether more inputs may be cached. It leaves a gap to MustEvictCache, so that the two do not alternate.
func HasCacheRoom(store platform.Store) bool {
	disk := flowcontrol.MeasureDisk(store)
	return disk.CountGrowthBytes(flowcontrol.PurposeOptional, disk.UsedBytes) > 0
}

// MustEvictCache reports whether logs need the space that cached inputs use.
func MustEvictCache(store platform.Store) bool { return flowcontrol.MeasureDisk(store).IsFilling() }

func (b *messageBuffer) length() uint64 { return b.diskEnd - b.diskStart + uint64(len(b.memory)) }

func (b *messageBuffer) push(messages []steplog.Message) { b.memory = append(b.memory, messages...) }

// pop removes count messages, from 1 to length. It returns the last of them, unless its record is damaged, and the size of
// those in memory.
func (b *messageBuffer) pop(count uint64) (last steplog.Message, memoryBytes int, isIntact bool) {
	if diskCount := min(count, b.diskEnd-b.diskStart); diskCount > 0 {
		b.diskStart += diskCount
		count -= diskCount
		value, found := b.store.Get(b.stream, b.diskStart-1)
		var part proxypb.Part
		if isIntact = found && part.UnmarshalVT(value) == nil; isIntact {
			last = decodePart(&part)
		}
		b.store.Delete(b.stream, b.diskStart-diskCount, b.diskStart)
	}
	if count > 0 {
		last, isIntact = b.memory[count-1], true
	}
	return last, b.removeFromMemory(int(count)), isIntact
}

// clear removes all messages, and returns the size of those in memory.
func (b *messageBuffer) clear() (memoryBytes int) {
	if b.length() > 0 {
		_, memoryBytes, _ = b.pop(b.length())
	}
	return memoryBytes
}

// spillToDisk moves messages from memory to disk, and returns their size. It stops at one that exceeds a stored value.
func (b *messageBuffer) spillToDisk() (memoryBytes int) {
	count := 0
	for ; count < len(b.memory) && HasCacheRoom(b.store); count++ {
		part := encodePart(b.memory[count])
		if part.SizeVT() > platform.MaxValueBytes {
			break
		}
		b.store.Put(b.stream, b.diskEnd, platform.Encode(part))
		b.diskEnd++
	}
	return b.removeFromMemory(count)
}

func (b *messageBuffer) removeFromMemory(count int) (memoryBytes int) {
	for _, message := range b.memory[:count] {
		memoryBytes += message.Size()
	}
	clear(b.memory[:count])
	b.memory = b.memory[count:]
	return memoryBytes
}
