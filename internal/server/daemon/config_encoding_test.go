package daemon

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAttributesThatAreNotUTF8AreRefused(t *testing.T) {
	const text = "S\xfcd"
	for _, config := range []Config{{Zone: text}, {Labels: map[string]string{"field": text}}, {Labels: map[string]string{text: "1"}}} {
		config.DataDirectory, config.CredentialsPath = "data", "node.pem"
		require.ErrorContains(t, config.applyDefaults(), "UTF-8")
	}
}
