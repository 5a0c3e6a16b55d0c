package nodetask

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

func TestInheritedTimersStayUncertainBeyondTheLimitUntilARelease(t *testing.T) {
	t.Parallel()
	stored := &storage{task: 1, logID: 1}
	sim.NewWorld(1).AddHost("node", func(env platform.Env) { stored.store = env.Store }).Start()
	listUncertain := func() (indexes []uint64) {
		loaded := loadStorages(stored.store)[stored.task]
		for _, index := range []uint64{2, 3, 2*maxInheritingIndexes + 2, 2*maxInheritingIndexes + 3} {
			if loaded.isTimerUncertain(index) {
				indexes = append(indexes, index)
			}
		}
		return indexes
	}
	for number := range uint64(maxInheritingIndexes) {
		stored.addInheritingIndex(2*number + 2)
	}
	require.Equal(t, []uint64{2}, listUncertain())
	stored.addInheritingIndex(2*maxInheritingIndexes + 2)
	require.Equal(t, []uint64{2, 3, 2*maxInheritingIndexes + 2}, listUncertain())
	require.Len(t, stored.store.ListIndexes(stored.nameStream(progressStream)), 1)
	stored.addInheritingIndex(2*maxInheritingIndexes + 3)
	stored.replaceInheritingIndexes(0)
	require.Empty(t, listUncertain())
}
