package proxy

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform"
)

// lookupInterval separates two lookups of one task, at the base time scale.
// Each goes to one witness, and more than half of those know the owner.
const lookupInterval = 500 * time.Millisecond

// Location is a task's owner. Node is empty while the task is unplaced or unknown.
type Location struct {
	Node string
	// Epoch is that of the owner's assignment, which may not have committed yet.
	Epoch uint64
	// laterBallot, if not 0, is a ballot with which Node may have claimed the task again before that assignment.
	laterBallot uint64
}

// announcement is a location that the control state has not reached yet, or its owner with a higher ballot.
type announcement struct {
	Location
	// ballot orders owners, since successive claimants expect the same Epoch, and an earlier owner may outbid them.
	ballot uint64
}

// Locate returns the newest owner of task that this node has heard of.
func (p *Proxy) Locate(task ident.TaskID) Location { return p.findNewestOwner(task).Location }

func (p *Proxy) findNewestOwner(task ident.TaskID) announcement {
	record, found := p.config.Control.State().Task(task)
	if !found {
		return announcement{}
	}
	if announced := p.announced[task]; announced.Epoch >= record.Epoch && announced.ballot > record.Epoch {
		return announced
	}
	return announcement{Location: Location{Node: record.Owner.Name, Epoch: record.Epoch}, ballot: record.Epoch}
}

// Announce tells a service of the named node where task is, ahead of that node's control state.
func (p *Proxy) Announce(task ident.TaskID, node string, service platform.Service) {
	owner := p.findNewestOwner(task)
	p.env.Network.Send(node, service, platform.ClassUrgent, &proxypb.Envelope{
		Task:  uint64(task),
		Epoch: owner.Epoch,
		Body:  &proxypb.Envelope_Location{Location: &proxypb.Location{Node: owner.Node, Ballot: owner.ballot}},
	})
}

// RecordTakeover makes this node the location of task, which it has claimed with ballot and expects to be assigned in epoch.
func (p *Proxy) RecordTakeover(task ident.TaskID, epoch, ballot uint64) {
	p.recordOwner(task, announcement{Location: Location{Node: p.env.Self.Name, Epoch: epoch}, ballot: ballot})
	p.Announce(task, p.env.Self.Name, platform.ServiceGateway)
}

// RecordBallot makes this node the location of task, which it runs in epoch, unless a higher ballot is known.
func (p *Proxy) RecordBallot(task ident.TaskID, epoch, ballot uint64) {
	p.recordIfNewer(task, announcement{Location: Location{Node: p.env.Self.Name, Epoch: epoch}, ballot: ballot})
}

func (p *Proxy) recordIfNewer(task ident.TaskID, owner announcement) (isNewer bool) {
	record, found := p.config.Control.State().Task(task)
	if isNewer = found && owner.Epoch >= record.Epoch && owner.ballot > p.findNewestOwner(task).ballot; isNewer {
		p.recordOwner(task, owner)
	}
	return isNewer
}

// recordOwner treats a higher ballot of an unassigned owner as a move, because a repeated claim has no subscriptions.
func (p *Proxy) recordOwner(task ident.TaskID, owner announcement) {
	record, found := p.config.Control.State().Task(task)
	if known := p.announced[task]; found && record.Epoch < owner.Epoch && known.Node == owner.Node && known.Epoch == owner.Epoch {
		owner.laterBallot = owner.ballot
	}
	p.announced[task] = owner
	p.followTask(task)
}

func (p *Proxy) handleAnnouncement(task ident.TaskID, epoch uint64, location *proxypb.Location) {
	received := announcement{Location: Location{Node: location.Node, Epoch: epoch}, ballot: cmp.Or(location.Ballot, epoch)}
	if p.recordIfNewer(task, received) {
		return
	}
	// The owner may have received a Subscribe before it learned of its assignment.
	for _, subscription := range p.subscriptions[task] {
		if subscription.location == received.Location && subscription.deliveryCount == 0 {
			subscription.sendSubscribe()
		}
	}
}

// expireAnnouncements removes those that change has overtaken, and those of a node that may have failed before its assignment.
func (p *Proxy) expireAnnouncements(change controlstate.Change) {
	for _, task := range change.Tasks {
		if record, found := p.config.Control.State().Task(task); !found || record.Epoch >= p.announced[task].Epoch {
			delete(p.announced, task)
		}
		p.followTask(task)
	}
	for _, task := range slices.Sorted(maps.Keys(p.announced)) {
		if node := p.announced[task].Node; node != p.env.Self.Name && slices.Contains(change.Nodes, node) {
			delete(p.announced, task)
			p.followTask(task)
		}
	}
}

// sendLookups asks witnesses for newer owners while the control state cannot name them.
func (p *Proxy) sendLookups() {
	p.env.Clock.AfterFunc(p.env.Network.TimeScale().ScaleInterval(lookupInterval), p.sendLookups)
	if p.config.Control.IsConnected() {
		return
	}
	tasks := slices.Collect(maps.Keys(p.subscriptions))
	if p.config.ListAddressedTasks != nil {
		tasks = append(tasks, p.config.ListAddressedTasks()...)
	}
	slices.Sort(tasks)
	p.lookupCount++
	for _, task := range slices.Compact(tasks) {
		if record, found := p.config.Control.State().Task(task); found && record.HasClaims && len(record.Witnesses.Members) > 0 {
			lookup := &proxypb.Lookup{Node: p.env.Self.Name, IsGateway: p.config.Service == platform.ServiceGateway, Ballot: p.findNewestOwner(task).ballot}
			p.SendLookup(task, record.Witnesses.Members[p.lookupCount%len(record.Witnesses.Members)].Name, lookup)
		}
	}
}

// SendLookup sends lookup to the tasks of the named node.
func (p *Proxy) SendLookup(task ident.TaskID, node string, lookup *proxypb.Lookup) {
	p.SendToOwner(task, Location{Node: node}, platform.ClassUrgent, &proxypb.Envelope{Body: &proxypb.Envelope_Lookup{Lookup: lookup}})
}
