package spec

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"furrow.example/furrow/errcode"
)

// maxExpandedBytes bounds the text that is read through YAML aliases, which can repeat a large value many times.
const maxExpandedBytes = 2 * MaxFileBytes

// nodeReader reads YAML nodes and keeps the first error, after which it returns zero values. It reads every scalar as
// the text that was written, so that a label such as 1.10 or no is not changed by YAML's type inference.
type nodeReader struct {
	err           error
	expandedBytes int
}

func (r *nodeReader) fail(line int, format string, arguments ...any) {
	if r.err == nil {
		r.err = errcode.New(errcode.InvalidSpec, "line %d: %s", line, fmt.Sprintf(format, arguments...))
	}
}

func isNull(node *yaml.Node) bool { return node == nil || node.ShortTag() == "!!null" }

var kindDescriptions = map[yaml.Kind]string{
	yaml.ScalarNode:   "a single value",
	yaml.SequenceNode: "a list, such as [a, b]",
	yaml.MappingNode:  "a mapping of keys to values",
}

// resolveNode follows an alias, and returns nil unless the node has the expected kind.
func (r *nodeReader) resolveNode(node *yaml.Node, subject string, expected yaml.Kind) *yaml.Node {
	if r.err != nil || isNull(node) {
		return nil
	}
	line := node.Line
	if node.Kind == yaml.AliasNode {
		node = node.Alias
	}
	switch r.expandedBytes += len(node.Value) + len(node.Content); {
	case node.Kind != expected:
		r.fail(line, "%s must be %s", subject, kindDescriptions[expected])
	case r.expandedBytes > maxExpandedBytes:
		r.fail(line, "aliases expand the file beyond %d bytes", maxExpandedBytes)
	default:
		return node
	}
	return nil
}

func (r *nodeReader) readText(node *yaml.Node, subject string) string {
	if node = r.resolveNode(node, subject, yaml.ScalarNode); node == nil {
		return ""
	}
	return node.Value
}

// maxMappingKeys bounds the duplicate check of the YAML library, which is quadratic.
const maxMappingKeys = 1024

// readMapping resolves merge keys and refuses duplicate keys.
func (r *nodeReader) readMapping(node *yaml.Node, subject string) (mapping map[string]yaml.Node) {
	if node = r.resolveNode(node, subject, yaml.MappingNode); node == nil {
		return nil
	}
	if keyCount := len(node.Content) / 2; keyCount > maxMappingKeys {
		r.fail(node.Line, "%s has %d keys; the limit is %d", subject, keyCount, maxMappingKeys)
	} else if err := node.Decode(&mapping); err != nil {
		lines := strings.Split(err.Error(), "\n")
		r.err = errcode.New(errcode.InvalidSpec, "%s", strings.TrimSpace(lines[len(lines)-1]))
	}
	return mapping
}

// fields is a mapping with a fixed set of keys, which may be written in any letter case.
type fields struct {
	reader *nodeReader
	node   *yaml.Node
	values map[string]*yaml.Node
}

func (r *nodeReader) readFields(node *yaml.Node, subject string, knownKeys ...string) fields {
	result := fields{reader: r, node: node, values: map[string]*yaml.Node{}}
	mapping := r.readMapping(node, subject)
	for _, writtenKey := range slices.Sorted(maps.Keys(mapping)) {
		key, value := strings.ToLower(writtenKey), mapping[writtenKey]
		_, isRepeated := result.values[key]
		result.values[key] = &value
		switch {
		case !slices.Contains(knownKeys, key):
			r.fail(result.getLine(key), "unknown key %.80q; the keys of %s are %s", writtenKey, subject, strings.Join(knownKeys, ", "))
		case isRepeated:
			r.fail(result.getLine(key), "key %q appears twice, in different letter case", key)
		}
	}
	return result
}

// getLine returns the line of key, or that of the whole mapping if key is missing.
func (f fields) getLine(key string) int {
	for index := 0; index < len(f.node.Content); index += 2 {
		if keyNode := f.node.Content[index]; strings.EqualFold(keyNode.Value, key) {
			return keyNode.Line
		}
	}
	if merged := f.values[key]; merged != nil {
		return merged.Line
	}
	return f.node.Line
}

func (f fields) getText(key string) string { return f.reader.readText(f.values[key], key) }

func (f fields) getFields(key string, knownKeys ...string) fields {
	return f.reader.readFields(f.values[key], key, knownKeys...)
}

func (f fields) getList(key string) []*yaml.Node {
	if node := f.reader.resolveNode(f.values[key], key, yaml.SequenceNode); node != nil {
		return node.Content
	}
	return nil
}

func (f fields) getTextList(key string) (texts []string) {
	for _, element := range f.getList(key) {
		texts = append(texts, f.reader.readUserText(element, "each element of "+key))
	}
	return texts
}

func (f fields) getTextMap(key string) map[string]string {
	texts := map[string]string{}
	for name, value := range f.reader.readMapping(f.values[key], key) {
		texts[name] = f.reader.readUserText(&value, "each value in "+key)
	}
	return texts
}

// readUserText is readText for values that belong to the user, where null and ~ are text too.
func (r *nodeReader) readUserText(node *yaml.Node, subject string) string {
	if node.Kind == yaml.ScalarNode && isNull(node) {
		return node.Value
	}
	return r.readText(node, subject)
}
