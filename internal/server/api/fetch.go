package api

import (
	"cmp"
	"context"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"connectrpc.com/connect"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/controlplane/detector"
	"furrow.example/furrow/internal/node/dataplane/gateway"
	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	defaultFetchCount = 100
	maxFetchBytes     = 4 << 20
	// readAheadBytesPerResult sizes the first credit of the partitions. They get more as their results are taken.
	readAheadBytesPerResult = 4 << 10
	maxFetchWait            = time.Minute
	// partitionTimeout is how long an unavailable partition delays the results of the others.
	partitionTimeout = 2 * time.Second
	// livePartitionTimeout replaces it for a partition with a live owner, while the response needs it. It counts from the
	// latest progress of any partition.
	livePartitionTimeout = 3 * partitionTimeout
)

// fetchedPartition is one partition's part of a Fetch.
type fetchedPartition struct {
	queue        *resultQueue
	cursor       *furrowv1.Cursor
	idPrefix     string
	stageIndex   int
	hasLiveOwner bool
	taken        *fetchShare
	// isResumed means that the partition may send the results that were waiting.
	isResumed bool
}

// fetchShare is a part of the limits of a response.
type fetchShare struct{ count, bytes int }

// isAwaited reports whether the partition's first delivery is still expected.
func (p fetchedPartition) isAwaited() bool {
	return p.hasLiveOwner && (p.isResumed || !p.queue.isRegistered()) && p.queue.isEmpty() && !p.queue.hasCaughtUp()
}

// fetch assembles the response of a Fetch.
type fetch struct {
	partitions     []fetchedPartition
	response       *furrowv1.FetchResponse
	remainingCount int
	remainingBytes int
	startTime      time.Time
	// progressCount counts the open cursors and the first deliveries. It last grew at progressOffset after startTime.
	progressCount  int
	progressOffset time.Duration
}

func (s *server) Fetch(
	ctx context.Context, request *connect.Request[furrowv1.FetchRequest],
) (*connect.Response[furrowv1.FetchResponse], error) {
	consumer, wait := request.Msg.GetConsumer(), time.Duration(request.Msg.GetWaitMs())*time.Millisecond
	if err := authorizeConsumer(ctx, consumer); err != nil {
		return nil, err
	}
	if wait > maxFetchWait {
		return nil, errcode.New(errcode.InvalidArgument, "wait_ms %d exceeds the limit of %d", wait.Milliseconds(), maxFetchWait.Milliseconds())
	}
	pipeline, err := s.findBoundPipeline(ctx, request.Msg.GetPipeline(), request.Msg.GetPipelineId())
	if err != nil {
		return nil, err
	}
	tasks, err := listOutputTasks(pipeline, request.Msg.GetStage(), request.Msg.GetDeadLetters())
	if err != nil {
		return nil, err
	}
	if err := s.checkFetchedCursors(ctx, pipeline, request.Msg); err != nil {
		return nil, err
	}
	hasLiveOwner, err := s.findLiveOwners(ctx, tasks)
	if err != nil {
		return nil, err
	}
	// The first partitions get what does not divide equally, which is everything if max_count is 1.
	rand.Shuffle(len(tasks), func(a, b int) { tasks[a], tasks[b] = tasks[b], tasks[a] })
	if err := s.checkKnownCursor(ctx, request.Msg, tasks, hasLiveOwner); err != nil {
		return nil, err
	}

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	changed := newSignal()
	f := &fetch{
		response:       &furrowv1.FetchResponse{CursorIndexes: map[string]uint64{}, MissedCounts: map[string]uint64{}},
		remainingCount: int(min(cmp.Or(request.Msg.GetMaxCount(), defaultFetchCount), maxRequestMessageCount)),
		remainingBytes: maxFetchBytes,
		startTime:      time.Now(),
	}
	windowBytes := max(1, min(f.remainingCount*readAheadBytesPerResult, maxFetchBytes)/max(1, len(tasks)))
	output, scope := selectOutput(request.Msg.GetDeadLetters()), wire.SelectScope(request.Msg.GetStage())
	ranges := gateway.RangeOptions{AcceptsRanges: request.Msg.GetAcceptsRanges(), MaxWholeBytes: maxFetchBytes}
	for _, task := range tasks {
		idPrefix := gateway.FormatResultIDPrefix(task, output)
		history := gateway.ConsumerHistory{CursorIndex: request.Msg.GetCursorIndexes()[idPrefix]}
		queue := s.subscribe(task, output, consumer, scope, history, nil, windowBytes, f.remainingCount, true, changed, fail, ranges)
		context.AfterFunc(ctx, queue.suspendSubscription)
		cursor := &furrowv1.Cursor{Stage: getStageName(pipeline, task), Partition: uint32(task.Partition())}
		f.partitions = append(f.partitions, fetchedPartition{queue, cursor, idPrefix, task.StageIndex(), hasLiveOwner[task], &fetchShare{}, false})
	}
	err = f.waitForResults(ctx, changed, wait)
	if err == nil && len(request.Msg.GetCursorIndexes()) == 0 { // Otherwise an earlier request has registered the consumer, and new tasks inherit it.
		err = f.waitForRegistration(ctx, changed, consumer)
	}
	for _, partition := range f.partitions {
		count, noticeIndex := partition.queue.takeMissedCount()
		if count > 0 {
			f.response.MissedCount, f.response.MissedCounts[partition.idPrefix] = f.response.MissedCount+count, count
		}
		partition.cursor.CursorIndex = max(partition.queue.getCursorIndex(), noticeIndex)
		f.response.CursorIndexes[partition.idPrefix] = partition.cursor.GetCursorIndex()
	}
	return buildResponse(f.response, cmp.Or(err, s.checkFetchedRevision(ctx, request.Msg, f, pipeline)))
}

