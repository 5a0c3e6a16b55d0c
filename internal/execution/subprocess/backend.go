// Package subprocess runs tasks as child processes. It implements both sides of docs/subprocess-protocol.md.
package subprocess

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/base/redact"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/model/spec"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

// PythonDirectoryName is the directory in Config.Directory that holds the Python package.
const PythonDirectoryName = "python"

// Config is what all subprocess tasks of a node share.
type Config struct {
	// Directory receives the Python package, and the working directory of stages without an artifact.
	Directory string
	// PrepareArtifacts returns the directory that holds the unpacked artifacts. ctx ends when the instance ends.
	// stage is the same in all revisions of a stage, and differs between stages and pipelines.
	PrepareArtifacts func(ctx context.Context, stage string, artifacts []*furrowv1.ArtifactSpec) (directory string, err error)
	// OpenOutput, if not nil, returns the destination of a stream of one process: "stdout" or "stderr".
	OpenOutput func(id ident.TaskID, stream string) io.WriteCloser
	// StartCommand, if not nil, replaces exec.Cmd.Start for task processes.
	StartCommand func(*exec.Cmd) error
	// HiddenFile, if not empty, is a file that StartCommand hides. That may not cover a replacement, so one ends all processes.
	HiddenFile string
}

// NewFactory returns a factory that runs the stages that have a command, and passes the others to inProcess.
func NewFactory(config Config, inProcess executor.BackendFactory) executor.BackendFactory {
	if config.StartCommand == nil {
		config.StartCommand = (*exec.Cmd).Start
	}
	installer := &pythonInstaller{directory: filepath.Join(config.Directory, PythonDirectoryName)}
	return func(id ident.TaskID, pipeline *furrowv1.PipelineSpec) executor.Backend {
		stage := pipeline.Stages[id.StageIndex()]
		if len(stage.Command) == 0 {
			return inProcess(id, pipeline)
		}
		b := &backend{config: config, installer: installer, id: id, stage: stage, taskConfig: executor.NewTaskConfig(id, pipeline)}
		b.ctx, b.cancel = context.WithCancel(context.Background())
		return b
	}
}

type backend struct {
	config     Config
	installer  *pythonInstaller
	id         ident.TaskID
	stage      *furrowv1.StageSpec
	taskConfig task.Config

	// ctx is the lifetime of the instance.
	ctx        context.Context
	cancel     context.CancelFunc
	process    *process
	hiddenFile hiddenFile
	// directory is the working directory of the process, or "" for that of the node.
	directory string
	traits    executor.Traits
	// version is the protocol version that the task has selected. stepCount counts its results.
	version, stepCount uint64
}

func (b *backend) Start() (executor.Traits, error) {
	if err := b.launchProcess(); err != nil {
		return executor.Traits{}, err
	}
	return b.requestStart()
}

func (b *backend) requestStart() (executor.Traits, error) {
	reply, err := b.sendRequest(frameStart, encodeStart(b.taskConfig), frameStarted)
	if err != nil {
		return executor.Traits{}, err
	}
	d := &decoder{data: reply}
	b.version = d.readUint32()
	if minVersion := uint64(b.stage.GetMinSubprocessVersion()); b.version < minVersion {
		return executor.Traits{}, fmt.Errorf("the program uses subprocess protocol version %d, and new code needs at least %d; "+
			"build it with the current SDK", b.version, minVersion)
	}
	if b.stage.GetEventTime() != nil && b.version < limitVersion {
		return executor.Traits{}, fmt.Errorf("the program uses subprocess protocol version %d, and a %s needs %d; build it with the current SDK",
			b.version, spec.DescribeOperator(b.stage), limitVersion)
	}
	b.traits, err = decodeTraits(d, b.version)
	return b.traits, err
}

func (b *backend) buildOptions() (processOptions, error) {
	if len(b.stage.Command) == 0 {
		return b.buildHandlerOptions()
	}
	directory, err := b.prepareDirectory()
	if err != nil {
		return processOptions{}, err
	}
	pythonPath, err := b.installer.installPackage()
	if err != nil {
		return processOptions{}, fmt.Errorf("install the Python package: %w", err)
	}
	return processOptions{
		arguments: b.stage.Command, directory: directory, memoryLimit: b.stage.MemoryBytes,
		environment: buildEnvironment(os.Environ(), pythonPath), startCommand: b.config.StartCommand,
	}, nil
}

