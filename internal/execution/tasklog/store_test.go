package tasklog

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func TestWritesAreSplitIntoLines(t *testing.T) {
	var store Store
	writer, longLine := store.OpenOutput(1, "stdout"), strings.Repeat("x", maxLineBytes)
	fmt.Fprint(writer, "fir")
	fmt.Fprint(writer, "st\r\n\xff\n"+longLine+"rest")
	require.NoError(t, writer.Close())
	var texts []string
	for _, line := range store.ReadLogs(1, &furrowv1.TaskLogCursor{BufferId: 1, LineCount: 2}).Lines {
		texts = append(texts, line.Text)
	}
	require.Equal(t, []string{"first", "\uFFFD", longLine, "rest"}, texts)
}

func TestOldestLinesAndTasksAreDropped(t *testing.T) {
	var store Store
	writer := store.OpenOutput(0, "stdout")
	fmt.Fprintln(writer, "first")
	cursor := store.ReadLogs(0, nil).Cursor
	fmt.Fprint(writer, strings.Repeat("\n", 10_000))
	logs := store.ReadLogs(0, cursor)
	require.Len(t, logs.Lines, maxTaskBytes/lineOverheadBytes)
	require.EqualValues(t, 10_000-len(logs.Lines), logs.DroppedCount)
	require.Empty(t, store.ReadLogs(0, logs.Cursor).Lines)

	for task := range ident.TaskID(maxTaskCount) {
		fmt.Fprintln(store.OpenOutput(task+1, "stdout"), "line")
	}
	require.Empty(t, store.ReadLogs(0, nil).Lines)
	require.Len(t, store.ReadLogs(1, nil).Lines, 1)
}
