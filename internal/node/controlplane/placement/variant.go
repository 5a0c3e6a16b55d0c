package placement

import "os"

// Variant selects an alternative design of standbys, for measurements. See journal/hot-standby.md.
var Variant = os.Getenv("FURROW_STANDBY_VARIANT")
