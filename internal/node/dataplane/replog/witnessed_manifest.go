package replog

import (
	"furrow.example/furrow/internal/model/ident"
	"furrow.example/furrow/internal/node/dataplane/replog/manifest"
)

// FindWitnessedManifest returns the manifest that this node stores as a witness of task.
func (s *Service) FindWitnessedManifest(task ident.TaskID) (*manifest.Manifest, bool) {
	return manifest.Decode(s.server.witnesses.GetManifest(task))
}
