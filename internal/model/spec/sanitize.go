package spec

import (
	"strings"

	"google.golang.org/protobuf/proto"

	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// SanitizeText replaces the bytes that are not UTF-8. Earlier releases have stored such text, which the API cannot encode.
func SanitizeText(text string) string { return strings.ToValidUTF8(text, "\uFFFD") }

// SanitizeTextMap returns a copy of texts with SanitizeText applied to its keys and values.
func SanitizeTextMap(texts map[string]string) map[string]string {
	if len(texts) == 0 {
		return nil
	}
	sanitized := make(map[string]string, len(texts))
	for key, value := range texts {
		sanitized[SanitizeText(key)] = SanitizeText(value)
	}
	return sanitized
}

// SanitizeDefinition returns a copy of definition that the API can encode. Only YAML keys could have other bytes.
func SanitizeDefinition(definition *furrowv1.PipelineSpec) *furrowv1.PipelineSpec {
	sanitized := proto.CloneOf(definition)
	for _, stage := range sanitized.GetStages() {
		stage.Config, stage.Constraints = SanitizeTextMap(stage.Config), SanitizeTextMap(stage.Constraints)
	}
	return sanitized
}
