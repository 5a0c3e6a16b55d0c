// Package proxy delivers the committed outputs of tasks to their consumers, exactly once and in order, wherever
// either side runs.
//
// The consumer holds all state that matters. Its Subscription names the last message that it has, and is sent again
// whenever the producing task moves or a message is lost. The producer's Outbox serves it from the task's log, within
// the credit that the consumer grants, and trims the log behind what all consumers have released. An Inbox combines
// the subscriptions of one task. An idle edge causes no message and has no timer.
package proxy

import (
	"errors"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/backoff"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/ident/identpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/node/dataplane/steplog"
	"furrow.example/furrow/internal/platform"
)

// Control is the part of the control plane that a Proxy uses.
type Control interface {
	State() *controlstate.State
	Watch(listener func(controlstate.Change))
	IsConnected() bool
}

// Config connects a Proxy to the component that uses it.
type Config struct {
	Control  Control
	Replicas steplog.Replicas
	// Service is the service whose messages the Proxy receives.
	Service platform.Service
	// OnMessage receives the messages that are not meant for a Subscription.
	OnMessage func(from ident.Member, envelope *proxypb.Envelope)
	// OnMove, if not nil, runs when a task's Location may have changed.
	OnMove func(task ident.TaskID)
	// ListAddressedTasks, if not nil, returns the tasks whose Location is needed without a Subscription.
	ListAddressedTasks func() []ident.TaskID
}

// Proxy locates tasks, and keeps subscriptions attached to their current owners.
type Proxy struct {
	env    platform.Env
	config Config

	announced     map[ident.TaskID]announcement
	subscriptions map[ident.TaskID][]*Subscription
	lookupCount   int
}

// New returns a Proxy that handles the messages of config.Service.
func New(env platform.Env, config Config) *Proxy {
	p := &Proxy{
		env:           env,
		config:        config,
		announced:     map[ident.TaskID]announcement{},
		subscriptions: map[ident.TaskID][]*Subscription{},
	}
	platform.HandleMessages(env, config.Service, p.handleMessage)
	config.Control.Watch(p.handleChange)
	env.Clock.AfterFunc(lookupInterval, p.sendLookups)
	return p
}

// SendToOwner addresses envelope to task at location, and sends it unless the task is unplaced.
func (p *Proxy) SendToOwner(task ident.TaskID, location Location, class platform.Class, envelope *proxypb.Envelope) {
	if location.Node == "" {
		return
	}
	var flow ident.Flow
	if envelope.GetRequest() != nil { // Only requests have payloads.
		flow = p.config.Control.State().GetFlow(task)
	}
	envelope.Task, envelope.Epoch = uint64(task), location.Epoch
	p.env.Network.SendOnFlow(location.Node, platform.ServiceDelivery, class, flow, envelope)
}

func (p *Proxy) handleMessage(from ident.Member, envelope *proxypb.Envelope) {
	task := ident.TaskID(envelope.Task)
	switch body := envelope.Body.(type) {
	case *proxypb.Envelope_Location:
		p.handleAnnouncement(task, envelope.Epoch, body.Location)
	case *proxypb.Envelope_Delivery:
		if body.Delivery.GetForwarding().GetSubscriber() != "" {
			p.forwardDelivery(envelope)
			return
		}
		for _, subscription := range p.subscriptions[task] {
			if subscription.id == body.Delivery.Subscription {
				subscription.handleDelivery(body.Delivery)
				return
			}
		}
		p.sendUnsubscribe(task, Location{Node: from.Name, Epoch: envelope.Epoch}, body.Delivery.Subscription)
	default:
		p.config.OnMessage(from, envelope)
	}
}

func (p *Proxy) handleChange(change controlstate.Change) {
	p.expireAnnouncements(change)
	// Owners drop the subscriptions of a silent node that was declared failed. Its next join changes its record.
	if slices.Contains(change.Nodes, p.env.Self.Name) {
		for _, task := range slices.Sorted(maps.Keys(p.subscriptions)) {
			for _, subscription := range p.subscriptions[task] {
				subscription.resubscribe()
			}
		}
	}
}

func (p *Proxy) followTask(task ident.TaskID) {
	_, exists := p.config.Control.State().Task(task)
	for _, subscription := range slices.Clone(p.subscriptions[task]) {
		switch {
		case subscription.isClosed:
		case !exists:
			subscription.config.Receive(Batch{Err: NewNotFoundError(task)})
		case subscription.location != p.Locate(task):
			subscription.resubscribe()
		}
	}
	if p.config.OnMove != nil {
		p.config.OnMove(task)
	}
}

func (p *Proxy) sendUnsubscribe(task ident.TaskID, location Location, subscription uint64) {
	body := &proxypb.Envelope_Unsubscribe{Unsubscribe: &proxypb.Unsubscribe{Subscription: subscription}}
	p.SendToOwner(task, location, platform.ClassData, &proxypb.Envelope{Body: body})
}

// SelectService returns the service on which the subscribers of edge receive messages.
func SelectService(edge steplog.Edge) platform.Service {
	if edge.IsClientEdge() {
		return platform.ServiceGateway
	}
	return platform.ServiceDelivery
}

// BackOff doubles timeout for each of retryCount earlier retries, up to eight times its value.
func BackOff(timeout time.Duration, retryCount int) time.Duration {
	return backoff.ComputeDelay(timeout, 8*timeout, retryCount)
}

// IsRetransmitting reports whether messages of class wait for the named node to acknowledge anything. A probe would only
// queue behind them.
func IsRetransmitting(network platform.Network, name string, class platform.Class) bool {
	delivery := network.MeasureDelivery(name)
	return delivery.IsHolding(class) && delivery.Silence > 2*network.RoundTripTime(name)
}

// NewNotFoundError returns the error for a task that the control state does not hold.
func NewNotFoundError(task ident.TaskID) error {
	return errcode.New(errcode.NotFound, "task %s does not exist, or its pipeline was deleted", task)
}

// EncodeError returns the wire form of err, which is nil for nil.
func EncodeError(err error) *identpb.Error {
	if err == nil {
		return nil
	}
	if coded, ok := errors.AsType[*errcode.Error](err); ok {
		return &identpb.Error{Code: string(coded.Code), Message: coded.Message}
	}
	return &identpb.Error{Code: string(errcode.Unavailable), Message: err.Error()}
}

// DecodeError is the inverse of EncodeError.
func DecodeError(encoded *identpb.Error) error {
	if encoded == nil {
		return nil
	}
	return &errcode.Error{Code: errcode.Code(encoded.Code), Message: encoded.Message}
}
