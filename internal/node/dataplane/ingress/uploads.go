package ingress

import (
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/producerhash"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/task"
)

const (
	// maxStagedBytes bounds the large payloads that a task receives or has queued. One payload may exceed it.
	maxStagedBytes = 32 << 20
	// An upload without a request ends after uploadTimeout, or after contendedUploadTimeout if another one waits for its memory.
	uploadTimeout          = 5 * time.Minute
	contendedUploadTimeout = 30 * time.Second
	// An upload is logged while it arrives once it has lasted for rateSampleTime, if its rate projects at least minLoggedUploadTime.
	// Logging triples its traffic, and saves only its repetition after a failover.
	rateSampleTime      = time.Second
	minLoggedUploadTime = 5 * time.Second
)

// upload is a payload that arrives in ranges, ahead of the Publish that names it. It changes nothing else until then, so
// losing it costs only time.
type upload struct {
	header *steplogpb.InputRange
	// data is the start of the payload, and has capacity for all of it. checksum is that of data.
	data                   []byte
	checksum               producerhash.Checksum
	startTime, requestTime time.Duration
}

// isLong reports whether u is worth logging.
func (u *upload) isLong() bool {
	elapsed := u.requestTime - u.startTime
	return elapsed >= rateSampleTime && elapsed.Seconds()*float64(u.header.PayloadBytes) >= minLoggedUploadTime.Seconds()*float64(len(u.data))
}

// uploadTable is the part of a ProducerTable that stages large payloads.
type uploadTable struct {
	// uploads holds at most one for each producer.
	uploads map[string]*upload
	// waitingCalls holds the first requests of the uploads for which there is no memory yet, in order.
	waitingCalls []*request.Call
	// queuedStagedBytes is the size of the staged payloads among the queued messages.
	queuedStagedBytes int
	expiryAlarm       *platform.Alarm
}

func (u *upload) matches(sequence uint64, payloadBytes, checksum uint32) bool {
	return u != nil && u.header.Sequence == sequence && u.header.PayloadBytes == payloadBytes && u.header.Checksum == checksum
}

// adoptInputPrefix continues the upload that an earlier owner has started to log.
func (p *ProducerTable) adoptInputPrefix() {
	p.uploadTable = uploadTable{uploads: map[string]*upload{}, expiryAlarm: platform.NewAlarm(p.Env.Clock, p.expireUploads)}
	if prefix := p.Appender.GetInputPrefix(); prefix.Header != nil {
		p.addUpload(prefix.Header, prefix.Data)
		p.Env.LogEvent("upload resumed", "offset", len(prefix.Data))
	}
}

func (p *ProducerTable) addUpload(header *steplogpb.InputRange, data []byte) {
	now := p.Env.Clock.Now()
	p.uploads[header.Producer] = &upload{header: header, data: data, checksum: producerhash.NewChecksum(data), startTime: now, requestTime: now}
	p.expiryAlarm.FireWithin(contendedUploadTimeout)
}

// stageRange answers c with the size of the prefix that the task has, or with that of the payload if it needs none of it.
func (p *ProducerTable) stageRange(c *request.Call, added *steplogpb.InputRange) {
	if last, _ := p.findLastAccepted(added.Producer); added.Sequence <= last.GetSequence() {
		c.Complete(&proxypb.Reply{StagedBytes: added.PayloadBytes})
		return
	}
	if !p.uploads[added.Producer].matches(added.Sequence, added.PayloadBytes, added.Checksum) && !p.startUpload(c, added) {
		return
	}
	staged := p.uploads[added.Producer]
	staged.requestTime = p.Env.Clock.Now()
	if knownBytes := int64(len(staged.data)) - int64(added.Offset); knownBytes >= 0 && knownBytes < int64(len(added.Data)) {
		data := added.Data[knownBytes:]
		data = data[:min(len(data), int(added.PayloadBytes)-len(staged.data))]
		staged.data = append(staged.data, data...)
		_, _ = staged.checksum.Write(data)
		p.Env.ScheduleAdvance()
	}
	c.Complete(&proxypb.Reply{StagedBytes: uint32(len(staged.data))})
}

// startUpload replaces the upload of the producer. If it returns false, it has answered or queued c.
func (p *ProducerTable) startUpload(c *request.Call, first *steplogpb.InputRange) (hasStarted bool) {
	if err := p.checkUploadHeader(first); err != nil {
		c.FailIfOwner(err)
		return false
	}
	if first.Offset > 0 {
		c.Complete(&proxypb.Reply{})
		return false
	}
	delete(p.uploads, first.Producer)
	if len(p.waitingCalls) > 0 || !p.hasStagingSpace(first) {
		p.waitingCalls = append(p.waitingCalls, c)
		p.Env.ScheduleAdvance()
		return false
	}
	header := &steplogpb.InputRange{Producer: first.Producer, Sequence: first.Sequence, PayloadBytes: first.PayloadBytes, Checksum: first.Checksum}
	p.addUpload(header, make([]byte, 0, first.PayloadBytes))
	return true
}

