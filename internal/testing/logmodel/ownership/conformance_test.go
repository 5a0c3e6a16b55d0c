package ownership

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/controlplane/controlstate"
	logmanifest "furrow.example/furrow/internal/node/dataplane/replog/manifest"
	logwitness "furrow.example/furrow/internal/node/dataplane/replog/witness"
	"furrow.example/furrow/internal/platform"
)

// singleRecordDisk stores the witness record of one task.
type singleRecordDisk struct {
	platform.Store
	record []byte
}

func (d *singleRecordDisk) Put(_ platform.Stream, _ uint64, value []byte) { d.record = value }
func (d *singleRecordDisk) Get(platform.Stream, uint64) ([]byte, bool) {
	return d.record, d.record != nil
}
func (d *singleRecordDisk) ListIndexes(platform.Stream) []uint64 { return nil }

func buildVersion(m manifest) logmanifest.Version {
	return logmanifest.Version{Epoch: uint64(m.ballot), Counter: uint64(m.segment)}
}

func TestWitnessMatchesTheRealStore(t *testing.T) {
	t.Parallel()
	const task = 1
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		draw := func(limit uint8) uint8 { return uint8(random.UintN(uint(limit))) }
		modeled, store := witness{}, logwitness.Load(&singleRecordDisk{})
		for range 12 {
			ballot, claimant, generation := 1+draw(5), draw(3), 1+draw(3)
			switch random.IntN(3) {
			case 0:
				_, fence, isAccepted := store.Fence(task, uint64(ballot), uint64(claimant))
				require.Equal(t, isAccepted, modeled.acceptFence(ballot, claimant), "seed %d", seed)
				require.EqualValues(t, fence, modeled.fence, "seed %d", seed)
			case 1:
				written := manifest{ballot: 1 + draw(ballot), segment: draw(3)}
				fence := store.Put(task, uint64(ballot), uint64(generation), &logmanifest.Manifest{Version: buildVersion(written)})
				write := witnessWrite{ballot: ballot, target: witnessSet{generation: generation}, manifest: written}
				require.Equal(t, fence == uint64(ballot), modeled.acceptWrite(write), "seed %d", seed)
			default:
				store.Release(task, uint64(generation))
				modeled.releaseManifest(generation)
			}
			require.Equal(t, logmanifest.DecodeVersion(store.GetManifest(task).GetVersion()), buildVersion(modeled.manifest), "seed %d", seed)
		}
	}
}

func TestAssignmentMatchesTheRealRecord(t *testing.T) {
	t.Parallel()
	for epochRange := range uint8(4) {
		for generationRange := range uint8(4) {
			var s state
			s.appendRecord(record{epoch: epochRange * ballotRange, witnesses: witnessSet{generation: generationRange * ballotRange}})
			s.assignTask(0)
			task := controlstate.Task{HasClaims: true, Epoch: uint64(epochRange) * controlstate.BallotRange}
			task.Witnesses.Generation = uint64(generationRange) * controlstate.BallotRange
			expected := new(controlstate.State).PredictAssignment(&task, controlstate.Assign{}).Epoch
			require.Equal(t, expected, uint64(s.getRecord().epoch/ballotRange)*controlstate.BallotRange)
		}
	}
}
