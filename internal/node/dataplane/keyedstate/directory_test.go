package keyedstate

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

func TestTableMatchesAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	keys := []string{"", "1", "11", strings.Repeat("1", 2*maxPageBytes)}
	expected := []map[string]location{{}, {}, {}, {}}
	var actual table
	for _, deletionShare := range []float64{0.2, 1, 0.5} {
		for range 20_000 {
			keyIndex, name := random.IntN(len(keys)), strconv.Itoa(random.IntN(400))
			previous, value := expected[keyIndex][name], location{1 + random.Uint64N(1<<15), 1 + random.Uint64N(300)}
			if expected[keyIndex][name] = value; random.Float64() < deletionShare {
				value = location{}
				delete(expected[keyIndex], name)
			}
			require.Equal(t, previous, actual.swapLocation(encodeID(keys[keyIndex], name), value))
		}
		for keyIndex, key := range keys {
			require.Equal(t, slices.Sorted(maps.Keys(expected[keyIndex])), actual.listSuffixes(encodeID(key, "")))
		}
	}
}

func TestStagedWritesTakeEffectOnlyWithTheirStep(t *testing.T) {
	records := AttachWrites(&steplogpb.Record{Step: &steplogpb.Step{}}, []*steplogpb.KeyedWrite{
		{Name: []byte("a")}, {Name: []byte("b"), Value: make([]byte, RecordBytes)},
	})
	require.Len(t, records, 2)

	var complete, interrupted Directory
	complete.ApplyRecord(steplog.Record{Record: records[0], Index: 1, Epoch: 1})
	require.Empty(t, complete.ListNames(""))
	complete.ApplyRecord(steplog.Record{Record: records[1], Index: 2, Epoch: 1})
	require.Equal(t, []string{"a", "b"}, complete.ListNames(""))

	interrupted.ApplyRecord(steplog.Record{Record: records[0], Index: 1, Epoch: 1})
	interrupted.ApplyRecord(steplog.Record{Record: &steplogpb.Record{Step: &steplogpb.Step{}}, Index: 2, Epoch: 2})
	require.Empty(t, interrupted.ListNames(""), "the writes of a lost step")
}

func TestSmallWritesAreDividedAmongRecords(t *testing.T) {
	records := AttachWrites(&steplogpb.Record{}, slices.Repeat([]*steplogpb.KeyedWrite{{}}, 2*maxRecordWrites+1))
	require.Len(t, records, 3)
	for _, record := range records {
		require.LessOrEqual(t, len(record.KeyedWrites), maxRecordWrites)
	}
}
