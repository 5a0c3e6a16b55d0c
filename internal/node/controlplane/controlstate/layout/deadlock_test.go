package layout_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindDeadlock(t *testing.T) {
	const chain, diamond = "a b:a c:b d:c;", "a b:a c:b d:b,c;"
	for definitions, expected := range map[string]bool{
		chain + "a+ b+:a c+:b d+:c; a b:a c++:b d:c": false,
		chain + "a c+:a d+:c":                        false,
		chain + "a x:a d+:x":                         false,
		diamond + "a+ b+:a c+:b d+:b,c":              false,
		diamond + "a c:a d:a,c":                      false,
		diamond + "a c+:a d:a,c":                     false,
		diamond + "a b:a d+:b":                       false,
		diamond + "a c:a d+:a,c":                     true,
		diamond + "a c:a d:a,c; a c:a d+:a,c":        true,
		diamond + "a c:a x:c d:a,x":                  true,
	} {
		stageIndex, found := buildGraph(t, definitions).FindDeadlock()
		require.Equal(t, expected, found, definitions)
		require.True(t, !found || stageIndex == 1, definitions)
	}
}
