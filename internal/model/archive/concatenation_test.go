package archive

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/pki"
)

func TestConcatenatedCredentialsAreFound(t *testing.T) {
	authority, err := pki.GenerateAuthority()
	require.NoError(t, err)
	node, err := authority.IssueCredentials("node")
	require.NoError(t, err)
	certificate := authority.Trust().Encode()
	require.True(t, holdsCredentials(slices.Concat(authority.Encode(), certificate, node.Encode())))
	require.True(t, holdsCredentials(slices.Concat(node.Encode(), node.Encode())))
	require.True(t, holdsCredentials(slices.Concat([]byte("\ufeff"), node.Encode(), certificate)))
	require.False(t, holdsCredentials(slices.Concat(certificate, certificate)))
}