func (b *backend) launchProcess() error {
	options, err := b.buildOptions()
	if err != nil {
		return err
	}
	options.environment, options.redactor = appendSecrets(options.environment, b.taskConfig.Secrets), redact.New(b.taskConfig.Secrets)
	options.environment = append(options.environment, nodeVariable+"="+b.taskConfig.Node)
	if b.config.OpenOutput != nil {
		options.stdout, options.stderr = b.config.OpenOutput(b.id, "stdout"), b.config.OpenOutput(b.id, "stderr")
	}
	b.hiddenFile, b.directory = openHiddenFile(b.ctx, b.config.HiddenFile), options.directory
	if b.process, err = startProcess(b.ctx, options); err != nil {
		return fmt.Errorf("start command %q: %w", b.stage.Command, err)
	}
	go b.hiddenFile.killOnReplacement(b.process)
	return nil
}

func (b *backend) prepareDirectory() (string, error) {
	artifacts := spec.SelectArtifacts(b.stage, runtime.GOARCH)
	switch {
	case !spec.SupportsArchitecture(b.stage, runtime.GOARCH):
		return "", fmt.Errorf("the stage has no artifact for the architecture %s of this node", runtime.GOARCH)
	case len(artifacts) == 0:
		directory := filepath.Join(b.config.Directory, "work")
		return directory, os.MkdirAll(directory, 0o700)
	case b.config.PrepareArtifacts == nil:
		return "", fmt.Errorf("this node cannot fetch artifact %s", artifacts[0].GetHash())
	}
	return b.config.PrepareArtifacts(b.ctx, b.taskConfig.Pipeline+"/"+b.taskConfig.Stage, artifacts)
}

// ComputeChecksum asks only a task that has named its runtime. The caller is Process, which samples the memory.
func (b *backend) ComputeChecksum() (uint32, error) { return b.requestChecksum(nil) }

func (b *backend) ComputePartialChecksum() (uint32, error) {
	if b.version < numberedVersion {
		return b.requestChecksum(nil)
	}
	return b.requestChecksum([]byte{numberedVersion - 1})
}

func (b *backend) requestChecksum(body []byte) (uint32, error) {
	if b.traits.Runtime == "" {
		return 0, nil
	}
	reply, err := b.exchangeFrames(frameChecksum, body, frameChecksumValue)
	if err != nil {
		return 0, err
	}
	d := &decoder{data: reply}
	return uint32(d.readUint32()), d.checkEnd()
}

func (b *backend) InspectState() (executor.Inspection, error) {
	reply, err := b.sendRequest(frameInspect, nil, frameInspection)
	if err != nil {
		return executor.Inspection{}, err
	}
	d := &decoder{data: reply}
	return executor.Inspection{HasAddressOrder: d.readBool(), Checksum: uint32(d.readUint32())}, d.checkEnd()
}

// Process relies on the task to write each result before it starts the next step. The first step without a result is
// thus the one that ended the process.
func (b *backend) Process(steps []executor.Step, report func(executor.Result) error) error {
	defer b.process.memory.startSampling()()
	if err := b.hiddenFile.checkUnchanged(); err != nil {
		return err
	}
	// A step that lacks its files would use an attempt of its message. A new process gets them again.
	if _, err := os.Stat(b.directory); b.directory != "" && errors.Is(err, os.ErrNotExist) {
		return fmt.Errorf("%w: its working directory %s was deleted or moved", executor.ErrEndedWhileIdle, b.directory)
	}
	if _, isDisconnected := b.process.pollSocket(); isDisconnected {
		return fmt.Errorf("%w: %w", executor.ErrEndedWhileIdle, b.process.explainDisconnection())
	}
	stepsPerRequest := len(steps)
	if b.version < numberedVersion { // Without step numbers, a surplus result is recognizable only while no other one is expected.
		stepsPerRequest = 1
	} else if b.version < limitVersion && len(steps) > 0 && steps[0].Budget != nil {
		stepsPerRequest = maxUnlimitedSteps
	}
	for index := range steps {
		if index%stepsPerRequest == 0 {
			if err := b.sendSteps(steps[index:min(index+stepsPerRequest, len(steps))]); err != nil {
				return err
			}
		}
		result, err := b.readResult(&steps[index])
		if errors.Is(err, errSurplusResult) && !errors.Is(err, executor.ErrEndedWhileIdle) && index > 0 { // An earlier result may be the surplus one, so none may commit.
			err = fmt.Errorf("%w: %w", executor.ErrEndedWhileIdle, err)
		}
		if err != nil {
			return err
		}
		if isExhausted := steps[index].Budget.AddResult(&steps[index], result); b.version < limitVersion {
			result.EndsBatch = isExhausted && (index+1)%stepsPerRequest == 0
		}
		if err := report(result); err != nil || result.EndsBatch {
			return err
		}
	}
	return nil
}

