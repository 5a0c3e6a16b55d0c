package diskmark

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/diskmark/diskmarkpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func (c *cluster) restartSubject(restartCount int) {
	for range restartCount {
		c.subject.Crash()
		c.subject.Start()
		c.write()
	}
}

func TestOutlivedDuplicateAgentIsNoRollback(t *testing.T) {
	t.Parallel()
	c := startCluster()
	original, duplicate := c.subject.Env().Self, c.subject.Env().Self
	duplicate.Incarnation++
	for _, host := range c.Hosts()[1:] {
		c.services[host.Name].handleEnvelope(duplicate, &diskmarkpb.Envelope{Body: &diskmarkpb.Envelope_StoreCounter{StoreCounter: 1}})
	}
	c.Block("n0", "n2") // One observer never learns which of the two has continued.
	c.write()
	c.restartAll()
	c.Heal()
	require.Equal(t, Intact, c.verifySubject(original))
}

func TestRollbackIsDetectedWithAFullHistory(t *testing.T) {
	t.Parallel()
	for _, lostStartCount := range []int{1, 2 * maxHistoryLength} {
		c := startCluster()
		c.restartSubject(maxHistoryLength + 1)
		image := c.subject.CopyDisk()
		c.restartSubject(lostStartCount)
		lost := c.subject.Env().Self
		c.subject.RestoreDisk(image)
		c.subject.Start()
		require.Equal(t, RolledBack, c.verifySubject(lost), "lostStartCount=%d", lostStartCount)
	}
}

func TestDisplacedIncarnationIsNoRollback(t *testing.T) {
	t.Parallel()
	c := startCluster()
	first := c.subject.Env().Self
	c.Isolate("n0")
	c.restartSubject(maxHistoryLength + 1)
	c.Heal()
	c.write()
	require.Equal(t, Intact, c.verifySubject(first))
}

func TestRollbackWithAFullHistoryIsDetectedWithoutStartCounts(t *testing.T) {
	t.Parallel()
	c := startCluster()
	c.restartSubject(maxHistoryLength + 1)
	lost := c.subject.Env().Self
	lost.Incarnation++
	c.services["n2"].handleEnvelope(lost, &diskmarkpb.Envelope{Body: &diskmarkpb.Envelope_StoreCounter{StoreCounter: 1}})
	c.restartSubject(1)
	require.Equal(t, RolledBack, c.verifySubject(lost))
}

func TestOutdatedMajorityDoesNotOvertakeALaterMark(t *testing.T) {
	t.Parallel()
	c := startCluster()
	first, image := c.subject.Env().Self, c.subject.CopyDisk()
	for _, name := range []string{"n1", "n2", "n3", "n4"} {
		c.Block("n0", name)
	}
	c.write()
	c.subject.RestoreDisk(image)
	c.Heal()
	c.subject.Start()
	c.Block("n5", "n1")
	require.Equal(t, Unknown, c.verifySubject(first))
	c.Heal()
	require.Equal(t, RolledBack, c.verifySubject(first))
}

func TestObserversThatTheOldDiskDoesNotNameAreAsked(t *testing.T) {
	t.Parallel()
	c, authority := &cluster{World: sim.NewWorld(1), services: map[string]*Service{}}, controltest.NewAuthority()
	for index := range 4 * observerCount {
		c.AddHost(fmt.Sprint("n", index), func(env platform.Env) {
			c.services[env.Self.Name] = New(env, authority.Join(env, controlstate.Node{}).State())
		}).Start()
	}
	c.subject = c.Host("n0")
	c.write()
	first, image := c.subject.Env().Self, c.subject.CopyDisk()
	observers := append([]ident.Member(nil), c.services["n0"].observers...)
	for _, observer := range observers {
		c.Host(observer.Name).Crash()
		require.NoError(t, authority.Apply(controlstate.MarkDown{Member: observer, JoinCount: 1})[0])
	}
	c.write()
	c.subject.RestoreDisk(image)
	c.restartAll()
	c.RunFor(time.Second)
	require.Equal(t, RolledBack, c.verifySubject(first))
}

func TestRollbackIsDetectedAfterLaterStartsHaveFilledTheHistory(t *testing.T) {
	t.Parallel()
	for _, restartCount := range []int{maxHistoryLength, 3 * maxArchivePageLength} {
		for _, lostStartCount := range []int{0, 1, 2 * maxHistoryLength} {
			c := startCluster()
			first, image := c.subject.Env().Self, c.subject.CopyDisk()
			if c.restartSubject(lostStartCount); lostStartCount == 0 {
				c.write()
			}
			lost := c.subject.Env().Self
			c.subject.RestoreDisk(image)
			c.restartSubject(1)
			restored := c.subject.Env().Self
			c.restartSubject(restartCount - 1)
			description := fmt.Sprintf("restartCount=%d lostStartCount=%d", restartCount, lostStartCount)
			require.Equal(t, Intact, c.verifySubject(restored), description)
			require.Equal(t, RolledBack, c.verifySubject(lost), description)
			require.Equal(t, RolledBack, c.verifySubject(first), description)
			require.Equal(t, Intact, c.verifySubject(restored), description)
		}
	}
}

func TestIntactDiskIsConfirmedAfterAnyNumberOfStarts(t *testing.T) {
	t.Parallel()
	c := startCluster()
	c.restartSubject(3)
	earlier := c.subject.Env().Self
	c.restartSubject(3 * maxArchivePageLength)
	require.Equal(t, Intact, c.verifySubject(earlier))
	require.Less(t, c.subject.Env().Store.Usage().LiveBytes, int64(8<<10))
}

func TestReportsAboutARecentIncarnationOmitTheArchive(t *testing.T) {
	t.Parallel()
	c := startCluster()
	c.restartSubject(maxArchivePageLength)
	earlier := c.subject.Env().Self
	c.restartSubject(1)
	require.Equal(t, Intact, c.verifySubject(earlier))
	for _, reported := range c.services["n1"].audits[earlier.Disk].histories {
		require.Len(t, reported, maxHistoryLength)
	}
}

func TestDuplicateAgentsThatFillTheHistoryAreNoRollback(t *testing.T) {
	t.Parallel()
	c := startCluster()
	original, duplicate := c.subject.Env().Self, c.subject.Env().Self
	for range 2 * maxHistoryLength {
		duplicate.Incarnation++
		c.services["n2"].handleEnvelope(duplicate, &diskmarkpb.Envelope{Body: &diskmarkpb.Envelope_StoreCounter{StoreCounter: 1}, StartCount: 2})
	}
	c.write()
	c.restartAll()
	require.Equal(t, Intact, c.verifySubject(original))
}
