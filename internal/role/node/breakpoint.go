package node

import (
	"os"
	"path/filepath"
	"strconv"
	"syscall"

	"harborline.example/tidemark/internal/cluster"
)

// breakpointIn returns a host.Config.Breakpoint, or nil without a folder. A test makes a file there with the name of a moment.
// The first node to reach that moment renames the file to its own id, and pauses until it is killed or gets SIGCONT.
// If the file holds a generation, steps of the moves up to that one do not count. A deposed primary may repeat those at any time.
func breakpointIn(dir string, self cluster.ID) func(moment string, generation uint64) {
	if dir == "" {
		return nil
	}
	return func(moment string, generation uint64) {
		path := filepath.Join(dir, moment)
		text, err := os.ReadFile(path)
		past, _ := strconv.ParseUint(string(text), 10, 64) // 0 if the file is empty
		if err != nil || (generation > 0 && generation <= past) {
			return
		}
		if os.Rename(path, filepath.Join(dir, string(self))) == nil {
			_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // A process may always signal itself.
		}
	}
}
