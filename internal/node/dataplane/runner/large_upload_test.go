package runner_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
	"furrow.example/furrow/internal/testing/simulator"
	"furrow.example/furrow/task"
)

// checksumTask emits the running CRC-32 of its inputs.
type checksumTask struct{ checksum uint32 }

func (c *checksumTask) Process(ctx task.Context, message task.Message) error {
	c.checksum = crc32.Update(c.checksum, crc32.IEEETable, message.Payload)
	ctx.Emit("", fmt.Append(nil, c.checksum))
	return nil
}

func (c *checksumTask) Snapshot(w io.Writer) error {
	_, err := fmt.Fprintln(w, c.checksum)
	return err
}

func (c *checksumTask) Restore(r io.Reader) error {
	_, err := fmt.Fscanln(r, &c.checksum)
	return err
}

// archiveTask emits the CRC-32 of all its inputs, which are its state.
type archiveTask struct{ bytes.Buffer }

func (a *archiveTask) Process(ctx task.Context, message task.Message) error {
	a.Write(message.Payload)
	ctx.Emit("", fmt.Append(nil, crc32.ChecksumIEEE(a.Bytes())))
	return nil
}

func (a *archiveTask) Snapshot(w io.Writer) error {
	_, err := w.Write(a.Bytes())
	return err
}

func (a *archiveTask) Restore(r io.Reader) error {
	_, err := a.ReadFrom(r)
	return err
}

type uploadFixture struct {
	*fixture
	source  ident.TaskID
	gateway *gateway.Gateway
	results *[]gateway.Result
	// stagedBytes counts the payload bytes that were sent to an owner, and loggedBytes the messages of all logs.
	stagedBytes, loggedBytes int
}

func startUploadFixture(t *testing.T, handler string) *uploadFixture {
	cluster, err := simulator.StartCluster(simulator.Options{Seed: 1, NodeCount: 7, Handlers: task.Registry{
		"stateful": func(task.Config) (task.Task, error) { return &checksumTask{}, nil },
		"archive":  func(task.Config) (task.Task, error) { return &archiveTask{}, nil },
		"stateless": task.Stateless(func(ctx task.Context, message task.Message) error {
			return new(checksumTask).Process(ctx, message)
		}),
	}})
	require.NoError(t, err)
	f := &uploadFixture{fixture: &fixture{Cluster: cluster, t: t}}
	f.pipeline, err = f.Submit("name: images\nstages:\n- {name: source, handler: " + handler + "}")
	require.NoError(t, err)
	f.World.RunFor(time.Second)
	require.NoError(t, f.WaitUntilHealthy())
	f.source = ident.NewTaskID(f.pipeline.ID, 0, 0)
	node := f.findBystander(f.source)
	f.gateway, f.results = f.Node(node).Gateway, f.consumeThrough(node, f.source)
	f.World.Intercept = func(packet sim.Packet) bool {
		var envelope proxypb.Envelope
		if packet.Service == platform.ServiceLog {
			f.loggedBytes += len(packet.Payload)
		} else if packet.Service == platform.ServiceDelivery && envelope.UnmarshalVT(packet.Payload) == nil {
			f.stagedBytes += len(envelope.GetRequest().GetStageRange().GetData())
		}
		return true
	}
	return f
}

func (f *uploadFixture) publishAndWait(producer string, sequence uint64, message gateway.Message) error {
	return f.Await(func(done func(error)) {
		f.gateway.Publish(f.source, producer, sequence, nil, []gateway.Message{message}, func(_ gateway.ProducerPosition, err error) { done(err) })
	})
}

func (f *uploadFixture) stageRange(added gateway.PayloadRange) (stagedBytes int, err error) {
	err = f.Await(func(done func(error)) {
		f.gateway.StageRange(f.source, added, func(byteCount int, err error) {
			stagedBytes = byteCount
			done(err)
		})
	})
	return stagedBytes, err
}

func (f *uploadFixture) requireChecksum(resultCount int, payloads ...[]byte) {
	f.waitUntil("the results are delivered", func() bool { return len(*f.results) == resultCount })
	require.Equal(f.t, fmt.Sprint(crc32.ChecksumIEEE(bytes.Join(payloads, nil))), string((*f.results)[resultCount-1].Payload))
}

func TestUploadResumesAfterAFailover(t *testing.T) {
	t.Parallel()
	f, payload := startUploadFixture(t, "stateful"), drawPayload(1, 12<<20)
	f.World.Link.BytesPerSecond = 2 << 20
	f.gateway.Publish(f.source, "camera", 1, nil, []gateway.Message{{Payload: payload}}, func(_ gateway.ProducerPosition, err error) { require.NoError(t, err) })
	f.waitUntil("two thirds are staged", func() bool { return f.stagedBytes > len(payload)*2/3 })
	f.failOver(f.source)
	f.requireChecksum(1, payload)
	require.Less(t, f.stagedBytes, len(payload)*3/2)
}

