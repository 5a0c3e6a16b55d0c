package controlstate

import (
	"fmt"
	"time"

	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/controlplane/controlstate/controlstatepb"
)

// Encode returns the wire form of r.
func (r Request) Encode() *controlstatepb.Request {
	encoded := &controlstatepb.Request{Id: r.ID, IsSubmission: r.IsSubmission, RequestEpoch: r.Epoch}
	for _, operation := range r.Operations {
		encoded.Operations = append(encoded.Operations, operation.encode())
	}
	return encoded
}

// DecodeRequest is the inverse of Request.Encode.
func DecodeRequest(encoded *controlstatepb.Request) (Request, error) {
	request := Request{ID: encoded.GetId(), IsSubmission: encoded.GetIsSubmission(), Epoch: encoded.GetRequestEpoch()}
	for index, encodedOperation := range encoded.GetOperations() {
		operation := decodeOperation(encodedOperation)
		if operation == nil {
			return Request{}, fmt.Errorf("decode request %x: operation %d has an unknown kind", request.ID, index)
		}
		request.Operations = append(request.Operations, operation)
	}
	return request, nil
}

func decodeOperation(encoded *controlstatepb.Operation) Operation {
	switch kind := encoded.GetKind().(type) {
	case *controlstatepb.Operation_Join:
		return Join{Node: *decodeNode(kind.Join)}
	case *controlstatepb.Operation_MarkDown:
		return MarkDown{Member: ident.DecodeMember(kind.MarkDown.GetMember()), JoinCount: kind.MarkDown.GetJoinCount()}
	case *controlstatepb.Operation_Drain:
		return Drain{Member: ident.DecodeMember(kind.Drain)}
	case *controlstatepb.Operation_CancelDrain:
		return CancelDrain{Member: ident.DecodeMember(kind.CancelDrain)}
	case *controlstatepb.Operation_SetSpoolDisk:
		return SetSpoolDisk{Member: ident.DecodeMember(kind.SetSpoolDisk.GetMember()), IsRecorded: kind.SetSpoolDisk.GetIsRecorded()}
	case *controlstatepb.Operation_SetFadeTimeoutMs:
		return SetFadeTimeout{Timeout: time.Duration(kind.SetFadeTimeoutMs) * time.Millisecond}
	case *controlstatepb.Operation_SetSurvey:
		return SetSurvey{Survey: *decodeSurvey(kind.SetSurvey)}
	case *controlstatepb.Operation_SetLinkReport:
		return SetLinkReport{Report: decodeLinkReport(kind.SetLinkReport)}
	case *controlstatepb.Operation_SetCellReport:
		return SetCellReport{Report: decodeCellReport(kind.SetCellReport)}
	case *controlstatepb.Operation_SetCell:
		return SetCell{Member: ident.DecodeMember(kind.SetCell.GetMember()), Cell: kind.SetCell.GetCell()}
	case *controlstatepb.Operation_SetHome:
		return SetHome{ID: ident.PipelineID(kind.SetHome.GetPipeline()), Cell: kind.SetHome.GetCell()}
	case *controlstatepb.Operation_SetDegraded:
		change := kind.SetDegraded
		return SetDegraded{
			Member: ident.DecodeMember(change.GetMember()), Version: change.GetVersion(), IsDegraded: change.GetIsDegraded(), IsStopping: change.GetIsStopping(),
		}
	case *controlstatepb.Operation_Remove:
		return Remove{Member: ident.DecodeMember(kind.Remove.GetMember()), JoinCount: kind.Remove.GetJoinCount()}
	case *controlstatepb.Operation_Revoke:
		return Revoke{Name: kind.Revoke}
	case *controlstatepb.Operation_SetSecret:
		return SetSecret{Secret: kind.SetSecret}
	case *controlstatepb.Operation_DeleteSecret:
		return DeleteSecret{Name: kind.DeleteSecret}
	case *controlstatepb.Operation_RevokeToken:
		return RevokeToken{ID: kind.RevokeToken}
	case *controlstatepb.Operation_CreatePipeline:
		pipeline := decodePipeline(kind.CreatePipeline)
		return CreatePipeline{ID: pipeline.ID, Spec: pipeline.Spec}
	case *controlstatepb.Operation_UpdatePipeline:
		pipeline := decodePipeline(kind.UpdatePipeline)
		return UpdatePipeline{
			ID: pipeline.ID, Revision: pipeline.Revision, Spec: pipeline.Spec, Consumers: kind.UpdatePipeline.GetConsumers(),
			KeptStages: kind.UpdatePipeline.GetKeptStages(),
		}
	case *controlstatepb.Operation_ReleaseTask:
		return ReleaseTask{Task: ident.TaskID(kind.ReleaseTask), ResultCount: encoded.GetResultCount(), DeadLetterCount: encoded.GetDeadLetterCount()}
	case *controlstatepb.Operation_ReportConsumers:
		return decodeReportConsumers(kind.ReportConsumers)
	case *controlstatepb.Operation_ReportDeadLetters:
		return ReportDeadLetters{Task: ident.TaskID(kind.ReportDeadLetters)}
	case *controlstatepb.Operation_SetOrphanedConsumer:
		return decodeSetOrphanedConsumer(kind.SetOrphanedConsumer)
	case *controlstatepb.Operation_RecordConsumerDeletion:
		return decodeConsumerDeletion(kind.RecordConsumerDeletion)
	case *controlstatepb.Operation_EndTask:
		return EndTask{Task: ident.TaskID(kind.EndTask)}
	case *controlstatepb.Operation_SetImport:
		change := kind.SetImport
		return SetImport{Task: ident.TaskID(change.GetTask()), TransferID: change.GetTransferId(), Revision: change.GetRevision(), IsComplete: change.GetIsComplete()}
	case *controlstatepb.Operation_SetPaused:
		return SetPaused{ID: ident.PipelineID(kind.SetPaused.GetId()), IsPaused: kind.SetPaused.GetIsPaused()}
	case *controlstatepb.Operation_DeletePipeline:
		return DeletePipeline{ID: ident.PipelineID(kind.DeletePipeline)}
	case *controlstatepb.Operation_ReadPipeline:
		return ReadPipeline{ID: ident.PipelineID(kind.ReadPipeline)}
	case *controlstatepb.Operation_Assign:
		return decodeAssignment(kind.Assign)
	case *controlstatepb.Operation_SetLoad:
		return SetLoad{Task: ident.TaskID(kind.SetLoad.GetTask()), Epoch: kind.SetLoad.GetEpoch(), KiBPerSecond: kind.SetLoad.GetKibPerSecond()}
	case *controlstatepb.Operation_SetMinRevision:
		arguments := kind.SetMinRevision
		return SetMinRevision{Task: ident.TaskID(arguments.GetTask()), Epoch: arguments.GetEpoch(), Revision: arguments.GetRevision()}
	case *controlstatepb.Operation_SetStandby:
		assignment := decodeAssignment(kind.SetStandby)
		return SetStandby{
			Task: assignment.Task, Epoch: assignment.Epoch, Standby: assignment.Standby, SecondStandby: assignment.SecondStandby,
			MoveID: kind.SetStandby.GetMoveId(),
		}
	case *controlstatepb.Operation_SetRecovery:
		return decodeSetRecovery(kind.SetRecovery)
	case *controlstatepb.Operation_SetWitnesses:
		return decodeSetWitnesses(kind.SetWitnesses)
	case *controlstatepb.Operation_SetWitnessesByDelta:
		return decodeSetWitnessesByDelta(kind.SetWitnessesByDelta)
	}
	return nil
}

