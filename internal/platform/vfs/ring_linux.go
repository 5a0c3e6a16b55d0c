package vfs

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The constants and structures of linux/io_uring.h. They are the same on every architecture.
const (
	operationFsync = 3
	operationStatx = 21
	operationWrite = 23

	flagLink        = 1 << 2
	flagAsync       = 1 << 4
	flagSkipSuccess = 1 << 6

	fsyncDataOnly      = 1
	enterGetEvents     = 1
	featureSkipSuccess = 1 << 11
	submissionsOffset  = 0x10000000
)

type ringParameters struct {
	submissionCount, completionCount uint32
	_                                [3]uint32
	features                         uint32
	_                                [4]uint32
	submissionOffsets                struct {
		head, tail, _, _, _, _, array uint32
		_                             [3]uint32
	}
	completionOffsets struct {
		head, tail, _, _, _, entries uint32
		_                            [4]uint32
	}
}

type submission struct {
	operation, flags       uint8
	_                      uint16
	descriptor             int32
	offset, address        uint64
	length, operationFlags uint32
	userData               uint64
	_                      [3]uint64
}

type completion struct {
	userData uint64
	// result is a negated errno if it is negative.
	result int32
	_      uint32
}

// ring is an io_uring instance. Its descriptor is readable while it has a completion.
type ring struct {
	descriptor                     int
	mappings                       [][]byte
	submissions                    []submission
	completions                    []completion
	submissionHead, submissionTail *atomic.Uint32
	completionHead, completionTail *atomic.Uint32
}

// openRing requires Linux 5.17. submissionCount must be a power of two.
func openRing(submissionCount int) (*ring, error) {
	var parameters ringParameters
	descriptor, _, errno := unix.Syscall(unix.SYS_IO_URING_SETUP, uintptr(submissionCount), uintptr(unsafe.Pointer(&parameters)), 0)
	if errno != 0 {
		return nil, os.NewSyscallError("io_uring_setup", errno)
	}
	r := &ring{descriptor: int(descriptor)}
	if err := r.mapQueues(&parameters); err != nil {
		return nil, errors.Join(err, r.close())
	}
	return r, nil
}

func (r *ring) mapQueues(parameters *ringParameters) error {
	if parameters.features&featureSkipSuccess == 0 {
		return fmt.Errorf("io_uring lacks IORING_FEAT_CQE_SKIP of Linux 5.17: %w", errors.ErrUnsupported)
	}
	submitted, completed := parameters.submissionOffsets, parameters.completionOffsets
	queueBytes := max(submitted.array+4*parameters.submissionCount, completed.entries+parameters.completionCount*uint32(unsafe.Sizeof(completion{})))
	queues, queueErr := r.mapMemory(0, queueBytes)
	entries, entryErr := r.mapMemory(submissionsOffset, parameters.submissionCount*uint32(unsafe.Sizeof(submission{})))
	if err := errors.Join(queueErr, entryErr); err != nil {
		return err
	}
	getWord := func(offset uint32) *atomic.Uint32 { return (*atomic.Uint32)(unsafe.Add(queues, offset)) }
	r.submissionHead, r.submissionTail = getWord(submitted.head), getWord(submitted.tail)
	r.completionHead, r.completionTail = getWord(completed.head), getWord(completed.tail)
	r.submissions = unsafe.Slice((*submission)(entries), parameters.submissionCount)
	r.completions = unsafe.Slice((*completion)(unsafe.Add(queues, completed.entries)), parameters.completionCount)
	for index := range parameters.submissionCount {
		getWord(submitted.array + 4*index).Store(index)
	}
	return nil
}

func (r *ring) mapMemory(offset int64, byteCount uint32) (unsafe.Pointer, error) {
	mapping, err := unix.Mmap(r.descriptor, offset, int(byteCount), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_POPULATE)
	if err != nil {
		return nil, os.NewSyscallError("mmap of io_uring", err)
	}
	r.mappings = append(r.mappings, mapping)
	return unsafe.Pointer(&mapping[0]), nil
}

// submit returns how many of requests the kernel has taken, and withdraws the others. With flagAsync on the first request of
// a chain, the kernel only queues it for a worker thread. So the call can be raw, and wakes no thread of the runtime.
func (r *ring) submit(requests []submission) (submittedCount int) {
	start := r.submissionTail.Load()
	for index, request := range requests {
		r.submissions[(start+uint32(index))%uint32(len(r.submissions))] = request
	}
	r.submissionTail.Store(start + uint32(len(requests)))
	_, _, _ = unix.RawSyscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), uintptr(len(requests)), 0, 0, 0, 0)
	end := r.submissionHead.Load()
	r.submissionTail.Store(end)
	return int(end - start)
}

// takeCompletion makes no system call.
func (r *ring) takeCompletion() (taken completion, found bool) {
	head := r.completionHead.Load()
	if head == r.completionTail.Load() {
		return taken, false
	}
	taken = r.completions[head%uint32(len(r.completions))]
	r.completionHead.Store(head + 1)
	return taken, true
}

func (r *ring) waitForCompletion() (completion, error) {
	for {
		if taken, found := r.takeCompletion(); found {
			return taken, nil
		}
		if _, _, errno := unix.Syscall6(unix.SYS_IO_URING_ENTER, uintptr(r.descriptor), 0, 1, enterGetEvents, 0, 0); errno != 0 && errno != unix.EINTR {
			return completion{}, os.NewSyscallError("io_uring_enter", errno)
		}
	}
}

func (r *ring) close() (err error) {
	for _, mapping := range r.mappings {
		err = errors.Join(err, unix.Munmap(mapping))
	}
	return errors.Join(err, unix.Close(r.descriptor))
}
