package connector

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"golang.org/x/sys/unix"

	"furrow.example/furrow/internal/execution/executor"
	furrowv1 "furrow.example/furrow/proto/furrow/v1"
	"furrow.example/furrow/task"
)

const (
	// Scans are between these intervals apart, and scanTimeFactor times their duration if that is longer.
	minScanInterval = 20 * time.Millisecond
	maxScanInterval = 500 * time.Millisecond
	scanTimeFactor  = 20
	// maxMissingFiles bounds the entries of files that are gone. They may return, as with a card that is mounted again.
	maxMissingFiles = 1 << 16
	takenFileBytes  = 25
)

// errChanged means that a file is not as the last scan found it. The next one decides again.
var errChanged = errors.New("the file has changed")

// takenFile is the entry of a file that has become a message, or a dead letter if isRefused.
type takenFile struct {
	version, contentHash uint64
	modificationTime     int64
	isRefused            bool
	// damageCount is that of the step that took the file. After a change, the file may be the only copy, and is never deleted.
	damageCount uint64
	// isAcknowledged means that the file may be deleted, and scanNumber is that of the last scan that found it. They are not stored.
	isAcknowledged bool
	scanNumber     uint64
}

func (f *takenFile) encode() []byte {
	encoded := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, f.version), f.contentHash)
	if encoded = append(binary.BigEndian.AppendUint64(encoded, uint64(f.modificationTime)), 0); f.isRefused {
		encoded[takenFileBytes-1] = 1
	}
	return binary.AppendUvarint(encoded, f.damageCount)
}

// foundFile is a file that has had version since firstScanTime.
type foundFile struct {
	name             string
	version          uint64
	modificationTime int64
	firstScanTime    time.Time
}

// computeVersion changes with every write to a file, even if its writer restores the modification time.
func computeVersion(status *unix.Stat_t) uint64 {
	var encoded []byte
	for _, value := range []int64{status.Size, status.Mtim.Nano(), status.Ctim.Nano(), int64(status.Ino)} {
		encoded = binary.BigEndian.AppendUint64(encoded, uint64(value))
	}
	return xxhash.Sum64(encoded)
}

// directorySource scans for files. Notifications would miss those on network file systems, and those of a time without the node.
type directorySource struct {
	*instance
	settings *furrowv1.DirectorySource
	taken    map[string]*takenFile
	// restored has the files of earlier instances, until a step awaits their acknowledgement.
	restored []*takenFile
	// unsettled has the files of the last scan that are not taken. work has those that may be taken or deleted, oldest first.
	unsettled map[string]foundFile
	work      []foundFile
	// failure is the first one since the start of the last scan.
	failure      error
	scanCount    uint64
	nextScanTime time.Time
	timer        *time.Timer
}

func newDirectorySource(i *instance, settings *furrowv1.DirectorySource) source {
	return &directorySource{instance: i, settings: settings, taken: map[string]*takenFile{}}
}

func (s *directorySource) restoreState(entries map[string][]byte) {
	for name, value := range entries {
		if len(value) >= takenFileBytes {
			s.taken[name] = &takenFile{
				version: binary.BigEndian.Uint64(value), contentHash: binary.BigEndian.Uint64(value[8:]),
				modificationTime: int64(binary.BigEndian.Uint64(value[16:])), isRefused: value[takenFileBytes-1] != 0,
			}
			s.taken[name].damageCount, _ = binary.Uvarint(value[takenFileBytes:])
			s.restored = append(s.restored, s.taken[name])
		}
	}
}

// awaitAcknowledgement lets files be deleted once the outputs of step, and of all earlier ones, are on three nodes.
func (s *directorySource) awaitAcknowledgement(step *sourceStep, files ...*takenFile) {
	if s.settings.Delete && len(files) > 0 {
		step.callbacks = append(step.callbacks, func() error {
			for _, file := range files {
				file.isAcknowledged = !file.isRefused
			}
			return nil
		})
	}
}

// poll lets no failure of one file delay the others.
func (s *directorySource) poll(step *sourceStep) error {
	s.close()
	if len(s.work) > 0 || !time.Now().Before(s.nextScanTime) {
		tree, err := openDirectoryTree(s.Config, s.replaceNode(s.settings.Path))
		if err != nil {
			return err
		}
		defer tree.close()
		s.awaitAcknowledgement(step, s.restored...)
		if s.restored = nil; len(s.work) == 0 {
			s.scanDirectory(tree, step)
		}
		s.processFiles(tree, step)
	}
	delay := max(1, time.Until(s.nextScanTime))
	switch {
	case len(s.work) > 0 || s.failure != nil && !step.isEmpty():
		step.wake()
	case s.failure != nil:
		return &task.RetryError{Err: s.failure, Delay: delay}
	default:
		s.timer = time.AfterFunc(delay, step.wake)
	}
	return nil
}

