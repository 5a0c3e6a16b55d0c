package spool

import (
	"fmt"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/platform"
)

const (
	minRetryDelay = 100 * time.Millisecond
	maxRetryDelay = 2 * time.Second
	stallTimeout  = 3 * time.Second
)

// uploader runs one session at a time, and starts another after each error.
type uploader struct {
	spool *spool
	// alarm starts a session, or continues the current one in an event of its own.
	alarm   *platform.Alarm
	session *session
	// stallAlarm fires stallTimeout after the last group was sent.
	stallAlarm *platform.Alarm

	// durableBatchEnd follows the batches that may be sent: a task must never have one that a power loss can remove.
	durableBatchEnd uint64
	// firstUnsentBatch follows every batch that this or an earlier run of the node may have sent.
	firstUnsentBatch uint64
	// firstDiscardableBatch is the same for a disk that was not rolled back.
	firstDiscardableBatch uint64

	retryDelay   time.Duration
	lastError    error
	isConfirming bool
}

func newUploader(uploaded *spool) *uploader {
	u := &uploader{spool: uploaded}
	u.alarm = platform.NewAlarm(uploaded.env.Clock, u.advanceUpload)
	u.stallAlarm = platform.NewAlarm(uploaded.env.Clock, u.recordStall)
	return u
}

// syncBatches uploads the batches that were written so far, once they are durable. That must not precede the answer
// to their client, whose retry a faulty disk would take for new messages.
func (u *uploader) syncBatches() {
	end := u.spool.nextBatch
	u.spool.commitBatches(func() {
		u.durableBatchEnd = end
		u.spool.scheduleProgress()
		if !u.alarm.IsPending() {
			u.alarm.Reset(0)
		}
	})
}

// retryNow follows a change of the control state or an operator's command.
func (u *uploader) retryNow() {
	u.alarm.FireWithin(0)
	u.spool.scheduleProgress()
}

func (u *uploader) stop() {
	u.alarm.Stop()
	if u.session != nil {
		u.session.cancelRequests()
		u.session = nil
	}
}

func (u *uploader) retryAfter(err error) {
	u.stop()
	u.recordStall()
	u.lastError, u.retryDelay = err, backoff.DoubleDelay(u.retryDelay, minRetryDelay, maxRetryDelay)
	u.alarm.Reset(backoff.AddJitter(u.retryDelay, u.spool.env.Random.Int64N))
}

// recordStall lets a later run know which batches a stalled upload has not sent.
func (u *uploader) recordStall() {
	isStalled := u.session == nil || len(u.session.groups) > 0
	if state := u.spool.state; isStalled && u.isActive() && state.FirstDiscardableBatch == nil {
		state.FirstDiscardableBatch = new(u.firstDiscardableBatch)
		u.spool.writeState()
		u.spool.env.Store.Sync(func() {})
	}
}

func (u *uploader) isActive() bool {
	s := u.spool
	return s.spools[s.id] == s && s.state.HoldCause == ""
}

func (u *uploader) advanceUpload() {
	s := u.spool
	if !u.isActive() {
		return
	}
	if s.state.IsClosed && len(s.batches) == 0 {
		s.remove()
		return
	}
	if !s.hasJoined && !s.control.IsMember() { // The view may be arbitrarily old.
		return
	}
	pipeline, found := s.control.State().Pipeline(ident.PipelineID(s.state.Target.PipelineId))
	if !found {
		u.confirmDeletion()
		return
	}
	switch tasks := listSourceTasks(pipeline, s.state.Target.Stage); {
	case len(tasks) == 0:
		u.abandonTarget(fmt.Sprintf("pipeline %q no longer has the source stage %q", s.state.Target.Pipeline, s.state.Target.Stage))
	case s.isPerNodeInput():
		u.stop()
	case u.session != nil && u.session.tasks[0] == tasks[0]:
		u.session.advance()
	case len(s.batches) > 0 || s.state.FirstTask != 0: // An idle spool compares too, which finds a rollback.
		u.stop()
		u.session = startSession(u, tasks)
	}
}

func (u *uploader) confirmDeletion() {
	if u.isConfirming {
		return
	}
	target := u.spool.state.Target
	u.isConfirming = true
	u.spool.control.ConfirmDeleted(ident.PipelineID(target.PipelineId), func(isDeleted bool) {
		u.isConfirming = false
		if u.isActive() && isDeleted {
			u.abandonTarget(fmt.Sprintf("pipeline %q was deleted before it had acknowledged these messages", target.Pipeline))
		} else if u.isActive() {
			u.retryAfter(errcode.New(errcode.Unavailable, "this node does not know pipeline %q, and no quorum confirms its deletion", target.Pipeline))
		}
	})
}

func (u *uploader) abandonTarget(cause string) {
	if !u.spool.state.IsClosed {
		u.spool.retireProducers()
	}
	if len(u.spool.batches) == 0 {
		u.spool.remove()
	} else {
		u.spool.hold(cause)
	}
}
