package degradation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"furrow.example/furrow/internal/node/controlplane/degradation/degradationpb"
)

// addSteadySamples continues the samples of j for duration.
func addSteadySamples(j *judge, duration, echoLag time.Duration, bytesPerSecond int64) {
	for range duration / sampleInterval {
		sentBytes := j.last.sentBytes + bytesPerSecond/int64(time.Second/sampleInterval)
		j.addSample(sample{time: j.last.time + sampleInterval, echoLag: echoLag, sentBytes: sentBytes})
	}
}

func TestImpairedPeerVotesOnlyWhileItSendsFast(t *testing.T) {
	const lag, fastRate, slowRate = 120 * time.Millisecond, 500_000, 5000
	reports := []*degradationpb.LagReport{{LagMs: 900, HasPacketLoss: true}, {LagMs: 900, TransferRate: 50_000}}
	for name, test := range map[string]struct {
		duration, lag  time.Duration
		bytesPerSecond int64
		expected       bool
	}{
		"idle without lag": {10 * time.Second, 0, slowRate, true},
		"busy with lag":    {10 * time.Second, lag, fastRate, true},
		"idle with lag":    {10 * time.Second, lag, slowRate, false},
	} {
		var peer judge
		addSteadySamples(&peer, 10*time.Second, 0, fastRate)
		addSteadySamples(&peer, test.duration, test.lag, test.bytesPerSecond)
		for _, report := range reports {
			assert.Equal(t, test.expected, peer.isMuchWorse(report, test.lag), "%s: %v", name, report)
		}
		assert.True(t, peer.isMuchWorse(&degradationpb.LagReport{LagMs: 900, HasDiskLag: true}, test.lag), name)
	}
}

func TestPacketLossCountsOnlyWhileThePeerHasNoPresentLag(t *testing.T) {
	var peer judge
	addSteadySamples(&peer, 10*time.Second, 0, 500_000)
	report := &degradationpb.LagReport{LagMs: 450, HasPacketLoss: true}
	assert.True(t, peer.isMuchWorse(report, 10*time.Millisecond))
	assert.False(t, peer.isMuchWorse(report, 280*time.Millisecond), "the whole fleet has just become slow")
}

func TestBacklogAfterADiskStallIsReportedAsLoad(t *testing.T) {
	const bytesPerSecond = 2_000_000
	var j judge
	for range 200 {
		j.addSample(sample{time: j.last.time + sampleInterval, diskLag: 20 * time.Second})
	}
	assert.True(t, j.describeLag().GetHasDiskLag())

	addSteadySamples(&j, 10*time.Second, time.Second, bytesPerSecond)
	assert.False(t, j.describeLag().GetHasDiskLag())
	assert.Greater(t, j.describeLag().GetTransferRate(), uint64(bytesPerSecond*3/4))
}
