package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"
	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/cli/devcluster"
	"furrow.example/furrow/internal/network/pki"
)

// bootstrapRecordFile is beside the authority's key. No node's disk can show that a cluster exists once it is wiped.
const bootstrapRecordFile = "bootstrap.json"

// bootstrapLockInterval is the delay between attempts to take the lock of a concurrent bootstrap.
const bootstrapLockInterval = 50 * time.Millisecond

// bootstrapRecord maps the fingerprint of an authority to the API addresses that were configured at its bootstrap. An empty
// list, which `furrow init` writes, is the only evidence that it has founded no cluster.
type bootstrapRecord map[string][]string

// authorityFlag locates the authority's key for a command that also has a client configuration.
type authorityFlag struct {
	connector *connector
	directory string
}

func (f *authorityFlag) registerFlag(command *cobra.Command) {
	command.Flags().StringVar(&f.directory, "dir", "", "`DIRECTORY` of "+devcluster.AuthorityFile+" (default: that of the client configuration)")
}

func (f *authorityFlag) getPath(name string) string {
	return filepath.Join(cmp.Or(f.directory, filepath.Dir(f.connector.getConfigPath())), name)
}

func (f *authorityFlag) loadAuthority() (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(f.getPath(devcluster.AuthorityFile))
	if err != nil {
		return nil, fmt.Errorf("%w; set --dir to the directory that `furrow init` wrote", err)
	}
	return authority, nil
}

func bootstrapCluster(ctx context.Context, in *invocation, location *authorityFlag, isForced bool) error {
	authority, err := location.loadAuthority()
	if err != nil {
		return err
	}
	config, err := client.LoadConfig(location.connector.getConfigPath())
	if err != nil {
		return err
	}
	path, fingerprint, address := location.getPath(bootstrapRecordFile), authority.Trust().ClusterID(), in.configuredAddresses[0]
	// The lock is on the authority's file, because each write replaces the record. A file system without locks does not prevent a bootstrap.
	lock := flock.New(location.getPath(devcluster.AuthorityFile), flock.SetFlag(os.O_RDONLY))
	defer lock.Close()
	if _, err := lock.TryLockContext(ctx, bootstrapLockInterval); err != nil && ctx.Err() != nil {
		return errcode.New(errcode.Unavailable, "bootstrap: another command has locked %s: %v", lock.Path(), ctx.Err())
	}
	record, err := loadBootstrapRecord(path)
	if err != nil {
		return err
	}
	in.client.AddAddresses(config.Addresses...) // --address selects only the founder.
	addresses := append([]string{address}, config.Addresses...)
	earlierAddresses, isRecorded := record[fingerprint]
	// An earlier bootstrap may have been unable to replace the empty list.
	if !isRecorded || len(earlierAddresses) == 0 && saveBootstrapRecord(path, record) != nil {
		earlierAddresses = addresses
	}
	hasAddresses := len(record[fingerprint]) > 0
	saveAddresses := func(addresses []string) error {
		record[fingerprint] = addresses
		return saveBootstrapRecord(path, record)
	}
	options := client.BootstrapOptions{EarlierAddresses: earlierAddresses, IsForced: isForced}
	isRefused := false
	if len(earlierAddresses) == 0 { // The empty list must not outlast a request whose answer is lost.
		options.BeforeRequest = func() error { return saveAddresses(addresses) }
		options.OnRefusal = func() { isRefused = true }
	}
	err = in.client.BootstrapWithOptions(ctx, address, authority.Encode(), options)
	if isRefused && errcode.Of(err) != errcode.AlreadyExists {
		err = errors.Join(err, saveAddresses([]string{}))
	} else if err == nil || errcode.Of(err) == errcode.AlreadyExists && !hasAddresses {
		if err := saveAddresses(addresses); err != nil {
			in.PrintErrln("furrow: warning: the bootstrap is not recorded:", err)
		}
	}
	return in.printOnSuccess(err, "Founded the cluster on the node at %s.", address)
}

func saveBootstrapRecord(path string, record bootstrapRecord) error {
	encoded, _ := json.Marshal(record) // Strings always have an encoding.
	return renameio.WriteFile(path, append(encoded, '\n'), 0o644)
}

func loadBootstrapRecord(path string) (bootstrapRecord, error) {
	var record bootstrapRecord
	encoded, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(encoded, &record)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if record == nil {
		record = bootstrapRecord{}
	}
	return record, nil
}
