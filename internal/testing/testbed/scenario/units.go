package scenario

import (
	"fmt"
	"math"
	"strings"

	"github.com/dustin/go-humanize"
	"go.yaml.in/yaml/v3"
)

// Size is a number of bytes, written like 100, 4KiB or 2GB.
type Size int64

// UnmarshalYAML implements yaml.Unmarshaler.
func (s *Size) UnmarshalYAML(node *yaml.Node) error {
	byteCount, err := humanize.ParseBytes(node.Value)
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("line %d: size %q is invalid: expected a value such as 4KiB", node.Line, node.Value)
	}
	*s = Size(byteCount)
	return nil
}

// Bandwidth is a number of bits per second, written like 20Mbit.
type Bandwidth int64

// UnmarshalYAML implements yaml.Unmarshaler.
func (b *Bandwidth) UnmarshalYAML(node *yaml.Node) error {
	number, hasUnit := strings.CutSuffix(strings.TrimSuffix(node.Value, "/s"), "bit")
	bitCount, err := humanize.ParseBytes(number) // The prefixes of bits are those of bytes.
	if err != nil || !hasUnit || bitCount > math.MaxInt64 {
		return fmt.Errorf("line %d: bandwidth %q is invalid: expected a value such as 20Mbit", node.Line, node.Value)
	}
	*b = Bandwidth(bitCount)
	return nil
}
