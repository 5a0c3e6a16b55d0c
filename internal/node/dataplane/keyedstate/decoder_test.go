package keyedstate

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
)

func TestWriteDecoderAgreesWithTheGeneratedOne(t *testing.T) {
	expected := &steplogpb.Record{IsStaged: true, KeyedWrites: []*steplogpb.KeyedWrite{
		{Key: []byte("key"), Name: []byte("name"), Value: make([]byte, 300)}, {}, {Key: []byte("deleted"), IsDeleted: true},
	}}
	content := proto.CloneOf(expected)
	content.Step, content.KeyedStartIndex = &steplogpb.Step{Seed: 1, Outputs: []*steplogpb.Output{{Payload: []byte("output")}}}, 7
	data := platform.Encode(&steplogpb.Entry{CheckpointSpan: 3, Content: &steplogpb.Entry_Record{Record: content}})

	actual, isComplete, err := new(writeDecoder).decodeEntry(replog.Entry{Index: 5, Epoch: 2, Data: data})
	require.NoError(t, err)
	require.True(t, isComplete)
	require.True(t, proto.Equal(expected, actual.Record), actual.Record)
	require.Equal(t, steplog.Record{Record: actual.Record, Index: 5, LastIndex: 5, Epoch: 2, EncodedBytes: len(data)}, actual)

	for size := range data {
		_, _, expectedErr := new(steplog.Decoder).Decode(replog.Entry{Data: data[:size]})
		_, _, err = new(writeDecoder).decodeEntry(replog.Entry{Data: data[:size]})
		require.Equal(t, expectedErr, err, "the first %d bytes", size)
	}
}
