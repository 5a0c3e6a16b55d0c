package degradation

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controltest"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

type losslessDetector struct{}

func (losslessDetector) FollowerTimeout() time.Duration { return 0 }
func (losslessDetector) GetRecentLossRate() float64     { return 0 }

// On a fast network, a node learns that it is Down and joins again between two of its samples.
func TestRejoinedNodeIsNotDegradedForItsOutage(t *testing.T) {
	for outage := 3 * time.Second; outage < 5*time.Second; outage += sampleInterval {
		world, authority := sim.NewWorld(1), controltest.NewAuthority()
		var members []ident.Member
		for index := range 6 {
			world.AddHost(fmt.Sprint("node", index), func(env platform.Env) {
				members = append(members, env.Self)
				New(env, authority.Join(env, controlstate.Node{Member: env.Self}), losslessDetector{}, NewTimedStore(env))
			}).Start()
		}
		authority.SetVoters(members)
		world.RunFor(3 * time.Second)

		isolated, _ := authority.State().Node(members[0].Name)
		world.Intercept = func(packet sim.Packet) bool {
			return packet.From != isolated.Member && packet.To != isolated.Member.Name
		}
		world.RunFor(outage)
		world.Intercept = nil
		rejoined := *isolated
		rejoined.JoinCount++
		results := authority.Apply(controlstate.MarkDown{Member: isolated.Member, JoinCount: isolated.JoinCount}, controlstate.Join{Node: rejoined})
		require.Equal(t, []error{nil, nil}, results)
		require.False(t, world.RunUntil(3*time.Second, func() bool { return authority.State().IsDegraded(isolated.Member.Name) }), "outage of %v", outage)
	}
}
