package steplog

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func drawPayload(random *rand.Rand, byteCount int) []byte {
	payload := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{byte(random.Uint32())}).Read(payload)
	return payload
}

func readStoredPayload(t *testing.T, log *memoryLog, stored *StoredPayload) (payload []byte) {
	for len(payload) < stored.Size {
		located := stored.Locate(len(payload))
		data, err := located.Extract(log.entries[located.Index-1].Data)
		require.NoError(t, err)
		payload = append(payload, data...)
	}
	return payload
}

// The size of the first output moves the header of the second one across the end of a fragment.
func TestSkippedPayloadsAreLocatedAtEveryAlignment(t *testing.T) {
	t.Parallel()
	random := rand.New(rand.NewPCG(1, 1))
	for shortfall := range 64 {
		step := &steplogpb.Step{Seed: 7}
		for _, size := range []int{2*fragmentBytes - shortfall, 3 * fragmentBytes, 100, LargePayloadBytes + 1} {
			step.Outputs = append(step.Outputs, &steplogpb.Output{Key: []byte("key"), Payload: drawPayload(random, size), Routes: []*steplogpb.Route{{}}})
		}
		log, _ := writeLargeRecord(&steplogpb.Record{Step: step})
		decoder, record, isComplete := Decoder{MaxPayloadBytes: LargePayloadBytes}, Record{}, false
		for index := uint64(1); !isComplete; index++ {
			var err error
			record, isComplete, err = decoder.Decode(log.entries[index-1])
			require.NoError(t, err)
			if !isComplete && shortfall%2 == 0 {
				index = decoder.SkipFragments() - 1
			}
		}
		require.Equal(t, uint64(7), record.Step.Seed)
		require.Len(t, record.stored, 3)
		for _, message := range record.Messages {
			if message.Stored != nil {
				message.Payload = readStoredPayload(t, log, message.Stored)
			}
			require.True(t, bytes.Equal(step.Outputs[message.Sequence-1].Payload, message.Payload), "output %d, shortfall %d", message.Sequence, shortfall)
		}
	}
}
