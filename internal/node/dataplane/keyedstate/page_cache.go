package keyedstate

import (
	"math"

	"furrow.example/furrow/internal/node/dataplane/flowcontrol"
	"furrow.example/furrow/internal/platform"
)

// maxRecentBytes is how much of one Directory stays in memory: about 30,000 entries with short keys.
const maxRecentBytes = 512 << 10

// PageCache keeps the pages of a node's directories on its disk. They derive from the logs, so they are never synced,
// and none outlives the process. It is the only user of platform.SpaceCache.
type PageCache struct {
	store          platform.Store
	maxRecentBytes int
	// indexes holds those that have stored a page, by their stream.
	indexes     map[platform.Stream]*index
	streamCount uint64
}

// NewPageCache deletes what earlier runs have cached, including the inputs of the standbys of disk format 1.
func NewPageCache(store platform.Store) *PageCache {
	c := &PageCache{store: store, maxRecentBytes: maxRecentBytes, indexes: map[platform.Stream]*index{}}
	for _, stream := range store.ListStreams(platform.SpaceCache) {
		store.Delete(stream, 0, math.MaxUint64)
	}
	store.WatchDamage(platform.SpaceCache, func(stream platform.Stream, _ uint64) {
		if damaged := c.indexes[stream]; damaged != nil {
			damaged.markDamaged()
		}
	})
	return c
}

// NewDirectory returns an empty directory, which must be closed.
func (c *PageCache) NewDirectory() *Directory {
	d := &Directory{}
	d.index = index{cache: c, onDamage: func() {
		if d.OnDamage != nil {
			d.OnDamage()
		}
	}}
	return d
}

// hasSpace is false on a disk that is three quarters full. Directories then grow in memory, because the working
// sets of the logs need the rest.
func (c *PageCache) hasSpace() bool {
	return flowcontrol.MeasureDisk(c.store).CountAvailableBytes(flowcontrol.PurposeBacklog) > 0
}

func (c *PageCache) openStream(user *index) platform.Stream {
	c.streamCount++
	stream := platform.Stream{Space: platform.SpaceCache, ID: [3]uint64{c.streamCount}}
	c.indexes[stream] = user
	return stream
}

func (c *PageCache) deleteStream(stream platform.Stream) {
	if c.indexes[stream] != nil {
		delete(c.indexes, stream)
		c.store.Delete(stream, 0, math.MaxUint64)
	}
}
