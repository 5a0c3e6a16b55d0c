package client

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestBootstrapNeedsEvidenceThatNoOtherClusterRuns(t *testing.T) {
	for name, test := range map[string]struct {
		// votersByNode has the nodes that answer. Each letter is a node's name and address, and "a" is the founder.
		votersByNode     map[string]string
		earlierAddresses string
		isAllowed        bool
	}{
		"first bootstrap":                      {map[string]string{"a": ""}, "", true},
		"another node knows a cluster":         {map[string]string{"a": "", "b": "bcd"}, "", false},
		"wiped founder alone":                  {map[string]string{"a": ""}, "a", false},
		"two wiped nodes and a new one":        {map[string]string{"a": "", "b": "", "x": ""}, "abc", false},
		"most nodes are silent":                {map[string]string{"a": "", "b": "", "c": ""}, "abcdefg", false},
		"most nodes are wiped":                 {map[string]string{"a": "", "b": "", "c": ""}, "abcde", true},
		"restarted founder":                    {map[string]string{"a": "a", "b": "a"}, "ab", true},
		"restarted founder with a silent node": {map[string]string{"a": "a", "b": ""}, "abc", false},
	} {
		statuses := map[string]*furrowv1.ClusterStatus{}
		for node, voters := range test.votersByNode {
			statuses[node] = &furrowv1.ClusterStatus{Node: node, Voters: strings.Split(voters, "")}
		}
		err := checkBootstrapEvidence(statuses, "a", strings.Split(test.earlierAddresses, ""))
		require.Equal(t, test.isAllowed, err == nil, "%s: %v", name, err)
	}
}
