package cli

import (
	"bytes"
	"context"
	"errors"
	"io"
	"os"
	"time"

	"github.com/jedib0t/go-pretty/v6/table"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

func newSecretCommand(connector *connector) *cobra.Command {
	return newGroupCommand("secret", "Set, list and delete the secrets of stages",
		newSetSecretCommand(connector),
		addJSONFlag(&cobra.Command{
			Use: "list", Short: "List the secrets and the stages that use them, without values", Args: requireArguments(0),
			RunE: connector.withClient(listSecrets),
		}),
		&cobra.Command{
			Use: "delete NAME", Short: "Delete a secret that no stage uses", Args: requireArguments(1),
			RunE: connector.withClient(func(ctx context.Context, in *invocation) error {
				return in.printOnSuccess(in.client.DeleteSecret(ctx, in.arguments[0]), "Deleted secret %s.", in.arguments[0])
			}),
		})
}

func newSetSecretCommand(connector *connector) *cobra.Command {
	var keepsNewline bool
	command := &cobra.Command{
		Use: "set NAME", Short: "Create or replace a secret, with the value from standard input",
		Long: "Create or replace a secret, with the value from standard input. A terminal asks for one line, and does not show it.\n\n" +
			"The tasks that use the secret restart with the new value, and keep their state.",
		Args: func(command *cobra.Command, arguments []string) error {
			if len(arguments) > 1 { // The error must not repeat what may be the value.
				return newUsageError(command, errors.New("expected only NAME; pass the value on standard input"))
			}
			return requireArguments(1)(command, arguments)
		},
		RunE: func(command *cobra.Command, arguments []string) error {
			name := arguments[0]
			if err := spec.CheckSecretName(name); err != nil {
				return err
			}
			value, err := readSecretValue(command, name) // Typing does not count toward --timeout.
			if err != nil {
				return err
			}
			if line, found := bytes.CutSuffix(value, []byte("\n")); found && !keepsNewline {
				value = bytes.TrimSuffix(line, []byte("\r"))
			}
			return connector.withClient(func(ctx context.Context, in *invocation) error {
				return in.printOnSuccess(in.client.SetSecret(ctx, name, string(value)), "Set secret %s.", name)
			})(command, arguments)
		},
	}
	command.Flags().BoolVar(&keepsNewline, "keep-newline", false, "keep the final line break of the input as part of the value")
	return command
}

func readSecretValue(command *cobra.Command, name string) ([]byte, error) {
	input := command.InOrStdin()
	if file, isFile := input.(*os.File); isFile && term.IsTerminal(int(file.Fd())) {
		state, err := term.MakeRaw(int(file.Fd()))
		if err != nil {
			return nil, err
		}
		defer func() { _ = term.Restore(int(file.Fd()), state) }()
		line, err := term.NewTerminal(struct {
			io.Reader
			io.Writer
		}{interruptibleStream{ctx: command.Context(), input: input}, command.ErrOrStderr()}, "").ReadPassword("Value of secret " + name + ": ")
		if errors.Is(err, io.EOF) {
			err = errors.New("no value was entered")
		}
		return []byte(line), err
	}
	// Beyond a final line break, one more byte shows that the value is too large.
	return io.ReadAll(io.LimitReader(interruptibleStream{ctx: command.Context(), input: input}, int64(spec.MaxSecretBytes+len("\r\n")+1)))
}

func listSecrets(ctx context.Context, in *invocation) error {
	secrets, err := in.client.ListSecrets(ctx)
	if err != nil {
		return err
	}
	return printValue(in.Command, &furrowv1.ListSecretsResponse{Secrets: secrets}, func() {
		printTable(in.Command, table.Row{"NAME", "VERSION", "SET", "USED BY", "HOLDERS"}, secrets, func(secret *furrowv1.Secret) table.Row {
			setTime := time.UnixMilli(secret.GetSetUnixTimeMs()).UTC().Format(time.RFC3339)
			return table.Row{secret.GetName(), secret.GetVersion(), setTime, formatNames(secret.GetUsedBy()), formatNames(secret.GetHolders())}
		})
	})
}
