package generator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/testing/testbed/scenario"
)

func TestScenariosAreValidAndReproducible(t *testing.T) {
	for seed := range uint64(200) {
		source := Generate(seed)
		require.Equal(t, source, Generate(seed))
		parsed, err := scenario.Parse(source)
		require.NoError(t, err, "%s", source)
		require.InDelta(t, 18, parsed.CountNodes(), 6)
		require.InDelta(t, 50*time.Second, parsed.Duration, float64(10*time.Second))
		for _, action := range scenario.Actions {
			require.Contains(t, string(source), "action: "+action+",")
		}
	}
}

func TestTwentySeedsUseEveryReturnAndSelector(t *testing.T) {
	var sources []byte
	for seed := range uint64(20) {
		sources = append(sources, Generate(seed+1)...)
	}
	for _, expected := range []string{
		"return: stale_disk", "return: empty_disk", "return: corrupt_disk", "return: never", "select: {zones:", "select: {random:",
		"select: {class:", "{voters: majority}", "{voters: all}", "{holders_of_busiest_task: 3}", "{hosts_of_stage:", "{all: true}",
	} {
		require.Contains(t, string(sources), expected)
	}
}
