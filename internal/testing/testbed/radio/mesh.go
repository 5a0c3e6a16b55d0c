package radio

import (
	"fmt"
	"net/netip"
	"os"
	"sync/atomic"
	"time"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/sharedmemory"
)

const (
	// maxAggregationTime is the time within which consecutive packets to one address share a channel access.
	maxAggregationTime = 300 * time.Microsecond
	directorySlotCount = 1 << 16
	cellMask           = 1<<16 - 1
)

// cellDirectory is a hash table from the address of a node to its cell. A slot holds the upper bits of the hash of the
// address, with the cell in cellMask, or 0.
type cellDirectory [directorySlotCount]atomic.Uint64

// Mesh is what the radios of one machine share: the queues of the cells and links, and the cell of each node.
// A client is not listed; the packets that it sends tell its cell. A Mesh is safe for concurrent use.
type Mesh struct {
	*mesh.Mesh
	directory *cellDirectory
	// meanPath stands for the paths of a radio where one value must.
	meanPath mesh.Hop
}

func computeMeshSize(config mesh.Config) int {
	return config.ComputeMemorySize() + int(unsafe.Sizeof(cellDirectory{}))
}

func newMeshInMemory(config mesh.Config, memory []byte) *Mesh {
	return &Mesh{
		Mesh: mesh.NewShared(config, memory), meanPath: config.ComputeMeanPath(),
		directory: (*cellDirectory)(unsafe.Pointer(&memory[config.ComputeMemorySize()])),
	}
}

// NewMesh returns a Mesh for the radios of this process.
func NewMesh(config mesh.Config) *Mesh {
	return newMeshInMemory(config, make([]byte, computeMeshSize(config)))
}

// CreateMeshFile returns an anonymous file, which each process passes to MapMesh.
func CreateMeshFile(config mesh.Config) (*os.File, error) {
	return sharedmemory.CreateFile(computeMeshSize(config))
}

// MapMesh returns the Mesh in a file from CreateMeshFile. It stays mapped until the process ends.
func MapMesh(config mesh.Config, file *os.File) (*Mesh, error) {
	memory, err := sharedmemory.Map(file, computeMeshSize(config))
	if err != nil {
		return nil, err
	}
	return newMeshInMemory(config, memory), nil
}

// ConvertToMeshTime returns instant on the clock of the queues, which all processes of a machine share.
func ConvertToMeshTime(instant time.Time) time.Duration { return time.Duration(instant.UnixNano()) }

func hashAddress(address netip.AddrPort) uint64 {
	var encoded [18]byte
	*(*[16]byte)(encoded[:]), encoded[16], encoded[17] = address.Addr().As16(), byte(address.Port()>>8), byte(address.Port())
	return xxhash.Sum64(encoded[:]) | 1<<63
}

// findSlot returns the slot that has hash or else a free one, with its content. It returns nil if the directory is full.
func (d *cellDirectory) findSlot(hash uint64) (slot *atomic.Uint64, content uint64) {
	for offset := range uint64(directorySlotCount) {
		slot = &d[(hash+offset)%directorySlotCount]
		if content = slot.Load(); content == 0 || content&^cellMask == hash&^cellMask {
			return slot, content
		}
	}
	return nil, 0
}

// SetCell tells all radios the cell in which a node receives the packets to address.
func (m *Mesh) SetCell(address netip.AddrPort, cell int) error {
	for hash := hashAddress(address); ; {
		slot, content := m.directory.findSlot(hash)
		if slot == nil {
			return fmt.Errorf("set the cell of %v: the mesh already has %d addresses", address, directorySlotCount)
		}
		if slot.CompareAndSwap(content, hash&^cellMask|uint64(cell)) {
			return nil
		}
	}
}

// meshAccess is one radio's use of a Mesh. It needs the radio's mutex.
type meshAccess struct {
	*Mesh
	router *mesh.Router
	// peerCells holds the cell from which the last packet of each address came.
	peerCells map[netip.AddrPort]int
	// The last channel access was for accessDestination, at accessTime.
	accessDestination netip.AddrPort
	accessTime        time.Duration
}

// JoinMesh sends the packets of the radio through shared, from the Cell of its Conditions. It precedes the first
// socket. With nil, it has no effect.
func (r *Radio) JoinMesh(shared *Mesh) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if shared != nil {
		r.mesh = &meshAccess{Mesh: shared, router: shared.NewRouter(), peerCells: map[netip.AddrPort]int{}}
	}
}

// transmitPacket adds the route to sent, and reports whether the packet passes all its hops.
func (a *meshAccess) transmitPacket(sent *header, destination netip.AddrPort, size int, now time.Duration) bool {
	hash := hashAddress(destination)
	_, content := a.directory.findSlot(hash)
	destinationCell := int(content & cellMask)
	if content == 0 {
		destinationCell = a.peerCells[destination]
	}
	needsAccess := destination != a.accessDestination || now-a.accessTime > maxAggregationTime
	if needsAccess {
		a.accessDestination, a.accessTime = destination, now
	}
	route := a.router.FindRoute(sent.cell, destinationCell, hash)
	queueDelay, hasArrived := route.TransmitPacket(now, size, needsAccess)
	sent.queueDelay += queueDelay
	sent.roundTripTime, sent.jitter, sent.loss = max(sent.roundTripTime, 2*route.Delay), max(sent.jitter, route.Jitter), max(sent.loss, route.Loss)
	return hasArrived
}
