package spec_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
)

func formatStageFile(fields string) []byte {
	return []byte("{name: p, stages: [{name: a, handler: identity, " + fields + "}]}")
}

func TestRepeatedKeysAreRefusedWithLittleMemory(t *testing.T) {
	mapping := "{" + strings.Repeat("a: 1,", 1000) + "}"
	for _, config := range []string{mapping, "{<<: " + mapping + "}", "{<<: [{<<: " + mapping + "}]}", "{? " + mapping + " : 1}", "&self {<<: *self}"} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		_, err := spec.Parse(formatStageFile("config: " + config))
		runtime.ReadMemStats(&after)
		require.Equal(t, errcode.InvalidSpec, errcode.Of(err), "%.20s", config)
		require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(16<<20), "%.20s", config)
	}
}

func TestTextThatIsNotUTF8IsRefused(t *testing.T) {
	for _, key := range []string{"config", "constraints"} {
		_, err := spec.Parse(formatStageFile(key + ": {!!binary U/xk : 1}"))
		require.ErrorContains(t, err, "UTF-8", key)
	}
}
