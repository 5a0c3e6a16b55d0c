package spec

import (
	"fmt"
	"strings"

	"furrow.example/furrow/errcode"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

// CheckSourcePaths returns INVALID_SPEC for the first directory source of pipeline whose path has files of the node.
func CheckSourcePaths(pipeline *furrowv1.PipelineSpec, isPrivate func(path string) bool) error {
	for _, stage := range pipeline.GetStages() {
		if source := stage.GetSource().GetDirectory(); source != nil && isPrivate(source.GetPath()) {
			return errcode.New(errcode.InvalidSpec, "%s", describePrivatePath(stage))
		}
	}
	return nil
}

func describePrivatePath(stage *furrowv1.StageSpec) string {
	return fmt.Sprintf("stage %q: path %.80q is in a node's data directory, or has its credentials; no source may read those",
		stage.GetName(), stage.GetSource().GetDirectory().GetPath())
}

// LocateError adds the line to an error of CheckSecretsExist or CheckSourcePaths for the pipeline of f. It returns any other error unchanged.
func (f *File) LocateError(err error) error {
	if errcode.Of(err) != errcode.InvalidSpec {
		return err
	}
	for cause, line := range f.causeLines {
		if strings.HasSuffix(err.Error(), cause) {
			return errcode.New(errcode.InvalidSpec, "line %d: %s", line, cause)
		}
	}
	return err
}

// LocateErrorInSource is LocateError for the text of a pipeline file, which may be empty.
func LocateErrorInSource(err error, source string) error {
	if err == nil {
		return nil
	} else if file, parseError := Parse([]byte(source)); parseError == nil {
		return file.LocateError(err)
	}
	return err
}
