package e2e

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/stretchr/testify/require"
)

// pipedProcess is a client in another process.
type pipedProcess struct {
	*cluster
	process *os.Process
	input   io.WriteCloser
	output  *json.Decoder
	// waitForExit returns an error with the process's standard error.
	waitForExit func() error
}

func startPipedProcess(c *cluster, command *exec.Cmd) pipedProcess {
	input, err := command.StdinPipe()
	require.NoError(c.t, err)
	output, err := command.StdoutPipe()
	require.NoError(c.t, err)
	errorOutput := &bytes.Buffer{}
	command.Stderr = errorOutput
	require.NoError(c.t, command.Start())
	waitForExit := sync.OnceValue(func() error {
		if err := command.Wait(); err != nil {
			return fmt.Errorf("%w: %s", err, errorOutput)
		}
		return nil
	})
	c.t.Cleanup(func() { _ = waitForExit() })
	return pipedProcess{c, command.Process, input, json.NewDecoder(output), waitForExit}
}

type pythonDriver struct{ pipedProcess }

func startPythonDriver(c *cluster, config sessionConfig) pythonDriver {
	encoded, err := json.Marshal(config)
	require.NoError(c.t, err)
	command := exec.CommandContext(c.newBoundedContext(), "python3", "testdata/drive_client.py", string(encoded))
	command.Env = append(os.Environ(), "PYTHONPATH=../../sdk/python")
	return pythonDriver{startPipedProcess(c, command)}
}

func openPythonProducer(c *cluster, config sessionConfig) (producerDriver, error) {
	driver := startPythonDriver(c, config)
	_, err := driver.callMethod("open_producer", nil)
	return driver, err
}

func openPythonSpool(c *cluster, config sessionConfig) (producerDriver, error) {
	driver := startPythonDriver(c, config)
	_, err := driver.callMethod("open_spool", nil)
	return driver, err
}

func openPythonConsumer(c *cluster, config sessionConfig) (consumerDriver, error) {
	return startPythonDriver(c, config), nil
}

func (d pythonDriver) callMethod(method string, argument any) ([]testResult, error) {
	var reply struct {
		Results []testResult
		Error   string
	}
	if err := cmp.Or(json.NewEncoder(d.input).Encode([]any{method, argument}), d.output.Decode(&reply)); err != nil {
		return nil, cmp.Or(d.waitForExit(), err)
	}
	if reply.Error != "" {
		return nil, errors.New(reply.Error)
	}
	return reply.Results, nil
}

func (d pythonDriver) publishMessages(messages []testMessage, _ bool) error {
	_, err := d.callMethod("publish_messages", messages)
	return err
}

func (d pythonDriver) closeProducer() error {
	_, err := d.callMethod("close_producer", nil)
	return err
}

func (d pythonDriver) receiveResults(count int) ([]testResult, error) {
	return d.pollResults(count, func() ([]testResult, error) { return d.callMethod("fetch_results", count) })
}

func (d pythonDriver) acknowledgeResults(results []testResult) error {
	_, err := d.callMethod("acknowledge_results", results)
	return err
}

type cliDriver struct{ pipedProcess }

func startCLIDriver(c *cluster, config sessionConfig, arguments ...string) cliDriver {
	content, err := json.Marshal(map[string]any{
		"addresses": config.Addresses, "token": config.Token, "authority": config.Authority, "disable_discovery": true,
	})
	require.NoError(c.t, err)
	path := filepath.Join(c.t.TempDir(), "client.yaml")
	require.NoError(c.t, os.WriteFile(path, content, 0o600))
	return cliDriver{startPipedProcess(c, c.newCommand(c.newBoundedContext(), append(arguments, config.Pipeline, "--config", path)...))}
}

func openCLIProducer(c *cluster, config sessionConfig) (producerDriver, error) {
	return startCLIProducer(c, config), nil
}

func openCLISpool(c *cluster, config sessionConfig) (producerDriver, error) {
	return startCLIProducer(c, config, "--spool", "--address", config.Addresses[0], "--min-spooled", fmt.Sprint(config.MinSpooledCount)), nil
}

func startCLIProducer(c *cluster, config sessionConfig, flags ...string) cliDriver {
	arguments := append([]string{"publish", "--key-separator", "\t"}, flags...)
	if config.Name != "" {
		arguments = append(arguments, "--producer", config.Name)
	}
	if config.Append {
		arguments = append(arguments, "--append")
	}
	return startCLIDriver(c, config, arguments...)
}

func openCLIConsumer(c *cluster, config sessionConfig) (consumerDriver, error) {
	return startCLIDriver(c, config, "consume", "--follow", "--json", "--consumer", config.Name, fmt.Sprint("--dead-letters=", config.DeadLetters)), nil
}

func (d cliDriver) publishMessages(messages []testMessage, isLast bool) error {
	for _, message := range messages {
		if _, err := fmt.Fprintf(d.input, "%s\t%s\n", message.Key, message.Payload); err != nil {
			return cmp.Or(d.waitForExit(), err)
		}
	}
	if isLast {
		return d.closeProducer()
	}
	return nil
}

func (d cliDriver) closeProducer() error {
	_ = d.input.Close() // It fails only if the pipe is closed already.
	return d.waitForExit()
}

func (d cliDriver) receiveResults(count int) (results []testResult, _ error) {
	for range count {
		var record struct {
			testResult
			Key           string `json:"key"`
			Payload       string `json:"payload"`
			BinaryKey     []byte `json:"key_base64"`
			BinaryPayload []byte `json:"payload_base64"`
		}
		if err := d.output.Decode(&record); err != nil {
			return nil, cmp.Or(d.waitForExit(), err)
		}
		record.testMessage = testMessage{append(record.BinaryKey, record.Key...), append(record.BinaryPayload, record.Payload...)}
		results = append(results, record.testResult)
	}
	return results, nil
}

// acknowledgeResults ends the command, which acknowledges what it has printed.
func (d cliDriver) acknowledgeResults([]testResult) error {
	return cmp.Or(d.process.Signal(syscall.SIGTERM), d.waitForExit())
}