func TestStatelessSourceLogsNoLargeInput(t *testing.T) {
	t.Parallel()
	f, payload := startUploadFixture(t, "stateless"), drawPayload(1, 3<<20)
	require.NoError(t, f.publishAndWait("camera", 1, gateway.Message{Payload: payload}))
	f.requireChecksum(1, payload)
	require.Equal(t, len(payload), f.stagedBytes)
	require.Less(t, f.loggedBytes, len(payload)/10)
}

func TestUploadCrossesASlowLinkOnce(t *testing.T) {
	t.Parallel()
	f, payload := startUploadFixture(t, "stateless"), drawPayload(1, 600_000)
	f.World.Link.BytesPerSecond = int64(len(payload)) / 20
	require.NoError(t, f.publishAndWait("camera", 1, gateway.Message{Payload: payload}))
	require.Equal(t, len(payload), f.stagedBytes)
}

func TestStagedMessageNeedsAllItsBytes(t *testing.T) {
	t.Parallel()
	f, payload := startUploadFixture(t, "stateless"), drawPayload(1, 1000)
	staged := gateway.StagedPayload{Size: len(payload), Checksum: producerhash.ComputeChecksum(payload)}
	requireStagedBytes := func(expected, offset int, data []byte) {
		stagedBytes, err := f.stageRange(gateway.PayloadRange{StagedPayload: staged, Producer: "camera", Sequence: 1, Offset: offset, Data: data})
		require.NoError(t, err)
		require.Equal(t, expected, stagedBytes)
	}
	requireStagedBytes(0, 400, payload[400:])
	requireStagedBytes(300, 0, payload[:300])
	requireStagedBytes(300, 400, payload[400:])
	require.ErrorIs(t, f.publishAndWait("camera", 1, gateway.Message{Staged: staged}), gateway.ErrLacksPayload)
	requireStagedBytes(1000, 300, make([]byte, 700))
	require.Equal(t, errcode.InvalidArgument, errcode.Of(f.publishAndWait("camera", 1, gateway.Message{Staged: staged})))

	requireStagedBytes(300, 0, payload[:300])
	requireStagedBytes(1000, 200, payload[200:])
	for range 2 {
		require.NoError(t, f.publishAndWait("camera", 1, gateway.Message{Staged: staged}))
	}
	f.requireChecksum(1, payload)
	staged.Checksum++
	require.Equal(t, errcode.ProducerMismatch, errcode.Of(f.publishAndWait("camera", 1, gateway.Message{Staged: staged})))
}

func TestAbandonedUploadYieldsItsMemory(t *testing.T) {
	t.Parallel()
	f, payload := startUploadFixture(t, "stateless"), drawPayload(1, 1<<20)
	for _, producer := range []string{"first", "second"} {
		_, err := f.stageRange(gateway.PayloadRange{StagedPayload: gateway.StagedPayload{Size: 16 << 20}, Producer: producer, Sequence: 1})
		require.NoError(t, err)
	}
	f.gateway.Publish(f.source, "camera", 1, nil, []gateway.Message{{Payload: payload}}, func(_ gateway.ProducerPosition, err error) { require.NoError(t, err) })
	require.NoError(t, f.publishAndWait("sensor", 1, gateway.Message{Payload: []byte("small")}))
	f.World.RunFor(20 * time.Second)
	require.Zero(t, f.stagedBytes)
	f.World.RunFor(20 * time.Second)
	f.requireChecksum(2, payload)
}

func TestPayloadThatCannotFitTheDisksIsRefusedBeforeItsUpload(t *testing.T) {
	t.Parallel()
	f := startUploadFixture(t, "stateless")
	for _, host := range f.World.Hosts() {
		host.DiskCapacity = 8 << 20
	}
	err := f.publishAndWait("camera", 1, gateway.Message{Payload: make([]byte, 12<<20)})
	require.Equal(t, errcode.TooLarge, errcode.Of(err))
	require.ErrorContains(t, err, "payload has 12582912 bytes")
	require.ErrorContains(t, err, "limit 8388608")
	require.Zero(t, f.stagedBytes)
}

// All payloads that end with their own CRC-32 have the same CRC-32.
func TestAbandonedUploadIsNotTakenForAPayloadWithTheSameCRC(t *testing.T) {
	t.Parallel()
	drawFrame := func(seed byte) []byte {
		content := drawPayload(seed, 1<<20)
		return binary.LittleEndian.AppendUint32(content, crc32.ChecksumIEEE(content))
	}
	abandoned, next := drawFrame(1), drawFrame(2)
	for _, sentBytes := range []int{len(abandoned), gateway.MaxRangeBytes} {
		f := startUploadFixture(t, "stateful")
		added := gateway.PayloadRange{Producer: "camera", Sequence: 1}
		added.Size, added.Checksum = len(abandoned), producerhash.ComputeChecksum(abandoned)
		for added.Data = range slices.Chunk(abandoned[:sentBytes], gateway.MaxRangeBytes) {
			var err error
			added.Offset, err = f.stageRange(added)
			require.NoError(t, err)
		}
		require.NoError(t, f.publishAndWait("camera", 1, gateway.Message{Payload: next}))
		f.waitUntil("the result is delivered", func() bool { return len(*f.results) == 1 })
		require.Equal(t, sentBytes+len(next), f.stagedBytes, "the task has not received the next payload")
	}
}
