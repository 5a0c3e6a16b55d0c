package tasktest_test

import (
	"math/big"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/task"
	"furrow.example/furrow/task/tasktest"
)

type visit struct {
	time.Time
	Count int
}

type genericVisit[Value any] struct {
	time.Time
	Value Value
}

type visitWithEncoder struct {
	time.Time
	Count int
}

func (v visitWithEncoder) GobEncode() ([]byte, error) { return v.AppendBinary([]byte{byte(v.Count)}) }

type genericVisitWithEncoder[Value any] struct {
	time.Time
	Value Value
}

func (*genericVisitWithEncoder[Value]) GobEncode() ([]byte, error) { return nil, nil }

// gob prefers the promoted GobEncode to the MarshalBinary of visitWithMarshaler.
type visitWithMarshaler visit

func (visitWithMarshaler) MarshalBinary() ([]byte, error) { return nil, nil }

func TestPromotedEncoderThatOmitsFieldsIsRefused(t *testing.T) {
	type total struct {
		*big.Int
		Count int
	}
	type peer struct {
		Count int
		netip.Addr
	}
	type extension struct {
		genericVisitWithEncoder[int]
		Count int
	}
	for index, err := range []error{
		startWithState[visit](), startWithState[map[string][]*visit](), startWithState[struct{ visit }](), startWithState[total](),
		startWithState[peer](), startWithState[genericVisit[int]](), startWithState[visitWithMarshaler](), startWithState[extension](),
	} {
		require.ErrorContains(t, err, "embedded field", "case %d", index)
	}
	require.NoError(t, startWithState[struct{ time.Time }]())
	require.NoError(t, startWithState[visitWithEncoder]())
	require.NoError(t, startWithState[genericVisitWithEncoder[int]]())
}

func TestValueThatGobCannotSaveIsAnError(t *testing.T) {
	type node struct {
		Next  *node
		Value any
	}
	type plot struct{ Area, count int }
	for expected, modify := range map[string]func(*node){
		"field count": func(state *node) { state.Value = []any{plot{Area: 1, count: 2}} },
		"cycle":       func(state *node) { state.Next = &node{Next: state} },
	} {
		process := func(_ task.Context, state *node, _ task.Message) error {
			modify(state)
			return nil
		}
		keyed, err := tasktest.Start(task.Keyed(process), task.Config{})
		require.NoError(t, err)
		_, err = keyed.Process(task.Message{})
		require.ErrorContains(t, err, expected)

		stateful, err := tasktest.Start(task.Stateful(process), task.Config{})
		require.NoError(t, err)
		_, err = stateful.Process(task.Message{})
		require.NoError(t, err)
		require.ErrorContains(t, stateful.FailOver(), expected)
	}
}
