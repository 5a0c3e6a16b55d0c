package subprocess

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPythonReportsARandomInitialState(t *testing.T) {
	for value, expected := range map[string]bool{"random.random()": true, "0.5": false} {
		traits, err := createBackend(t, "python3", "-c", "import furrow, random; furrow.stateful(lambda: ["+value+"])(print).run()").Start()
		require.NoError(t, err)
		require.Equal(t, expected, traits.HasRandomInitialState, value)
	}
}
