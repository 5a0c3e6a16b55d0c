package control

import (
	"slices"

	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
)

// addressBook tells the network where nodes listen. The source is normally a node's record. Changing a record needs a
// quorum, and voters that have moved must find each other to form one, so polls carry addresses too.
type addressBook struct {
	local
	ownAddress    string
	joinAddresses []string
	// moved holds the addresses that members have reported to this node, where their records differ.
	moved map[string]string
}

func newAddressBook(shared local, config Config) *addressBook {
	isOwn := func(address string) bool { return address == config.Node.Address }
	return &addressBook{
		local:         shared,
		ownAddress:    config.Node.Address,
		joinAddresses: slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(config.JoinAddresses))), isOwn),
		moved:         map[string]string{},
	}
}

func (b *addressBook) applyChange(change controlstate.Change) {
	voters := b.listOtherVoters()
	for _, name := range change.Nodes {
		node, found := b.state.Node(name)
		switch {
		case name == b.env.Self.Name:
		case b.state.IsRevoked(name):
			delete(b.moved, name)
			b.env.Network.Revoke(name)
		case !found:
			delete(b.moved, name)
			b.env.Network.Forget(name)
		case node.Status != controlstate.NodeDown || b.moved[name] == "":
			delete(b.moved, name)
			b.env.Network.SetAddress(name, node.Address)
		}
	}
	for _, name := range voters {
		if change.Voters || slices.Contains(change.Nodes, name) && !b.state.IsDown(name) {
			b.env.Network.ScheduleHandshake(name)
		}
	}
}

// recordAddress notes the address that a node reports for itself. An absent voter may have no record any more.
func (b *addressBook) recordAddress(name, address string) {
	node, found := b.state.Node(name)
	if address == "" || !found && !slices.Contains(b.listOtherVoters(), name) {
		return
	}
	b.env.Network.SetAddress(name, address)
	if found && address == node.Address {
		delete(b.moved, name)
	} else {
		b.moved[name] = address
	}
}

func (b *addressBook) listMovedVoters() []*controlpb.PollReply_Address {
	var moved []*controlpb.PollReply_Address
	for _, name := range b.listOtherVoters() {
		if address, found := b.moved[name]; found {
			moved = append(moved, &controlpb.PollReply_Address{Name: name, Address: address})
		}
	}
	return moved
}

// adoptMovedVoters uses another node's listMovedVoters. These addresses are not passed on, so an obsolete one cannot
// circulate.
func (b *addressBook) adoptMovedVoters(moved []*controlpb.PollReply_Address) {
	for _, voter := range moved {
		if slices.Contains(b.listOtherVoters(), voter.GetName()) {
			b.env.Network.SetAddress(voter.GetName(), voter.GetAddress())
		}
	}
}

// listMemberAddresses returns the recorded addresses of all members, Down ones included, except this node's current one.
func (b *addressBook) listMemberAddresses() []string {
	var addresses []string
	for _, node := range b.state.Nodes() {
		if node.Address != b.ownAddress {
			addresses = append(addresses, node.Address)
		}
	}
	return addresses
}
