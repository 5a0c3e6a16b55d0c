package epaxos

import (
	"slices"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

func (g *Group) sendAnnouncement(to string, isRequest bool) {
	announcement := &epaxospb.Announcement{
		Voters:      ident.EncodeMembers(g.config.Voters),
		HasSnapshot: g.snapshotEpoch == g.config.Epoch && g.syncedEpoch == g.config.Epoch,
		IsRequest:   isRequest,
	}
	body := &epaxospb.Envelope_Announcement{Announcement: announcement}
	g.sendMessage(to, platform.ClassUrgent, &epaxospb.Envelope{Epoch: g.config.Epoch, Body: body})
}

func (g *Group) handleAnnouncement(from ident.Member, epoch uint64, announcement *epaxospb.Announcement) {
	if epoch > g.config.Epoch {
		config := Config{Epoch: epoch, Voters: ident.DecodeMembers(announcement.GetVoters())}
		if validateVoters(config.Voters) != nil || !g.application.CanAdopt(epoch) {
			return
		}
		g.enterConfig(config, func() { g.beginCatchUp(from) })
	}
	if epoch < g.config.Epoch || announcement.GetIsRequest() {
		g.sendAnnouncement(from.Name, false)
	}
	if epoch != g.config.Epoch || !announcement.GetHasSnapshot() {
		return
	}
	if g.download != nil {
		g.download.offerSource(from.Name)
	}
	if g.handover != nil {
		g.handover.confirmHolder(from)
	}
}

// beginCatchUp asks source for the last commits of the stored epoch, and prepares a download in case they do not
// lead to g.config.
func (g *Group) beginCatchUp(source ident.Member) {
	g.download = newDownload(g)
	if g.replica == nil {
		return
	}
	if peer, isVoter := g.replica.config.findVoter(source); isVoter {
		g.replica.catchUp.sendStatus(peer.index, true)
	}
}

// announceSnapshot runs when the snapshot of g.config is durable. A voter tells the new voters once; its Status
// messages reach those that miss it. A former voter sends none, and so starts a handover.
func (g *Group) announceSnapshot() {
	if g.replica == nil {
		g.handover = &handover{group: g}
		g.handover.requestConfirmations()
		return
	}
	for _, member := range g.config.Voters {
		isNew := g.previous == nil || !slices.Contains(g.previous.config.Voters, member)
		if isNew && member.Name != g.env.Self.Name {
			g.sendAnnouncement(member.Name, false)
		}
	}
}

// handover is the last duty of a voter that a Reconfigure has removed. It offers the snapshot to the new voters until
// a majority of them, and enough to outlast maxRollbacks losses, have fsynced one. Then it deletes its state.
type handover struct {
	group      *Group
	holders    voterSet
	retryCount int
}

func (h *handover) requestConfirmations() {
	g := h.group
	if g.handover != h {
		return
	}
	for index, member := range g.config.Voters {
		if !h.holders.contains(index) {
			g.sendAnnouncement(member.Name, true)
		}
	}
	platform.RunAfterTimeout(g.env, newRetryTimeout(g.env, h.retryCount), h.requestConfirmations)
	h.retryCount++
}

func (h *handover) confirmHolder(member ident.Member) {
	config := h.group.config
	holder, isVoter := config.findVoter(member)
	if !isVoter {
		return
	}
	h.holders = h.holders.with(holder.index)
	if h.holders.count() >= newQuorums(len(config.Voters)).regular {
		h.group.deleteState()
	}
}
