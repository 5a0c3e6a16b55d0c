package client

import (
	"context"
	"math"
	"sync"
	"time"

	"connectrpc.com/connect"

	"furrow.example/furrow/internal/base/backoff"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// The shortest of timedCallCount calls is the round trip to a node. The first includes the handshake.
	timedCallCount = 4
	// A client checks its cell every minLocationInterval, and backs off while that needs handshakes and changes nothing.
	minLocationInterval = 20 * time.Second
	maxLocationInterval = 5 * time.Minute
	locationRetryDelay  = 2 * time.Second
	maxMeasuredCount    = 6
)

// location is the cell of a radio mesh in which the client is. Its streams announce that, so that a pipeline runs near
// its producers, and a consumer reads from the nearest replica. A client measures it only while it produces or consumes,
// and only if the fleet has cells.
type location struct {
	mutex sync.Mutex
	cell  string
	// address is the nearest node of the last search.
	address   string
	isEnabled bool
	// searchEnded is closed at the end of the running search. It is nil without one.
	searchEnded         chan struct{}
	interval            time.Duration
	nextMeasurementTime time.Time
}

func (l *location) recordAnnouncement(announced announcement) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isEnabled = announced.GetHasCells() || l.isEnabled && announced.GetIsDetached()
}

// getCell returns the last known cell, or "". If a measurement is due, it starts one; address is a node that answers.
func (c *Client) getCell(address string) string {
	cell, _ := c.refreshCell(address)
	return cell
}

// refreshCell is getCell, and also returns location.searchEnded.
func (c *Client) refreshCell(address string) (cell string, searchEnded <-chan struct{}) {
	l := &c.location
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.isEnabled && l.searchEnded == nil && !c.config.DisableDiscovery && !time.Now().Before(l.nextMeasurementTime) {
		if l.searchEnded = make(chan struct{}); l.address != "" {
			address = l.address
		}
		go func() { l.finishSearch(c.searchCell(address)) }()
	}
	return l.cell, l.searchEnded
}

// announceCell lets the pipeline of a named producer move before its load begins, which is cheaper and measures better.
func (p *Producer) announceCell() {
	if p.isAnonymous {
		return
	}
	address := p.client.Addresses()[0]
	if cell, searchEnded := p.client.refreshCell(address); cell != "" || searchEnded != nil {
		go func() {
			if searchEnded != nil {
				<-searchEnded
			}
			request := &furrowv1.GetProducerRequest{
				Pipeline: p.config.Pipeline, PipelineId: p.pipelineID, GroupIndex: p.groupIndex, Producer: p.config.Name,
				Partition: new(uint32(0)), ClientCell: p.client.getCell(address),
			}
			_, _ = callNode(p.lifetime, p.client, address, p.client.rpc.GetProducer, request) // The first batch repeats the cell.
		}()
	}
}

func (l *location) finishSearch(cell, nearestAddress string, measuredCount int) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case cell == "":
		l.interval = backoff.DoubleDelay(l.interval, locationRetryDelay, maxLocationInterval)
	case cell == l.cell && measuredCount > 1:
		l.interval = backoff.DoubleDelay(l.interval, minLocationInterval, maxLocationInterval)
	default:
		l.cell, l.interval = cell, minLocationInterval
	}
	close(l.searchEnded)
	l.searchEnded, l.address, l.nextMeasurementTime = nil, nearestAddress, time.Now().Add(l.interval)
}

// searchCell measures the nodes that the cluster names, from address on. Its results are empty if one does not answer.
func (c *Client) searchCell(address string) (cell, nearestAddress string, measuredCount int) {
	request, addresses := &furrowv1.LocateRequest{}, map[string]string{}
	for len(request.RoundTrips) < maxMeasuredCount {
		response, err := c.measureNode(c.lifetime, address, request)
		if err != nil {
			break
		}
		addresses[response.GetNodeCell()] = address
		if address = response.GetNextAddress(); address == "" {
			return response.GetClientCell(), addresses[response.GetClientCell()], len(request.RoundTrips)
		}
	}
	return "", "", 0
}

// measureNode adds the round trip to address to request, and returns the node's answer to that.
func (c *Client) measureNode(ctx context.Context, address string, request *furrowv1.LocateRequest) (*furrowv1.LocateResponse, error) {
	e := c.startExchange(ctx, address, maxSilenceTimeout)
	measured := &furrowv1.LocateRequest_RoundTrip{Microseconds: math.MaxUint32}
	for range timedCallCount {
		startTime := time.Now()
		response, err := c.rpc.Locate(e.ctx, connect.NewRequest(&furrowv1.LocateRequest{}))
		if err != nil {
			return nil, e.finish(err)
		}
		measured.Cell, measured.Microseconds = response.Msg.GetNodeCell(), min(measured.Microseconds, uint32(time.Since(startTime).Microseconds()))
	}
	request.RoundTrips = append(request.RoundTrips, measured)
	response, err := c.rpc.Locate(e.ctx, connect.NewRequest(request))
	if err := e.finish(err); err != nil {
		return nil, err
	}
	return response.Msg, nil
}
