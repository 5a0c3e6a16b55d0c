package epaxos

import (
	"fmt"

	"furrow.example/furrow/internal/node/controlplane/epaxos/epaxospb"
	"furrow.example/furrow/internal/platform"
)

// A command is stored as parts of commandPartBytes, and a last one that is shorter. Both values are part of the disk format.
const (
	commandPartBytes    = 320 << 10
	maxCommandPartCount = 4
)

func (l *instanceLog) locateCommandPart(id InstanceID, partIndex int) (stream platform.Stream, index uint64) {
	if partIndex == 0 {
		return newStream(streamCommands, l.epoch, id.Coordinator), id.Index
	}
	return newStream(streamCommandParts, l.epoch, id.Coordinator), id.Index*maxCommandPartCount + uint64(partIndex)
}

// writeCommand writes the first part last. Writes become durable in order, so a command that has it is complete.
func (l *instanceLog) writeCommand(id InstanceID, command *epaxospb.Command) {
	encoded := platform.Encode(command)
	for partIndex := len(encoded) / commandPartBytes; partIndex >= 0; partIndex-- {
		stream, index := l.locateCommandPart(id, partIndex)
		l.store.Put(stream, index, encoded[partIndex*commandPartBytes:])
		encoded = encoded[:partIndex*commandPartBytes]
	}
}

func (l *instanceLog) readCommand(id InstanceID) *epaxospb.Command {
	var encoded []byte
	for partIndex := 0; len(encoded) == partIndex*commandPartBytes; partIndex++ {
		part, _ := l.store.Get(l.locateCommandPart(id, partIndex))
		encoded = append(encoded, part...)
	}
	command := &epaxospb.Command{}
	if err := command.UnmarshalVT(encoded); err != nil {
		panic(fmt.Sprintf("epaxos: decode the command of instance %v of epoch %d: %v", id, l.epoch, err))
	}
	return command
}
