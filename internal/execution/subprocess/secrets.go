package subprocess

import (
	"os"
	"strings"

	"furrow.example/furrow/task"
)

// secretKeysVariable lists the variables of a task process that hold secrets, separated by commas.
const secretKeysVariable = "FURROW_TASK_SECRETS"

// appendSecrets overrides the inherited variables of the same names.
func appendSecrets(environment []string, secrets task.Secrets) []string {
	keys := secrets.ListKeys()
	if len(keys) == 0 {
		return environment
	}
	for _, key := range keys {
		environment = append(environment, key+"="+secrets.Get(key))
	}
	return append(environment, secretKeysVariable+"="+strings.Join(keys, ","))
}

// readSecrets is the inverse of appendSecrets, in the task's process.
func readSecrets() task.Secrets {
	values := map[string]string{}
	for key := range strings.SplitSeq(os.Getenv(secretKeysVariable), ",") {
		if value, found := os.LookupEnv(key); found {
			values[key] = value
		}
	}
	return task.NewSecrets(values)
}
