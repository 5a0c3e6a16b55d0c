//go:build !linux

package guard

import "os"

func getExecutablePath() (string, error) { return os.Executable() }

func adoptOrphans() error { return nil }
