package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"time"
	"unicode/utf8"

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
	// Beyond a final line break, one more byte shows that the value is too large.
	const maxInputBytes = spec.MaxSecretBytes + len("\r\n") + 1
	input := interruptibleStream{ctx: command.Context(), input: command.InOrStdin()}
	file, isFile := input.input.(*os.File)
	if !isFile || !term.IsTerminal(int(file.Fd())) {
		return io.ReadAll(io.LimitReader(input, int64(maxInputBytes)))
	}
	state, err := term.MakeRaw(int(file.Fd()))
	if err != nil {
		return nil, err
	}
	defer command.PrintErrln()
	defer func() { _ = term.Restore(int(file.Fd()), state) }()
	command.PrintErrf("Value of secret %s: ", name)
	return readTypedLine(input)
}

// readTypedLine reads from a terminal in raw mode. The line editors of the kernel and of package term would truncate a long value,
// and accept the first line of a pasted key as all of it.
func readTypedLine(terminal io.Reader) ([]byte, error) {
	var line []byte
	const interruptKey, endOfFileKey, eraseLineKey, deleteKey = 0x03, 0x04, 0x15, 0x7f
	for reader := bufio.NewReaderSize(terminal, spec.MaxSecretBytes); ; {
		switch character, err := reader.ReadByte(); {
		case err != nil || character == interruptKey || character == endOfFileKey:
			return nil, cmp.Or(err, errors.New("no value was entered"))
		case character == '\r' || character == '\n':
			rest, _ := reader.Peek(reader.Buffered())
			if len(bytes.Trim(rest, "\r\n")) > 0 || bytes.ContainsFunc(line, func(r rune) bool { return r < ' ' && r != '\t' }) {
				return nil, errors.New("the value has several lines or a control character; redirect standard input from a file")
			}
			return line, nil
		case character == deleteKey || character == '\b':
			_, size := utf8.DecodeLastRune(line)
			line = line[:len(line)-size]
		case character == eraseLineKey:
			line = nil
		default:
			line = append(line, character)
		}
	}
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
