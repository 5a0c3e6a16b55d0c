package spec

import (
	"strings"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// PriorityChoices lists the values of the key priority, for error messages.
const PriorityChoices = "realtime, normal or bulk"

const priorityPrefix = "PRIORITY_"

// ParsePriority reads a value of the key priority.
func ParsePriority(text string) (priority furrowv1.Priority, isValid bool) {
	value, isValid := furrowv1.Priority_value[priorityPrefix+strings.ToUpper(text)]
	return furrowv1.Priority(value), isValid
}

// FormatPriority is the inverse of ParsePriority.
func FormatPriority(priority furrowv1.Priority) string {
	return strings.ToLower(strings.TrimPrefix(priority.String(), priorityPrefix))
}

func checkPriority(priority furrowv1.Priority) *violation {
	if _, isKnown := furrowv1.Priority_name[int32(priority)]; !isKnown {
		return newViolation("priority", "priority is %d; expected %s", priority, PriorityChoices)
	}
	return nil
}
