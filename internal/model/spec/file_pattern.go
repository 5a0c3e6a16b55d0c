package spec

import (
	"path"
	"regexp"
	"strings"
)

// patternToken matches an escaped character, a bracket expression, or a brace.
var patternToken = regexp.MustCompile(`(?s)\\.|\[(?:\\.|[^]\\])*]|[{}]`)

// MatchesFilePattern reports whether name matches one level of the pattern of a directory source. As in a shell, "[!" negates,
// and only a pattern that starts with a dot matches a name that does.
func MatchesFilePattern(pattern, name string) bool {
	if strings.Contains(pattern, "[!") {
		pattern = patternToken.ReplaceAllStringFunc(pattern, func(token string) string {
			if rest, isNegated := strings.CutPrefix(token, "[!"); isNegated {
				return "[^" + rest
			}
			return token
		})
	}
	isMatch, _ := path.Match(pattern, name)
	return isMatch && (name[0] != '.' || pattern[0] == '.')
}

// findUnsupportedToken returns a brace or a character class, which path.Match would take literally, or "".
func findUnsupportedToken(pattern string) string {
	for _, token := range patternToken.FindAllString(pattern, -1) {
		if token == "{" || token == "}" || token[0] == '[' && strings.Contains(token[1:], "[:") {
			return token
		}
	}
	return ""
}
