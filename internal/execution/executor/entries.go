package executor

import (
	"bytes"
	"cmp"
	"iter"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
)

// EntryID names an entry of keyed state.
type EntryID struct{ Key, Name string }

// EntryWrite changes an entry under the key of its step's message. A nil Value deletes it.
type EntryWrite struct {
	Name  string
	Value []byte
}

// NameRange selects the names from Start, and below End unless that is "".
type NameRange struct{ Start, End string }

// Contains reports whether r selects name.
func (r NameRange) Contains(name string) bool {
	return name >= r.Start && (r.End == "" || name < r.End)
}

// EntryReader reads keyed state with blocking calls.
type EntryReader interface {
	// ReadValues returns the values of a prefix of ids, and at least one. That of a missing entry is nil.
	ReadValues(ids []EntryID) ([][]byte, error)
	// ListNames returns the sorted names of the entries under key.
	ListNames(key string) ([]string, error)
	// ListRange returns the first of those in a range, possibly none, and the Start of the rest, or "" if there is none.
	ListRange(key string, names NameRange) (page []string, nextStart string, err error)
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
	return o.mergeNames(key, names, NameRange{}), nil
}

// ListRange implements EntryReader.
func (o *EntryOverlay) ListRange(key string, names NameRange) (page []string, nextStart string, err error) {
	if o.base != nil {
		page, nextStart, err = o.base.ListRange(key, names)
	}
	names.End = cmp.Or(nextStart, names.End)
	return o.mergeNames(key, page, names), nextStart, err
}

// mergeNames applies the writes within covered to the names that base has there.
func (o *EntryOverlay) mergeNames(key string, names []string, covered NameRange) []string {
	for name := range o.values[key] {
		if covered.Contains(name) {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return slices.DeleteFunc(slices.Compact(names), func(name string) bool {
		value, isWritten := o.values[key][name]
		return isWritten && value == nil
	})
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
	values := e.readStored([]EntryID{{Key: e.key, Name: name}})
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

func (e *stepEntries) Range(start, end string) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		for rest := (NameRange{start, end}); ; {
			ids, nextStart := e.listRange(rest)
			for len(ids) > 0 {
				stored := e.readStored(ids)
				for index, id := range ids[:len(stored)] {
					if value := e.selectValue(id.Name, stored[index]); value != nil && !yield(id.Name, bytes.Clone(value)) {
						return
					}
				}
				ids = ids[len(stored):]
			}
			if rest.Start = nextStart; nextStart == "" {
				return
			}
		}
	}
}

func (e *stepEntries) listRange(names NameRange) (ids []EntryID, nextStart string) {
	e.ctx.mutex.Lock()
	defer e.ctx.mutex.Unlock()
	page, nextStart, err := e.overlay.ListRange(e.key, names)
	e.abortOnError(err)
	for _, name := range page {
		ids = append(ids, EntryID{Key: e.key, Name: name})
	}
	return ids, nextStart
}

func (e *stepEntries) readStored(ids []EntryID) [][]byte {
	e.ctx.mutex.Lock()
	defer e.ctx.mutex.Unlock()
	values, err := e.overlay.ReadValues(ids)
	e.abortOnError(err)
	return values
}

// selectValue returns stored, unless the step has written the entry since that was read.
func (e *stepEntries) selectValue(name string, stored []byte) []byte {
	e.ctx.mutex.Lock()
	defer e.ctx.mutex.Unlock()
	if value, isWritten := e.overlay.values[e.key][name]; isWritten {
		return value
	}
	return stored
}

func (e *stepEntries) SetExpiry(name string, delay time.Duration) {
	e.ctx.SetTimer(ident.ExpiryTimerPrefix+name, delay)
}
func (e *stepEntries) CancelExpiry(name string) { e.ctx.CancelTimer(ident.ExpiryTimerPrefix + name) }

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
