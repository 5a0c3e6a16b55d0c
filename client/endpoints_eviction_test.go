package client

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestConfiguredAddressIsNeverEvicted(t *testing.T) {
	set := newEndpointSet([]string{"mast"})
	for index := range 2 * maxLearnedAddresses {
		set.addAddresses([]string{strconv.Itoa(index)})
		require.Contains(t, set.listAddresses(), "mast")
		set.recordFailure(set.getEndpoint("mast"))
	}
	require.Len(t, set.listAddresses(), maxLearnedAddresses+1)
}