func (p *ProducerTable) checkUploadHeader(header *steplogpb.InputRange) error {
	switch {
	case p.HasUpstream() && !spec.IsPerNode(p.Env.GetStage()) || header.Producer == "":
		return errcode.New(errcode.InvalidArgument, "upload to stage %q with producer %q: expected a stage without inputs and a producer name",
			p.Env.GetStage().Name, header.Producer)
	case p.endError != nil:
		return p.endError
	case header.PayloadBytes > task.MaxMessageBytes:
		return errcode.New(errcode.TooLarge, "payload has %d bytes, limit %d", header.PayloadBytes, task.MaxMessageBytes)
	}
	return p.CheckPayloadSize(int64(header.PayloadBytes))
}

func (p *ProducerTable) hasStagingSpace(header *steplogpb.InputRange) bool {
	stagedBytes := p.queuedStagedBytes
	for producer, other := range p.uploads {
		if producer != header.Producer {
			stagedBytes += int(other.header.PayloadBytes)
		}
	}
	return stagedBytes == 0 || stagedBytes+int(header.PayloadBytes) <= maxStagedBytes
}

// resolveStagedPayload gives a new message of publish the payload that it names. If it returns false, it has answered c.
func (p *ProducerTable) resolveStagedPayload(c *request.Call, publish *proxypb.Publish, message *proxypb.Message) (isResolved bool) {
	staged := p.uploads[publish.Producer]
	if !staged.matches(publish.FirstSequence, message.StagedBytes, message.StagedChecksum) || len(staged.data) < int(message.StagedBytes) {
		c.RequestPayload()
		return false
	}
	if delete(p.uploads, publish.Producer); staged.checksum.Sum32() != message.StagedChecksum {
		c.Fail(errcode.New(errcode.InvalidArgument, "the payload of message %d of producer %q has the checksum %d, expected %d; "+
			"it may have changed during its upload",
			publish.FirstSequence, publish.Producer, staged.checksum.Sum32(), message.StagedChecksum))
		return false
	}
	message.Payload = staged.data
	p.queuedStagedBytes += len(staged.data)
	return true
}

// computeStagedHash returns the Producer.StagedHash of message.
func computeStagedHash(previousHash uint64, message *proxypb.Message) uint64 {
	if message.StagedBytes == 0 {
		return 0
	}
	return producerhash.IdentifyStaged(previousHash, string(message.Key), message.StagedBytes, message.StagedChecksum)
}

func (p *ProducerTable) expireUploads() {
	timeout := uploadTimeout
	if len(p.waitingCalls) > 0 {
		timeout = contendedUploadTimeout
	}
	for producer, staged := range p.uploads {
		if p.Env.Clock.Now()-staged.requestTime >= timeout {
			delete(p.uploads, producer)
		}
	}
	if p.Env.ScheduleAdvance(); len(p.uploads) > 0 {
		p.expiryAlarm.Reset(contendedUploadTimeout / 4)
	}
}

// AdvanceUploads starts the uploads for which there is memory now, and logs what has arrived of one. It follows the steps,
// which thus have priority in the send window, and it adds nothing to a standing queue.
func (p *ProducerTable) AdvanceUploads() {
	if len(p.waitingCalls) > 0 && p.hasStagingSpace(p.waitingCalls[0].Request.GetStageRange()) {
		waiting := p.waitingCalls
		p.waitingCalls = nil
		for _, c := range waiting {
			p.Execute(c)
		}
	}
	logged := p.selectLoggedUpload()
	for logged != nil && len(p.Appender.GetInputPrefix().Data) < len(logged.data) && p.Log.HasCapacity() && !p.Appender.HasQueuedEntries() && !p.Env.Budget.IsBehind() {
		p.Log.AddLoad(int64(p.Appender.ExtendInputPrefix(logged.header, logged.data)))
	}
}

// selectLoggedUpload returns the upload to which the log's input prefix belongs or may belong, or nil.
func (p *ProducerTable) selectLoggedUpload() *upload {
	header := p.Appender.GetInputPrefix().Header
	if header != nil {
		if logged := p.uploads[header.Producer]; logged != nil && logged.header == header {
			return logged
		}
	}
	if p.queuedStagedBytes > 0 {
		return nil
	}
	if p.Appender.DiscardInputPrefix(); len(p.uploads) == 0 || p.Appender.IsLargeInputRepeated() {
		return nil
	}
	uploads := platform.ListSortedValues(p.uploads)
	if index := slices.IndexFunc(uploads, func(u *upload) bool { return u.isLong() && p.MayLogInput(int64(u.header.PayloadBytes)) }); index >= 0 {
		p.Env.Logger.Debug("upload logged", "task", p.Env.ID, "payload_bytes", uploads[index].header.PayloadBytes)
		return uploads[index]
	}
	return nil
}

// HasActiveUpload reports whether a large payload is arriving, or waits for its step.
func (p *ProducerTable) HasActiveUpload() bool {
	for _, staged := range p.uploads {
		if p.Env.Clock.Now()-staged.requestTime < contendedUploadTimeout {
			return true
		}
	}
	return p.queuedStagedBytes > 0
}

// Close stops the table's timer.
func (p *ProducerTable) Close() { p.expiryAlarm.Stop() }
