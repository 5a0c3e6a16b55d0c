package cli

import (
	"context"
	"path/filepath"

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
	var consumers []string
	command := &cobra.Command{
		Use: "create", Short: "Print a new API token, offline", Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			for _, consumer := range consumers {
				if err := wire.ValidateName("--consumer", consumer); err != nil {
					return err
				}
			}
			authority, err := pki.LoadAuthority(filepath.Join(directory, devcluster.AuthorityFile))
			if err != nil {
				return err
			}
			token, err := authority.IssueToken(pki.Role(role), consumers...)
			if err != nil {
				return err
			}
			id, err := pki.ParseTokenID(token)
			command.Println(token)
			command.PrintErrf("Record who holds this token. To invalidate it: furrow token revoke %s\n", id)
			if pki.Role(role) == pki.RoleRead && len(consumers) == 0 {
				command.PrintErrln("It reads status, definitions and logs. To consume results too, create one with --consumer NAME.")
			}
			return err
		},
	}
	command.Flags().StringVar(&role, "role", string(pki.RoleRead), "admin, publish, read or monitor")
	command.Flags().StringArrayVar(&consumers, "consumer", nil, "`NAME` under which a read token may consume results; repeatable")
	return addDirectoryFlag(command, &directory)
}

func revokeToken(ctx context.Context, in *invocation) error {
	id, err := pki.ParseTokenID(in.arguments[0])
	if err != nil {
		return err
	}
	return in.printOnSuccess(in.client.RevokeToken(ctx, id), "Revoked token %s.", id)
}
