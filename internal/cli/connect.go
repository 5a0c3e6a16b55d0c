package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"furrow.example/furrow/client"
	"furrow.example/furrow/errcode"
)

const (
	configVariable = "FURROW_CONFIG"
	// addressCacheSuffix names the file in which learned addresses outlive a command. Without it, a configuration
	// file would stop working once the nodes that it lists have been replaced.
	addressCacheSuffix    = ".addresses"
	maxCachedAddressCount = 32

	defaultTimeout  = 20 * time.Second
	warningInterval = 5 * time.Second
)

// connector holds the flags that select a cluster.
type connector struct {
	configPath string
	address    string
	timeout    time.Duration
}

// invocation is one run of a command that has a client.
type invocation struct {
	*cobra.Command
	arguments []string
	client    *client.Client
	// configuredAddresses are the addresses that the user gave, without learned ones.
	configuredAddresses []string
	timeout             time.Duration
}

type runFunction = func(*cobra.Command, []string) error

func (c *connector) registerFlags(flags *pflag.FlagSet) {
	flags.StringVar(&c.configPath, "config", "", "client configuration `FILE` (default $"+configVariable+")")
	flags.StringVar(&c.address, "address", "", "use only the node with this API address (`HOST:PORT`)")
	flags.DurationVar(&c.timeout, "timeout", defaultTimeout, "how long to wait for the cluster")
}

func (c *connector) getConfigPath() string { return cmp.Or(c.configPath, os.Getenv(configVariable)) }

// withClient returns a command's run function. --timeout bounds all of run.
func (c *connector) withClient(run func(context.Context, *invocation) error) runFunction {
	return c.withStreamingClient(func(ctx context.Context, in *invocation) error {
		ctx, cancel := context.WithTimeout(ctx, in.timeout)
		defer cancel()
		return run(ctx, in)
	})
}

// withStreamingClient is withClient for a command that applies --timeout itself.
func (c *connector) withStreamingClient(run func(context.Context, *invocation) error) runFunction {
	return func(command *cobra.Command, arguments []string) error {
		path := c.getConfigPath()
		if path == "" {
			return errcode.New(errcode.InvalidArgument,
				"set --config or %s to the client.yaml that `furrow init` or `furrow dev` wrote", configVariable)
		}
		if c.timeout <= 0 {
			return errcode.New(errcode.InvalidArgument, "--timeout %v is not positive", c.timeout)
		}
		config, err := client.LoadConfig(path)
		if err != nil {
			return err
		}
		if c.address != "" {
			config.Addresses, config.DisableDiscovery = []string{c.address}, true
		}
		in := &invocation{Command: command, arguments: arguments, configuredAddresses: config.Addresses, timeout: c.timeout}
		if !config.DisableDiscovery {
			config.Addresses = slices.Concat(config.Addresses, loadAddresses(path+addressCacheSuffix))
		}
		config.OnRetry = (&retryWarner{command: command}).warn
		if in.client, err = client.New(config); err != nil {
			return err
		}
		defer in.client.Close()

		err = run(command.Context(), in)
		known := in.client.Addresses()
		if slices.ContainsFunc(known, func(address string) bool { return !slices.Contains(config.Addresses, address) }) {
			saveAddresses(path+addressCacheSuffix, known)
		}
		return err
	}
}

// loadAddresses returns the intact lines of the cache, which is optional, and may be damaged after a power cut.
func loadAddresses(path string) (addresses []string) {
	content, _ := os.ReadFile(path)
	for line := range strings.Lines(string(content)) {
		if address := strings.TrimSpace(line); cachedAddress.MatchString(address) && len(addresses) < maxCachedAddressCount {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

var cachedAddress = regexp.MustCompile(`^([\w.-]+|\[[\w.:%-]+\]):\d+$`)

func saveAddresses(path string, addresses []string) {
	content := strings.Join(addresses[:min(len(addresses), maxCachedAddressCount)], "\n") + "\n"
	_ = renameio.WriteFile(path, []byte(content), 0o644) // The directory may be read-only.
}

// retryWarner tells the user why a command waits. It prints once per interval, and not for a single failover.
type retryWarner struct {
	command *cobra.Command

	mutex         sync.Mutex
	intervalStart time.Time
	retryCount    int
}

func (w *retryWarner) warn(err error) {
	const routineRetryCount = 1
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if time.Since(w.intervalStart) > warningInterval {
		w.intervalStart, w.retryCount = time.Now(), 0
	}
	if w.retryCount++; w.retryCount == routineRetryCount+1 {
		w.command.PrintErrln("furrow: retrying:", err)
	}
}

// explainTimeout gives a code to a timeout during which the nodes answered but the pipeline made no progress.
func (in *invocation) explainTimeout(err error) error {
	if errcode.Of(err) != "" || !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	return fmt.Errorf("%w (%w)", errcode.New(errcode.Unavailable, "no progress within --timeout %v; %s", in.timeout, in.explainDelay(in.arguments[0])), err)
}
