//go:build !linux

package connector

import "os"

func isKernelFile(*os.File) bool { return false }

// isOpenForWriting cannot tell without the leases of Linux.
func isOpenForWriting(*os.File) bool { return false }
