package window

import (
	"math"
	"sort"
	"time"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// maxDeletions bounds the deletions of one step.
	maxDeletions = 4096
	// alreadyDue precedes every closed time. That of a key may be later than that of its task.
	alreadyDue = math.MinInt64
)

// Rule is a normalized furrowv1.EventTimeSpec, in nanoseconds.
type Rule struct {
	size, slide, gap, tolerance int64
	isJoin                      bool
}

// NewRule returns the Rule of settings.
func NewRule(settings *furrowv1.EventTimeSpec) Rule {
	convert := func(milliseconds uint64) int64 { return int64(milliseconds) * int64(time.Millisecond) }
	return Rule{
		size: convert(settings.WindowSizeMs), slide: convert(settings.WindowSlideMs), gap: convert(settings.SessionGapMs),
		tolerance: convert(settings.JoinToleranceMs), isJoin: settings.JoinLeft != "",
	}
}

// ComputeDueTime returns the lowest closed time at which a message can be emitted.
func (r Rule) ComputeDueTime(eventTime int64) int64 {
	switch {
	case r.isJoin:
		return eventTime + 1
	case r.gap != 0:
		return eventTime + r.gap
	}
	return eventTime + r.slide - ((eventTime-r.size)%r.slide+r.slide)%r.slide
}

// IsLate reports whether a message could belong to anything that is closed.
func (r Rule) IsLate(eventTime, closedTime int64) bool {
	return eventTime < closedTime && (r.gap != 0 || r.ComputeDueTime(eventTime) <= closedTime)
}

// Action is one step of a key. It names entries.
type Action struct {
	// Inputs is empty if the step calls no handler. It has the messages of the window from Start to End, or the left message of a
	// join and then its match, if any.
	Inputs     []string
	Start, End int64
	Deleted    []string
	// Created, if not "", gets an empty value.
	Created string
}

// Plan returns up to maxCount steps of a key, and a due time that is not later than that of its next step after them.
//
// names holds its first entries. isComplete means that they include all before closedTime, and the next one if there is any.
// Otherwise, no step and a due time of at most closedTime mean that Plan needs more names.
func (r Rule) Plan(names []string, isComplete bool, closedTime int64, maxCount int) (actions []Action, dueTime int64) {
	if r.isJoin {
		return r.planJoin(names, isComplete, closedTime, maxCount)
	}
	position, cursorName := cursor{math.MinInt64, math.MinInt64}, ""
	if len(names) > 0 && isCursor(names[0]) {
		position, cursorName, names = decodeCursor(names[0]), names[0], names[1:]
		if r.gap == 0 { // An update may have shortened the windows.
			position.keepTime = max(position.keepTime, r.ComputeDueTime(position.end)-r.size)
		}
	}
	for len(actions) < maxCount && (isComplete || len(names) > 0) {
		var action Action
		switch {
		case len(names) == 0 && cursorName == "":
			return actions, Never
		case len(names) > 0 && DecodeTime(names[0]) >= position.keepTime:
			if action = r.findWindow(names, position); action.End > closedTime {
				return actions, action.End
			} else if len(action.Inputs) == len(names) && !isComplete {
				return actions, alreadyDue
			}
			if position = (cursor{action.End, action.End}); r.gap == 0 {
				position.keepTime = action.Start + r.slide
			}
		}
		deletedCount := min(countBefore(names, position.keepTime), maxDeletions)
		action.Deleted, names = names[:deletedCount:deletedCount], names[deletedCount:]
		nextCursorName := ""
		if len(names) > 0 && DecodeTime(names[0]) < position.end || len(names) == 0 && !isComplete {
			nextCursorName = position.encode()
		}
		if nextCursorName != cursorName {
			if action.Created = nextCursorName; cursorName != "" {
				action.Deleted = append(action.Deleted, cursorName)
			}
		}
		actions, cursorName = append(actions, action), nextCursorName
	}
	return actions, alreadyDue
}

// findWindow returns the first window after position that has any of names. The first of those is not before position.keepTime.
func (r Rule) findWindow(names []string, position cursor) Action {
	firstTime := DecodeTime(names[0])
	if r.gap == 0 {
		end := r.ComputeDueTime(max(firstTime, position.end))
		return Action{Inputs: names[:countBefore(names, end)], Start: end - r.size, End: end}
	}
	count, end := 1, firstTime+r.gap
	for ; count < len(names) && DecodeTime(names[count]) < end; count++ {
		end = DecodeTime(names[count]) + r.gap
	}
	return Action{Inputs: names[:count], Start: firstTime, End: end}
}

func countBefore(names []string, eventTime int64) int {
	return sort.Search(len(names), func(index int) bool { return DecodeTime(names[index]) >= eventTime })
}

// planJoin keeps only the last right message before closedTime, and that only while a left one can still match it.
func (r Rule) planJoin(names []string, isComplete bool, closedTime int64, maxCount int) (actions []Action, dueTime int64) {
	var rightName string
	var obsolete []string
	for ; len(names) > 0 && DecodeTime(names[0]) < closedTime && len(actions) < maxCount && len(obsolete) < maxDeletions; names = names[1:] {
		name := names[0]
		if name[sideOffset] == rightSide {
			if rightName != "" {
				obsolete = append(obsolete, rightName)
			}
			rightName = name
			continue
		}
		inputs := []string{name, rightName}
		if rightName == "" || DecodeTime(rightName)+r.tolerance < DecodeTime(name) {
			inputs = inputs[:1]
		}
		actions, obsolete = append(actions, Action{Inputs: inputs, Deleted: append(obsolete, name)}), nil
	}
	if dueTime = alreadyDue; isComplete && (len(names) == 0 || DecodeTime(names[0]) >= closedTime) {
		if dueTime = Never; len(names) > 0 {
			dueTime = r.ComputeDueTime(DecodeTime(names[0]))
		}
		if rightName != "" && DecodeTime(rightName)+r.tolerance < closedTime {
			obsolete = append(obsolete, rightName)
		} else if rightName != "" {
			dueTime = min(dueTime, DecodeTime(rightName)+r.tolerance+1)
		}
	}
	if len(obsolete) > 0 {
		actions = append(actions, Action{Deleted: obsolete})
	}
	return actions, dueTime
}
