package producerhash_test

import (
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/producerhash"
)

func TestExtendFollowsTheDocumentedFormat(t *testing.T) {
	expected := xxhash.Sum64String("\x07\x00\x00\x00\x00\x00\x00\x00" + "\x03\x00\x00\x00\x00\x00\x00\x00" + "key" + "payload")
	require.Equal(t, expected, producerhash.Extend(7, "key", []byte("payload")))
}
