// Package explorer checks the invariants of a finite state machine.
package explorer

import (
	"fmt"
	"hash/maphash"
	"math/rand/v2"
	"slices"
	"strings"
)

// Model is a state machine whose states are values of S.
type Model[S any] interface {
	NewInitialState() S
	// ExpandState emits each successor of the state that expansion holds.
	ExpandState(expansion *Expansion[S])
	// ComputeFingerprint returns equal values for states that differ only in the names of interchangeable nodes.
	ComputeFingerprint(state *S) uint64
	// FindViolation returns the name of an invariant that state violates, or "".
	FindViolation(state *S) string
}

// step describes a transition; see Emit.
type step struct {
	format    string
	arguments [3]uint8
}

func (s step) String() string {
	return strings.NewReplacer("{0}", fmt.Sprint(s.arguments[0]), "{1}", fmt.Sprint(s.arguments[1]), "{2}", fmt.Sprint(s.arguments[2])).Replace(s.format)
}

// Expansion enumerates the successors of Current. A rule modifies Next, and Emit resets it to Current.
type Expansion[S any] struct {
	Current *S
	Next    S
	visit   func(*S, step)
}

// Emit reports Next as a successor. In format, {0}, {1} and {2} stand for the arguments.
func (x *Expansion[S]) Emit(format string, arguments ...uint8) {
	emitted := step{format: format}
	copy(emitted.arguments[:], arguments)
	x.visit(&x.Next, emitted)
	x.Next = *x.Current
}

// EmitIf takes the result of a rule that leaves Next unchanged unless isEnabled.
func (x *Expansion[S]) EmitIf(isEnabled bool, format string, arguments ...uint8) {
	if isEnabled {
		x.Emit(format, arguments...)
	}
}

func (x *Expansion[S]) expandState(model Model[S], state *S) {
	x.Current, x.Next = state, *state
	model.ExpandState(x)
}

var hashSeed = maphash.MakeSeed()

// ComputeHash hashes one part of a state. A sum of such hashes does not depend on the order of the parts.
func ComputeHash[T comparable](part T) uint64 { return maphash.Comparable(hashSeed, part) }

// Result is the outcome of a search or of random walks.
type Result struct {
	// StateCount counts distinct states for a search, and visits for walks.
	StateCount   int
	IsExhaustive bool
	// Violation names the invariant that the last state of Trace violates, or is "".
	Violation string
	Trace     []string
	// ReachedSteps has the format of each step that was enabled in some state.
	ReachedSteps map[string]bool
}

// SearchStates visits about maxStateCount states at most, breadth first, so that a trace is a shortest one. It stores
// 64-bit fingerprints, whose collision could hide a state.
func SearchStates[S any](model Model[S], maxStateCount int) Result {
	result := Result{ReachedSteps: map[string]bool{}}
	level := [][]S{{model.NewInitialState()}}
	parents := map[uint64]uint64{model.ComputeFingerprint(&level[0][0]): 0}
	var nextLevel [][]S
	var parent uint64
	expansion := Expansion[S]{visit: func(state *S, taken step) {
		result.ReachedSteps[taken.format] = true
		fingerprint := model.ComputeFingerprint(state)
		if _, isVisited := parents[fingerprint]; isVisited || result.Violation != "" {
			return
		}
		parents[fingerprint] = parent
		nextLevel = appendToChunks(nextLevel, state)
		if result.Violation = model.FindViolation(state); result.Violation != "" {
			result.Trace = buildTrace(model, parents, fingerprint)
		}
	}}
	for ; len(level) > 0; level, nextLevel = nextLevel, nil {
		for position, chunk := range level {
			for index := range chunk {
				parent = model.ComputeFingerprint(&chunk[index])
				expansion.expandState(model, &chunk[index])
				if result.StateCount = len(parents); result.Violation != "" || result.StateCount > maxStateCount {
					return result
				}
			}
			level[position] = nil
		}
	}
	result.IsExhaustive = true
	return result
}

// appendToChunks avoids one large slice, whose growth would double the memory of a search.
func appendToChunks[S any](chunks [][]S, state *S) [][]S {
	const chunkSize = 1024
	if len(chunks) == 0 || len(chunks[len(chunks)-1]) == chunkSize {
		chunks = append(chunks, make([]S, 0, chunkSize))
	}
	chunks[len(chunks)-1] = append(chunks[len(chunks)-1], *state)
	return chunks
}

func buildTrace[S any](model Model[S], parents map[uint64]uint64, last uint64) (trace []string) {
	var path []uint64
	for ; parents[last] != 0; last = parents[last] {
		path = append(path, last)
	}
	current := model.NewInitialState()
	for _, expected := range slices.Backward(path) {
		previous, isFound := current, false
		expansion := Expansion[S]{visit: func(state *S, taken step) {
			if !isFound && model.ComputeFingerprint(state) == expected {
				current, isFound, trace = *state, true, append(trace, taken.String())
			}
		}}
		expansion.expandState(model, &previous)
	}
	return trace
}

// maxWalkLength ends a walk in a model with cycles.
const maxWalkLength = 150

// WalkRandomly runs the walks with the seeds below walkCount. Each walk gives each kind of step a random weight, so that
// some walks spend their faults late, and some deliver few messages.
func WalkRandomly[S any](model Model[S], walkCount int) Result {
	result := Result{ReachedSteps: map[string]bool{}}
	for seed := 0; seed < walkCount && result.Violation == ""; seed++ {
		runWalk(model, rand.New(rand.NewPCG(uint64(seed), 0)), &result)
	}
	return result
}

func runWalk[S any](model Model[S], random *rand.Rand, result *Result) {
	var path []step
	var chosen S
	var chosenStep step
	var totalWeight float64
	var fingerprint uint64
	weights := map[string]float64{}
	expansion := Expansion[S]{visit: func(state *S, taken step) {
		weight, found := weights[taken.format]
		if !found {
			weight = 1 / float64(int(1)<<random.IntN(9))
			weights[taken.format], result.ReachedSteps[taken.format] = weight, true
		}
		if random.Float64()*(totalWeight+weight) >= weight {
			totalWeight += weight
		} else if model.ComputeFingerprint(state) != fingerprint {
			chosen, chosenStep, totalWeight = *state, taken, totalWeight+weight
		}
	}}
	for current := model.NewInitialState(); len(path) < maxWalkLength && result.Violation == ""; current = chosen {
		totalWeight, fingerprint = 0, model.ComputeFingerprint(&current)
		if expansion.expandState(model, &current); totalWeight == 0 {
			return
		}
		path = append(path, chosenStep)
		result.StateCount++
		result.Violation = model.FindViolation(&chosen)
	}
	if result.Violation != "" {
		for _, taken := range path {
			result.Trace = append(result.Trace, taken.String())
		}
	}
}
