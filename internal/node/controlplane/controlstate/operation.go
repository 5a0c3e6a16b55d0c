package controlstate

import (
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// Operation is a conditional change of the state. It takes effect completely or not at all, independently of the
// other operations of its request.
type Operation interface {
	// String names the operation and its expected values, for error messages.
	fmt.Stringer
	// apply may read and write only the records that addKeys declares.
	apply(state *State) verdict
	addKeys(keys *ConflictKeys)
	encode() *controlstatepb.Operation
}

// verdict is the result of an operation, in one byte so that thousands can be retained for deduplication. The values
// are part of the snapshot format.
type verdict = byte

const (
	succeeded verdict = iota
	invalidArgument
	nodeNotFound
	nodeRevoked
	nodeRejoined
	nodeIsUp
	nodeIsDown
	pipelineNotFound
	pipelineExists
	revisionChanged
	topologyChanged
	taskNotFound
	epochChanged
	witnessesChanged
	nodeOutdated
	importSuperseded
	requestExpired
	secretNotFound
	secretInUse
	secretMissing
	tooManySecrets
)

var failures = [...]errcode.Error{
	invalidArgument:  {Code: errcode.InvalidArgument, Message: "an argument is missing or out of range"},
	nodeNotFound:     {Code: errcode.NotFound, Message: "the node is not a member"},
	nodeRevoked:      {Code: errcode.PermissionDenied, Message: "the node name is revoked"},
	nodeRejoined:     {Code: errcode.Conflict, Message: "the node has another incarnation or join count"},
	nodeIsUp:         {Code: errcode.Conflict, Message: "the node is up"},
	nodeIsDown:       {Code: errcode.Conflict, Message: "the node is down"},
	pipelineNotFound: {Code: errcode.NotFound, Message: "the pipeline does not exist"},
	pipelineExists:   {Code: errcode.AlreadyExists, Message: "the pipeline already exists"},
	revisionChanged:  {Code: errcode.Conflict, Message: "the pipeline has another revision"},
	topologyChanged:  {Code: errcode.InvalidSpec, Message: "the stages cannot change in this way"},
	taskNotFound:     {Code: errcode.NotFound, Message: "the task does not exist"},
	epochChanged:     {Code: errcode.Conflict, Message: "the task has another epoch"},
	witnessesChanged: {Code: errcode.Conflict, Message: "the task has reached that witness generation with another set"},
	nodeOutdated:     {Code: errcode.Conflict, Message: "the cluster uses a later protocol version; upgrade the node"},
	importSuperseded: {Code: errcode.Conflict, Message: "the pipeline is not paused, or another import has started"},
	requestExpired:   {Code: errcode.Conflict, Message: "the request is too old to tell whether it was executed; check the state before you send a new one"},
	secretNotFound:   {Code: errcode.NotFound, Message: "the secret does not exist"},
	secretInUse:      {Code: errcode.Conflict, Message: "a stage uses the secret"},
	secretMissing:    {Code: errcode.InvalidSpec, Message: "a stage uses a secret that does not exist"},
	tooManySecrets:   {Code: errcode.TooLarge, Message: fmt.Sprintf("the cluster has %d secrets, which is the limit", MaxSecretCount)},
}

func explainVerdict(operation Operation, result verdict) error {
	switch result {
	case succeeded:
		return nil
	case requestExpired:
		return ErrRequestExpired
	}
	return errcode.New(failures[result].Code, "%s: %s", operation, failures[result].Message)
}

// ConflictKeys holds the hashed names of the records that a command reads and writes. Two commands conflict when one
// writes a key that the other reads or writes. A hash collision only adds a conflict.
type ConflictKeys struct {
	Reads, Writes []uint64
}

// addTask declares a write of a task. Creating or deleting a pipeline writes its tasks under the pipeline's key.
func (k *ConflictKeys) addTask(id ident.TaskID) {
	k.addRead(hashPipeline(id.Pipeline()))
	k.addWrite(hashNumber('t', uint64(id)))
}

func (k *ConflictKeys) addTaskRead(id ident.TaskID) {
	k.addRead(hashPipeline(id.Pipeline()))
	k.addRead(hashNumber('t', uint64(id)))
}

func (k *ConflictKeys) addRead(key uint64)  { k.Reads = append(k.Reads, key) }
func (k *ConflictKeys) addWrite(key uint64) { k.Writes = append(k.Writes, key) }

// allPipelineNamesKey stands for every pipeline name. DeletePipeline writes it, because it frees a name that its
// arguments do not reveal.
const allPipelineNamesKey = 1

func hashNode(name string) uint64             { return xxhash.Sum64String("n" + name) }
func hashCell(name string) uint64             { return xxhash.Sum64String("c" + name) }
func hashToken(id string) uint64              { return xxhash.Sum64String("k" + id) }
func hashPipelineName(name string) uint64     { return xxhash.Sum64String("m" + name) }
func hashPipeline(id ident.PipelineID) uint64 { return hashNumber('p', uint64(id)) }
func hashRequest(id uint64) uint64            { return hashNumber('r', id) }

func hashNumber(kind byte, number uint64) uint64 {
	name := [9]byte{kind}
	binary.LittleEndian.PutUint64(name[1:], number)
	return xxhash.Sum64(name[:])
}
