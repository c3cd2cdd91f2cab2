package node

import (
	"os"
	"path/filepath"
	"syscall"

	"harborline.example/tidemark/internal/cluster"
)

// breakpointIn returns a host.Config.Breakpoint, or nil without a folder. A test makes a file there with the name of a moment.
// The first node to reach that moment renames the file to its own id, and pauses until it is killed or gets SIGCONT.
func breakpointIn(dir string, self cluster.ID) func(moment string) {
	if dir == "" {
		return nil
	}
	return func(moment string) {
		if os.Rename(filepath.Join(dir, moment), filepath.Join(dir, string(self))) == nil {
			_ = syscall.Kill(os.Getpid(), syscall.SIGSTOP) // A process may always signal itself.
		}
	}
}
