package e2e

import (
	"net/http"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"furrow.example/furrow/client"
	"furrow.example/furrow/internal/model/archive"
)

func TestRefusedJSONRequestsHaveAnErrorCode(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	token := c.createToken("publish")
	for messages, expected := range map[string]string{
		`{"payload": "not base64!"}`:                         "INVALID_ARGUMENT: cannot decode the request",
		`{"payload": "` + strings.Repeat("A", 25<<20) + `"}`: "TOO_LARGE: the request exceeds",
		strings.Repeat("{},", 1_000_000) + "{}":              "TOO_LARGE: the request has more than",
	} {
		require.Contains(t, c.postJSON(token, "Publish", `{"pipeline": "survey", "messages": [`+messages+`]}`, http.StatusBadRequest), expected)
	}
}

func TestArtifactWithRenamedCredentialsIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	config, err := client.LoadConfig(c.getPath("client.yaml"))
	require.NoError(t, err)
	connection, err := client.New(config)
	require.NoError(t, err)
	defer connection.Close()
	for _, name := range []string{"authority.pem", "node1.pem", "client.yaml"} {
		path := c.writeFile(name+".bak", c.readFile(name))
		_, err := client.PackArtifact(path)
		require.ErrorContains(t, err, "holds cluster credentials")
		content, err := archive.Pack(path)
		require.NoError(t, err)
		_, err = connection.UploadArtifact(t.Context(), content)
		require.ErrorContains(t, err, "holds cluster credentials")
	}
}

func TestNodeOutlivesTheReaderOfItsLog(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	for index, isClosed := range []bool{true, false} {
		node := &c.nodes[1+index]
		c.signalNodes(syscall.SIGKILL, node.Name)
		c.waitUntil("the node has exited", func() bool { return syscall.Kill(node.PID, 0) != nil })
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		defer reader.Close()
		if isClosed {
			require.NoError(t, reader.Close())
		}
		go func() { _, _ = writer.Write(make([]byte, 1<<20)) }() // It fills the pipe.
		command := c.newCommand(t.Context(), node.Argv[1:]...)
		command.Stderr = writer
		require.NoError(t, command.Start())
		t.Cleanup(func() { _ = command.Wait() })
		c.waitUntil("the node answers", func() bool {
			_, err := c.tryCommand("", "pipeline", "list", "--address", node.APIAddress)
			return err == nil
		})
		c.waitForMembers(3)
	}
}
