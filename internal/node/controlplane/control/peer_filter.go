package control

import (
	"bytes"
	"slices"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/control/controlpb"
	"furrow.example/furrow/internal/node/controlplane/controlstate"
	"furrow.example/furrow/internal/platform"
)

// originFieldNumber is reserved in the messages of all services.
const originFieldNumber = 2047

var originTag = protowire.AppendTag(nil, originFieldNumber, protowire.BytesType)

// peerFilter is a platform.Network that keeps other clusters, and generations without authorization, away from every
// service. Credentials cannot do that, because one authority may have founded several clusters.
//
// It precedes each message with the controlpb.Origin of this node's view, and checks and removes that of the sender.
type peerFilter struct {
	platform.Network
	*versionFilter

	// header is the encoded origin field for the configuration epoch headerEpoch.
	header      []byte
	headerEpoch uint64
	// reportedPeers holds the incarnations that were reported in the log as ignored.
	reportedPeers map[string]ident.Member
}

func newPeerFilter(env platform.Env, state *controlstate.State) *peerFilter {
	return &peerFilter{Network: env.Network, versionFilter: newVersionFilter(env, state), reportedPeers: map[string]ident.Member{}}
}

// FilterPeers returns the equivalent of Service.Network for a simulated member without a Service, whose view is state.
func FilterPeers(env platform.Env, state *controlstate.State) platform.Network {
	return newPeerFilter(env, state)
}

func (f *peerFilter) Send(to string, service platform.Service, class platform.Class, message platform.Message) {
	f.SendOnFlow(to, service, class, ident.Flow{}, message)
}

func (f *peerFilter) SendOnFlow(to string, service platform.Service, class platform.Class, flow ident.Flow, message platform.Message) {
	if !f.maySend(to, message) {
		service, class, message = platform.ServiceControl, platform.ClassUrgent, f.newVersionProbe()
	}
	message = f.addHeader(message)
	if class == platform.ClassHeartbeat && message.SizeVT() > platform.MaxHeartbeatBytes {
		class = platform.ClassUrgent
	}
	f.Network.SendOnFlow(to, service, class, flow, message)
}

func (f *peerFilter) SendToAddress(address string, service platform.Service, message platform.Message) {
	f.Network.SendToAddress(address, service, f.addHeader(message))
}

func (f *peerFilter) Handle(service platform.Service, handler func(from ident.Member, payload []byte)) {
	f.Network.Handle(service, func(from ident.Member, payload []byte) {
		if body, hasOwnHeader := bytes.CutPrefix(payload, f.getHeader()); hasOwnHeader {
			handler(from, body)
		} else if origin, body := cutOrigin(payload); f.acceptsMessage(from, origin, service) {
			handler(from, body)
		}
	})
}

func (f *peerFilter) acceptsMessage(from ident.Member, origin *controlpb.Origin, service platform.Service) bool {
	// The control service selects the cluster, and reports the releases that send no origin.
	if f.state.ClusterID() == 0 || origin.GetClusterHash() == 0 {
		return service == platform.ServiceControl
	}
	reason := f.explainRejection(origin)
	if reason != "" && f.reportedPeers[from.Name] != from {
		f.reportedPeers[from.Name] = from
		f.env.Logger.Warn("ignoring a node until its data directory is emptied", "node", from.Name, "reason", reason)
	}
	return reason == ""
}

// explainRejection returns "" if this node may accept state from a view with that origin.
func (f *peerFilter) explainRejection(origin *controlpb.Origin) string {
	isFounder := func(name string) bool { return hashFounder(name) == origin.GetFounderHash() }
	switch {
	case origin.GetClusterHash() != hashClusterID(f.state.ClusterID()):
		return "it belongs to another cluster"
	case origin.GetGeneration() <= f.state.Generation():
	case origin.GetFounderHash() == 0 && f.state.ProtocolVersion() >= controlstate.PreviousProtocolVersion: // An earlier state may have missed one.
		return "its state is from a forced recovery without the authority's key"
	case slices.ContainsFunc(f.state.RevokedNames(), isFounder):
		return "its state is from a forced recovery on a revoked node"
	case f.isOtherBranch(origin) && !ident.IsFoundingConfigEpoch(f.state.ConfigEpoch()):
		return "its state is from a forced recovery that is unrelated to this node's, and would discard what has been acknowledged here"
	}
	return ""
}

// isOtherBranch reports whether a higher generation is known not to descend from that of this node. Generations are
// random, so it may be the earlier one.
func (f *peerFilter) isOtherBranch(origin *controlpb.Origin) bool {
	ancestors := origin.GetAncestorGenerations()
	return len(ancestors) > 0 && ancestors[0] < f.state.Generation() && !slices.Contains(ancestors, f.state.Generation())
}

func (f *peerFilter) getHeader() []byte {
	if f.header == nil || f.headerEpoch != f.state.ConfigEpoch() {
		origin := &controlpb.Origin{
			ClusterHash: hashClusterID(f.state.ClusterID()), Generation: f.state.Generation(), FounderHash: hashFounder(f.state.GenerationFounder()),
			AncestorGenerations: f.state.AncestorGenerations(),
		}
		f.header, f.headerEpoch = protowire.AppendBytes(slices.Clone(originTag), platform.Encode(origin)), f.state.ConfigEpoch()
	}
	return f.header
}

func (f *peerFilter) addHeader(message platform.Message) platform.Message {
	return &prefixedMessage{prefix: f.getHeader(), body: message}
}

// cutOrigin returns a nil origin and the whole payload if that does not start with a valid origin field.
func cutOrigin(payload []byte) (origin *controlpb.Origin, body []byte) {
	field, hasTag := bytes.CutPrefix(payload, originTag)
	if !hasTag {
		return nil, payload
	}
	origin = &controlpb.Origin{}
	encoded, size := protowire.ConsumeBytes(field)
	if size < 0 || origin.UnmarshalVT(encoded) != nil {
		return nil, payload
	}
	return origin, field[size:]
}

// hashClusterID returns 0 only for the id 0.
func hashClusterID(id uint64) uint32 { return max(uint32(id), uint32(min(id, 1))) }

// hashFounder returns 0 only for the empty name.
func hashFounder(name string) uint32 {
	if name == "" {
		return 0
	}
	return max(1, uint32(xxhash.Sum64String(name)))
}

// prefixedMessage is encoded as prefix followed by body.
type prefixedMessage struct {
	prefix []byte
	body   platform.Message
}

func (m *prefixedMessage) SizeVT() int { return len(m.prefix) + m.body.SizeVT() }

func (m *prefixedMessage) MarshalToSizedBufferVT(buffer []byte) (int, error) {
	prefixSize := copy(buffer, m.prefix)
	bodySize, err := m.body.MarshalToSizedBufferVT(buffer[prefixSize:])
	return prefixSize + bodySize, err
}
