package task

import (
	"maps"
	"slices"
)

// Secrets holds the values of a stage's secrets, under the keys of its "secrets" map. Formatting or encoding it shows no
// value. The zero value is empty. The values do not change: a rotation replaces the instance.
type Secrets struct {
	// values is a pointer, because package fmt prints a nested pointer as an address.
	values *map[string]string
}

// NewSecrets returns Secrets with a copy of values, for the Config of a test.
func NewSecrets(values map[string]string) Secrets {
	if len(values) == 0 {
		return Secrets{}
	}
	values = maps.Clone(values)
	return Secrets{values: &values}
}

// Get returns the value of the secret that the stage maps to key, or "" if it maps none. No secret is empty.
func (s Secrets) Get(key string) string {
	if s.values == nil {
		return ""
	}
	return (*s.values)[key]
}

// ListKeys returns the keys of the stage's "secrets" map, sorted.
func (s Secrets) ListKeys() []string {
	if s.values == nil {
		return nil
	}
	return slices.Sorted(maps.Keys(*s.values))
}

// String lists no value. Without it, a verb that fmt rejects for a pointer would print the map.
func (Secrets) String() string { return "[secrets]" }
