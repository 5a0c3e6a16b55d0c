//go:build !linux || !(amd64 || arm64)

package faultfs

import "furrow.example/furrow/internal/platform/vfs"

func optimizeForTmpfs(file vfs.File) vfs.File { return file }

func statOnTmpfs(path string) (vfs.FileStatus, error) { return vfs.OS{}.Stat(path) }
