package host

import (
	"syscall"
	"testing"

	"harborline.example/tidemark/internal/cluster"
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
	r.eventually("all have deleted theirs", func() bool { return r.sampleFiles(0)+r.sampleFiles(1)+r.sampleFiles(2) == 0 })
	r.nodes[2].syncErr.Store(nil)
	clear(r.acked)
	r.write()
	r.heal()
}