// checkKnownCursor keeps a deleted consumer from subscribing to the tasks that an update has added since its last request.
func (s *server) checkKnownCursor(ctx context.Context, request *furrowv1.FetchRequest, tasks []ident.TaskID, hasLiveOwner map[ident.TaskID]bool) error {
	output := selectOutput(request.GetDeadLetters())
	getCursorIndex := func(task ident.TaskID) uint64 {
		return request.GetCursorIndexes()[gateway.FormatResultIDPrefix(task, output)]
	}
	knownIndex := slices.IndexFunc(tasks, func(task ident.TaskID) bool { return hasLiveOwner[task] && getCursorIndex(task) != 0 })
	if knownIndex < 0 || !slices.ContainsFunc(tasks, func(task ident.TaskID) bool { return getCursorIndex(task) == 0 }) {
		return nil
	}
	return s.checkCursor(ctx, tasks[knownIndex], output, request.GetConsumer(), getCursorIndex(tasks[knownIndex]))
}

// checkFetchedRevision keeps a fetch from succeeding if its tasks were deleted or replaced before it has registered the consumer.
func (s *server) checkFetchedRevision(ctx context.Context, request *furrowv1.FetchRequest, f *fetch, fetched *controlstate.Pipeline) error {
	if !slices.ContainsFunc(f.partitions, func(p fetchedPartition) bool { return p.queue.isTaskDeleted() }) {
		return nil
	}
	current, err := s.findPipelineByID(ctx, fetched.ID)
	if err == nil && current.Revision != fetched.Revision {
		return errcode.New(errcode.Unavailable, "the node had revision %d of pipeline %q at the start of the request, and now has %d",
			fetched.Revision, fetched.Spec.GetName(), current.Revision)
	}
	if err == nil {
		_, err = listOutputTasks(current, request.GetStage(), request.GetDeadLetters())
	}
	return err
}

// waitForRegistration is checkRegistration after the partitions have had time to answer, if all have a live owner.
func (f *fetch) waitForRegistration(ctx context.Context, changed signal, consumer string) error {
	isUnavailable := func(p fetchedPartition) bool { return !p.hasLiveOwner && !p.queue.isRegistered() }
	for {
		err := f.checkRegistration(consumer)
		if err == nil || slices.ContainsFunc(f.partitions, isUnavailable) {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return context.Cause(ctx)
		case <-time.After(livePartitionTimeout - time.Since(f.updateProgressTime())):
			return err
		}
	}
}

