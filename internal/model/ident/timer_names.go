package ident

// These prefixes of a logged timer name are the runtime's. A task's own name for a timer cannot have one.
const (
	// KeyedTimerPrefix precedes the quoted key and the task's name for a timer of keyed code.
	KeyedTimerPrefix = "furrow.key:"
	// ExpiryTimerPrefix precedes the name of an entry, in keyed code's name for the timer that deletes it.
	ExpiryTimerPrefix = KeyedTimerPrefix + "expiry/"
	// DuplicateTimerPrefix precedes a number from 1, a colon and the logged name of another timer.
	DuplicateTimerPrefix = "furrow.duplicate:"
)
