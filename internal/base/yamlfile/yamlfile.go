// Package yamlfile reads the YAML files that people write. Its errors name the line and the cause.
package yamlfile

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"

	"go.yaml.in/yaml/v3"
)

// ErrEmpty is the error for a file that has only comments and white space.
var ErrEmpty = errors.New("line 1: the file is empty")

// commonMistakes come from copying text out of web pages and from editors. They are hard to see, and the YAML library
// reports them at another line or without their cause. Each is legal inside a string, so they only explain an error.
var commonMistakes = []struct {
	pattern *regexp.Regexp
	cause   string
}{
	{regexp.MustCompile("(?m)^\ufeff?```"), "a Markdown code fence; delete the line"},
	{regexp.MustCompile(`(?m)^ *\t[ \t]*[^\s#]`), "a tab in the indentation; use spaces"},
	{regexp.MustCompile(`(?m)^[ -]*([\w-]+:)?\x{a0}`), "a non-breaking space (U+00A0); use an ordinary space"},
}

// ReadDocument returns the root of the only non-empty YAML document in source.
func ReadDocument(source []byte) (*yaml.Node, error) {
	var root *yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(source)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && root == nil:
			return nil, ErrEmpty
		case errors.Is(err, io.EOF):
			return root, nil
		case err != nil:
			return nil, explainSyntaxError(source, err)
		case document.Content[0].ShortTag() == "!!null":
		case root != nil:
			return nil, fmt.Errorf("line %d: a second YAML document; the file must have only one", document.Line)
		default:
			root = document.Content[0]
		}
	}
}

// Decode stores the only document of source in target. A key for which target has no field is an error.
func Decode(source []byte, target any) error {
	_, err := ReadDocument(source)
	decoder := yaml.NewDecoder(bytes.NewReader(source))
	decoder.KnownFields(true)
	for err == nil { // Empty documents leave a struct unchanged.
		err = decoder.Decode(target)
	}
	if errors.Is(err, io.EOF) {
		return nil
	}
	return err
}

func explainSyntaxError(source []byte, err error) error {
	message := strings.TrimPrefix(err.Error(), "yaml: ")
	for _, mistake := range commonMistakes {
		if match := mistake.pattern.FindIndex(source); match != nil {
			return fmt.Errorf("line %d: %s (not valid YAML: %s)", 1+bytes.Count(source[:match[1]], []byte("\n")), mistake.cause, message)
		}
	}
	return fmt.Errorf("%s (not valid YAML)", message)
}
