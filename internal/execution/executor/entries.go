package executor

import (
	"bytes"
	"iter"
	"maps"
	"slices"
)

// EntryID names an entry of keyed state.
type EntryID struct{ Key, Name string }

// EntryWrite changes an entry under the key of its step's message. A nil Value deletes it.
type EntryWrite struct {
	Name  string
	Value []byte
}

// EntryReader reads keyed state with blocking calls.
type EntryReader interface {
	// ReadValues returns the values of a prefix of ids, and at least one. That of a missing entry is nil.
	ReadValues(ids []EntryID) ([][]byte, error)
	// ListNames returns the sorted names of the entries under key.
	ListNames(key string) ([]string, error)
}

// EntryOverlay is an EntryReader that adds writes in memory to another one. The zero value is an empty state.
type EntryOverlay struct {
	base EntryReader
	// values is indexed by key and name.
	values map[string]map[string][]byte
}

// ApplyWrites retains the values of writes.
func (o *EntryOverlay) ApplyWrites(key string, writes ...EntryWrite) {
	for _, write := range writes {
		if o.values == nil {
			o.values = map[string]map[string][]byte{}
		}
		if o.values[key] == nil {
			o.values[key] = map[string][]byte{}
		}
		o.values[key][write.Name] = write.Value
	}
}

// ReadValues implements EntryReader.
func (o *EntryOverlay) ReadValues(ids []EntryID) (values [][]byte, err error) {
	if _, isWritten := o.values[ids[0].Key][ids[0].Name]; o.base == nil || isWritten && len(ids) == 1 {
		values = make([][]byte, len(ids))
	} else if values, err = o.base.ReadValues(ids); err != nil {
		return nil, err
	}
	for index, id := range ids[:len(values)] {
		if value, isWritten := o.values[id.Key][id.Name]; isWritten {
			values[index] = value
		}
	}
	return values, nil
}

// ListNames implements EntryReader.
func (o *EntryOverlay) ListNames(key string) (names []string, err error) {
	if o.base != nil {
		if names, err = o.base.ListNames(key); err != nil {
			return nil, err
		}
	}
	names = slices.AppendSeq(names, maps.Keys(o.values[key]))
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		value, isWritten := o.values[key][name]
		return isWritten && value == nil
	}), nil
}

// stepEntries implements task.Entries for one step.
type stepEntries struct {
	ctx     *stepContext
	key     string
	overlay EntryOverlay
}

func newStepEntries(ctx *stepContext) *stepEntries {
	return &stepEntries{ctx: ctx, key: ctx.step.Message.Key, overlay: EntryOverlay{base: ctx.step.Entries}}
}

func (e *stepEntries) Get(name string) ([]byte, bool) {
	e.ctx.mutex.Lock()
	defer e.ctx.mutex.Unlock()
	values, err := e.overlay.ReadValues([]EntryID{{Key: e.key, Name: name}})
	e.abortOnError(err)
	return bytes.Clone(values[0]), values[0] != nil
}

func (e *stepEntries) Put(name string, value []byte) {
	e.applyWrite(EntryWrite{Name: name, Value: append([]byte{}, value...)})
}

func (e *stepEntries) Delete(name string) { e.applyWrite(EntryWrite{Name: name}) }

func (e *stepEntries) applyWrite(write EntryWrite) {
	e.ctx.mutex.Lock()
	defer e.ctx.mutex.Unlock()
	e.overlay.ApplyWrites(e.key, write)
}

func (e *stepEntries) listNames() []string {
	e.ctx.mutex.Lock()
	defer e.ctx.mutex.Unlock()
	names, err := e.overlay.ListNames(e.key)
	e.abortOnError(err)
	return names
}

func (e *stepEntries) All() iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for _, name := range e.listNames() {
			if value, found := e.Get(name); found && !yield(name, value) {
				return
			}
		}
	}
}

// abortOnError keeps the handler from taking an unreadable entry for a missing one. The step fails even if it recovers.
func (e *stepEntries) abortOnError(err error) {
	if err != nil {
		e.ctx.err = err
		panic(err)
	}
}

func (e *stepEntries) listWrites() (writes []EntryWrite) {
	values := e.overlay.values[e.key]
	for _, name := range slices.Sorted(maps.Keys(values)) {
		writes = append(writes, EntryWrite{Name: name, Value: values[name]})
	}
	return writes
}
