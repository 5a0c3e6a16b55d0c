// Package ingress accepts the messages that clients publish to a task, exactly once and in the order of each producer.
package ingress

import (
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/request"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/node/dataplane/steplog/steplogpb"
	"furrow.example/furrow/internal/node/dataplane/taskenv"
)

// Log is the part of replog.Log that paces the input prefix.
type Log interface {
	HasCapacity() bool
	AddLoad(byteCount int64)
}

// Config connects a ProducerTable to its task.
type Config struct {
	Env      *taskenv.Env
	Appender *steplog.Appender
	// HasUpstream reports whether the task reads other tasks, and so accepts no published message.
	HasUpstream func() bool
	// CheckSpace returns an error if a disk is too full for the records that opening producer appends.
	CheckSpace     func(producer string) error
	ReportDataLoss func(error)
	Log            Log
	// CheckPayloadSize returns an error if a message of that size could never be processed on the disks of the log.
	CheckPayloadSize func(payloadBytes int64) error
	// MayLogInput reports whether the step of such a message will log its payload, and the disks have ample space for that.
	MayLogInput func(payloadBytes int64) bool
}

// ProducerTable answers the requests of producers, and holds the messages that a task has accepted and not yet logged. It
// accepts each producer's messages once and in order, and acknowledges a message or its duplicate when the original's step
// has committed.
type ProducerTable struct {
	Config
	uploadTable
	messages []*queuedMessage
	// takenCount is the number of messages that the running instance has been given.
	takenCount int
	// newest holds the last queued message of each producer that has one.
	newest map[string]*queuedMessage
	// endError is nil until End.
	endError error
}

// NewProducerTable returns a table without queued messages. The positions of the producers are those in the log.
func NewProducerTable(config Config) *ProducerTable {
	p := &ProducerTable{Config: config, newest: map[string]*queuedMessage{}}
	p.adoptInputPrefix()
	return p
}

// Execute answers c, now or later, and reports false if it is no request about producers.
func (p *ProducerTable) Execute(c *request.Call) bool {
	switch operation := c.Request.Operation.(type) {
	case *proxypb.Request_Publish:
		p.acceptPublish(c, operation.Publish)
	case *proxypb.Request_StageRange:
		p.stageRange(c, operation.StageRange)
	case *proxypb.Request_GetProducer:
		p.getProducer(c, operation.GetProducer)
	case *proxypb.Request_ClaimProducer:
		p.claimProducer(c, operation.ClaimProducer)
	case *proxypb.Request_ForgetProducer:
		p.forgetQueued(operation.ForgetProducer)
		p.Appender.Append(&steplogpb.Record{ForgottenProducer: operation.ForgetProducer})
		c.CompleteAfterCommit()
	case *proxypb.Request_ListProducersAfter:
		p.listProducers(c, operation.ListProducersAfter)
	case *proxypb.Request_DeleteProducers:
		p.deleteProducers(c, operation.DeleteProducers.GetNames())
	default:
		return false
	}
	return true
}
