package detector

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

func TestAuditOfALearnerBelongsToItsFirstDecider(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		state := controlstate.NewState()
		var voters []ident.Member
		for index := range 4 {
			voters = append(voters, ident.Member{Name: fmt.Sprint("voter", index)})
			state.Apply(controlstate.Join{Node: controlstate.Node{Member: voters[index]}})
			state.Apply(rapid.SampledFrom([]controlstate.Operation{
				controlstate.CancelDrain{Member: voters[index]}, controlstate.MarkDown{Member: voters[index], JoinCount: 1},
				controlstate.SetDegraded{Member: voters[index], Version: 1, IsDegraded: true},
			}).Draw(t, "operation"))
		}
		state.Reconfigure(voters)
		subject := rapid.StringMatching("n[0-9]+").Draw(t, "subject")
		deciders := ListDeciders(state, subject)
		for _, voter := range voters {
			require.Equal(t, len(deciders) > 0 && deciders[0] == voter.Name, newFirstVoterTest(state, voter.Name)(subject))
		}
	})
}
