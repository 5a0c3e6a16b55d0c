package proxy

import (
	"bytes"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/replog"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
)

// slowReadFixture has a session whose owner must fetch each fragment of a large output from another replica.
type slowReadFixture struct {
	*memoryLog
	Control
	steplog.Replicas
	t       *testing.T
	payload []byte
	state   *controlstate.State
	// The subscriber's node stores the entries up to replicatedIndex.
	replicatedIndex uint64
	finishRead      func()

	session   *session
	assembler assembler
	received  []steplog.Message
}

func (f *slowReadFixture) State() *controlstate.State             { return f.state }
func (f *slowReadFixture) HasReplica(_ string, index uint64) bool { return index <= f.replicatedIndex }

func (f *slowReadFixture) Read(index uint64, maxBytes int, done func([]replog.Entry)) {
	f.finishRead = func() { f.finishRead = nil; f.memoryLog.Read(index, maxBytes, done) }
}

func (f *slowReadFixture) ReadLocal(_ ident.TaskID, index, _ uint64) ([]byte, bool) {
	return f.entries[index-1].Data, true
}

// startSlowRead returns while the session waits for its first range. The subscriber already has resumeOffset bytes.
func startSlowRead(t *testing.T, protocolVersion uint32, resumeOffset int) *slowReadFixture {
	f := &slowReadFixture{t: t, payload: make([]byte, 3<<20)}
	_, _ = rand.NewChaCha8([32]byte{}).Read(f.payload)
	log, env := appendOutput(&steplogpb.Output{Payload: f.payload, Routes: []*steplogpb.Route{{}}})
	f.memoryLog = log
	f.setProtocolVersion(protocolVersion)

	outbox := &Outbox{log: f, isCommitted: true, proxy: &Proxy{env: env, config: Config{Control: f}}}
	edge := &outgoingEdge{end: steplog.Position{Sequence: 1, Index: 1, Epoch: 1}}
	f.session = &session{outbox: outbox, edge: edge, creditLimit: math.MaxInt32, resumeOffset: uint64(resumeOffset)}
	f.session.feed = newFeed(outbox, edge, steplog.Position{}, func() {})
	f.session.feed.fillQueue(readBytes)
	f.finishRead()
	f.assembler = assembler{replica: steplog.LocalReplica{Replicas: f}, payloadOffset: resumeOffset}
	f.assembler.partial.Payload = bytes.Clone(f.payload[:resumeOffset])
	require.False(t, f.session.hasSendableMessage())
	return f
}

func (f *slowReadFixture) setProtocolVersion(version uint32) {
	var err error
	f.state, err = controlstate.DecodeState(&controlstatepb.Snapshot{ProtocolVersion: version})
	require.NoError(f.t, err)
}

func (f *slowReadFixture) sendParts() {
	for f.session.hasSendableMessage() {
		messages, _, isIntact := f.assembler.addParts([]*proxypb.Part{f.session.takePart()})
		require.True(f.t, isIntact)
		f.received = append(f.received, messages...)
	}
}

func (f *slowReadFixture) requirePayload() {
	for f.sendParts(); f.finishRead != nil; f.sendParts() {
		f.finishRead()
	}
	require.Len(f.t, f.received, 1)
	require.True(f.t, bytes.Equal(f.payload, f.received[0].Payload), "the received payload differs")
	require.Empty(f.t, f.session.loadedRange, "the next message would start with these bytes")
}

func TestRangeThatReferencesOvertookIsDiscarded(t *testing.T) {
	for _, replicatedIndex := range []uint64{1, 2, math.MaxUint64} {
		f := startSlowRead(t, 4, 0)
		f.replicatedIndex = replicatedIndex
		f.requirePayload()
	}
}

func TestRangeIsDiscardedWhenProtocol4AppliesTheResumeOffset(t *testing.T) {
	for _, isLoaded := range []bool{false, true} {
		f := startSlowRead(t, 3, 1000)
		if isLoaded {
			f.finishRead()
		}
		f.setProtocolVersion(4)
		f.requirePayload()
	}
}
