package simulator_test

import (
	"testing"
	"time"

	"furrow.example/furrow/internal/testing/knownbug"
)

func TestNewNodeReplacesTheThirdLostVoterOfFive(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 5)
	names := c.listNodes()
	c.crashNodesInTurn(15*time.Second, names[3:]...)
	c.crashNodes(names[2])
	c.AddNode()
	knownbug.ExpectFailure(t, "HANG-5", c.WaitUntilHealthy() == nil)
}

func TestNewNodeReplacesTheSecondLostVoterOfFour(t *testing.T) {
	t.Parallel()
	c := startChain(t, 1, 4)
	names := c.listNodes()
	c.crashNodesInTurn(15*time.Second, names[3])
	c.crashNodes(names[2])
	c.AddNode()
	knownbug.ExpectFailure(t, "HANG-5", c.WaitUntilHealthy() == nil)
}