// updateProgressTime returns when a call last found that a partition had opened its cursor or made its first delivery.
func (f *fetch) updateProgressTime() time.Time {
	count := 0
	for _, p := range f.partitions {
		count += p.queue.countProgress()
	}
	if count > f.progressCount {
		f.progressCount, f.progressOffset = count, time.Since(f.startTime)
	}
	return f.startTime.Add(f.progressOffset)
}

// checkRegistration keeps a new consumer from succeeding before all partitions retain results for it. One that has
// acknowledged a result continues to read the available partitions.
func (f *fetch) checkRegistration(consumer string) error {
	index := slices.IndexFunc(f.partitions, func(p fetchedPartition) bool { return !p.queue.isRegistered() })
	if index < 0 || slices.ContainsFunc(f.partitions, func(p fetchedPartition) bool { return p.queue.hasEarlierAcknowledgement() }) {
		return nil
	}
	cursor := f.partitions[index].cursor
	return errcode.New(errcode.Unavailable, "partition %d of stage %q has not confirmed that it retains results for consumer %q",
		cursor.GetPartition(), cursor.GetStage(), consumer)
}

func (s *server) findLiveOwners(ctx context.Context, tasks []ident.TaskID) (hasLiveOwner map[ident.TaskID]bool, _ error) {
	return readState(ctx, s, func(state *controlstate.State) (map[ident.TaskID]bool, error) {
		isLive := map[ident.TaskID]bool{}
		for _, id := range tasks {
			task, found := state.Task(id)
			isLive[id] = found && state.IsLive(task.Owner) && s.node.Detector.Health(task.Owner.Name) != detector.Failed
		}
		return isLive, nil
	})
}

