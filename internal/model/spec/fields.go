package spec

import (
	"cmp"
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

// isNull is false for a collection with elements, whatever its tag.
func isNull(node *yaml.Node) bool {
	return node == nil || node.ShortTag() == "!!null" && len(cmp.Or(node.Alias, node).Content) == 0
}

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

const (
	// maxMappingKeys bounds the duplicate check of the YAML library, which is quadratic.
	maxMappingKeys = 1024
	// maxMergeDepth bounds the nesting of merge keys, which an alias can make endless.
	maxMergeDepth = 256
)

// checkMapping applies the limits to a mapping and to those that it merges, and returns it with its alias resolved. It
// refuses duplicate keys, because the YAML library would format an error for each pair of them.
func (r *nodeReader) checkMapping(node *yaml.Node, subject string, mergeDepth int) *yaml.Node {
	if node = r.resolveNode(node, subject, yaml.MappingNode); node == nil {
		return nil
	}
	if keyCount := len(node.Content) / 2; keyCount > maxMappingKeys {
		r.fail(node.Line, "%s has %d keys; the limit is %d", subject, keyCount, maxMappingKeys)
	} else if mergeDepth > maxMergeDepth {
		r.fail(node.Line, "%s has more than %d nested merge keys", subject, maxMergeDepth)
	}
	lineByKey := map[string]int{}
	for index := 0; index < len(node.Content) && r.err == nil; index += 2 {
		key, merged := node.Content[index], node.Content[index+1:index+2]
		r.readText(key, "each key of "+subject)
		if line, isRepeated := lineByKey[key.Value]; isRepeated {
			r.fail(key.Line, "mapping key %.80q already defined at line %d", key.Value, line)
		}
		if lineByKey[key.Value] = key.Line; key.ShortTag() != "!!merge" {
			continue
		}
		if merged[0].Kind == yaml.SequenceNode {
			merged = merged[0].Content
		}
		for _, mapping := range merged {
			r.checkMapping(mapping, subject, mergeDepth+1)
		}
	}
	return node
}

// readMapping resolves merge keys and refuses duplicate keys.
func (r *nodeReader) readMapping(node *yaml.Node, subject string) (mapping map[string]yaml.Node) {
	if node = r.checkMapping(node, subject, 0); node == nil || r.err != nil {
		return nil
	}
	if err := node.Decode(&mapping); err != nil {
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
