// Package defects shows that the checks of the promises can fail. It plants one defect at a time through a build
// overlay, so no defect is ever part of the source tree or of a release.
package defects

import (
	"cmp"
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const repositoryRoot = "../.."

var isPlanting = flag.Bool("plant", false, "build each defect and run its check, which takes minutes")

// defect replaces the only occurrence of original in file by mutated.
type defect struct {
	name, file, original, mutated string
	// further has the other replacements of a defect that needs several.
	further []defect
	check   check
}

// check is a test that must fail with output that matches failurePattern.
type check struct{ directory, testName, failurePattern string }

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

// mutateSources returns the new content of each file.
func (d defect) mutateSources(t *testing.T) map[string]string {
	sources := map[string]string{}
	for _, part := range append([]defect{d}, d.further...) {
		source := cmp.Or(sources[part.file], readFile(t, filepath.Join(repositoryRoot, part.file)))
		require.Equal(t, 1, strings.Count(source, part.original), "occurrences of %q in %s", part.original, part.file)
		sources[part.file] = strings.Replace(source, part.original, part.mutated, 1)
	}
	return sources
}

func (d defect) writeOverlay(t *testing.T) (overlayPath string) {
	mutatedPaths := map[string]string{}
	for file, source := range d.mutateSources(t) {
		mutatedPaths[file] = filepath.Join(t.TempDir(), "mutated.go")
		require.NoError(t, os.WriteFile(mutatedPaths[file], []byte(source), 0o600))
	}
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": mutatedPaths})
	require.NoError(t, err)
	overlayPath = filepath.Join(t.TempDir(), "overlay.json")
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func TestCatalogMatchesTheSource(t *testing.T) {
	for _, planted := range slices.Concat(catalog, scarcityCatalog, connectorCatalog, takeoverCatalog, perNodeCatalog, largeMessageCatalog) {
		t.Run(planted.name, func(t *testing.T) {
			planted.mutateSources(t)
			testFiles, err := filepath.Glob(filepath.Join(repositoryRoot, planted.check.directory, "*_test.go"))
			require.NoError(t, err)
			require.True(t, slices.ContainsFunc(testFiles, func(path string) bool {
				return strings.Contains(readFile(t, path), "func "+planted.check.testName+"(")
			}), "%s has no %s", planted.check.directory, planted.check.testName)
		})
	}
}

func TestEveryDefectIsCaught(t *testing.T) {
	if !*isPlanting {
		t.Skip("run `make defects`")
	}
	for _, planted := range slices.Concat(catalog, scarcityCatalog, connectorCatalog, takeoverCatalog, perNodeCatalog, largeMessageCatalog) {
		t.Run(planted.name, func(t *testing.T) {
			command := exec.CommandContext(t.Context(), "go", "test", "-vet=off", "-overlay", planted.writeOverlay(t),
				"-run", "^"+planted.check.testName+"$", "./"+planted.check.directory)
			command.Dir, command.Env = repositoryRoot, append(os.Environ(), "FURROW_SIM_MAX_FAILURES=3")
			output, err := command.CombinedOutput()
			require.Error(t, err, "%s passes with the defect", planted.check.testName)
			require.Contains(t, string(output), "--- FAIL: "+planted.check.testName)
			require.Regexp(t, planted.check.failurePattern, string(output))
		})
	}
}
