package task

import (
	"hash/crc32"
	"math"
	"reflect"
)

const (
	// Each value counts as valueBytes plus its data.
	valueBytes = 8
	// maxValueDepth ends the recursion in a cyclic value.
	maxValueDepth = 100_000
)

// computeChecksum returns a checksum that is independent of addresses and of map order, or 0 if value exceeds maxBytes.
func computeChecksum(value reflect.Value, maxBytes int) uint32 {
	hasher := valueHasher{remainingBytes: int64(maxBytes)}
	hash := hasher.hashValue(value)
	if hasher.isExhausted() {
		return 0
	}
	return max(1, uint32(combineHashes(hash, 0)))
}

type valueHasher struct {
	remainingBytes int64
	depth          int
}

func (h *valueHasher) isExhausted() bool { return h.remainingBytes < 0 }

func (h *valueHasher) hashValue(value reflect.Value) uint64 {
	h.remainingBytes -= valueBytes
	if h.depth++; h.depth > maxValueDepth {
		h.remainingBytes = -1
	}
	defer func() { h.depth-- }()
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
		for index := range value.NumField() {
			// Only a type with its own encoder has unexported fields. They may be caches that it does not save.
			if field := value.Field(index); field.CanInterface() {
				hash = combineHashes(hash, h.hashValue(field))
			}
		}
	}
	return hash
}

// combineHashes depends on the order of its arguments. Package maphash is unsuitable: its seeds differ between processes.
func combineHashes(first, second uint64) uint64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := ((first+1)*multiplier + second) * multiplier
	return hash ^ hash>>32
}
