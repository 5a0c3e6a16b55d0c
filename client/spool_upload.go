package client

import (
	"context"

	"furrow.example/furrow/internal/server/api/wire"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// stagePayload sends the node what it lacks of the payload of the next message.
func (p *SpoolProducer) stagePayload(ctx context.Context, message Message, staged *furrowv1.StagedPayload) (err error) {
	added := &furrowv1.PayloadRange{Sequence: p.spooled.sequence + 1, Payload: staged}
	request := &furrowv1.StagePayloadRequest{
		Pipeline: p.config.Pipeline, PipelineId: p.pipelineID, Stage: p.config.Stage, Producer: p.config.Name,
		Key: message.Key, PreviousHash: p.spooled.hash, Range: added,
	}
	for err == nil {
		var response *furrowv1.StagePayloadResponse
		response, err = callSelectedNode(ctx, p.client, p.selectNode, p.client.spoolRPC.StageSpoolPayload, request, wire.IsRetryable)
		if added.Offset = response.GetStagedBytes(); err != nil || added.Offset >= staged.GetSize() {
			break
		}
		added.Data, err = message.readPayload(int(added.Offset), int(min(staged.GetSize(), added.Offset+wire.MaxUnaryRangeBytes)))
	}
	return err
}
