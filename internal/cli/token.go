package cli

import (
	"context"
	"errors"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"furrow.example/furrow/internal/cli/devcluster"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/server/api/wire"
)

func newTokenCommand(connector *connector) *cobra.Command {
	return newGroupCommand("token", "Issue and revoke API tokens",
		newCreateTokenCommand(),
		&cobra.Command{
			Use:   "revoke ID",
			Short: "Invalidate an API token permanently",
			Long: "Invalidate an API token permanently, and end its requests in progress.\n\n" +
				"ID is the third field of the token, furrow1.ROLE.ID.SIGNATURE. The whole token is accepted too.",
			Args: requireArguments(1),
			RunE: connector.withClient(revokeToken),
		})
}

func newCreateTokenCommand() *cobra.Command {
	var directory, role string
	var consumers, producerPrefixes []string
	command := &cobra.Command{
		Use: "create", Short: "Print a new API token, offline", Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			for _, name := range slices.Concat(consumers, producerPrefixes) {
				if err := wire.ValidateName("the value of --consumer or --producer", name); err != nil {
					return err
				}
			}
			if len(producerPrefixes) > 0 && (pki.Role(role) != pki.RolePublish || len(consumers) > 0) {
				return newUsageError(command, errors.New("--producer requires --role publish, and excludes --consumer"))
			}
			authority, err := pki.LoadAuthority(filepath.Join(directory, devcluster.AuthorityFile))
			if err != nil {
				return err
			}
			var token string
			if len(producerPrefixes) > 0 {
				token, err = authority.IssuePublishToken(producerPrefixes...)
			} else {
				token, err = authority.IssueToken(pki.Role(role), consumers...)
			}
			if err != nil {
				return err
			}
			id, err := pki.ParseTokenID(token)
			command.Println(token)
			command.PrintErrf("Record who holds this token. To invalidate it: furrow token revoke %s\n", id)
			if pki.Role(role) == pki.RoleRead && len(consumers) == 0 {
				command.PrintErrln("It reads status, definitions and logs. To consume results too, create one with --consumer NAME.")
			}
			if pki.Role(role) == pki.RolePublish && len(producerPrefixes) == 0 {
				command.PrintErrln("It may use any producer name that no other token has used first. If it replaces a token, revoke that to pass on its names.")
			}
			return err
		},
	}
	command.Flags().StringVar(&role, "role", string(pki.RoleRead), "admin, publish, read or monitor")
	command.Flags().StringArrayVar(&consumers, "consumer", nil, "`NAME` under which a read token may consume results; repeatable")
	command.Flags().StringArrayVar(&producerPrefixes, "producer", nil, "`PREFIX` of the producer names that a publish token may use; repeatable")
	return addDirectoryFlag(command, &directory)
}

func revokeToken(ctx context.Context, in *invocation) error {
	id, err := pki.ParseTokenID(in.arguments[0])
	if err != nil {
		return err
	}
	return in.printOnSuccess(in.client.RevokeToken(ctx, id), "Revoked token %s.", id)
}
