package process

import (
	"os"
	"path/filepath"
)

// The lock file is one byte long from when a process serves until it is told to stop, so the next process can tell a crash.
// A length takes no room on a full disk.
const (
	lockFile      = "lock"
	stoppedLength = 0
	servingLength = 1
)

func (p *Process) lastRunCrashed() bool {
	info, err := os.Stat(filepath.Join(p.Dir, lockFile))
	return err == nil && info.Size() == servingLength
}

// markRun ignores errors, since only the status page depends on the mark.
func (p *Process) markRun(length int64) {
	_ = os.Truncate(filepath.Join(p.Dir, lockFile), length)
}
