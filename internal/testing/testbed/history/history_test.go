package history

import (
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"furrow.example/furrow/checker"
)

func decodeEvents(t require.TestingT, buffer *Buffer) (events []any) {
	records, err := Chunk{Data: buffer.TakeData()}.Decode(time.Now())
	require.NoError(t, err)
	for _, record := range records {
		events = append(events, record.Event)
	}
	return events
}

func TestCodecKeepsEveryField(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		stepped := rapid.Make[checker.Stepped]().Draw(t, "stepped")
		stepped.Outputs = append(stepped.Outputs, stepped.Input) // An empty slice decodes as nil.
		expected := []any{
			&stepped,
			new(rapid.Make[checker.Published]().Draw(t, "published")),
			new(rapid.Make[checker.Acknowledged]().Draw(t, "acknowledged")),
			new(rapid.Make[checker.Delivered]().Draw(t, "delivered")),
			new(rapid.Make[checker.Synced]().Draw(t, "synced")),
			new(rapid.Make[checker.Restored]().Draw(t, "restored")),
		}
		var buffer Buffer
		for _, event := range expected {
			buffer.Record(event)
		}
		_, err := Chunk{Data: buffer.data[:len(buffer.data)-1]}.Decode(time.Now())
		require.Error(t, err)
		require.Equal(t, expected, decodeEvents(t, &buffer))
	})
}

func TestRingLosesNothingWhenItIsFull(t *testing.T) {
	file, err := CreateRingFile()
	require.NoError(t, err)
	defer file.Close()
	writer, err := MapRing(file)
	require.NoError(t, err)
	reader, err := MapRing(file)
	require.NoError(t, err)
	defer reader.Close()

	var expected, received []any
	for size := 1; size < 4*ringDataBytes; size += 1 + size/4 {
		expected = append(expected, &checker.Exited{Detail: strings.Repeat("x", size)})
	}
	go func() {
		for _, event := range expected {
			writer.Record(event)
		}
	}()
	for buffer := new(Buffer); len(received) < len(expected); runtime.Gosched() {
		buffer.DrainRing(reader)
		received = append(received, decodeEvents(t, buffer)...)
	}
	require.Equal(t, expected, received)
}

func TestMergerWaitsForTheSlowestMachine(t *testing.T) {
	merger := NewMerger(2)
	releaseEvents := func() (events []any) {
		records, _ := merger.Release()
		for _, record := range records {
			events = append(events, record.Event)
		}
		return events
	}
	merger.AddBatch(0, []checker.Record{
		{Time: 2 * time.Second, Event: "effect"},
		{Time: 0, Event: "after a clock step"},
		{Time: 9 * time.Second, Event: "beyond the watermark"},
	}, 9*time.Second)
	require.Empty(t, releaseEvents())
	merger.AddBatch(1, []checker.Record{{Time: time.Second, Event: "cause"}}, 3*time.Second)
	require.Equal(t, []any{"cause", "effect", "after a clock step"}, releaseEvents())
}
