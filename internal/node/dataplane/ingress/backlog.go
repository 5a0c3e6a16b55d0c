package ingress

import (
	"maps"
	"math"
	"slices"
	"strings"

	"furrow.example/furrow/internal/model/ident"
)

// CountUntaken returns the number of messages that TakeMessage has yet to return.
func (p *ProducerTable) CountUntaken() uint64 { return uint64(len(p.messages) - p.takenCount) }

// ListSpoolNodes names the nodes whose spools have a logged or a queued message. A name may repeat.
func (p *ProducerTable) ListSpoolNodes() (nodes []string) {
	names := slices.Sorted(maps.Keys(p.newest))
	for _, producer := range p.Appender.State().ListActiveProducers(ident.SpoolProducerPrefix, math.MaxInt) {
		names = append(names, producer.GetName())
	}
	for _, name := range names {
		if spoolName, found := strings.CutPrefix(name, ident.SpoolProducerPrefix); found {
			node, _, _ := strings.Cut(spoolName, ident.SpoolIDSeparator)
			nodes = append(nodes, node)
		}
	}
	return nodes
}
