package epaxos

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func TestCommandsOfAnySizeAreReloaded(t *testing.T) {
	t.Parallel()
	const framingBytes = 4
	var store platform.Store
	sim.NewWorld(1).AddHost("n0", func(env platform.Env) { store = env.Store }).Start()
	config := Config{Epoch: 1, Voters: make([]ident.Member, 1)}
	payloads := map[InstanceID][]byte{}
	for index, size := range []int{100, commandPartBytes - 1, commandPartBytes, commandPartBytes + 1, MaxCommandBytes, 3 * commandPartBytes} {
		id, log := InstanceID{0, uint64(index + 1)}, loadInstanceLog(store, config)
		payloads[id] = make([]byte, size-framingBytes)
		_, _ = rand.NewChaCha8([32]byte{byte(index)}).Read(payloads[id])
		log.saveCommand(log.getOrCreate(id), Command{Payload: payloads[id]}.encode())
	}
	log := loadInstanceLog(store, config)
	for id, expected := range payloads {
		require.True(t, bytes.Equal(expected, log.instances[id].command.Payload), "instance %v", id)
	}
}
