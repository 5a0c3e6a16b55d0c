package cli

import (
	"encoding/json"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
)

func addJSONFlag(command *cobra.Command) *cobra.Command {
	command.Flags().Bool("json", false, "print JSON")
	return command
}

// printValue prints value if the command has --json, and calls printText otherwise.
func printValue(command *cobra.Command, value any, printText func()) error {
	isJSON, err := command.Flags().GetBool("json")
	if !isJSON {
		printText()
		return err
	}
	if message, isMessage := value.(proto.Message); isMessage {
		value = convertMessage(message.ProtoReflect())
	}
	encoder := json.NewEncoder(command.OutOrStdout())
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// convertMessage returns every field under its protobuf name, with nil for an unknown value. Unlike protojson it keeps
// 64-bit integers as numbers, so that scripts can compare epochs and counts.
func convertMessage(message protoreflect.Message) map[string]any {
	object := map[string]any{}
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		field := fields.Get(index)
		if object[field.TextName()] = nil; !field.HasPresence() || message.Has(field) {
			object[field.TextName()] = convertValue(message.Get(field))
		}
	}
	return object
}

func convertValue(value protoreflect.Value) any {
	switch value := value.Interface().(type) {
	case protoreflect.Message:
		return convertMessage(value)
	case protoreflect.List:
		elements := make([]any, value.Len())
		for index := range elements {
			elements[index] = convertValue(value.Get(index))
		}
		return elements
	case protoreflect.Map:
		entries := map[string]any{}
		for key, entry := range value.Range {
			entries[key.String()] = convertValue(entry)
		}
		return entries
	default:
		return value
	}
}

// printTable prints one row per item, in columns without borders, so that grep and awk can read them.
func printTable[Item any](command *cobra.Command, header table.Row, items []Item, formatRow func(Item) table.Row) {
	writer := table.NewWriter()
	style := writer.Style()
	style.Options, style.Box.PaddingLeft, style.Box.PaddingRight = table.OptionsNoBordersAndSeparators, "", "  "
	writer.SuppressTrailingSpaces()
	writer.AppendHeader(header)
	for _, item := range items {
		row := formatRow(item)
		for index, cell := range row {
			if text, isText := cell.(string); isText {
				row[index] = escapeCell(text)
			}
		}
		writer.AppendRow(row)
	}
	command.Println(writer.Render())
}

func formatBool(value bool) string {
	if value {
		return "yes"
	}
	return "no"
}

// formatCount takes nil for an unknown count.
func formatCount(count *uint64) any {
	if count == nil {
		return "-"
	}
	return *count
}

// printOnSuccess prints a message if err is nil, and returns err.
func (in *invocation) printOnSuccess(err error, format string, arguments ...any) error {
	if err == nil {
		in.Printf(format+"\n", arguments...)
	}
	return err
}
