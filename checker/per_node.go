package checker

// A per-node stage has one task for each spooling producer of its pipeline, with the same Index and on the same node. Messages
// between them need one copy. An output that leaves them needs three, and so does each one that derives from an acknowledged message.
//
// After a fault of that node's disk, its tasks may run any step again, so their outputs must be held. No operator releases
// them, so the checker ignores later steps, and reports a reader that receives one of their outputs.

// localStep is the latest step of a per-node task for one input. A committed step never runs again outside replay.
type localStep struct {
	task     EndpointID
	position Position
	outputs  []*emission
}

// countRequiredCopies returns the number of nodes that must have fsynced a message before reader receives it.
func (f *flow) countRequiredCopies(reader EndpointID) int {
	if reader != consumer && f.topology.IsPerNode(reader) {
		return 1
	}
	return requiredCopies
}

// addLocalStep follows observeStep for a new step of a per-node task on node.
func (f *flow) addLocalStep(node string, event *Stepped) {
	f.senders[event.Task].node = node
	input := f.emissions[event.Input.Digest]
	if input == nil {
		return
	}
	added := localStep{task: event.Task, position: event.Position}
	for _, output := range event.Outputs {
		if version := f.emissions[output.Digest]; version != nil {
			added.outputs = append(added.outputs, version)
		}
	}
	if input.localSteps == nil {
		input.localSteps = map[int]localStep{}
	}
	input.localSteps[f.topology.Endpoints[event.Task].Stage] = added
}

// acceptDerived requires that the per-node stages have processed all that derives from an acknowledged message, and accepts their outputs.
func (f *flow) acceptDerived(input *emission) {
	sender := f.topology.Endpoints[input.message.Sender]
	stages := f.listReadingStages(sender)
	if len(stages) == 0 {
		f.accept(input, requiredCopies)
	}
	for _, stage := range stages {
		if !f.topology.Pipelines[sender.Pipeline].Stages[stage].IsPerNode {
			f.accept(input, requiredCopies)
			continue
		}
		step, found := input.localSteps[stage]
		if !found {
			f.report(Durability, "message %d of %v, or its input, was acknowledged before %v had processed it",
				input.message.Sequence, input.message.Sender, f.selectReader(input.message, sender.Pipeline, stage))
		} else if f.fixHistory(step.task, step.position) {
			for _, output := range step.outputs {
				if output.slot != nil {
					f.acceptDerived(output)
				}
			}
		}
	}
}

// holdTasks follows a fault of the disk of node.
func (f *flow) holdTasks(node string) {
	for id := range f.senders {
		if f.senders[id].node == node {
			f.senders[id].isHeld = true
		}
	}
}

// excuseOutputs makes the outputs of the per-node tasks of producer optional, unless they are known to be on three nodes.
func (f *flow) excuseOutputs(producer EndpointID, loss *spoolLoss) {
	endpoint := f.topology.Endpoints[producer]
	f.senders[producer].isHeld, f.senders[producer].loss = true, loss
	for index, stage := range f.topology.Pipelines[endpoint.Pipeline].Stages {
		if stage.IsPerNode {
			task := &f.senders[f.topology.ListTasks(endpoint.Pipeline, index)[endpoint.Index]]
			task.isHeld, task.loss = true, loss
			f.excuseSlots(task)
		}
	}
}

func (f *flow) excuseSlots(from *sender) {
	var excused []*slot
	for reader, edge := range from.edges {
		for _, queued := range edge {
			if queued.loss != nil || queued.accepted != nil && queued.accepted.verifiedCopyCount == requiredCopies {
				continue
			}
			if excused = append(excused, queued); reader != consumer {
				f.senders[reader].queuedInputCount--
			}
		}
	}
	for _, optional := range excused {
		optional.loss = from.loss
	}
}

// observeHeld handles an event of a held task or producer, and reports whether event is one.
func (f *flow) observeHeld(event any) bool {
	switch event := event.(type) {
	case *Stepped:
		return f.senders[event.Task].isHeld
	case *Snapshotted:
		return f.senders[event.Task].isHeld
	case *Restored:
		return f.senders[event.Task].isHeld
	case *Published:
		return f.senders[event.Message.Sender].isHeld
	case *Spooled:
		if from := &f.senders[event.Message.Sender]; from.isHeld {
			f.coverage.SpooledMessages++
			from.loss.missingCount++
			return true
		}
	case *Acknowledged:
		if f.senders[event.Message.Sender].isHeld {
			f.report(Durability, "message %d of %v was acknowledged although its outputs must be held", event.Message.Sequence, event.Message.Sender)
			return true
		}
	}
	return false
}