func (b *backend) sendSteps(steps []executor.Step) error {
	if hasUnreadBytes, _ := b.process.pollSocket(); hasUnreadBytes {
		_, err := b.readReply(frameResult, maxResultBytes)
		return fmt.Errorf("%w: %w", executor.ErrEndedWhileIdle, cmp.Or(err, errSurplusResult))
	}
	if err := writeFrame(b.process.socket, frameProcess, encodeSteps(b.version, steps)); err != nil {
		return b.process.explainDisconnection()
	}
	return nil
}

func (b *backend) readResult(step *executor.Step) (executor.Result, error) {
	if err := b.answerEntryRequests(step.Entries); err != nil {
		return executor.Result{}, err
	}
	if err := b.readRetry(); err != nil {
		return executor.Result{}, err
	}
	maxBytes, d := maxResultBytes, &decoder{maxElementCount: task.MaxStepEffects}
	if step.IsReplay { // The step has committed, possibly before there were limits.
		maxBytes, d.maxElementCount = maxFrameBytes, 0
	}
	var err error
	if d.data, err = b.readReply(frameResult, maxBytes); err != nil {
		return executor.Result{}, err
	}
	var hasSurplus bool
	if b.stepCount++; b.version >= numberedVersion {
		stepNumber := d.readUint64()
		if stepNumber > 0 && stepNumber < b.stepCount { // An earlier step has sent it, so this one must not lose an attempt.
			return executor.Result{}, fmt.Errorf("%w: %w", executor.ErrEndedWhileIdle, errSurplusResult)
		}
		hasSurplus = stepNumber != b.stepCount
	} else {
		hasSurplus, _ = b.process.pollSocket()
	}
	if hasSurplus {
		return executor.Result{}, errSurplusResult
	}
	var flags uint64
	if b.version >= limitVersion {
		flags = d.readInteger(1)
	}
	endsBatch := flags&flagEndsBatch != 0
	if endsBatch && step.Budget == nil {
		return executor.Result{}, fmt.Errorf("%w: the task has ended a batch that has no limit", errProtocol)
	}
	result, err := decodeResult(d, b.traits.IsKeyed, flags&flagHasMetadata != 0)
	if result.EndsBatch = endsBatch; flags&flagHasCallbacks != 0 {
		result.CommitToken = b.stepCount
	}
	return result, err
}

func (b *backend) sendRequest(requestType byte, body []byte, replyType byte) ([]byte, error) {
	defer b.process.memory.startSampling()()
	return b.exchangeFrames(requestType, body, replyType)
}

func (b *backend) exchangeFrames(requestType byte, body []byte, replyType byte) ([]byte, error) {
	if err := writeFrame(b.process.socket, requestType, body); err != nil {
		return nil, b.process.explainDisconnection()
	}
	return b.readReply(replyType, maxReplyBytes)
}

// readReply refuses a body above maxBytes before it is allocated, and reads only the start of a long error.
func (b *backend) readReply(expectedType byte, maxBytes int) ([]byte, error) {
	frameType, size, err := readHeader(b.process.reader)
	switch {
	case err != nil:
		return nil, b.explainReadError(err)
	case frameType == frameError:
		size = min(size, maxReplyBytes)
	case frameType != expectedType:
		return nil, fmt.Errorf("%w: received frame type %q; expected %q", errProtocol, frameType, expectedType)
	case size > maxBytes && frameType == frameResult:
		return nil, errcode.New(errcode.TooLarge, "encoded step of %d bytes exceeds the limit of %d", size, task.MaxStepBytes)
	case size > maxBytes:
		return nil, errcode.New(errcode.TooLarge, "frame %q of %d bytes exceeds the limit of %d", frameType, size, maxBytes)
	}
	body, err := readBody(b.process.reader, size)
	switch {
	case err != nil:
		return nil, b.explainReadError(err)
	case frameType == frameError:
		return nil, errors.New(string(body))
	}
	return body, nil
}

func (b *backend) explainReadError(err error) error {
	if errors.Is(err, errProtocol) {
		return err
	}
	return b.process.explainDisconnection()
}

func (b *backend) Interrupt() { b.cancel() }

func (b *backend) Close() {
	b.cancel()
	if b.process != nil {
		<-b.process.exited
		_ = b.process.socket.Close()
	}
}
