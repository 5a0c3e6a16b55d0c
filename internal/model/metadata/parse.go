package metadata

import (
	"encoding/json"
	"math/big"
	"regexp"
	"strings"
	"time"

	"furrow.example/furrow/errcode"
)

// secondsPattern accepts the numbers of JSON. Its lengths bound the cost of an exact conversion.
var secondsPattern = regexp.MustCompile(`^-?\d{0,32}(\.\d{0,32})?([eE][-+]?\d{1,2})?$`)

// ParseTime reads an event time in RFC 3339, or in seconds since 1970.
func ParseTime(text string) (time.Time, error) {
	if parsed, err := time.Parse(time.RFC3339Nano, text); err == nil && !parsed.IsZero() {
		return parsed, Validate(parsed, nil)
	}
	if secondsPattern.MatchString(text) {
		if seconds, isNumber := new(big.Rat).SetString(text); isNumber {
			seconds.Mul(seconds, big.NewRat(int64(time.Second), 1))
			if nanoseconds := new(big.Int).Quo(seconds.Num(), seconds.Denom()); nanoseconds.IsInt64() {
				parsed := time.Unix(0, nanoseconds.Int64()).UTC()
				return parsed, Validate(parsed, nil)
			}
		}
	}
	return time.Time{}, errcode.New(errcode.InvalidArgument, "event time %.64q is neither RFC 3339, as 2026-05-04T12:00:00Z, nor seconds since 1970", text)
}

// ParseTimeField is ParseTime for the named field of a payload that is a JSON object.
func ParseTimeField(payload []byte, name string) (time.Time, error) {
	var fields map[string]json.RawMessage
	if json.Unmarshal(payload, &fields) != nil || fields[name] == nil {
		return time.Time{}, errcode.New(errcode.InvalidArgument, "the payload is no JSON object with the event time field %q", name)
	}
	return ParseTime(strings.Trim(string(fields[name]), `"`))
}
