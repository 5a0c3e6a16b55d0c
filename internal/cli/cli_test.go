package cli

import (
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/server/daemon"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

func parseAgentFlags(t *testing.T, fileContent string, arguments ...string) (daemon.Config, error) {
	path := filepath.Join(t.TempDir(), "agent.yaml")
	require.NoError(t, os.WriteFile(path, []byte(fileContent), 0o600))
	t.Setenv("FURROW_AGENT_CONFIG", path)
	var options agentOptions
	flags := pflag.NewFlagSet("agent", pflag.ContinueOnError)
	options.registerFlags(flags)
	require.NoError(t, flags.Parse(arguments))
	if err := applyFlagSources(flags); err != nil {
		return daemon.Config{}, err
	}
	return options.buildConfig(io.Discard)
}

func TestAgentFlagPrecedence(t *testing.T) {
	t.Setenv("FURROW_ZONE", "environment")
	t.Setenv("FURROW_DATA_DIR", "environment")
	config, err := parseAgentFlags(t,
		"{zone: file, data_dir: file, disk-limit: 1GiB, join: ['a:1', 'b:2'], label: {class: drone, firmware: 1.10}}", "--zone", "flag")
	require.NoError(t, err)
	require.Equal(t, "flag", config.Zone)
	require.Equal(t, "environment", config.DataDirectory)
	require.EqualValues(t, 1<<30, config.DiskLimit)
	require.Equal(t, []string{"a:1", "b:2"}, config.Join)
	require.Equal(t, map[string]string{"class": "drone", "firmware": "1.10"}, config.Labels)
}

func TestAgentFileResolvesAliasesAndNulls(t *testing.T) {
	config, err := parseAgentFlags(t, "{data-dir: &site north, zone: *site, label: {site: *site}, advertise: ~, disk-limit: }")
	require.NoError(t, err)
	require.Equal(t, []any{"north", "north", "", daemon.DefaultDiskLimit}, []any{config.Zone, config.Labels["site"], config.Advertise, config.DiskLimit})
}

func TestAgentFileKeepsPunctuationInLabels(t *testing.T) {
	config, err := parseAgentFlags(t, `{data-dir: d, label: {position: "x=1,y=2", wheel: 20"}}`)
	require.NoError(t, err)
	require.Equal(t, map[string]string{"position": "x=1,y=2", "wheel": `20"`}, config.Labels)
}

func TestValidateWarnsAboutUnknownHandler(t *testing.T) {
	var warnings strings.Builder
	command := NewCommand(task.Registry{"count": nil})
	command.SetArgs([]string{"pipeline", "validate", "-"})
	command.SetIn(strings.NewReader("{name: p, stages: [{name: a, handler: count}, {name: b, handler: Count}]}"))
	command.SetOut(io.Discard)
	command.SetErr(&warnings)
	require.NoError(t, command.ExecuteContext(t.Context()))
	require.Regexp(t, `^furrow: warning: stage b has the handler "Count".*\n$`, warnings.String())
}

func TestInvalidAgentFlags(t *testing.T) {
	for content, expected := range map[string]string{
		"":                                "--data-dir is required",
		"{data-dir: d, zones: a}":         `unknown key "zones"`,
		"{data-dir: d, disk-limit: lots}": `--disk-limit "lots"`,
		"data-dir: d\ndisk-limit: 1,5GiB": `--disk-limit "1,5GiB"`,
		"data-dir: d\nzone: [a, b]":       `line 2: the value of "zone"`,
		"data-dir: d\n---\nzone: a":       "line 2: a second YAML document",
		"{data-dir: d, log-format: xml}":  `--log-format "xml"`,
	} {
		_, err := parseAgentFlags(t, content)
		require.ErrorContains(t, err, expected)
	}
}

func TestJSONOutputHasZeroValuesAndNumbers(t *testing.T) {
	object := convertMessage((&furrowv1.TaskStatus{Epoch: 7}).ProtoReflect())
	require.Equal(t, []any{uint32(0), uint64(7), "", []any{}}, []any{object["partition"], object["epoch"], object["node"], object["replicas"]})
}

func TestUsageErrors(t *testing.T) {
	t.Setenv(configVariable, "")
	for arguments, expected := range map[string]string{
		"pipeline lst":    `unknown command "lst"`,
		"pipeline status": "Usage: furrow pipeline status NAME",
		"pipeline list":   configVariable,
		"consume survey":  `"consumer" not set`,
		"dev --nodes 0":   "--nodes 0",
	} {
		command := NewCommand(nil)
		command.SetArgs(strings.Fields(arguments))
		require.ErrorContains(t, command.ExecuteContext(t.Context()), expected)
	}
}
