package cli

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"furrow.example/furrow/errcode"
)

const flagFileFlag = "agent-config"

// applyFlagSources sets each flag that is not on the command line from the environment, or else from the flag file.
func applyFlagSources(flags *pflag.FlagSet) error {
	var problems []error
	flags.VisitAll(func(flag *pflag.Flag) {
		variable := "FURROW_" + strings.ToUpper(strings.ReplaceAll(flag.Name, "-", "_"))
		if value := os.Getenv(variable); value != "" && !flag.Changed {
			if err := flags.Set(flag.Name, value); err != nil {
				problems = append(problems, errcode.New(errcode.InvalidArgument, "%s: %v", variable, err))
			}
		}
	})
	if path := flags.Lookup(flagFileFlag).Value.String(); path != "" {
		if err := applyFlagFile(flags, path); err != nil {
			problems = append(problems, errcode.New(errcode.InvalidArgument, "--%s %s: %v", flagFileFlag, path, err))
		}
	}
	return errors.Join(problems...)
}

func applyFlagFile(flags *pflag.FlagSet, path string) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var settings map[string]yaml.Node
	if err := yaml.Unmarshal(content, &settings); err != nil {
		return err
	}
	for key, setting := range settings {
		flag := flags.Lookup(strings.ReplaceAll(key, "_", "-"))
		if flag == nil {
			return fmt.Errorf("unknown key %q", key)
		}
		if flag.Changed {
			continue
		}
		for _, value := range listFlagValues(setting) {
			if err := flags.Set(flag.Name, value); err != nil {
				return err
			}
		}
	}
	return nil
}

// listFlagValues converts a YAML list or map to the values of a repeated flag.
func listFlagValues(setting yaml.Node) (values []string) {
	switch setting.Kind {
	case yaml.SequenceNode:
		for _, element := range setting.Content {
			values = append(values, element.Value)
		}
	case yaml.MappingNode:
		for pair := range slices.Chunk(setting.Content, 2) {
			values = append(values, pair[0].Value+"="+pair[1].Value)
		}
	default:
		values = append(values, setting.Value)
	}
	return values
}
