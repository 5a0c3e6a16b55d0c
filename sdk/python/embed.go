// Package python embeds the Python package furrow, which nodes provide to their subprocess tasks.
package python

import "embed"

// Files holds the directory furrow.
//
//go:embed furrow/*.py furrow/py.typed
var Files embed.FS
