// Package defects shows that the checks of the promises can fail. It plants one defect at a time through a build
// overlay, so no defect is ever part of the source tree or of a release.
package defects

import (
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
	check                         check
}

// check is a test that must fail with output that matches failurePattern.
type check struct{ directory, testName, failurePattern string }

func readFile(t *testing.T, path string) string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(content)
}

func (d defect) mutateSource(t *testing.T) string {
	source := readFile(t, filepath.Join(repositoryRoot, d.file))
	require.Equal(t, 1, strings.Count(source, d.original), "occurrences of %q in %s", d.original, d.file)
	return strings.Replace(source, d.original, d.mutated, 1)
}

func (d defect) writeOverlay(t *testing.T) (overlayPath string) {
	directory := t.TempDir()
	mutatedPath, overlayPath := filepath.Join(directory, "mutated.go"), filepath.Join(directory, "overlay.json")
	overlay, err := json.Marshal(map[string]map[string]string{"Replace": {d.file: mutatedPath}})
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(mutatedPath, []byte(d.mutateSource(t)), 0o600))
	require.NoError(t, os.WriteFile(overlayPath, overlay, 0o600))
	return overlayPath
}

func TestCatalogMatchesTheSource(t *testing.T) {
	for _, planted := range slices.Concat(catalog, connectorCatalog, takeoverCatalog, perNodeCatalog) {
		t.Run(planted.name, func(t *testing.T) {
			planted.mutateSource(t)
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
	for _, planted := range slices.Concat(catalog, connectorCatalog, takeoverCatalog, perNodeCatalog) {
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