func decodeAssignment(encoded *controlstatepb.Assignment) Assign {
	return Assign{
		Task:          ident.TaskID(encoded.GetTask()),
		Epoch:         encoded.GetEpoch(),
		Owner:         ident.DecodeMember(encoded.GetOwner()),
		Standby:       encoded.GetStandby(),
		SecondStandby: encoded.GetSecondStandby(),
		EnablesClaims: encoded.GetEnablesClaims(),
		IsLogOnly:     encoded.GetIsLogOnly(),
	}
}

func decodeSetWitnesses(encoded *controlstatepb.SetWitnesses) SetWitnesses {
	operation := SetWitnesses{Members: ident.DecodeMembers(encoded.GetMembers())}
	for _, change := range encoded.GetTasks() {
		operation.Tasks = append(operation.Tasks, TaskWitnessChange{
			Task: ident.TaskID(change.GetTask()), Epoch: change.GetEpoch(), Generation: change.GetGeneration(),
		})
	}
	return operation
}

func (o Join) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_Join{Join: o.Node.encode()}}
}

func (o MarkDown) encode() *controlstatepb.Operation {
	admission := &controlstatepb.Admission{Member: o.Member.Encode(), JoinCount: o.JoinCount}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_MarkDown{MarkDown: admission}}
}

