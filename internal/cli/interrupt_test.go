package cli

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestBlockedStandardInputDoesNotOutlastTheContext(t *testing.T) {
	for _, arguments := range []string{"pipeline validate -", "state inspect -"} {
		synctest.Test(t, func(t *testing.T) {
			input, writer := io.Pipe()
			defer writer.Close()
			defer time.AfterFunc(time.Hour, func() { _ = writer.Close() }).Stop()
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			defer cancel()
			command := NewCommand(nil)
			command.SetArgs(strings.Fields(arguments))
			command.SetIn(input)
			require.ErrorContains(t, command.ExecuteContext(ctx), context.DeadlineExceeded.Error(), arguments)
		})
	}
}
