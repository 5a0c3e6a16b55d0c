package cli

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/yamlfile"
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
	root, err := yamlfile.ReadDocument(content)
	if errors.Is(err, yamlfile.ErrEmpty) {
		return nil
	} else if err != nil {
		return err
	}
	var settings map[string]yaml.Node
	if err := root.Decode(&settings); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(settings)) {
		if err := applySetting(flags, key, settings[key]); err != nil {
			return fmt.Errorf("line %d: %w", settings[key].Line, err)
		}
	}
	return nil
}

func applySetting(flags *pflag.FlagSet, key string, setting yaml.Node) error {
	flag := flags.Lookup(strings.ReplaceAll(key, "_", "-"))
	if flag == nil {
		return fmt.Errorf("unknown key %q", key)
	}
	if flag.Changed || setting.ShortTag() == "!!null" {
		return nil
	}
	values, err := listFlagValues(flag, setting)
	if err != nil {
		return fmt.Errorf("the value of %q does not fit --%s: %w", key, flag.Name, err)
	}
	for _, value := range values {
		if err := flags.Set(flag.Name, value); err != nil {
			return err
		}
	}
	return nil
}

// listFlagValues converts a YAML list or mapping to the values of a repeatable flag.
func listFlagValues(flag *pflag.Flag, setting yaml.Node) (values []string, err error) {
	switch flagType := flag.Value.Type(); {
	case flagType == "stringSlice" && setting.ShortTag() == "!!seq":
		err = setting.Decode(&values)
	case flagType == "stringToString" && setting.ShortTag() == "!!map":
		var pairs map[string]string
		err = setting.Decode(&pairs)
		for key, value := range pairs {
			// pflag honors CSV quoting only in a value with several pairs, so the pair is repeated.
			field := `"` + strings.ReplaceAll(key+"="+value, `"`, `""`) + `"`
			values = append(values, field+","+field)
		}
	default:
		values = make([]string, 1)
		err = setting.Decode(&values[0])
	}
	return values, err
}
