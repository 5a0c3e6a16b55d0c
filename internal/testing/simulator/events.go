package simulator

import (
	"context"
	"log/slog"
	"os"
)

// eventHooks holds the listeners for the log events of all nodes.
type eventHooks struct {
	listeners []func(host string, record slog.Record)
	logger    *slog.Logger
}

func (c *Cluster) installEventHooks(isPrinted bool) {
	output := slog.DiscardHandler
	if isPrinted {
		output = c.World.NewTextLogHandler(os.Stdout)
	}
	c.events = &eventHooks{logger: slog.New(output)}
	c.World.SetLogHandler(eventHandler{Handler: output, hooks: c.events})
}

// OnEvent adds a listener for the events that nodes log, such as "log fenced", so that a fault can hit a protocol
// step. The listener runs inside the node: it must stop or start hosts through World.After.
func (c *Cluster) OnEvent(listener func(host, message string)) {
	c.OnRecord(func(host string, record slog.Record) { listener(host, record.Message) })
}

// OnRecord is OnEvent for a listener that needs the attributes of the events.
func (c *Cluster) OnRecord(listener func(host string, record slog.Record)) {
	c.events.listeners = append(c.events.listeners, listener)
}

type eventHandler struct {
	slog.Handler
	hooks *eventHooks
	host  string
}

func (eventHandler) Enabled(context.Context, slog.Level) bool { return true }

func (h eventHandler) Handle(ctx context.Context, record slog.Record) error {
	for _, listener := range h.hooks.listeners {
		listener(h.host, record)
	}
	return h.Handler.Handle(ctx, record)
}

func (h eventHandler) WithAttrs(attributes []slog.Attr) slog.Handler {
	for _, attribute := range attributes {
		if attribute.Key == "host" {
			h.host = attribute.Value.String()
		}
	}
	h.Handler = h.Handler.WithAttrs(attributes)
	return h
}
