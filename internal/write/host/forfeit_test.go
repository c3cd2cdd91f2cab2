package host

import (
	"math"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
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

// Its log takes nothing, so the deletion never reaches it.
func TestADeletionFreesTheDiskOfANodeThatFilledItAlone(t *testing.T) {
	t.Parallel()
	r := newRig(t, 3, 1, shortLog)
	r.write()
	r.heal()
	r.fileAll()
	r.nodes[2].syncErr.Store(new(error(syscall.ENOSPC)))
	r.write()
	require.Positive(t, r.sampleFiles(2))
	older := batch.Deletion{Selectors: [][]*labels.Matcher{nil}, MinT: math.MinInt64, MaxT: r.clock - 1}
	r.eventually("the deletion commits", func() bool { return r.send(batch.Frame{{Data: older.Append(nil)}})[0].Status == batch.Committed })
	r.eventually("it has deleted its files", func() bool { return r.sampleFiles(2) == 0 })
	r.nodes[2].syncErr.Store(nil)
	clear(r.acked)
	r.heal()
	r.requireOnAll(map[string][]int64{`{__name__="up"}`: {r.clock}})
}
