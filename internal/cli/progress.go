package cli

import (
	"os"
	"sync"
	"time"

	"github.com/schollz/progressbar/v3"
	"golang.org/x/term"
)

const progressInterval = 250 * time.Millisecond

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// showProgress displays getCount on standard error, if that is a terminal, until stop is called. total is -1 if it is
// unknown. A command that ends within progressInterval displays nothing.
func (in *invocation) showProgress(description string, total int, getCount func() uint64) (stop func()) {
	return in.showBar(description, int64(total), func() int64 { return int64(getCount()) }, progressbar.OptionShowCount())
}

// showByteProgress is showProgress for a number of bytes.
func (in *invocation) showByteProgress(description string, totalBytes int64, countBytes func() int64) (stop func()) {
	return in.showBar(description, totalBytes, countBytes, progressbar.OptionShowCount(), progressbar.OptionShowBytes(true), progressbar.OptionUseIECUnits(true))
}

func (in *invocation) showBar(description string, total int64, getCount func() int64, options ...progressbar.Option) (stop func()) {
	output := getRawWriter(in.ErrOrStderr())
	if !isTerminal(output) {
		return func() {}
	}
	bar := progressbar.NewOptions64(total, append(options, progressbar.OptionSetWriter(output), progressbar.OptionSetDescription(description),
		progressbar.OptionSetSpinnerChangeInterval(0))...)
	stopped := make(chan struct{})
	var group sync.WaitGroup
	group.Go(func() {
		for {
			select {
			case <-time.After(progressInterval):
				_ = bar.Set64(getCount())
			case <-stopped:
				_ = bar.Clear()
				return
			}
		}
	})
	return func() {
		close(stopped)
		group.Wait()
	}
}
