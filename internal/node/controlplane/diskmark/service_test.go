package diskmark

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

// cluster has the subject n0 and its five observers. n1 verifies.
type cluster struct {
	*sim.World
	subject  *sim.Host
	services map[string]*Service
}

func startCluster() *cluster {
	c, authority := &cluster{World: sim.NewWorld(1), services: map[string]*Service{}}, controltest.NewAuthority()
	for index := range observerCount + 1 {
		c.AddHost(fmt.Sprint("n", index), func(env platform.Env) {
			c.services[env.Self.Name] = New(env, authority.Join(env, controlstate.Node{}).State())
		}).Start()
	}
	c.subject = c.Host("n0")
	c.write()
	return c
}

func (c *cluster) write() {
	c.RunFor(markInterval)
	c.services["n0"].NoteWrite()
	c.RunFor(2 * markInterval)
}

func (c *cluster) restartAll() {
	for _, host := range c.Hosts() {
		host.Crash()
		host.Start()
	}
}

func (c *cluster) verifySubject(earlier ident.Member) (verdict Verdict) {
	for range 5 {
		verdict = c.services["n1"].VerifyDisk(earlier, c.subject.Env().Self)
		c.RunFor(queryInterval)
	}
	return verdict
}

func TestIntactDiskNeedsAMajorityOfObservers(t *testing.T) {
	t.Parallel()
	for absentCount, expected := range []Verdict{Intact, Intact, Intact, Unknown} {
		c := startCluster()
		first := c.subject.Env().Self
		c.restartAll()
		for _, host := range c.Hosts()[2 : 2+absentCount] {
			host.WipeDisk()
			host.Start()
		}
		require.Equal(t, expected, c.verifySubject(first), "%d wiped observers", absentCount)
	}
}

func TestAbsentObserversAreNotAwaited(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		stopped, absent []string
		isRolledBack    bool
		expected        Verdict
	}{
		"all others report":    {[]string{"n2", "n3", "n4", "n5"}, []string{"n2", "n3", "n4", "n5"}, false, Intact},
		"one reports a mark":   {[]string{"n2", "n3", "n4", "n5"}, []string{"n2", "n3", "n4", "n5"}, true, RolledBack},
		"one is merely silent": {[]string{"n3", "n4", "n5"}, []string{"n4", "n5"}, false, Unknown},
	} {
		c := startCluster()
		first, image := c.subject.Env().Self, c.subject.CopyDisk()
		if c.write(); test.isRolledBack {
			c.subject.RestoreDisk(image)
		}
		c.restartAll()
		for _, stopped := range test.stopped {
			c.Host(stopped).Crash()
		}
		require.NotEqual(t, Intact, c.verifySubject(first), name)
		isAbsent := func(observer ident.Member) bool { return slices.Contains(test.absent, observer.Name) }
		require.Equal(t, test.expected, c.services["n1"].VerifyDiskWithout(first, c.subject.Env().Self, isAbsent), name)
	}
}

func TestPowerLossDuringAMarkIsNoRollback(t *testing.T) {
	t.Parallel()
	for delay := time.Duration(0); delay < 60*time.Millisecond; delay += 3 * time.Millisecond {
		c := startCluster()
		first := c.subject.Env().Self
		c.services["n0"].NoteWrite()
		c.RunFor(delay)
		c.subject.RestoreDisk(c.subject.CopyDisk())
		c.subject.Start()
		require.Equal(t, Intact, c.verifySubject(first), "power loss after %v", delay)
	}
}

func TestMarksDuringTheVerificationAreNoRollback(t *testing.T) {
	t.Parallel()
	c := startCluster()
	first := c.subject.Env().Self
	c.restartAll()
	for _, host := range c.Hosts()[2:] {
		c.Block(host.Name, "n1")
	}
	require.Equal(t, Unknown, c.verifySubject(first))
	c.write()
	c.Heal()
	require.Equal(t, Intact, c.verifySubject(first))
}

func TestRollbackStaysDetectableAndSparesLaterIncarnations(t *testing.T) {
	t.Parallel()
	c := startCluster()
	first, image := c.subject.Env().Self, c.subject.CopyDisk()
	c.write()
	c.subject.RestoreDisk(image)
	c.restartAll()
	second := c.subject.Env().Self
	require.Equal(t, RolledBack, c.verifySubject(first))

	for range 3 {
		c.write()
	}
	c.restartAll()
	require.Equal(t, RolledBack, c.verifySubject(first))
	require.Equal(t, Intact, c.verifySubject(second))
}

func TestRollbackOfAWholeIncarnationIsDetected(t *testing.T) {
	t.Parallel()
	c := startCluster()
	first, image := c.subject.Env().Self, c.subject.CopyDisk()
	c.restartAll()
	second := c.subject.Env().Self
	c.write()
	c.subject.RestoreDisk(image)
	c.subject.Start()
	require.Equal(t, RolledBack, c.verifySubject(first))
	require.Equal(t, RolledBack, c.verifySubject(second))
}

func TestLostMarkIsRepeatedAndIdleNodeSendsNothing(t *testing.T) {
	t.Parallel()
	c := startCluster()
	c.Isolate("n0")
	c.write()
	c.Heal()
	c.RunFor(2 * markInterval)
	require.EqualValues(t, 2, loadHistory(c.Host("n1").Env().Store, c.subject.Env().Self.Disk).Marks[0].Counter)

	traffic := c.Traffic()
	c.RunFor(time.Minute)
	require.Equal(t, traffic, c.Traffic())
}

func TestDownObserverIsNotReplacedByAnotherDownNode(t *testing.T) {
	t.Parallel()
	world, authority := sim.NewWorld(1), controltest.NewAuthority()
	var subject *Service
	for index := range 3 * observerCount {
		world.AddHost(fmt.Sprint("n", index), func(env platform.Env) {
			subject = New(env, authority.Join(env, controlstate.Node{}).State())
		}).Start()
	}
	world.RunFor(time.Second)
	var others []ident.Member
	for _, node := range subject.state.Nodes() {
		if node.Member != subject.env.Self {
			node.Status = controlstate.NodeDown
			others = append(others, node.Member)
		}
	}
	for _, observers := range [][]ident.Member{others[:observerCount], others[observerCount : 2*observerCount]} {
		subject.observers = observers
		require.ElementsMatch(t, observers, subject.chooseObservers())
	}
}

func TestBusyNodeGetsNoRepliesButRepeatsItsLastMark(t *testing.T) {
	t.Parallel()
	const markCount = 20
	c := startCluster()
	startCount := c.Traffic().MessageCount
	var image sim.DiskImage
	for index := range markCount {
		if index == markCount-1 {
			c.Isolate("n0")
			image = c.subject.CopyDisk()
		}
		for range 2 {
			c.services["n0"].NoteWrite()
			c.RunFor(markInterval / 2)
		}
	}
	require.LessOrEqual(t, c.Traffic().MessageCount-startCount, int64((markCount+maxAnsweredMarkCount+1)*observerCount))

	c.services["n0"].NoteWrite()
	c.RunFor(markInterval)
	c.Heal()
	c.RunFor(2 * markInterval)
	first := c.subject.Env().Self
	c.subject.RestoreDisk(image)
	c.restartAll()
	require.Equal(t, RolledBack, c.verifySubject(first))
}
