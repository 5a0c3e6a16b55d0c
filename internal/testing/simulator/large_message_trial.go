package simulator

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"time"

	"furrow.example/furrow/internal/node/dataplane/proxy/proxypb"
	"furrow.example/furrow/internal/platform"
	"furrow.example/furrow/internal/platform/sim"
)

const (
	largeMessageInterval = 2500 * time.Millisecond
	// minLargePaddingBytes exceeds the sizes above which a payload is staged, and delivered from the log.
	minLargePaddingBytes = 520_000
	// rangeFaultChance is the probability that a message with a range of a payload triggers a fault on its sender or receiver.
	rangeFaultChance = 0.01
	// With ranges of slowRangeBytes, an upload has about 100 kB/s. Uploads, and faults at a range, are then slowUploadFactor times as rare.
	slowRangeBytes, slowUploadFactor = 300, 6
)

// RunLargeMessageTrial is RunTrial with payloads that travel in ranges, and with faults in the middle of them.
func RunLargeMessageTrial(seed uint64) TrialResult { return runLargeMessageTrial(seed, RadioLink, 0) }

// RunLargeMessageTrialOnTransport is RunLargeMessageTrial with the node's own transport, on links of 40 Mbit/s.
func RunLargeMessageTrialOnTransport(seed uint64) TrialResult {
	return runLargeMessageTrial(seed, sim.Link{Delay: RadioLink.Delay, Loss: RadioLink.Loss, BytesPerSecond: 5_000_000, HasTransport: true}, 0)
}

// RunSlowUploadTrial is RunLargeMessageTrial with fewer uploads, which last so long that a stateful source logs them.
func RunSlowUploadTrial(seed uint64) TrialResult {
	return runLargeMessageTrial(seed, RadioLink, slowRangeBytes)
}

func runLargeMessageTrial(seed uint64, link sim.Link, maxRangeBytes int) TrialResult {
	return runTrial(seed, func(t *trial, seed uint64) error {
		t.useChecksOfFixedGraph()
		t.hasLargeMessages, t.hasChecksums = true, seed%2 == 0
		t.editOptions = func(options *Options) { options.Link = link }
		if err := t.start(seed, rand.New(rand.NewPCG(seed, 9)), drawPipelineFile); err != nil {
			return err
		}
		world, interval, faultChance := t.cluster.World, largeMessageInterval, rangeFaultChance
		if maxRangeBytes > 0 {
			interval, faultChance = slowUploadFactor*interval, faultChance/slowUploadFactor
		}
		for _, producer := range t.producers {
			producer.MaxRangeBytes = maxRangeBytes
		}
		intercept := world.Intercept
		world.Intercept = func(packet sim.Packet) bool {
			if kind := classifyRange(packet); kind != "" {
				if t.counts[kind]++; t.faults.isActive && world.DrawChance(faultChance) {
					t.counts["fault at: "+kind]++
					t.faults.injectAtStep(drawElement(world.Random, packet.From.Name, packet.To), 1)
				}
			}
			return intercept(packet)
		}
		t.faults.repeatDuringRounds(interval, func() {
			t.publishWithKey(world.Random.IntN(keyCount), minLargePaddingBytes+world.Random.IntN(700_000))
		})
		return t.runRounds()
	})
}

// classifyRange names the part that packet has in the transfer of a large payload, or returns "".
func classifyRange(packet sim.Packet) string {
	var envelope proxypb.Envelope
	if packet.Service != platform.ServiceDelivery && packet.Service != platform.ServiceGateway || envelope.UnmarshalVT(packet.Payload) != nil {
		return ""
	}
	switch parts := envelope.GetDelivery().GetParts(); {
	case len(envelope.GetRequest().GetStageRange().GetData()) > 0:
		return "staged range"
	case envelope.GetReply().GetLacksPayload():
		return "lost upload"
	case envelope.GetSubscribe().GetPayloadOffset() > 0:
		return "resumed delivery"
	case len(parts) > 0 && parts[0].Range != nil:
		return "referenced range"
	case len(parts) > 0 && parts[0].PayloadBytes > 0:
		return "delivered range"
	}
	return ""
}

// fillLargePadding makes every word of a large padding depend on its offset and its step, so that a misplaced range shows.
func fillLargePadding(padding []byte, stepIndex int) {
	for offset := 0; len(padding) >= minLargePaddingBytes && offset+8 <= len(padding); offset += 8 {
		binary.LittleEndian.PutUint64(padding[offset:], uint64(stepIndex+1)<<32|uint64(offset))
	}
}

// checkLargePayload compares payload with the one that producer has emitted.
func (h *history) checkLargePayload(producer *step, payload []byte) {
	if producer.largePaddingBytes > 0 && !bytes.Equal(payload, producer.encodePayload(producer.largePaddingBytes)) {
		h.reportViolation("P2: the payload of %v has changed; it has %d bytes, and had a padding of %d", producer, len(payload), producer.largePaddingBytes)
	}
}
