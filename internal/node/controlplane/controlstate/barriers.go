package controlstate

import (
	"furrow.example/furrow/internal/model/ident"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// A read barrier always fails, and conflicts with every change of one record. A view that has executed it has all changes
// of that record which were acknowledged before its proposal. Nodes of every protocol version execute it.

// NewPipelineNameBarrier returns the read barrier for the existence of the named pipeline.
func NewPipelineNameBarrier(name string) Operation {
	return CreatePipeline{Spec: &furrowv1.PipelineSpec{Name: name}}
}

// NewNodeBarrier returns the read barrier for the record of the named node. No record has the join count 0.
func NewNodeBarrier(name string) Operation { return MarkDown{Member: ident.Member{Name: name}} }
