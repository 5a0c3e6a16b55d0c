package worker

import (
	"errors"
	"time"

	"furrow.example/furrow/internal/platform/sim/mesh"
	"furrow.example/furrow/internal/testing/testbed/radio"
)

// createMesh creates the machine's share of the mesh, for its clients and its node processes.
func (s *Service) createMesh(config *mesh.Config) (err error) {
	if s.meshConfig = config; config == nil {
		return nil
	}
	if s.meshFile, err = radio.CreateMeshFile(*config); err != nil {
		return err
	}
	s.load.dialer.Mesh, err = radio.MapMesh(*config, s.meshFile)
	return err
}

// Apply makes the change in target.
func (c MeshChange) Apply(target *radio.Mesh) (err error) {
	for _, location := range c.Locations {
		err = errors.Join(err, target.SetCell(location.Addresses.Peer, location.Cell), target.SetCell(location.Addresses.API, location.Cell))
	}
	if c.SetsLinks {
		target.SetDownLinks(c.DownLinks)
		target.SetAvoidedLinks(c.AvoidedLinks)
	}
	return err
}

// ChangeMesh returns when the change is in effect for all radios of this machine.
func (s *Service) ChangeMesh(change MeshChange, _ *Empty) error {
	return change.Apply(s.load.dialer.Mesh)
}

// SetMeshAllocations gives this machine its part of each hop.
func (s *Service) SetMeshAllocations(allocations []mesh.Allocation, _ *Empty) error {
	s.load.dialer.Mesh.SetAllocations(allocations, radio.ConvertToMeshTime(time.Now()))
	return nil
}

// ReadMeshSample returns the totals of this machine's radios, and its queues.
func (s *Service) ReadMeshSample(_ Empty, sample *mesh.Sample) error {
	*sample = s.load.dialer.Mesh.ReadSample(radio.ConvertToMeshTime(time.Now()))
	return nil
}
