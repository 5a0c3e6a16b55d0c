// Package windowmodel computes the results of windows and joins offline, by their definitions, as the reference of tests.
package windowmodel

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// Describe returns the text of a call of the handler of a window or a join.
func Describe(message task.Message) string {
	if message.Window == nil {
		return fmt.Sprintf("%s:%s=%s", message.Key, message.Payload, cmp.Or(message.Match, &task.Message{}).Payload)
	}
	var payloads []string
	for _, member := range message.Window.Messages {
		payloads = append(payloads, string(member.Payload))
	}
	return fmt.Sprintf("%s:%d-%d(%s)", message.Key, message.Window.Start.UnixMilli(), message.Window.End.UnixMilli(), strings.Join(payloads, " "))
}

// Handler emits the result of Describe.
var Handler = task.Stateless(func(ctx task.Context, message task.Message) error {
	ctx.Emit(message.Key, []byte(Describe(message)))
	return nil
})

// Compute returns what Handler emits for messages, none of which is late, by key and then in order.
func Compute(settings *furrowv1.EventTimeSpec, messages []task.Message) (outputs []task.Message) {
	byKey := map[string][]task.Message{}
	for _, message := range messages {
		byKey[message.Key] = append(byKey[message.Key], message)
	}
	for _, key := range slices.Sorted(maps.Keys(byKey)) {
		slices.SortStableFunc(byKey[key], func(a, b task.Message) int { return a.EventTime.Compare(b.EventTime) })
		for _, call := range listCalls(settings, byKey[key]) {
			if call.Key = key; call.Window != nil {
				call.EventTime = call.Window.End.Add(-1)
			}
			outputs = append(outputs, task.Message{Key: key, Payload: []byte(Describe(call)), EventTime: call.EventTime})
		}
	}
	return outputs
}

func convert(milliseconds uint64) time.Duration {
	return time.Duration(milliseconds) * time.Millisecond
}

func listCalls(settings *furrowv1.EventTimeSpec, sorted []task.Message) (calls []task.Message) {
	switch {
	case settings.JoinLeft != "":
		return listMatches(settings, sorted)
	case settings.SessionGapMs != 0:
		for _, message := range sorted {
			if len(calls) == 0 || !message.EventTime.Before(calls[len(calls)-1].Window.End) {
				calls = append(calls, task.Message{Window: &task.Window{Start: message.EventTime}})
			}
			session := calls[len(calls)-1].Window
			session.End, session.Messages = message.EventTime.Add(convert(settings.SessionGapMs)), append(session.Messages, message)
		}
		return calls
	}
	size, slide, byStart := convert(settings.WindowSizeMs), int64(settings.WindowSlideMs), map[int64][]task.Message{}
	for _, message := range sorted {
		for start := (message.EventTime.UnixMilli()/slide + 1) * slide; message.EventTime.Before(time.UnixMilli(start).Add(size)); start -= slide {
			if !message.EventTime.Before(time.UnixMilli(start)) {
				byStart[start] = append(byStart[start], message)
			}
		}
	}
	for _, start := range slices.Sorted(maps.Keys(byStart)) {
		calls = append(calls, task.Message{Window: &task.Window{Start: time.UnixMilli(start), End: time.UnixMilli(start).Add(size), Messages: byStart[start]}})
	}
	return calls
}

func listMatches(settings *furrowv1.EventTimeSpec, sorted []task.Message) (calls []task.Message) {
	for _, left := range sorted {
		if left.Stage != settings.JoinLeft {
			continue
		}
		for index, right := range sorted {
			if age := left.EventTime.Sub(right.EventTime); right.Stage == settings.JoinRight && age >= 0 && age <= convert(settings.JoinToleranceMs) {
				left.Match = &sorted[index]
			}
		}
		calls = append(calls, left)
	}
	return calls
}
