package spec

import furrowv1 "furrow.example/furrow/proto/furrow/v1"

// FindProtocol4Key returns a key of stage that a node below protocol version 4 would ignore, or "".
func FindProtocol4Key(stage *furrowv1.StageSpec) string {
	switch {
	case len(stage.GetArtifacts()) > 0:
		return "artifacts"
	case len(stage.GetSecrets()) > 0:
		return "secrets"
	case stage.GetSource() != nil:
		return "source"
	case stage.GetSink() != nil:
		return "sink"
	case stage.GetTtlMs() != 0:
		return "ttl"
	case stage.GetEventTime() != nil:
		return getOperatorKey(stage)
	case IsPerNode(stage):
		return "placement"
	case len(stage.GetConstraintLists()) > 0:
		return "a list in constraints"
	}
	return ""
}