func (s *directorySource) scanDirectory(tree *directoryTree, step *sourceStep) {
	startTime, settleTime := time.Now(), time.Duration(s.settings.SettleTimeMs)*time.Millisecond
	previous, presentCount := s.unsettled, 0
	s.unsettled = map[string]foundFile{}
	s.scanCount++
	s.failure = tree.visitFiles(tree.root, "", strings.Split(s.settings.Pattern, "/"), func(name string, status *unix.Stat_t) {
		found, taken := foundFile{name: name, version: computeVersion(status), modificationTime: status.Mtim.Nano()}, s.taken[name]
		if taken != nil {
			taken.scanNumber = s.scanCount
			presentCount++
		}
		switch earlier, wasFound := previous[name]; {
		case taken != nil && taken.version == found.version:
			if taken.isAcknowledged && taken.damageCount == step.damageCount {
				s.work = append(s.work, found)
			}
		case !wasFound || earlier.version != found.version:
			found.firstScanTime = time.Now()
			s.unsettled[name] = found
		default:
			if s.unsettled[name] = earlier; startTime.Sub(earlier.firstScanTime) >= settleTime {
				s.work = append(s.work, earlier)
			}
		}
	})
	slices.SortFunc(s.work, func(a, b foundFile) int {
		return cmp.Or(cmp.Compare(a.modificationTime, b.modificationTime), cmp.Compare(a.name, b.name))
	})
	if len(s.taken)-presentCount > maxMissingFiles && s.failure == nil && presentCount+len(s.unsettled) > 0 {
		s.forgetMissingFiles(step)
	}
	s.nextScanTime = time.Now().Add(max(min(settleTime/2, maxScanInterval), minScanInterval, scanTimeFactor*time.Since(startTime)))
}

// forgetMissingFiles deletes the entries of the oldest ones.
func (s *directorySource) forgetMissingFiles(step *sourceStep) {
	var names []string
	for name, taken := range s.taken {
		if taken.scanNumber != s.scanCount {
			names = append(names, name)
		}
	}
	slices.SortFunc(names, func(a, b string) int { return cmp.Compare(s.taken[a].modificationTime, s.taken[b].modificationTime) })
	for _, name := range names[:min(len(names)-maxMissingFiles+maxStepInputs, task.MaxStepEffects/2)] {
		delete(s.taken, name)
		step.writes[name] = nil
	}
}

func (s *directorySource) processFiles(tree *directoryTree, step *sourceStep) {
	for ; len(s.work) > 0 && !step.isFull() && s.ctx.Err() == nil; s.work = s.work[1:] {
		err := s.processFile(tree, s.work[0], step)
		if s.failure == nil && err != nil && !errors.Is(err, errChanged) && !errors.Is(err, fs.ErrNotExist) {
			s.failure = fmt.Errorf("file %q: %w", s.work[0].name, err)
		}
	}
}

// processFile takes a file, or deletes one that has been taken.
func (s *directorySource) processFile(tree *directoryTree, found foundFile, step *sourceStep) error {
	parent, err := tree.openParent(found.name)
	if err != nil {
		return err
	}
	defer parent.Close()
	var status unix.Stat_t
	file, err := tree.openFile(parent, found.name, &status)
	if err != nil {
		return err
	}
	defer file.Close()
	switch taken := s.taken[found.name]; {
	case computeVersion(&status) != found.version || isOpenForWriting(file):
		return errChanged
	case taken == nil || taken.version != found.version:
		return s.takeFile(file, status.Size, found, step)
	}
	if err := unix.Unlinkat(int(parent.Fd()), path.Base(found.name), 0); err != nil {
		return fmt.Errorf("delete: %w", err)
	}
	if parent.Sync() == nil { // Otherwise a power loss could restore the file, so it keeps its entry.
		delete(s.taken, found.name)
		step.writes[found.name] = nil
	}
	return nil
}

// takeFile only stores the new version of a file whose content has been taken under its name.
func (s *directorySource) takeFile(file *os.File, size int64, found foundFile, step *sourceStep) error {
	current, content := &takenFile{isRefused: size > step.maxInputBytes, contentHash: uint64(size), damageCount: step.damageCount}, []byte(nil)
	if !current.isRefused {
		_ = file.Sync() // A power loss would leave a part of the file, which is another content. A read-only medium refuses the call.
		var status unix.Stat_t
		content = make([]byte, size)
		if _, err := io.ReadFull(file, content); unix.Fstat(int(file.Fd()), &status) != nil || computeVersion(&status) != found.version {
			return errChanged
		} else if err != nil {
			return err
		}
		current.contentHash = xxhash.Sum64(content)
	}
	switch previous := s.taken[found.name]; {
	case previous != nil && previous.contentHash == current.contentHash && previous.isRefused == current.isRefused:
		current = previous
	case current.isRefused:
		step.refuseInput(found.name, size)
	default:
		output := executor.Output{Key: found.name, Payload: content}
		if s.settings.HasModificationTime {
			output.EventTime = time.Unix(0, found.modificationTime)
		}
		step.emit(output)
		s.awaitAcknowledgement(step, current)
	}
	current.version, current.modificationTime = found.version, found.modificationTime
	s.taken[found.name], step.writes[found.name] = current, current.encode()
	return nil
}

func (s *directorySource) close() {
	if s.timer != nil {
		s.timer.Stop()
	}
}
