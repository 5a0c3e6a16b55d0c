package task

import (
	"encoding"
	"encoding/gob"
	"hash/crc32"
	"math"
	"reflect"
	"time"
)

// Each value counts as valueBytes plus its data.
const valueBytes = 8

// computeChecksum returns a checksum that is independent of addresses and of map order, or 0 if value exceeds maxBytes
// or is cyclic.
func computeChecksum(value reflect.Value, maxBytes int) uint32 {
	hasher := valueHasher{remainingBytes: int64(maxBytes)}
	return hasher.computeChecksum(value)
}

func (h *valueHasher) computeChecksum(value reflect.Value) uint32 {
	hash := h.hashValue(value)
	if h.isExhausted() {
		return 0
	}
	return max(1, uint32(combineHashes(hash, 0)))
}

type valueHasher struct {
	remainingBytes int64
	path           referencePath
	// isDecodedCopy means that the value holds only what its encoder saves, so that unexported fields count.
	isDecodedCopy bool
	// isPartial means that only exported fields count.
	isPartial bool
}

func (h *valueHasher) isExhausted() bool { return h.remainingBytes < 0 }

func (h *valueHasher) hashValue(value reflect.Value) uint64 {
	h.remainingBytes -= valueBytes
	if !h.path.enterValue(value) {
		h.remainingBytes = -1
		return 0
	}
	defer h.path.leaveValue(value)
	switch kind := value.Kind(); {
	case !value.IsValid() || h.isExhausted():
		return 0
	case value.CanInt():
		return uint64(value.Int())
	case value.CanUint():
		return value.Uint()
	case value.CanFloat():
		return math.Float64bits(value.Float())
	case value.CanComplex():
		return combineHashes(math.Float64bits(real(value.Complex())), math.Float64bits(imag(value.Complex())))
	case kind == reflect.Bool && value.Bool():
		return 1
	case kind == reflect.String || kind == reflect.Slice && value.Type().Elem().Kind() == reflect.Uint8:
		return h.hashData(value)
	case kind == reflect.Pointer || kind == reflect.Interface:
		return h.hashValue(value.Elem())
	}
	return h.hashElements(value)
}

func (h *valueHasher) hashData(value reflect.Value) uint64 {
	if h.remainingBytes -= int64(value.Len()); h.isExhausted() {
		return 0
	}
	if value.Kind() == reflect.String {
		return uint64(crc32.ChecksumIEEE([]byte(value.String())))
	}
	return uint64(crc32.ChecksumIEEE(value.Bytes()))
}

func (h *valueHasher) hashElements(value reflect.Value) (hash uint64) {
	switch value.Kind() {
	case reflect.Slice, reflect.Array:
		for index := 0; index < value.Len() && !h.isExhausted(); index++ {
			hash = combineHashes(hash, h.hashValue(value.Index(index)))
		}
	case reflect.Map:
		for entry := value.MapRange(); entry.Next() && !h.isExhausted(); {
			hash += combineHashes(combineHashes(0, h.hashValue(entry.Key())), h.hashValue(entry.Value()))
		}
	case reflect.Struct:
		return h.hashStruct(value)
	}
	return hash
}

func (h *valueHasher) hashStruct(value reflect.Value) uint64 {
	switch valueType, timeType := value.Type(), reflect.TypeFor[time.Time](); {
	case h.isPartial || !hasUnexportedField(value):
	case valueType.ConvertibleTo(timeType): // The location of an equal instant depends on the node.
		instant, _ := reflect.TypeAssert[time.Time](value.Convert(timeType))
		return combineHashes(uint64(instant.Unix()), uint64(instant.Nanosecond()))
	case valueType == reflect.TypeFor[time.Location]():
		return 0
	case valueType.PkgPath() == "math/big": // Its fields depend on the word size.
		encoded, _ := callEncoder(value)
		return h.hashData(reflect.ValueOf(encoded))
	case h.isDecodedCopy:
		value = copyValue(value).Elem() // hashFields needs the addresses of the fields.
	case findEncoder(valueType) != nil && !value.IsZero(): // gob does not encode a zero field.
		if hash, isRepeatable := h.hashDecodedCopies(value); isRepeatable {
			return hash
		}
	}
	return h.hashFields(value)
}

func (h *valueHasher) hashFields(value reflect.Value) (hash uint64) {
	for index := range value.NumField() {
		if field := value.Field(index); field.CanInterface() {
			hash = combineHashes(hash, h.hashValue(field))
		} else if h.isDecodedCopy {
			hash = combineHashes(hash, h.hashValue(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem()))
		}
	}
	return hash
}

// hashDecodedCopies hashes what the encoder of value saves. value itself may also hold caches, and its encoding may
// depend on map order. A second copy reveals a decoder that adds something, such as a random seed.
func (h *valueHasher) hashDecodedCopies(value reflect.Value) (hash uint64, isRepeatable bool) {
	encoded, err := callEncoder(value)
	if h.remainingBytes -= int64(len(encoded)); err != nil || h.isExhausted() {
		return 0, false
	}
	var hashes [2]uint64
	for index := range hashes {
		decoded, isDecoded := callDecoder(value.Type(), encoded)
		hasher := valueHasher{remainingBytes: math.MaxInt64, isDecodedCopy: true}
		if hashes[index] = hasher.hashValue(decoded); !isDecoded || hasher.isExhausted() {
			return 0, false
		}
	}
	return hashes[0], hashes[0] == hashes[1]
}

func hasUnexportedField(value reflect.Value) bool {
	for index := range value.NumField() {
		if !value.Field(index).CanInterface() {
			return true
		}
	}
	return false
}

// copyValue returns a pointer to a shallow copy of value.
func copyValue(value reflect.Value) reflect.Value {
	pointer := reflect.New(value.Type())
	pointer.Elem().Set(value)
	return pointer
}

func callEncoder(value reflect.Value) ([]byte, error) {
	switch encoder := copyValue(value).Interface().(type) {
	case gob.GobEncoder:
		return encoder.GobEncode()
	case encoding.BinaryMarshaler:
		return encoder.MarshalBinary()
	}
	return nil, nil
}

func callDecoder(valueType reflect.Type, encoded []byte) (pointer reflect.Value, isDecoded bool) {
	pointer = reflect.New(valueType)
	switch decoder := pointer.Interface().(type) {
	case gob.GobDecoder:
		return pointer, decoder.GobDecode(encoded) == nil
	case encoding.BinaryUnmarshaler:
		return pointer, decoder.UnmarshalBinary(encoded) == nil
	}
	return pointer, false
}

// combineHashes depends on the order of its arguments. Package maphash is unsuitable: its seeds differ between processes.
func combineHashes(first, second uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := ((first+1)*multiplier + second) * multiplier
	return hash ^ hash>>32
}
