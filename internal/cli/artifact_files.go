package cli

import (
	"fmt"
	"path"
	"path/filepath"

	"furrow.example/furrow/errcode"
	"furrow.example/furrow/internal/model/archive"
	"furrow.example/furrow/internal/model/spec"
)

// artifactPath is one file or directory, with the keys of a pipeline file that name it.
type artifactPath struct {
	path   string
	source *archive.Source
	uses   []spec.LocalArtifact
}

// explainError adds the first key that names the artifact to err.
func (a *artifactPath) explainError(filePath string, err error) error {
	return fmt.Errorf("%s: line %d: artifact %s of stage %s: %w", filePath, a.uses[0].Line, a.path, a.uses[0].Stage.GetName(), err)
}

// listArtifacts checks the sizes, entries and mounts of uses, which belong to the pipeline file at filePath. It reads no content.
func listArtifacts(uses []spec.LocalArtifact, filePath string) (artifacts []*artifactPath, err error) {
	byPath, sources := map[string]*artifactPath{}, make([]*archive.Source, len(uses))
	for index, use := range uses {
		path := filepath.Clean(use.Path)
		if !filepath.IsAbs(path) {
			path = filepath.Join(filepath.Dir(filePath), path)
		}
		listed := byPath[path]
		if listed == nil {
			listed = &artifactPath{path: path}
			byPath[path], artifacts = listed, append(artifacts, listed)
		}
		if listed.uses = append(listed.uses, use); listed.source == nil {
			if listed.source, err = archive.OpenSource(path); err != nil {
				return nil, listed.explainError(filePath, err)
			}
		}
		sources[index] = listed.source
	}
	if err := checkCollisions(uses, sources); err != nil {
		return nil, fmt.Errorf("%s: %w", filePath, err)
	}
	return artifacts, nil
}

// checkCollisions refuses two artifacts of a stage that have the same path on some node, unless it is a directory in both.
func checkCollisions(uses []spec.LocalArtifact, sources []*archive.Source) error {
	mounted := make([]map[string]bool, len(uses))
	for index, use := range uses {
		if use.Entry == nil {
			continue
		}
		mounted[index] = listMountedPaths(sources[index], use.Entry.GetMount())
		for earlierIndex, earlier := range uses[:index] {
			if earlier.Stage != use.Stage || !spec.CanShareNode(earlier.Entry, use.Entry) {
				continue
			}
			collision := ""
			for name, isDirectory := range mounted[index] {
				if isAlsoDirectory, found := mounted[earlierIndex][name]; found && (!isDirectory || !isAlsoDirectory) && (collision == "" || name < collision) {
					collision = name
				}
			}
			if collision != "" {
				return errcode.New(errcode.InvalidSpec, "line %d: stage %q: %.200q of artifact %s collides with that of %s in line %d; give one another mount",
					use.Line, use.Stage.GetName(), collision, use.Path, earlier.Path, earlier.Line)
			}
		}
	}
	return nil
}

// listMountedPaths maps each path that source has in the working directory to whether it is a directory.
func listMountedPaths(source *archive.Source, mount string) map[string]bool {
	paths := map[string]bool{}
	for parent := path.Dir(spec.ResolveMount(mount, "entry", source.IsFile)); parent != spec.TopMount; parent = path.Dir(parent) {
		paths[parent] = true
	}
	for name, isDirectory := range source.ListEntries() {
		paths[spec.ResolveMount(mount, name, source.IsFile)] = isDirectory
	}
	return paths
}

// checkArtifacts is listArtifacts, and also refuses cluster credentials.
func checkArtifacts(uses []spec.LocalArtifact, filePath string) error {
	artifacts, err := listArtifacts(uses, filePath)
	for _, artifact := range artifacts {
		if err := artifact.source.CheckNoCredentials(); err != nil {
			return artifact.explainError(filePath, err)
		}
	}
	return err
}
