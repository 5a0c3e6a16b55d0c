package chunkstore

import "furrow.example/furrow/internal/model/chunktree"

// pagesPerEvent bounds the time for which a walk occupies the event loop.
const pagesPerEvent = 8

// walk visits the root of a tree and then its pages, and marks the chunks that it finds.
type walk struct {
	store *Store
	root  chunktree.Hash
	// parsed is nil until the root has been visited, and if that is missing.
	parsed   *chunktree.Root
	pages    []chunktree.Reference
	hasEnded bool
}

// visitNext returns what is missing of the next page. isIndex means that this is the page itself, or the root.
func (w *walk) visitNext() (missing []chunktree.Reference, isIndex bool, err error) {
	defer func() { w.hasEnded = err != nil || len(w.pages) == 0 }()
	next := chunktree.Reference{Hash: w.root, SizeBytes: 1}
	if w.parsed != nil {
		next, w.pages = w.pages[0], w.pages[1:]
	}
	content := w.store.readContent(next.Hash)
	if content == nil {
		return []chunktree.Reference{next}, true, nil
	}
	if w.parsed == nil {
		if w.parsed, err = chunktree.ParseRoot(content); err == nil {
			w.pages = w.parsed.Pages
		}
		return nil, false, err
	}
	chunks, err := chunktree.ParsePage(content)
	for _, chunk := range chunks {
		if !w.store.markChunk(chunk.Hash) {
			missing = append(missing, chunk)
		}
	}
	return missing, false, err
}
