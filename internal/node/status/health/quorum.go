package health

import furrowv1 "furrow.example/furrow/proto/furrow/v1"

// AddQuorumRemedy returns the health of a pipeline as a node without a quorum reports it. A pipeline can be healthy without one.
func AddQuorumRemedy(health *furrowv1.Health) *furrowv1.Health {
	const advice = "reconnect or start the absent voters in `furrow cluster status`"
	remedy := health.GetRemedy()
	switch state := health.GetState(); {
	case state == Unknown || state == Stalled:
		remedy = "the quorum is missing, so no task can be placed and no new owner is recorded: " + advice + "; if this persists afterwards, " + remedy
	case NeedsAttention(health):
		remedy += "; the quorum is missing, and uploads from spools, moves and updates need it: " + advice
	}
	return &furrowv1.Health{State: health.GetState(), Cause: health.GetCause(), Remedy: remedy, LagMs: health.LagMs}
}
