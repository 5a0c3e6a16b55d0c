package archive

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/network/pki"
)

func TestTokenIsFoundInAnyKindOfFile(t *testing.T) {
	authority, err := pki.GenerateAuthority()
	require.NoError(t, err)
	token, err := authority.IssueToken(pki.RoleRead, "reader", "???>>>")
	require.NoError(t, err)
	for _, format := range []string{"%s\n", "export TOKEN=%s", `curl -H "Authorization: Bearer %s"`, "Client(addresses, '%s')"} {
		require.True(t, holdsCredentials(fmt.Appendf(nil, format, token)), format)
	}
	token, err = authority.IssuePublishToken("camera")
	require.NoError(t, err)
	require.True(t, holdsCredentials([]byte(token)))
	for _, text := range []string{"TOKEN=furrow1.ROLE.ID.SIGNATURE", "furrow token revoke furrow1.admin.ABCDEFGH2345.SIGNATURE"} {
		require.False(t, holdsCredentials([]byte(text)), text)
	}
}
