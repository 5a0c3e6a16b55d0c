package subprocess

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestPartialChecksumOfPythonIgnoresPickleMethods(t *testing.T) {
	b := createBackend(t, "python3", "-c", `
import dataclasses, furrow
@dataclasses.dataclass
class Totals:
    tile_count: int = 7
    def __getstate__(self): return [self.tile_count]
furrow.stateful(Totals)(print).run()`)
	_, err := b.Start()
	require.NoError(t, err)
	checksum, err := b.ComputePartialChecksum()
	require.NoError(t, err)
	require.Equal(t, uint32(876457778), checksum, "the SDK of protocol version 2 computes this")
}
