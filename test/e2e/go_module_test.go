package e2e

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The dependencies come from this machine's module cache, so the test needs no network.
func TestGoModuleIsImportedWithoutAReplaceDirective(t *testing.T) {
	t.Parallel()
	c := newCluster(t)
	runProgram(t, repositoryRoot, "env", "GIT_DIR="+commitWorkingTree(t), "deploy/generate-go-proxy.sh", c.getPath("goproxy"))
	downloads := filepath.Join(strings.TrimSpace(runProgram(t, repositoryRoot, "go", "env", "GOMODCACHE")), "cache/download")
	c.writeFile("go.mod", "module survey\n")
	c.writeFile("main.go", `package main; import _ "furrow.example/furrow/client"`)
	runGo := func(arguments ...string) string {
		return runProgram(t, c.directory, "env", append([]string{
			"GOPROXY=file://" + c.getPath("goproxy") + ",file://" + downloads, "GOSUMDB=off",
			"GOMODCACHE=" + c.getPath("_modules"), "GOFLAGS=-modcacherw", "go",
		}, arguments...)...)
	}
	runGo("get", "furrow.example/furrow/client")
	require.Contains(t, runGo("list", "-deps"), "furrow.example/furrow/client\n") // It fails if any import is missing.
	require.NotContains(t, c.readFile("go.mod"), "replace")
}
