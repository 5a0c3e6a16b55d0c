package simulator

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"furrow.example/furrow/internal/platform"
)

const (
	trialSecretKey = "PASSWORD"
	// trialSecretPrefix starts every value of a secret, and nothing else.
	trialSecretPrefix = "plaintext-of-secret-"
	rotationInterval  = 1500 * time.Millisecond
	// rotationSettleTime covers the longest delay between two fetches of a key.
	rotationSettleTime = 35 * time.Second
)

// RunSecretTrial is RunTrial for a pipeline whose stages use a secret, which is rotated during the faults.
func RunSecretTrial(seed uint64) TrialResult {
	return runTrial(seed, func(t *trial, seed uint64) error {
		t.useChecksOfFixedGraph()
		// values holds each value that may have been set, by the id of its key.
		values, valueCount := map[uint64]string{}, 0
		rotateSecret := func(done func(error)) {
			if through := t.cluster.DrawActiveNode(); through != nil {
				valueCount++
				value := fmt.Sprint(trialSecretPrefix, valueCount)
				setSecret(through, "s", value, func(keyID uint64) { values[keyID] = value }, done)
			}
		}
		var setError error
		err := t.start(seed, rand.New(rand.NewPCG(seed, 7)), func(random *rand.Rand) string {
			setError = t.cluster.Await(rotateSecret)
			return strings.ReplaceAll(drawPipelineFile(random), "config:", "secrets: {"+trialSecretKey+": s}, config:")
		})
		if err := cmp.Or(setError, err); err != nil {
			return err
		}
		t.faults.repeatDuringRounds(rotationInterval, func() { rotateSecret(func(error) {}) })
		if err := t.runRounds(); err != nil {
			return err
		}

		t.cluster.World.RunFor(rotationSettleTime)
		record, _ := t.cluster.DrawActiveNode().Control.State().Secret("s")
		t.expectedSecret = values[record.GetKeyId()]
		for index := range keyCount {
			t.publishWithKey(index, 0)
		}
		return cmp.Or(t.checkRecovery(), t.cluster.CheckDisksLack(trialSecretPrefix))
	})
}

// CheckDisksLack returns an error if any record of any node contains text.
func (c *Cluster) CheckDisksLack(text string) error {
	for _, host := range c.World.Hosts() {
		disk := host.SyncedDisk()
		for space := range platform.Space(255) {
			for _, stream := range disk.ListStreams(space) {
				for _, index := range disk.ListIndexes(stream) {
					if value, _ := disk.Get(stream, index); bytes.Contains(value, []byte(text)) {
						return fmt.Errorf("record %d of stream %v on node %s contains %q", index, stream, host.Name, text)
					}
				}
			}
		}
	}
	return nil
}
