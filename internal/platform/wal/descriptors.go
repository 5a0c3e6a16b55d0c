package wal

import (
	"errors"
	"fmt"
	"math/bits"
	"syscall"
)

// chooseSegmentBytes returns a power of two, so that a small change of the limit keeps the existing files. All files stay
// open, so it is larger than usual if that would exceed maxFileCount.
func chooseSegmentBytes(limitBytes int64, maxFileCount int) (int64, error) {
	segmentBytes := min(max(int64(1)<<(bits.Len64(uint64(limitBytes/targetFileCount))-1), minSegmentBytes), maxSegmentBytes)
	for maxFileCount > 0 && limitBytes/segmentBytes > int64(maxFileCount) {
		if 2*segmentBytes > min(maxSegmentBytes, limitBytes/minFileCount) {
			return 0, fmt.Errorf("%w: a disk limit of %d bytes needs %d open files, and %d are allowed",
				ErrTooFewDescriptors, limitBytes, limitBytes/segmentBytes, maxFileCount)
		}
		segmentBytes *= 2
	}
	return segmentBytes, nil
}

// ErrTooFewDescriptors means that the files of a store cannot all be open.
var ErrTooFewDescriptors = errors.New("the WAL has too few file descriptors")

func isOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}
