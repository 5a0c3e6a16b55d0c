package cli

import (
	"context"
	"maps"
	"slices"

	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newStateGetCommand(connector *connector) *cobra.Command {
	var name string
	var isRaw bool
	command := addJSONFlag(&cobra.Command{
		Use: "get PIPELINE STAGE KEY", Short: "Print the committed state of one key, from the running task", Args: requireArguments(3),
		RunE: connector.withClient(func(ctx context.Context, in *invocation) (err error) {
			var state client.KeyState
			pipeline, stage, key := in.arguments[0], in.arguments[1], in.arguments[2]
			if isRaw || in.Flags().Changed("name") {
				state, err = in.client.GetStateEntry(ctx, pipeline, stage, key, name)
			} else {
				state, err = in.client.GetState(ctx, pipeline, stage, key)
			}
			switch {
			case err != nil:
				return err
			case len(state.Entries) == 0 && (isRaw || in.Flags().Changed("name")):
				return errcode.New(errcode.NotFound, "key %q has no entry %q in stage %q", key, name, stage)
			case len(state.Entries) == 0:
				return errcode.New(errcode.NotFound, "key %q has no state in stage %q", key, stage)
			case isRaw && !isTerminal(getRawWriter(in.OutOrStdout())):
				_, err = getRawWriter(in.OutOrStdout()).Write(state.Entries[name])
				return err
			case isRaw:
				in.Printf("%q\n", state.Entries[name])
				return nil
			}
			return printKeyState(in.Command, key, state)
		}),
	})
	command.Flags().StringVar(&name, "name", "", "read only the entry with this `NAME`; the key's value has the empty name")
	command.Flags().BoolVar(&isRaw, "raw", false, "write only the bytes of the value, or of the entry --name; a terminal gets them quoted")
	command.MarkFlagsMutuallyExclusive("json", "raw")
	return command
}

func printKeyState(command *cobra.Command, key string, state client.KeyState) error {
	page, printer := &furrowv1.StatePage{}, &statePrinter{Command: command}
	for _, name := range slices.Sorted(maps.Keys(state.Entries)) {
		page.Entries = append(page.Entries, &furrowv1.StateEntry{Key: []byte(key), Name: []byte(name), Value: state.Entries[name]})
	}
	printer.isJSON, _ = command.Flags().GetBool("json")
	printer.printPage(uint32(state.Partition), page)
	return printer.err
}
