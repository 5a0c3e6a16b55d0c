package subprocess

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/execution/executor"
	"furrow.example/furrow/task"
)

// createScriptedTask starts a stateless task of version that executes the Python statement for each step.
func createScriptedTask(t *testing.T, version, statement string) *backend {
	return createBackend(t, "python3", "-c", `
import socket, struct, sys, time
connection = socket.socket(fileno=3)
reader, number = connection.makefile("rb"), 0
encode = lambda frame_type, body: struct.pack("<cI", frame_type, len(body)) + body
while header := reader.read(5):
    body = reader.read(struct.unpack("<I", header[1:])[0])
    if header[:1] == b"S":
        connection.sendall(encode(b"s", struct.pack("<I?", int(sys.argv[1]), True) + bytes(7 if sys.argv[1] == "3" else 6)))
        continue
    for _ in range(struct.unpack_from("<I", body)[0]):
        number += 1
        result = encode(b"p", (struct.pack("<Q", number) if sys.argv[1] == "3" else b"") + bytes(12))
        exec(sys.argv[2])`, version, statement)
}

func startScriptedTask(t *testing.T, version, statement string) *backend {
	b := createScriptedTask(t, version, statement)
	_, err := b.Start()
	require.NoError(t, err)
	return b
}

func TestSurplusResultIsNotThatOfTheNextStep(t *testing.T) {
	for _, version := range []string{"2", "3"} {
		b := startScriptedTask(t, version, "connection.sendall(result * 2); time.sleep(600)")
		results, err := processSteps(b, newStep("a"), newStep("b"))
		require.ErrorIs(t, err, errProtocol, version)
		require.Less(t, len(results), 2, version)
	}
}

func TestLateSurplusResultUsesNoAttemptOfTheNextStep(t *testing.T) {
	b := startScriptedTask(t, "3", "connection.sendall(result); connection.recv(1); connection.sendall(result); time.sleep(600)")
	_, err := processSteps(b, newStep("a"))
	require.NoError(t, err)
	_, err = processSteps(b, newStep("b"))
	require.ErrorIs(t, err, errSurplusResult)
	require.ErrorIs(t, err, executor.ErrEndedWhileIdle)
}

// A result of version 2 has no step number, so a repeated one equals that of the next step (WRONG-25).
func TestLateSurplusResultIsRefusedFromVersion3(t *testing.T) {
	for version, isRefused := range map[string]bool{"2": false, "3": true} {
		b := startScriptedTask(t, version, "first = result if number == 1 else first; connection.sendall(first); time.sleep(600 * (number - 1))")
		_, err := processSteps(b, newStep("a"), newStep("b"))
		require.Equal(t, isRefused, err != nil, "version %s: %v", version, err)
	}
}

func TestOversizedFramesAreRefusedBeforeDecoding(t *testing.T) {
	for _, frame := range []string{
		`encode(b"p", struct.pack("<I", 200_000) + bytes(12 * 200_000 + 8))`,
		`encode(b"g", struct.pack("<I", 200_000) + bytes(8 * 200_000))`,
		`struct.pack("<cI", b"p", 1 << 29)`,
		`struct.pack("<cI", b"l", 1 << 29)`,
	} {
		b := startScriptedTask(t, "2", "connection.sendall("+frame+")")
		_, err := processSteps(b, executor.Step{Entries: &executor.EntryOverlay{}})
		require.Equal(t, errcode.TooLarge, errcode.Of(err), frame)
	}
}

func TestLongErrorTextIsTruncated(t *testing.T) {
	_, err := processSteps(startScriptedTask(t, "2", `connection.sendall(encode(b"e", b"x" * 1_000_000))`), newStep("a"))
	require.Equal(t, 64<<10, strings.Count(err.Error(), "x"))
}

func TestExitWhileReadingAStepIsAttributedToIt(t *testing.T) {
	b := createBackend(t, "sh", "-c", `printf 's\6\0\0\0\1\0\0\0\0\0' >&3; head -c 1000 <&3`)
	_, err := b.Start()
	require.NoError(t, err)
	_, err = processSteps(b, executor.Step{Message: task.Message{Payload: make([]byte, task.MaxInlineBytes)}})
	require.ErrorContains(t, err, "task process ended")
	require.NotErrorIs(t, err, executor.ErrEndedWhileIdle)
}

func TestTaskOfVersion2MayAnswerAStepBeforeItReadsTheNext(t *testing.T) {
	b := createBackend(t, "python3", "-c", `
import socket, struct
connection = socket.socket(fileno=3)
connection.settimeout(30)
reader = connection.makefile("rb")
read_number = lambda: struct.unpack("<I", reader.read(4))[0]
encode_bytes = lambda data: struct.pack("<I", len(data)) + data
reader.read(1), reader.read(read_number())
connection.sendall(b"s" + encode_bytes(struct.pack("<I??I?", 2, True, False, 0, False)))
while reader.read(5):
    for _ in range(read_number()):
        payload = [reader.read(read_number()) for _ in range(5)][2]
        reader.read(29)
        connection.sendall(b"p" + encode_bytes(struct.pack("<III", 1, 0, 0) + encode_bytes(payload) + bytes(8)))`)
	_, err := b.Start()
	require.NoError(t, err)
	step := executor.Step{Message: task.Message{Payload: make([]byte, 4<<20)}}
	results, err := processSteps(b, step, step)
	require.NoError(t, err)
	require.Len(t, results, 2)
}
