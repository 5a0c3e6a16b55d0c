package task

import (
	"bytes"
	"encoding/gob"
	"math"
	"math/big"
	"math/rand/v2"
	"net/netip"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// opaqueSet has an encoding that depends on map order, and a cache that it does not save.
type opaqueSet struct {
	times map[int]time.Time
	cache int
}

func (s opaqueSet) GobEncode() ([]byte, error) {
	var encoded bytes.Buffer
	err := gob.NewEncoder(&encoded).Encode(s.times)
	return encoded.Bytes(), err
}

func (s *opaqueSet) GobDecode(encoded []byte) error {
	return gob.NewDecoder(bytes.NewReader(encoded)).Decode(&s.times)
}

// seededCount has a field that differs in each decoded copy.
type seededCount struct {
	Count byte
	seed  uint64
}

func (c *seededCount) MarshalBinary() ([]byte, error) { return []byte{c.Count}, nil }

func (c *seededCount) UnmarshalBinary(encoded []byte) error {
	c.Count, c.seed = encoded[0], rand.Uint64()
	return nil
}

func TestChecksumCoversWhatAnEncoderSaves(t *testing.T) {
	type listNode struct {
		Next  *listNode
		Value int64
	}
	for name, createValue := range map[string]func(number int64) any{
		"time":     func(number int64) any { return time.Unix(1, number).In(time.FixedZone("", 60*rand.IntN(600))) },
		"embedded": func(number int64) any { return struct{ time.Time }{time.Unix(number, 0)} },
		"map key":  func(number int64) any { return map[time.Time]bool{time.Unix(number, 0): true} },
		"integer":  func(number int64) any { return big.NewInt(number) },
		"address":  func(number int64) any { return netip.AddrFrom4([4]byte{byte(number)}) },
		"seeded":   func(number int64) any { return seededCount{Count: byte(number)} },
		"set": func(number int64) any {
			set := opaqueSet{times: map[int]time.Time{}, cache: rand.Int()}
			for index := range 50 {
				set.times[index] = time.Unix(number, 0)
			}
			return set
		},
		"long list": func(number int64) any {
			head := &listNode{Value: number}
			for range 60_000 {
				head = &listNode{Next: head}
			}
			return head
		},
	} {
		compute := func(number int64) uint32 { return computeChecksum(reflect.ValueOf(createValue(number)), math.MaxInt) }
		expected := compute(1)
		require.Equal(t, expected, compute(1), name)
		require.NotEqual(t, expected, compute(2), name)
	}
}
