package controlstate

import (
	"cmp"
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// table is a sorted map in two slices. A slice that listValues has returned is never modified: the next write
// copies it, so readers may retain it.
type table[K cmp.Ordered, V any] struct {
	keys     []K
	values   []V
	isShared bool
}

func (t *table[K, V]) get(key K) (value V, found bool) {
	if t == nil {
		return value, false
	}
	index, found := slices.BinarySearch(t.keys, key)
	if !found {
		return value, false
	}
	return t.values[index], true
}

func (t *table[K, V]) listValues() []V {
	if t == nil || len(t.values) == 0 {
		return nil
	}
	t.isShared = true
	return slices.Clip(t.values)
}

func (t *table[K, V]) put(key K, value V) {
	t.unshareValues()
	if index, found := slices.BinarySearch(t.keys, key); found {
		t.values[index] = value
	} else {
		t.keys, t.values = slices.Insert(t.keys, index, key), slices.Insert(t.values, index, value)
	}
}

func (t *table[K, V]) remove(key K) {
	if index, found := slices.BinarySearch(t.keys, key); found {
		t.unshareValues()
		t.keys, t.values = slices.Delete(t.keys, index, index+1), slices.Delete(t.values, index, index+1)
	}
}

func (t *table[K, V]) unshareValues() {
	if t.isShared {
		t.values, t.isShared = slices.Clone(t.values), false
	}
}

// nodeTable is a table with a hash index, because most decisions look up several nodes by name.
type nodeTable struct {
	table[string, *Node]
	byName map[string]*Node
}

func (t *nodeTable) get(name string) (node *Node, found bool) {
	node, found = t.byName[name]
	return node, found
}

func (t *nodeTable) put(name string, node *Node) {
	if t.byName == nil {
		t.byName = map[string]*Node{}
	}
	t.byName[name] = node
	t.table.put(name, node)
}

func (t *nodeTable) remove(name string) {
	delete(t.byName, name)
	t.table.remove(name)
}

// taskIndex groups task records by a key. It holds no empty group.
type taskIndex[K comparable] map[K]*table[ident.TaskID, *Task]

func (i taskIndex[K]) put(key K, task *Task) {
	if i[key] == nil {
		i[key] = &table[ident.TaskID, *Task]{}
	}
	i[key].put(task.ID, task)
}

func (i taskIndex[K]) remove(key K, id ident.TaskID) {
	i[key].remove(id)
	if len(i[key].keys) == 0 {
		delete(i, key)
	}
}
