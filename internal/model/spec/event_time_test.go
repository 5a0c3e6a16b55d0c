package spec_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/spec"
)

func parseLastStage(keys string) (*spec.File, error) {
	return spec.Parse([]byte("name: p\nstages:\n- {name: a, handler: h}\n- {name: b, handler: h}\n- {name: c, inputs: [a, b], " + keys + "}"))
}

func TestInvalidTimeKeysNameTheirLine(t *testing.T) {
	for keys, expected := range map[string]string{
		"handler: h, ttl: 0s":                                          "ttl is \"0s\"",
		"handler: h, ttl: 9000h":                                       "exceeds 8760h",
		"handler: h, window: {}":                                       "either size or gap",
		"handler: h, window: ":                                         "either size or gap",
		"handler: h, window: 10m":                                      "window must be a mapping",
		"handler: h, window: {size: 1m, gap: 1m}":                      "either size or gap",
		"handler: h, window: {size: 1m, slide: 2m}":                    "slide of 120000 ms needs a size",
		"handler: h, window: {size: 1h, slide: 1s}":                    "slide of 1000 ms needs a size",
		"handler: h, window: {gap: 1m, slide: 1s}":                     "slide of 1000 ms needs a size",
		"handler: h, window: {size: 9000h}":                            "exceeds 8784h",
		"handler: h, window: {size: 1m, allowed_lateness: -1s}":        "allowed_lateness is",
		"handler: h, window: {size: 1m, max_absence: 10s}":             "idle_timeout of 30000 ms must be",
		"handler: h, window: {size: 1m}, join: {}":                     "exclude each other",
		"handler: h, join: {left: a, right: b}":                        "needs left, right and tolerance",
		"handler: h, join: {left: a, right: a, tolerance: 0s}":         "must be the two inputs",
		"sink: {http: {url: 'http://localhost/'}}, window: {size: 1m}": "needs a handler or a command",
	} {
		_, err := parseLastStage(keys)
		require.ErrorContains(t, err, "line 5: ", keys)
		require.ErrorContains(t, err, expected, keys)
	}
}

func TestUpdateKeepsTheKindOfAnOperator(t *testing.T) {
	const window, join = "handler: h, window: {size: 1m}", "handler: h, join: {left: a, right: b, tolerance: 1s}"
	for _, update := range [][3]string{
		{window, "handler: h, window: {size: 2m, slide: 1m, allowed_lateness: 0s}", ""},
		{window, "handler: h", "from a window to a plain stage"},
		{window, "handler: h, window: {gap: 1m}", "from a window to a session window"},
		{join, "handler: h, join: {left: b, right: a, tolerance: 1s}", "changes sides"},
	} {
		before, err := parseLastStage(update[0])
		require.NoError(t, err)
		after, err := parseLastStage(update[1])
		require.NoError(t, err)
		if err := spec.CheckRewiring(before.Pipeline, after.Pipeline); update[2] == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, update[2])
		}
		require.NotEmpty(t, spec.FindProtocol4Key(before.Pipeline.Stages[2]))
	}
}
