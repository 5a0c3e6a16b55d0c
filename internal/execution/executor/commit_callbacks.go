package executor

// CommitCallbacks holds the functions that wait for the commit of their steps. The zero value is empty.
type CommitCallbacks struct {
	// pending is sorted by token.
	pending []stepCallbacks
}

type stepCallbacks struct {
	token     uint64
	callbacks []func() error
}

// Add stores the callbacks of a step, and returns its Result.CommitToken. stepNumber must exceed the earlier ones, and 0.
func (c *CommitCallbacks) Add(stepNumber uint64, callbacks ...func() error) (token uint64) {
	if len(callbacks) == 0 {
		return 0
	}
	c.pending = append(c.pending, stepCallbacks{token: stepNumber, callbacks: callbacks})
	return stepNumber
}

// RunCommitCallbacks implements that method of Backend.
func (c *CommitCallbacks) RunCommitCallbacks(tokens []uint64) error {
	for _, token := range tokens {
		for len(c.pending) > 0 && c.pending[0].token <= token {
			step := c.pending[0]
			if c.pending[0], c.pending = (stepCallbacks{}), c.pending[1:]; step.token < token {
				continue
			}
			for _, callback := range step.callbacks {
				if err := callback(); err != nil {
					return err
				}
			}
		}
	}
	return nil
}