// waitForResults returns when the response is full, or holds all committed results. It waits for wait if there are none,
// and without limit while its only result is arriving.
func (f *fetch) waitForResults(ctx context.Context, changed signal, wait time.Duration) error {
	defer time.AfterFunc(cursorOpenTimeout, changed.notify).Stop()
	var extension time.Duration
	f.waitForPartitions(ctx, changed)
	for {
		f.takeResults()
		f.resumePartitions()
		progressTime := f.updateProgressTime()
		hasCaughtUp := !slices.ContainsFunc(f.listServedPartitions(), func(p fetchedPartition) bool { return !p.queue.hasCaughtUp() })
		timeout := time.Duration(0)
		if len(f.response.GetResults()) == 0 {
			timeout = wait
		}
		// An older task group reports that it has caught up before it reports its end.
		isHeldBack := len(f.response.GetResults()) == 0 && slices.ContainsFunc(f.partitions, func(p fetchedPartition) bool { return !p.queue.hasCaughtUp() })
		if !hasCaughtUp && !f.isFull() || isHeldBack {
			timeout = max(timeout, partitionTimeout)
			if len(f.response.GetResults()) == 0 {
				timeout += extension
			}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		select {
		case <-changed:
		case <-ctx.Done():
		case <-time.After(timeout - time.Since(f.startTime)):
			if hasCaughtUp || len(f.response.GetResults()) > 0 {
				return nil
			}
			if !slices.ContainsFunc(f.partitions, func(p fetchedPartition) bool { return p.mayStillDeliver(progressTime) }) {
				return errcode.New(errcode.Unavailable, "some partitions did not answer within %v, and the others have no results", timeout)
			}
			extension += partitionTimeout
		}
	}
}

func (p fetchedPartition) mayStillDeliver(progressTime time.Time) bool {
	return p.queue.isReceivingFirstResult(partitionTimeout) || p.hasLiveOwner && !p.queue.hasCaughtUp() && time.Since(progressTime) < livePartitionTimeout
}

// waitForPartitions keeps the partitions that answer first from filling every response of a lagging consumer.
func (f *fetch) waitForPartitions(ctx context.Context, changed signal) {
	ctx, cancel := context.WithTimeout(ctx, partitionTimeout)
	defer cancel()
	for f.resumePartitions(); ctx.Err() == nil && slices.ContainsFunc(f.partitions, fetchedPartition.isAwaited); f.resumePartitions() {
		select {
		case <-changed:
		case <-ctx.Done():
		}
	}
}

func (f *fetch) isFull() bool { return f.remainingCount <= 0 || f.remainingBytes <= 0 }

// takeResults divides the remaining count and bytes equally among the partitions that have results.
func (f *fetch) takeResults() {
	for !f.isFull() {
		quota := f.computeQuota()
		ready := f.listReadyPartitions(quota)
		if len(ready) == 0 {
			return
		}
		shareCount, shareBytes := max(1, f.remainingCount/len(ready)), max(1, f.remainingBytes/len(ready))
		for _, partition := range ready {
			results, size := partition.queue.takeResults(
				min(shareCount, f.remainingCount, quota.count-partition.taken.count), min(shareBytes, f.remainingBytes, quota.bytes-partition.taken.bytes))
			*partition.taken = fetchShare{partition.taken.count + len(results), partition.taken.bytes + size}
			f.remainingCount, f.remainingBytes = f.remainingCount-len(results), f.remainingBytes-size
			f.addResults(partition.cursor, results)
		}
	}
}

// computeQuota returns the equal share of each partition that is still delivering, so that the fastest takes no more.
func (f *fetch) computeQuota() fetchShare {
	total, activeCount := fetchShare{f.remainingCount, f.remainingBytes}, 0
	for _, p := range f.listServedPartitions() {
		if !p.queue.isEmpty() || p.taken.count > 0 && !p.queue.hasCaughtUp() {
			total, activeCount = fetchShare{total.count + p.taken.count, total.bytes + p.taken.bytes}, activeCount+1
		}
	}
	activeCount = max(1, activeCount)
	quota := fetchShare{(total.count + activeCount - 1) / activeCount, (total.bytes + activeCount - 1) / activeCount}
	isOwed := func(p fetchedPartition) bool {
		return p.taken.count > 0 && !p.queue.hasCaughtUp() && !p.hasReached(quota)
	}
	if len(f.response.GetResults()) > 0 && !slices.ContainsFunc(f.partitions, isOwed) {
		return fetchShare{math.MaxInt, math.MaxInt} // Results of unequal sizes leave a part of both limits.
	}
	return quota
}

func (p fetchedPartition) hasReached(quota fetchShare) bool {
	return p.taken.count >= quota.count || p.taken.bytes >= quota.bytes
}

func (f *fetch) listReadyPartitions(quota fetchShare) []fetchedPartition {
	return slices.DeleteFunc(f.listServedPartitions(), func(p fetchedPartition) bool { return p.queue.isEmpty() || p.hasReached(quota) })
}

// listServedPartitions keeps each key's results in order across a rescale: of each stage, it returns only partitions of
// the oldest task group that has unacknowledged results, or may yet have some. Within a response, a stage and a partition
// therefore name one cursor.
func (f *fetch) listServedPartitions() []fetchedPartition {
	oldestIndexes := map[string]int{}
	for _, p := range f.partitions {
		isUnfinished := !p.queue.hasEnded() || p.cursor.GetSequence() > 0
		if oldest, found := oldestIndexes[p.cursor.GetStage()]; isUnfinished && (!found || p.stageIndex < oldest) {
			oldestIndexes[p.cursor.GetStage()] = p.stageIndex
		}
	}
	return slices.DeleteFunc(slices.Clone(f.partitions), func(p fetchedPartition) bool {
		return p.stageIndex > oldestIndexes[p.cursor.GetStage()]
	})
}

func (f *fetch) addResults(cursor *furrowv1.Cursor, results []*furrowv1.Result) {
	for _, result := range results {
		if cursor.GetSequence() == 0 {
			f.response.Cursors = append(f.response.Cursors, cursor)
		}
		cursor.Sequence, cursor.ResultId, cursor.ReceivedEpoch = result.GetSequence(), result.GetId(), result.GetEpoch()
		result.Stage, result.Partition = cursor.GetStage(), cursor.GetPartition()
	}
	f.response.Results = append(f.response.Results, results...)
}
