package radioquic

import (
	"net/http"
	"slices"

	"furrow.example/furrow/internal/model/ident"
)

// A client has one connection to a node for each priority that it uses, so that each has its own congestion control and
// flow control. The requests of a connection name its priority in the header of RFC 9218.
const priorityHeader = "Priority"

var priorityValues = [ident.PriorityCount]string{ident.PriorityRealtime: "u=1, i", ident.PriorityBulk: "u=5, i"}

// SetPriority makes an HTTP3Transport send the request with header, and its server the response, at priority.
func SetPriority(header http.Header, priority ident.Priority) {
	if priority != ident.PriorityNormal {
		header.Set(priorityHeader, priorityValues[priority])
	}
}

func getPriority(header http.Header) ident.Priority {
	return ident.Priority(max(0, slices.Index(priorityValues[:], header.Get(priorityHeader))))
}

// setPriority applies to all that c sends. It has no effect once c has another priority than the normal one.
func (c *Conn) setPriority(priority ident.Priority) {
	c.controller.mutex.Lock()
	defer c.controller.mutex.Unlock()
	if c.controller.isClosed || c.controller.priority != ident.PriorityNormal {
		return
	}
	if c.controller.priority = priority; priority == ident.PriorityRealtime {
		c.endpoint.realtimeCount++
	}
}

// isBackground reports whether the connection leaves a part of the endpoint's window to the others.
func (c *controller) isBackground() bool {
	return c.priority == ident.PriorityBulk || c.priority == ident.PriorityNormal && *c.realtimeCount > 0
}
