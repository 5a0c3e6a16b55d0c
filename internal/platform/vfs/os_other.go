//go:build !linux

package vfs

import "errors"

// DropCache does nothing, because only Linux can evict the pages of one file.
func (osFile) DropCache() error { return nil }

// OpenCommitter implements CommitterOpener, and fails.
func (OS) OpenCommitter(EventLoop) (Committer, error) { return nil, errors.ErrUnsupported }
