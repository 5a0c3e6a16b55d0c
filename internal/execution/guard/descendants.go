package guard

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strconv"
	"strings"
)

// listDescendants returns nothing on a system without Linux's /proc.
func listDescendants(pid int) []int { return findDescendants(os.DirFS("/proc"), pid) }

// findDescendants reads every process only on a kernel without CONFIG_PROC_CHILDREN, because that is much slower.
func findDescendants(proc fs.FS, pid int) []int {
	listChildren := func(parent int) []int { return readChildren(proc, parent) }
	if _, err := fs.Stat(proc, "thread-self/children"); err != nil {
		children := scanChildren(proc)
		listChildren = func(parent int) []int { return children[parent] }
	}
	// The processes are not read at one instant, so a reused id can form a cycle.
	pids, isListed := []int{pid}, map[int]bool{pid: true}
	for index := 0; index < len(pids); index++ {
		for _, child := range listChildren(pids[index]) {
			if !isListed[child] {
				pids, isListed[child] = append(pids, child), true
			}
		}
	}
	return pids[1:]
}

func readChildren(proc fs.FS, pid int) (children []int) {
	paths, _ := fs.Glob(proc, fmt.Sprintf("%d/task/*/children", pid))
	for _, name := range paths {
		content, _ := fs.ReadFile(proc, name) // The thread may have exited.
		for field := range strings.FieldsSeq(string(content)) {
			if child, err := strconv.Atoi(field); err == nil {
				children = append(children, child)
			}
		}
	}
	return children
}

// scanChildren maps each process to its children.
func scanChildren(proc fs.FS) map[int][]int {
	children := map[int][]int{}
	entries, _ := fs.ReadDir(proc, ".")
	for _, entry := range entries {
		pid, err := strconv.Atoi(entry.Name())
		if err != nil {
			continue
		}
		// The format is "PID (NAME) STATE PARENT ...", and NAME may have any character.
		content, _ := fs.ReadFile(proc, path.Join(entry.Name(), "stat")) // The process may have exited.
		var state string
		var parent int
		if _, err := fmt.Sscan(string(content[bytes.LastIndexByte(content, ')')+1:]), &state, &parent); err == nil {
			children[parent] = append(children[parent], pid)
		}
	}
	return children
}
