package host

import (
	"errors"
	"syscall"
	"testing"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/knownbug"
)

func TestANodeThatFilledItsDiskAloneDeletesItsExpiredFiles(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, shortLog)
	r.write()
	r.heal()
	r.fileAll()
	r.nodes[2].syncErr.Store(new(error(syscall.ENOSPC)))
	r.write()
	r.clock += 1000
	r.control.edit(func(m *cluster.Map) { m.Clock, m.Floor = r.clock+1000, r.clock })
	r.eventually("the others have deleted theirs", func() bool { return r.sampleFiles(0)+r.sampleFiles(1) == 0 })
	time.Sleep(2 * time.Second) // two more rounds of its upkeep
	var broken error
	if r.sampleFiles(2) > 0 {
		broken = errors.New("the node that is full keeps its expired files")
	}
	knownbug.Open(t, "lone-full-disk-never-expires", broken)
}
