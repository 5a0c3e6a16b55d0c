// Package platform is the boundary between a node's state machines and the outside world.
//
// The state machines of a node run on one event loop. They start no goroutine, take no lock and reach time,
// randomness, the network and the disk only through an Env. A node process implements Env with an event loop, UDP
// and a WAL; the simulator implements it from a seed, and so runs the production code deterministically.
//
// Every method in this package must be called on the event loop. Every callback runs on the event loop, and never
// from within the call that registered it.
package platform

import (
	"log/slog"
	"math/rand/v2"

	"furrow.example/furrow/internal/model/ident"
)

// Env is everything that a state machine may use besides its own memory.
type Env struct {
	Self    ident.Member
	Clock   Clock
	Network Network
	Store   Store
	Budget  *Budget
	Random  *rand.Rand
	Logger  *slog.Logger
}
