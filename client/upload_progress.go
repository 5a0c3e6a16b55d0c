package client

import (
	"io"
	"sync/atomic"
	"time"
)

const (
	// minSlowBatchTime keeps new input from counting as progress on a fast link, where only an acknowledgement does.
	minSlowBatchTime = time.Second
	// replicationTimeFactor is the time allowed for a replication, in multiples of the upload's. The batch crosses a link up to
	// three more times, and again if the congestion moves its task.
	replicationTimeFactor = 8
	// minUploadReadBytes is the first part of a batch in which a stream's progress is measured.
	minUploadReadBytes = 2 << 10
)

// batchUpload is the progress of one batch on one stream.
type batchUpload struct {
	partition *partitionProducer
	startTime time.Time
	// offset is that of the batch's first pendingMessage.
	offset int64
	// hasSmallReads measures the progress more often, in case many streams start at once on a slow link.
	hasSmallReads bool
	sentBytes     atomic.Int64
}

// uploadBody is the request body of a stream. The transport reads it no faster than it can send.
type uploadBody struct {
	io.ReadCloser
	exchange *exchange
}

func (b uploadBody) Read(buffer []byte) (int, error) {
	if upload := b.exchange.batchUpload.Load(); upload != nil && upload.hasSmallReads {
		buffer = buffer[:min(len(buffer), max(minUploadReadBytes, int(upload.sentBytes.Load())))]
	}
	count, err := b.ReadCloser.Read(buffer)
	if upload := b.exchange.batchUpload.Load(); upload != nil && count > 0 {
		upload.recordSentBytes(count)
	}
	return count, err
}

// recordSentBytes ignores what an earlier stream has sent, because a task that refuses a batch gets it again without limit.
func (u *batchUpload) recordSentBytes(count int) {
	endOffset, elapsed := u.offset+u.sentBytes.Add(int64(count)), time.Since(u.startTime)
	if elapsed < minSlowBatchTime {
		return
	}
	p := u.partition.producer
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if endOffset > u.partition.slowUploadOffset {
		u.partition.slowUploadOffset = endOffset
		if endTime := time.Now().Add(replicationTimeFactor * elapsed); endTime.After(p.transferEndTime) {
			p.transferEndTime = endTime
		}
	}
}

// EstimateTransferEndTime returns when the slow uploads so far should be replicated, at the rate that they had. Until then,
// acknowledgements can be missing without a fault. It returns the zero Time if no batch has taken a second to send.
func (p *Producer) EstimateTransferEndTime() time.Time {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.transferEndTime
}
