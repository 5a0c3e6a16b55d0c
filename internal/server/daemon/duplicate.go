package daemon

import (
	"context"
	"errors"
	"fmt"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// ErrDuplicateNode ends a node whose name another running process has. A restart would only displace that process again.
var ErrDuplicateNode = errors.New("another agent is running with the same credentials")

// watchForDuplicate must precede the start of the event loop. The function that it returns waits until ctx ends, or
// fails with ErrDuplicateNode.
func (d *Daemon) watchForDuplicate(ctx context.Context) func() error {
	duplicates := make(chan controlstate.Node, 1)
	d.Node.Control.OnDuplicate(func(other controlstate.Node) { duplicates <- other })
	return func() error {
		select {
		case <-ctx.Done():
			return nil
		case other := <-duplicates:
			return fmt.Errorf("%w: node %q is at %s; give this machine an empty data directory and its own credentials from 'furrow node enroll'",
				ErrDuplicateNode, other.Member.Name, other.Address)
		}
	}
}
