// Package vfs is the file system interface of the WAL, so that tests can delay fsyncs and discard unsynced writes.
package vfs

import "io"

// PageBytes is the unit in which a disk is written. A power loss can destroy all of a page that was being written.
const PageBytes = 4 << 10

// FS is a file system. Its methods and those of its files may be called concurrently.
type FS interface {
	// Open opens a file for reading and writing, and creates it if it is missing.
	Open(path string) (File, error)
	// Stat describes the file that path names now. If there is none, the error is fs.ErrNotExist.
	Stat(path string) (FileStatus, error)
	// Remove deletes a file.
	Remove(path string) error
	// List returns the sorted names of the files in directory.
	List(directory string) ([]string, error)
	// SyncDirectory makes the creation and removal of the files in directory durable.
	SyncDirectory(directory string) error
	// FreeBytes returns the space that is available to new files in directory.
	FreeBytes(directory string) (int64, error)
}

// FileID differs between any two files that exist or are open at the same time.
type FileID struct{ Device, Inode uint64 }

// FileStatus is the result of FS.Stat.
type FileStatus struct {
	ID   FileID
	Size int64
}

// File is an open file. A write that needs more space than is free fails with syscall.ENOSPC.
type File interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Size returns the length of the file.
	Size() (int64, error)
	// Sync makes the earlier writes and the length durable.
	Sync() error
	// DropCache makes later reads of synced bytes come from the medium. The cache can hold other bytes than the medium
	// after a failed Sync, or when the medium has been damaged.
	DropCache() error
}

// Sizer is an FS that knows its size.
type Sizer interface {
	// MeasureTotalBytes returns what FreeBytes would return if the file system had no files.
	MeasureTotalBytes(directory string) (int64, error)
}

// Allocator is a File that can reserve space without writing it.
type Allocator interface {
	// AllocateSpace extends an empty file to size bytes, which read as zeros. Not every file system supports it.
	AllocateSpace(size int64) error
}

// CopyOnWriteDisabler is a File whose file system may need new blocks for an overwrite.
type CopyOnWriteDisabler interface {
	// DisableCopyOnWrite must be called on an empty file. It reports whether overwrites now reuse its blocks, uncompressed.
	DisableCopyOnWrite() bool
}
