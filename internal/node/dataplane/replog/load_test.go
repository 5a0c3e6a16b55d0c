package replog

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNextOwnerStartsFromTheRecordedLoad(t *testing.T) {
	t.Parallel()
	c, owner := startLog(t, 4, 1)
	for range 3 * 50 {
		owner.log.AddLoad(20 << 10)
		c.RunFor(loadInterval / 50)
	}
	require.Equal(t, 200, c.histories[0].getRecord().Load())

	c.failNodes("n0")
	successor := c.histories[0].openOn("n1", "n2")
	c.RunFor(3 * loadInterval)
	require.EqualValues(t, 200, successor.log.getLoad())
}
