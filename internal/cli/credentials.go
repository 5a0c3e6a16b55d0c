package cli

import (
	"cmp"
	"os"
	"path/filepath"

	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/cli/devcluster"
	"furrow.example/furrow/internal/network/pki"
	"furrow.example/furrow/internal/server/daemon"
)

func addDirectoryFlag(command *cobra.Command, directory *string) *cobra.Command {
	command.Flags().StringVar(directory, "dir", ".", "`DIRECTORY` of the cluster's "+devcluster.AuthorityFile)
	return command
}

func newInitCommand() *cobra.Command {
	var directory string
	var addresses []string
	command := &cobra.Command{
		Use: "init", Short: "Create the credentials of a new cluster", Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			if err := createCredentials(directory, addresses); err != nil {
				return err
			}
			command.Printf("Created in %s:\n", directory)
			command.Printf("  %-14s issues node credentials and tokens; keep it off the nodes\n", devcluster.AuthorityFile)
			command.Printf("  %-14s client configuration with an admin token, for %s\n", devcluster.ClientConfigFile, configVariable)
			command.Printf("  %-14s public certificate, for curl --cacert\n", devcluster.TrustFile)
			command.Printf("  %-14s guards against a second cluster; keep it beside %s\n", bootstrapRecordFile, devcluster.AuthorityFile)
			command.Println("Next: `furrow node enroll NAME` and `furrow agent` for each node, then `furrow cluster bootstrap` once.")
			return nil
		},
	}
	command.Flags().StringSliceVar(&addresses, "address", []string{"127.0.0.1" + daemon.DefaultAPI},
		"API address (`HOST:PORT`) of a node, for the client configuration; repeatable")
	return addDirectoryFlag(command, &directory)
}

func createCredentials(directory string, addresses []string) error {
	for _, name := range []string{devcluster.AuthorityFile, devcluster.ClientConfigFile, devcluster.TrustFile} {
		if _, err := os.Lstat(filepath.Join(directory, name)); err == nil {
			return errcode.New(errcode.AlreadyExists, "%s exists; choose another --dir", filepath.Join(directory, name))
		}
	}
	authority, err := pki.GenerateAuthority()
	if err != nil {
		return err
	}
	token, err := authority.IssueToken(pki.RoleAdmin)
	if err != nil {
		return err
	}
	config, err := client.Config{Addresses: addresses, Token: token, Authority: string(authority.Trust().Encode())}.Encode()
	if err != nil {
		return err
	}
	if err := authority.Save(filepath.Join(directory, devcluster.AuthorityFile)); err != nil {
		return err
	}
	if err := pki.CreatePrivateFile(filepath.Join(directory, devcluster.ClientConfigFile), config); err != nil {
		return err
	}
	recordPath := filepath.Join(directory, bootstrapRecordFile)
	record, err := loadBootstrapRecord(recordPath)
	if err != nil {
		return err
	}
	record[authority.Trust().ClusterID()] = []string{}
	if err := saveBootstrapRecord(recordPath, record); err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, devcluster.TrustFile), authority.Trust().Encode(), 0o644)
}

func newEnrollCommand(connector *connector) *cobra.Command {
	var directory, outputPath string
	var hosts []string
	command := &cobra.Command{
		Use: "enroll NAME", Short: "Issue the credentials of one node, offline", Args: requireArguments(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			authority, err := pki.LoadAuthority(filepath.Join(directory, devcluster.AuthorityFile))
			if err != nil {
				return err
			}
			if err := checkNotRevoked(arguments[0], authority, connector.getConfigPath(), filepath.Join(directory, devcluster.ClientConfigFile)); err != nil {
				return err
			}
			credentials, err := authority.IssueCredentials(arguments[0], hosts...)
			if err != nil {
				return err
			}
			path := cmp.Or(outputPath, filepath.Join(directory, arguments[0]+".pem"))
			if err := credentials.Save(path); err != nil {
				return err
			}
			command.Printf("Wrote %s. Copy it to the node, and pass it to `furrow agent --credentials`.\n", path)
			return nil
		},
	}
	command.Flags().StringVar(&outputPath, "output", "", "`FILE` to create (default DIRECTORY/NAME.pem)")
	command.Flags().StringSliceVar(&hosts, "host", nil, "DNS name or IP address under which curl or a browser reaches the node; repeatable")
	return addDirectoryFlag(command, &directory)
}

// checkNotRevoked consults the revocations that earlier commands have stored beside configPaths, which need not exist.
func checkNotRevoked(name string, authority *pki.Authority, configPaths ...string) error {
	for _, path := range configPaths {
		config, err := client.LoadConfig(path)
		config.Authority = string(authority.Trust().Encode()) // The file may be that of another cluster.
		if err == nil && config.IsKnownRevoked(name) {
			return errcode.New(errcode.PermissionDenied,
				"node name %q is revoked permanently, so the cluster would refuse new credentials too; enroll the machine under another name", name)
		}
	}
	return nil
}
