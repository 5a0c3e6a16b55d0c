package subprocess

import (
	"testing"

	"furrow.example/furrow/internal/testing/knownbug"
)

func TestLateSurplusResultOfVersion2IsRefused(t *testing.T) {
	b := startScriptedTask(t, "2", "first = result if number == 1 else first; connection.sendall(first); time.sleep(600 * (number - 1))")
	_, err := processSteps(b, newStep("a"), newStep("b"))
	knownbug.ExpectFailure(t, "WRONG-25", err != nil)
}
