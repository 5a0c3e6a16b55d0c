// Package logmodel groups the models of the rules in docs/replicated-log.md. It has no code of its own.
//
//   - explorer searches the states of a model, exhaustively or by seeded random walks.
//   - replication models entries on replicas: rules 1 to 5, 7, 8 and 10, a spare follower, and delivery from a follower.
//   - ownership models ballots, witnesses and the task's record: rules 6, 9, 11 and 13 to 15, and local verdicts.
//   - availability computes which logs survive a mass failure.
//
// Each of the two state models replaces the other's rules by their guarantee. The tests run small bounds, and plant one
// defect per rule. `make models` runs the larger bounds.
package logmodel
