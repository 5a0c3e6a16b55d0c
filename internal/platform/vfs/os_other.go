//go:build !linux

package vfs

// DropCache does nothing, because only Linux can evict the pages of one file.
func (osFile) DropCache() error { return nil }
