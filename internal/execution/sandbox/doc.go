// Package sandbox starts processes that cannot access some files of their own user. It needs no privileges.
//
// A private mount namespace hides exactly those files. Where unprivileged namespaces are forbidden, Landlock allows
// everything else instead, which also restricts the directories above them. See journal/decisions/access-defaults.md.
package sandbox

import "math"

// UnmappedID is the first user id that no namespace of this package has. No capability in one applies to the files of that user.
const UnmappedID = math.MaxInt32

// Mechanism is the kernel feature that hides files from a process.
type Mechanism string

// The mechanisms, in order of preference.
const (
	MechanismNamespace Mechanism = "mount namespace"
	MechanismLandlock  Mechanism = "Landlock"
	MechanismNone      Mechanism = "none"
)