func (o Drain) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_Drain{Drain: encodeRequiredMember(o.Member)}}
}

func (o CancelDrain) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_CancelDrain{CancelDrain: encodeRequiredMember(o.Member)}}
}

func (o SetDegraded) encode() *controlstatepb.Operation {
	change := &controlstatepb.SetDegraded{Member: encodeRequiredMember(o.Member), Version: o.Version, IsDegraded: o.IsDegraded, IsStopping: o.IsStopping}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetDegraded{SetDegraded: change}}
}

func (o Remove) encode() *controlstatepb.Operation {
	admission := &controlstatepb.Admission{Member: o.Member.Encode(), JoinCount: o.JoinCount}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_Remove{Remove: admission}}
}

func (o Revoke) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_Revoke{Revoke: o.Name}}
}

func (o RevokeToken) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_RevokeToken{RevokeToken: o.ID}}
}

func (o CreatePipeline) encode() *controlstatepb.Operation {
	pipeline := &controlstatepb.Pipeline{Id: uint64(o.ID), Spec: o.Spec}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_CreatePipeline{CreatePipeline: pipeline}}
}

func (o UpdatePipeline) encode() *controlstatepb.Operation {
	pipeline := &controlstatepb.Pipeline{Id: uint64(o.ID), Revision: o.Revision, Spec: o.Spec, Consumers: o.Consumers, KeptStages: o.KeptStages}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_UpdatePipeline{UpdatePipeline: pipeline}}
}

func (o ReleaseTask) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{
		Kind: &controlstatepb.Operation_ReleaseTask{ReleaseTask: uint64(o.Task)}, ResultCount: o.ResultCount, DeadLetterCount: o.DeadLetterCount,
	}
}

func (o SetPaused) encode() *controlstatepb.Operation {
	pipeline := &controlstatepb.Pipeline{Id: uint64(o.ID), IsPaused: o.IsPaused}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetPaused{SetPaused: pipeline}}
}

func (o DeletePipeline) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_DeletePipeline{DeletePipeline: uint64(o.ID)}}
}

func (o ReadPipeline) encode() *controlstatepb.Operation {
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_ReadPipeline{ReadPipeline: uint64(o.ID)}}
}

func (o Assign) encode() *controlstatepb.Operation {
	assignment := &controlstatepb.Assignment{
		Task: uint64(o.Task), Epoch: o.Epoch, Owner: o.Owner.Encode(), Standby: o.Standby, SecondStandby: o.SecondStandby,
		EnablesClaims: o.EnablesClaims, IsLogOnly: o.IsLogOnly,
	}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_Assign{Assign: assignment}}
}

func (o SetLoad) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.SetLoad{Task: uint64(o.Task), Epoch: o.Epoch, KibPerSecond: o.KiBPerSecond}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetLoad{SetLoad: encoded}}
}

func (o SetMinRevision) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.SetMinRevision{Task: uint64(o.Task), Epoch: o.Epoch, Revision: o.Revision}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetMinRevision{SetMinRevision: encoded}}
}

func (o SetStandby) encode() *controlstatepb.Operation {
	assignment := &controlstatepb.Assignment{Task: uint64(o.Task), Epoch: o.Epoch, Standby: o.Standby, SecondStandby: o.SecondStandby, MoveId: o.MoveID}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetStandby{SetStandby: assignment}}
}

func (o SetWitnesses) encode() *controlstatepb.Operation {
	encoded := &controlstatepb.SetWitnesses{Members: ident.EncodeMembers(o.Members)}
	for _, change := range o.Tasks {
		encoded.Tasks = append(encoded.Tasks, &controlstatepb.SetWitnesses_Change{
			Task: uint64(change.Task), Epoch: change.Epoch, Generation: change.Generation,
		})
	}
	return &controlstatepb.Operation{Kind: &controlstatepb.Operation_SetWitnesses{SetWitnesses: encoded}}
}
