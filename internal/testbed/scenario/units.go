package scenario

import (
	"fmt"
	"math"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/goccy/go-yaml"
)

// Size is a number of bytes, written like 100, 4KiB or 2GB.
type Size int64

// UnmarshalYAML implements yaml.BytesUnmarshaler.
func (s *Size) UnmarshalYAML(source []byte) error {
	text := decodeScalar(source)
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount > math.MaxInt64 {
		return fmt.Errorf("size %q is invalid: expected a value such as 4KiB", text)
	}
	*s = Size(byteCount)
	return nil
}

// Bandwidth is a number of bits per second, written like 20Mbit.
type Bandwidth int64

// UnmarshalYAML implements yaml.BytesUnmarshaler.
func (b *Bandwidth) UnmarshalYAML(source []byte) error {
	text := decodeScalar(source)
	number, hasUnit := strings.CutSuffix(strings.TrimSuffix(text, "/s"), "bit")
	bitCount, err := humanize.ParseBytes(number) // The prefixes of bits are those of bytes.
	if err != nil || !hasUnit || bitCount > math.MaxInt64 {
		return fmt.Errorf("bandwidth %q is invalid: expected a value such as 20Mbit", text)
	}
	*b = Bandwidth(bitCount)
	return nil
}

// decodeDuration accepts a plain 0, which the YAML library's own decoder refuses.
func decodeDuration(duration *time.Duration, source []byte) (err error) {
	text := decodeScalar(source)
	if *duration, err = time.ParseDuration(text); err != nil {
		return fmt.Errorf("duration %q is invalid: expected a value such as 1m30s", text)
	}
	return nil
}

// decodeScalar returns a scalar without its quotes and comment, and anything else verbatim.
func decodeScalar(source []byte) string {
	var text string
	if yaml.Unmarshal(source, &text) != nil {
		return string(source)
	}
	return text
}
