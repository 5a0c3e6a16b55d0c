package spec

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// MaxSecretBytes bounds the value of a secret. Every node stores its ciphertext.
	MaxSecretBytes = 32 << 10
	// maxStageSecrets keeps the environment of a process below the limit of macOS, 1 MiB.
	maxStageSecrets     = 24
	maxSecretKeyBytes   = 128
	reservedSecretKeys  = "PYTHONPATH PYTHONHASHSEED"
	reservedSecretStart = "FURROW_"
)

var secretKeyPattern = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)

func (f *File) addSecrets(stage fields, parsed *furrowv1.StageSpec) {
	mapping := stage.reader.readMapping(stage.values["secrets"], "secrets")
	for _, key := range slices.Sorted(maps.Keys(mapping)) {
		if parsed.Secrets == nil {
			parsed.Secrets = map[string]string{}
		}
		value := mapping[key]
		parsed.Secrets[key] = stage.reader.readText(&value, "each value in secrets")
		f.causeLines[describeMissingSecret(parsed.Name, parsed.Secrets[key])] = value.Line
	}
}

// checkSecrets does not quote an invalid name, which may be a value that was written in its place.
func checkSecrets(stage *furrowv1.StageSpec) *violation {
	if count := len(stage.Secrets); count > maxStageSecrets {
		return newLimitViolation("secrets", "secret count", uint64(count), maxStageSecrets)
	}
	for _, key := range slices.Sorted(maps.Keys(stage.Secrets)) {
		switch {
		case !secretKeyPattern.MatchString(key) || len(key) > maxSecretKeyBytes:
			return newViolation("secrets", "key %.80q in secrets must be the name of an environment variable: up to %d ASCII letters, digits and '_', "+
				"not starting with a digit", key, maxSecretKeyBytes)
		case strings.HasPrefix(key, reservedSecretStart) || slices.Contains(strings.Fields(reservedSecretKeys), key):
			return newViolation("secrets", "key %q in secrets is an environment variable that Furrow sets", key)
		case !IsValidName(stage.Secrets[key]):
			return newViolation("secrets", "the value of %s in secrets must be the NAME of `furrow secret set NAME`: up to 63 letters, digits, '_', '.' and '-'", key)
		}
	}
	return nil
}

// ListSecretNames returns the secrets that a stage uses, sorted and without duplicates.
func ListSecretNames(stage *furrowv1.StageSpec) []string {
	return slices.Compact(slices.Sorted(maps.Values(stage.GetSecrets())))
}

// CheckSecretName returns INVALID_ARGUMENT unless a secret may have that name.
func CheckSecretName(name string) error {
	if found := checkName(name); found != nil {
		return errcode.New(errcode.InvalidArgument, "secret: %s", found.cause)
	}
	return nil
}

// CheckSecretValue returns INVALID_ARGUMENT or TOO_LARGE unless an environment variable can hold value.
func CheckSecretValue(value string) error {
	switch {
	case len(value) == 0:
		return errcode.New(errcode.InvalidArgument, "the value of the secret is empty")
	case len(value) > MaxSecretBytes:
		return errcode.New(errcode.TooLarge, "the value of the secret exceeds the limit of %d bytes", MaxSecretBytes)
	case strings.Contains(value, "\x00") || !utf8.ValidString(value):
		return errcode.New(errcode.InvalidArgument, "the value of the secret must be UTF-8 text without a zero byte; encode it, for example in base64")
	}
	return nil
}

// CheckSecretsExist returns INVALID_SPEC for the first secret of pipeline that does not exist.
func CheckSecretsExist(pipeline *furrowv1.PipelineSpec, exists func(name string) bool) error {
	for _, stage := range pipeline.GetStages() {
		for _, name := range ListSecretNames(stage) {
			if !exists(name) {
				return errcode.New(errcode.InvalidSpec, "%s", describeMissingSecret(stage.GetName(), name))
			}
		}
	}
	return nil
}

func describeMissingSecret(stageName, name string) string {
	return fmt.Sprintf("stage %q: secret %q does not exist; create it with `furrow secret set %[2]s`", stageName, name)
}
