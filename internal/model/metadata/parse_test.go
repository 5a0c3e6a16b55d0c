package metadata_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/metadata"
)

func TestParseTimeFieldAcceptsEachNotationOfAJSONNumber(t *testing.T) {
	t.Parallel()
	for _, number := range []string{"1777896000.5", "1.7778960005E9", "1.7778960005e+09", "17778960005e-1", `"1777896000.5"`, `"2026-05-04T12:00:00.5Z"`} {
		parsed, err := metadata.ParseTimeField([]byte(`{"time": `+number+"}"), "time")
		require.NoError(t, err, number)
		require.Equal(t, time.Date(2026, 5, 4, 12, 0, 0, 5e8, time.UTC), parsed, number)
	}
	for _, number := range []string{"1e999999999", "1e12", "null", `""`, `"-"`, `"e5"`, `"1/2"`, `"0x10"`} {
		_, err := metadata.ParseTimeField([]byte(`{"time": `+number+"}"), "time")
		require.Error(t, err, number)
	}
}
