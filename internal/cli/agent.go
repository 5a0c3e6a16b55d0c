package cli

import (
	"cmp"
	"io"
	"log/slog"
	"math"
	"os"
	"os/signal"
	"path/filepath"
	"syscall"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/spec"
	"furrow.example/furrow/internal/server/daemon"
	"furrow.example/furrow/task"
)

// agentOptions holds the flags of the agent command.
type agentOptions struct {
	config                                     daemon.Config
	diskLimit, spoolLimit, logLevel, logFormat string
}

func newAgentCommand(handlers task.Registry) *cobra.Command {
	options := agentOptions{config: daemon.Config{Version: getVersion(), Handlers: handlers}}
	command := &cobra.Command{
		Use:   "agent",
		Short: "Run one node",
		Long: "Run one node.\n\nA flag that is not on the command line comes from its environment variable (FURROW_DATA_DIR for\n" +
			"--data-dir), or else from the YAML file that --agent-config names, whose keys are flag names.",
		Args: requireArguments(0),
		RunE: func(command *cobra.Command, _ []string) error {
			if err := applyFlagSources(command.LocalNonPersistentFlags()); err != nil {
				return err
			}
			queue := newLogQueue()
			config, err := options.buildConfig(queue)
			if err != nil {
				return err
			}
			signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) // Tasks would inherit signal.Ignore.
			defer queue.startWriting(command.ErrOrStderr(), func(recordCount int64) {
				config.Logger.Warn("the reader of the log was too slow", "dropped_record_count", recordCount)
			})()
			return daemon.Run(command.Context(), config)
		},
	}
	options.registerFlags(command.Flags())
	return command
}

func (o *agentOptions) registerFlags(flags *pflag.FlagSet) {
	flags.String(flagFileFlag, "", "YAML `FILE` with values for these flags")
	flags.StringVar(&o.config.DataDirectory, "data-dir", "", "`DIRECTORY` for the node's data (required)")
	flags.StringVar(&o.config.CredentialsPath, "credentials", "", "`FILE` from 'furrow node enroll' (default DIRECTORY/credentials.pem)")
	flags.StringVar(&o.config.Listen, "listen", daemon.DefaultListen, "UDP `ADDRESS` for traffic between nodes")
	flags.StringVar(&o.config.Advertise, "advertise", "", "`ADDRESS` at which other nodes reach --listen")
	flags.StringVar(&o.config.API, "api", daemon.DefaultAPI, "TCP and UDP `ADDRESS` of the API")
	flags.StringVar(&o.config.AdvertiseAPI, "advertise-api", "", "`ADDRESS` at which clients reach --api")
	flags.StringSliceVar(&o.config.Join, "join", nil, "advertised `ADDRESS` of any live node; repeatable")
	flags.StringVar(&o.config.Zone, "zone", "", "`NAME` of a group of nodes that may fail together")
	flags.StringToStringVar(&o.config.Labels, "label", nil, "`KEY=VALUE` that stage constraints can require; repeatable")
	flags.StringVar(&o.diskLimit, "disk-limit", humanize.IBytes(uint64(daemon.DefaultDiskLimit)), "largest `SIZE` of the data directory")
	flags.StringVar(&o.spoolLimit, "spool-limit", "", "largest `SIZE` of the spooled messages (default a quarter of --disk-limit; at most half)")
	flags.StringVar(&o.logLevel, "log-level", "info", "debug, info, warn or error")
	flags.StringVar(&o.logFormat, "log-format", "text", "text or json")
}

func (o *agentOptions) buildConfig(logOutput io.Writer) (daemon.Config, error) {
	config := o.config
	if config.DataDirectory == "" {
		return config, errcode.New(errcode.InvalidArgument, "--data-dir is required")
	}
	config.CredentialsPath = cmp.Or(config.CredentialsPath, filepath.Join(config.DataDirectory, "credentials.pem"))
	var err error
	if config.DiskLimit, err = parseSizeFlag("disk-limit", o.diskLimit); err == nil && o.spoolLimit != "" {
		config.SpoolLimit, err = parseSizeFlag("spool-limit", o.spoolLimit)
	}
	if err != nil {
		return config, err
	}

	var level slog.Level
	if err := level.UnmarshalText([]byte(o.logLevel)); err != nil {
		return config, errcode.New(errcode.InvalidArgument, "--log-level %q is not debug, info, warn or error", o.logLevel)
	}
	switch options := (&slog.HandlerOptions{Level: level}); o.logFormat {
	case "text":
		config.Logger = slog.New(slog.NewTextHandler(logOutput, options))
	case "json":
		config.Logger = slog.New(slog.NewJSONHandler(logOutput, options))
	default:
		return config, errcode.New(errcode.InvalidArgument, "--log-format %q is not text or json", o.logFormat)
	}
	return config, nil
}

func parseSizeFlag(name, value string) (int64, error) {
	size, isValid := spec.ParseSize(value)
	if !isValid || size > math.MaxInt64 {
		return 0, errcode.New(errcode.InvalidArgument, "--%s %q is not a positive size, such as 1.5GiB", name, value)
	}
	return int64(size), nil
}
