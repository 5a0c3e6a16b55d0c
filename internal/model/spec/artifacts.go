package spec

import (
	"cmp"
	"path"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"furrow.example/furrow/internal/model/chunktree"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
)

const (
	// TopMount is the mount of an artifact that is the working directory itself.
	TopMount = "."

	maxArtifactCount  = 64
	maxMountBytes     = 1024
	maxMountNameBytes = 255
	uploadedPrefix    = "sha256:"
)

var (
	sha256Pattern = regexp.MustCompile(`^[0-9a-f]{64}$`)
	// architectures are values of runtime.GOARCH. architectureAliases are their names in `uname -m` and Debian.
	architectures       = []string{"386", "amd64", "arm", "arm64", "loong64", "mips", "mips64", "mips64le", "mipsle", "ppc64", "ppc64le", "riscv64", "s390x"}
	architectureAliases = map[string]string{
		"x86_64": "amd64", "aarch64": "arm64", "i386": "386", "i686": "386", "armv6l": "arm", "armv7l": "arm", "armhf": "arm", "armel": "arm",
	}
	// placeholderHash stands for an artifact that has yet to be uploaded, while Parse validates the pipeline.
	placeholderHash = strings.Repeat("0", 64)
)

// LocalArtifact is a file or directory that a pipeline file names, and that the caller has yet to upload.
type LocalArtifact struct {
	// Path is as written, and so relative to the pipeline file.
	Path  string
	Line  int
	Stage *furrowv1.StageSpec
	// Entry is an element of Stage.Artifacts, or nil for Stage.Artifact.
	Entry *furrowv1.ArtifactSpec
}

// SetHash makes the stage name the uploaded artifact.
func (a LocalArtifact) SetHash(hash string) {
	if a.Entry != nil {
		a.Entry.Hash = hash
	} else {
		a.Stage.Artifact = hash
	}
}

// addArtifacts reads the keys artifact and artifacts into parsed.
func (f *File) addArtifacts(stage fields, parsed *furrowv1.StageSpec) {
	addPath := func(artifact LocalArtifact) {
		if hash, isUploaded := strings.CutPrefix(artifact.Path, uploadedPrefix); isUploaded && hash != "" {
			artifact.SetHash(hash)
		} else if chunktree.IsID(artifact.Path) {
			artifact.SetHash(artifact.Path)
		} else {
			artifact.SetHash(placeholderHash)
			f.LocalArtifacts = append(f.LocalArtifacts, artifact)
		}
	}
	if written := stage.getText("artifact"); written != "" {
		addPath(LocalArtifact{Path: written, Line: stage.getLine("artifact"), Stage: parsed})
	}
	for _, node := range stage.getList("artifacts") {
		element := stage.reader.readFields(node, "each element of artifacts", "path", "mount", "arch")
		entry := &furrowv1.ArtifactSpec{Mount: element.getText("mount"), Arch: element.getText("arch")}
		written := element.getText("path")
		if written == "" {
			stage.reader.fail(node.Line, "each element of artifacts needs a path, as in {path: ./model.onnx}")
			return
		}
		addPath(LocalArtifact{Path: written, Line: element.getLine("path"), Stage: parsed, Entry: entry})
		if len(parsed.Artifacts) == maxArtifactCount {
			parsed.Artifacts = append(parsed.Artifacts, entry) // checkArtifacts refuses that.
			return
		}
		// checkArtifacts repeats this, but knows no lines.
		if found := normalizeArtifact(entry, parsed.Artifacts); found != nil {
			stage.reader.fail(element.getLine(found.key), "stage %.80q: %s", parsed.Name, found.cause)
		}
		parsed.Artifacts = append(parsed.Artifacts, entry)
	}
}

func checkArtifacts(stage *furrowv1.StageSpec) *violation {
	switch hasCommand := len(stage.Command) > 0; {
	case stage.Artifact != "" && len(stage.Artifacts) > 0:
		return newViolation("artifacts", "artifact and artifacts exclude each other; list its path in artifacts")
	case stage.Artifact != "" && !hasCommand:
		return newViolation("artifact", "artifact requires command")
	case len(stage.Artifacts) > 0 && !hasCommand:
		return newViolation("artifacts", "artifacts requires command")
	case stage.Artifact != "":
		return checkArtifactHash("artifact", stage.Artifact)
	case len(stage.Artifacts) > maxArtifactCount:
		return newLimitViolation("artifacts", "artifact count", uint64(len(stage.Artifacts)), maxArtifactCount)
	}
	for index, entry := range stage.Artifacts {
		if found := normalizeArtifact(entry, stage.Artifacts[:index]); found != nil {
			return found
		}
	}
	return nil
}

func checkArtifactHash(key, hash string) *violation {
	if !sha256Pattern.MatchString(hash) && !chunktree.IsID(hash) {
		return newViolation(key, "artifact %.80q is not the SHA-256 of an uploaded archive", hash)
	}
	return nil
}

