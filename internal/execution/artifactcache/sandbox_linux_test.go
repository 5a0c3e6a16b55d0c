package artifactcache

import (
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/execution/sandbox"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestTaskOfRootCannotChangeTheFilesOfAnotherRevision(t *testing.T) {
	t.Parallel()
	c, tools := newTreeCache(t), t.TempDir()
	require.NoError(t, os.WriteFile(tools+"/run", []byte("#!/bin/sh\necho >>table; chmod u+w table; echo >>table; echo new >scratch; cat table scratch"), 0o700))
	artifacts := []*furrowv1.ArtifactSpec{c.addArtifact("table", "values", "table", "."), c.addPath(tools, "tools")}
	directory, err := c.PrepareWorkingDirectory(t.Context(), "stage", artifacts)
	require.NoError(t, err)
	var output strings.Builder
	command := exec.CommandContext(t.Context(), "tools/run")
	command.Dir, command.Stdout = directory, &output
	mechanism, err := sandbox.StartCommand(command, nil)
	require.NoError(t, err)
	require.NoError(t, command.Wait())
	if mechanism != sandbox.MechanismNamespace || os.Geteuid() != 0 {
		t.Skip("it needs root and mount namespaces")
	}
	require.Equal(t, "valuesnew\n", output.String())
}
