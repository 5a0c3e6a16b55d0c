package manifest

import (
	"cmp"
	"slices"
)

// Extent names the entries with First <= index <= Last that the owner of Epoch created.
type Extent struct{ Epoch, First, Last uint64 }

// IsValid reports whether e names at least one entry, and only valid epochs and indexes.
func (e Extent) IsValid() bool {
	return e.Epoch > 0 && e.First > 0 && e.First <= e.Last && e.Last < MaxIndex
}

// Extents is a set of entries. It is sorted by epoch and index, and no two extents of one epoch overlap or adjoin.
type Extents []Extent

// Add inserts the entries of added.
func (x *Extents) Add(added Extent) {
	extents := *x
	start := extents.search(added.Epoch, added.First-1)
	end := start
	for ; end < len(extents) && extents[end].Epoch == added.Epoch && extents[end].First <= added.Last+1; end++ {
		added.First, added.Last = min(added.First, extents[end].First), max(added.Last, extents[end].Last)
	}
	*x = slices.Replace(extents, start, end, added)
}

// AddAll inserts the entries of added.
func (x *Extents) AddAll(added Extents) {
	for _, extent := range added {
		x.Add(extent)
	}
}

// Remove removes one entry, and reports whether x included it.
func (x *Extents) Remove(epoch, index uint64) bool {
	if !x.Contains(epoch, index) {
		return false
	}
	position := x.search(epoch, index)
	parts := Extents{{Epoch: epoch, First: (*x)[position].First, Last: index - 1}, {Epoch: epoch, First: index + 1, Last: (*x)[position].Last}}
	*x = slices.Replace(*x, position, position+1, slices.DeleteFunc(parts, func(part Extent) bool { return part.First > part.Last })...)
	return true
}

// Trim removes the entries of all epochs before firstIndex.
func (x *Extents) Trim(firstIndex uint64) {
	*x = slices.DeleteFunc(*x, func(extent Extent) bool { return extent.Last < firstIndex })
	for position, extent := range *x {
		(*x)[position].First = max(extent.First, firstIndex)
	}
}

// FindNext returns the first extent of epoch that ends at or after index.
func (x Extents) FindNext(epoch, index uint64) (Extent, bool) {
	if position := x.search(epoch, index); position < len(x) && x[position].Epoch == epoch {
		return x[position], true
	}
	return Extent{}, false
}

// Covers reports whether x includes every entry of subset.
func (x Extents) Covers(subset Extent) bool {
	extent, found := x.FindNext(subset.Epoch, subset.Last)
	return found && extent.First <= subset.First
}

// Contains reports whether x includes the entry that the owner of epoch created at index.
func (x Extents) Contains(epoch, index uint64) bool {
	return x.Covers(Extent{Epoch: epoch, First: index, Last: index})
}

func (x Extents) search(epoch, index uint64) int {
	position, _ := slices.BinarySearchFunc(x, Extent{Epoch: epoch, Last: index}, func(a, b Extent) int {
		return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Last, b.Last))
	})
	return position
}
