package query

import (
	"slices"
	"strings"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/taskstatus"
	"furrow.example/furrow/internal/node/status/health"
	"furrow.example/furrow/internal/node/status/query/querypb"
	"furrow.example/furrow/internal/platform"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// maxUrgentReportBytes is about one packet. A larger report must not compete with failovers.
	maxUrgentReportBytes = 1000
	maxReasonBytes       = 2000
)

func (s *Service) sendReport(to string, requestID uint64, request *querypb.Request) {
	usage := s.env.Store.Usage()
	report := &querypb.Report{DiskUsedBytes: usage.LiveBytes, DiskCapacityBytes: usage.CapacityBytes}
	if request.GetWithTime() {
		report.UnixNanoseconds = s.env.Clock.WallTime().UnixNano()
	}
	for _, status := range s.monitor.ListStatuses() {
		switch {
		case request.GetAllTasks(), status.Task.Pipeline() == ident.PipelineID(request.GetPipeline()),
			HasReplicaOn(status.Replicas, request.GetReplicaNodes()),
			request.GetUnhealthyTasks() && (IsWaiting(status.State) || status.IsUnderReplicated || health.NeedsAttention(status.Health)):
			encoded := encodeStatus(status)
			if request.GetWithConsumers() {
				encoded.Consumers = encodeConsumers(status)
			}
			report.Tasks = append(report.Tasks, encoded)
		case request.GetUnhealthyTasks():
			report.HealthyTasks = append(report.HealthyTasks, uint64(status.Task))
			report.HealthyLagsMs = append(report.HealthyLagsMs, status.Health.GetLagMs())
		}
	}
	report.NodeTasks = s.selectNodeTasks(request)
	s.addLatency(request, report)
	if request.LogTask != nil && s.ReadLogs != nil {
		report.Logs = s.ReadLogs(ident.TaskID(request.GetLogTask()), request.GetLogCursor())
		report.Logs.Node = s.env.Self.Name
	}
	if slices.Contains(request.GetReplicaNodes(), s.env.Self.Name) && s.HasNeededArtifact != nil {
		report.HasNeededArtifact = s.HasNeededArtifact()
	}
	for _, name := range request.GetReplicaNodes() {
		if s.IsUp != nil && s.IsUp(name) {
			report.UndrainedNodes = append(report.UndrainedNodes, name)
		}
	}
	if request.GetWithSpools() && s.ListSpools != nil {
		report.Spools = s.ListSpools()
	}
	if check := request.GetStartCheck(); len(check.GetPipeline().GetStages()) > 0 && s.CheckStart != nil {
		if isFinished, traits, err := s.CheckStart(check.GetId(), check.GetPipeline()); err != nil {
			report.StartOutcome = &querypb.StartOutcome{Error: "task error: " + limitReason(err.Error())}
		} else if isFinished {
			report.StartOutcome = &querypb.StartOutcome{IsKeyed: traits.IsKeyed, IsStateful: !traits.IsStateless && !traits.IsKeyed}
		}
	}
	if task := ident.TaskID(request.GetStandbyTask()); request.StandbyTask != nil {
		report.IsWithinLargeMessage = s.IsWithinLargeMessage != nil && s.IsWithinLargeMessage(task)
		report.IsStandbyDownloading = s.IsDownloading != nil && s.IsDownloading(task)
		report.IsStandbyReady, report.HasStandbyLaunchFailed = s.runner.IsStandbyReady(task) && !report.IsStandbyDownloading, s.runner.HasStandbyLaunchFailed(task)
	}
	s.answerSourceFence(request, report)
	envelope := &querypb.Envelope{RequestId: requestID, Body: &querypb.Envelope_Report{Report: report}}
	class := platform.ClassUrgent
	if envelope.SizeVT() > maxUrgentReportBytes {
		class = platform.ClassData
	}
	s.env.Network.Send(to, platform.ServiceQuery, class, envelope)
}

func (s *Service) selectNodeTasks(request *querypb.Request) (selected []*furrowv1.NodeTaskStatus) {
	if s.ListNodeTasks == nil || !request.GetAllTasks() && !request.GetUnhealthyTasks() && request.GetPipeline() == 0 {
		return nil
	}
	for _, status := range s.ListNodeTasks(ident.PipelineID(request.GetPipeline())) {
		status.Reason = limitReason(status.GetReason())
		if status.Health = health.AssessNodeTask(status); !request.GetUnhealthyTasks() || health.NeedsAttention(status.GetHealth()) {
			selected = append(selected, status)
		}
	}
	return selected
}

// IsWaiting reports whether a task in state makes no progress although the user expects it to.
func IsWaiting(state taskstatus.State) bool {
	return state != taskstatus.Running && state != taskstatus.Paused
}

// HasReplicaOn reports whether any of replicas is one of nodes.
func HasReplicaOn(replicas, nodes []string) bool {
	return slices.ContainsFunc(replicas, func(name string) bool { return slices.Contains(nodes, name) })
}

func encodeStatus(status health.TaskStatus) *querypb.TaskStatus {
	return &querypb.TaskStatus{
		Task:   uint64(status.Task),
		Epoch:  status.Epoch,
		State:  string(status.State),
		Cause:  status.Cause,
		Reason: limitReason(status.Reason),
		Health: &furrowv1.Health{
			State: status.Health.GetState(), Cause: limitReason(status.Health.GetCause()), Remedy: status.Health.GetRemedy(), LagMs: status.Health.LagMs,
		},
		DetectionMs:       uint64(status.DetectionTime.Milliseconds()),
		Replicas:          status.Replicas,
		IsUnderReplicated: status.IsUnderReplicated,
		InputCount:        status.InputCount,
		OutputCount:       status.OutputCount,
		BacklogCount:      status.BacklogCount,
		TimerCount:        new(status.TimerCount),
		Watermark:         status.Watermark,
		ExpiredCount:      status.ExpiredCount,
		RetainedBytes:     status.RetainedBytes,
		HasCounts:         status.HasCounts,
		RecoveryMs:        uint64(status.RecoveryTime.Milliseconds()),
		StatelessRevision: status.StatelessRevision,
		KeyedRevision:     status.KeyedRevision,
		StatefulRevision:  status.StatefulRevision,
	}
}

// limitReason makes reason short and valid UTF-8. It can quote a handler's error, which may be any bytes.
func limitReason(reason string) string {
	return strings.ToValidUTF8(reason[:min(len(reason), maxReasonBytes)], "\uFFFD")
}

func encodeConsumers(status health.TaskStatus) (consumers []*furrowv1.Consumer) {
	for index, consumer := range status.Consumers {
		consumers = append(consumers, &furrowv1.Consumer{
			Name: consumer.Name, DeadLetters: consumer.IsDeadLetters, UnacknowledgedCount: consumer.UnacknowledgedCount,
			MissedCount: consumer.MissedCount, LagMs: uint64(status.ConsumerLags[index].Milliseconds()),
		})
	}
	return consumers
}