// normalizeArtifact checks entry by itself, and against the earlier entries of its stage.
func normalizeArtifact(entry *furrowv1.ArtifactSpec, earlier []*furrowv1.ArtifactSpec) *violation {
	if found := checkArtifactHash("path", entry.GetHash()); found != nil {
		return found
	}
	arch, names := strings.ToLower(entry.Arch), strings.Split(entry.Mount, "/")
	arch = cmp.Or(architectureAliases[arch], arch)
	switch {
	case arch != "" && !slices.Contains(architectures, arch):
		return newViolation("arch", "arch is %.80q; expected one of %s", entry.Arch, strings.Join(architectures, ", "))
	case path.IsAbs(entry.Mount):
		return newViolation("mount", "mount %.80q is absolute; expected a path relative to the working directory", entry.Mount)
	case slices.Contains(names, ".."):
		return newViolation("mount", "mount %.80q contains \"..\"; expected a path inside the working directory", entry.Mount)
	case len(entry.Mount) > maxMountBytes || slices.ContainsFunc(names, func(name string) bool { return len(name) > maxMountNameBytes }):
		return newViolation("mount", "mount %.80q exceeds %d bytes, or has a name of more than %d", entry.Mount, maxMountBytes, maxMountNameBytes)
	case strings.ContainsRune(entry.Mount, 0) || !filepath.IsLocal(path.Clean(entry.Mount)):
		return newViolation("mount", "mount %.80q is not a valid path", entry.Mount)
	}
	mount := path.Clean(entry.Mount)
	if mount != TopMount && strings.HasSuffix(entry.Mount, "/") {
		mount += "/"
	}
	entry.Mount, entry.Arch, entry.DiskBytes = mount, arch, 0
	for index, other := range earlier {
		isMerged := isDirectoryMount(mount) && isDirectoryMount(other.Mount) && (entry.Hash != other.Hash || entry.Hash == placeholderHash)
		if CanShareNode(entry, other) && path.Clean(mount) == path.Clean(other.Mount) && !isMerged {
			return newViolation("mount", "mount %.80q collides with that of element %d of artifacts", mount, index+1)
		}
	}
	return nil
}

// isDirectoryMount reports whether a file is placed in mount, under its own name. Several artifacts may share such a mount.
func isDirectoryMount(mount string) bool { return mount == TopMount || strings.HasSuffix(mount, "/") }

// ResolveMount returns the path in the working directory of the artifact's entry with this name. isFile means that the
// artifact is that one file.
func ResolveMount(mount, name string, isFile bool) string {
	if isFile && !isDirectoryMount(mount) {
		return mount
	}
	return path.Join(mount, name)
}

// CanShareNode reports whether some node would get both artifacts.
func CanShareNode(first, second *furrowv1.ArtifactSpec) bool {
	return first.GetArch() == "" || second.GetArch() == "" || first.GetArch() == second.GetArch()
}

// ListArtifacts returns the artifacts of stage, from either of its two fields. The caller must not modify the result.
func ListArtifacts(stage *furrowv1.StageSpec) []*furrowv1.ArtifactSpec {
	if hash := stage.GetArtifact(); hash != "" {
		return []*furrowv1.ArtifactSpec{{Hash: hash, Mount: TopMount}}
	}
	return stage.GetArtifacts()
}

// SelectArtifacts returns the artifacts of stage that a node of the architecture gets.
func SelectArtifacts(stage *furrowv1.StageSpec, architecture string) (selected []*furrowv1.ArtifactSpec) {
	for _, entry := range ListArtifacts(stage) {
		if entry.GetArch() == "" || entry.GetArch() == architecture {
			selected = append(selected, entry)
		}
	}
	return selected
}

// ListArchitectures returns the sorted architectures on which stage may run, or nil if it runs on any.
func ListArchitectures(stage *furrowv1.StageSpec) (names []string) {
	for _, entry := range stage.GetArtifacts() {
		if entry.GetArch() != "" {
			names = append(names, entry.GetArch())
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// SupportsArchitecture reports whether stage may run on a node of the architecture.
func SupportsArchitecture(stage *furrowv1.StageSpec, architecture string) bool {
	names := ListArchitectures(stage)
	return len(names) == 0 || slices.Contains(names, architecture)
}

// CountArtifactDiskBytes returns the part of its disk limit that a node of the architecture needs for stage.Artifacts.
func CountArtifactDiskBytes(stage *furrowv1.StageSpec, architecture string) (byteCount int64) {
	for _, entry := range stage.GetArtifacts() {
		if entry.GetArch() == "" || entry.GetArch() == architecture {
			byteCount += entry.GetDiskBytes()
		}
	}
	return byteCount
}

func hasSameArtifacts(first, second *furrowv1.StageSpec) bool {
	return first.GetArtifact() == second.GetArtifact() && slices.EqualFunc(first.GetArtifacts(), second.GetArtifacts(), func(a, b *furrowv1.ArtifactSpec) bool {
		return a.GetHash() == b.GetHash() && a.GetMount() == b.GetMount() && a.GetArch() == b.GetArch()
	})
}
