package host

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/write/quota"
)

func TestARestartGivesARunawayNoMoreRoom(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "series-limit")
	r := newRig(t, 1, 1, func(cfg *Config) { cfg.MaxSeries, cfg.LedgerFile = 160, path })
	flood := func() (refused int) {
		r.heal()
		var b batch.Builder
		for i := range 500 {
			b.Float(b.Define(labels.FromStrings("__name__", "x", "id", fmt.Sprint(i))), time.Now().UnixMilli(), 1)
		}
		out := r.send(batch.Frame{{Data: b.Append(nil)}})[0]
		require.Equal(t, batch.Committed, out.Status)
		return len(out.Result.Rejects)
	}
	refused := flood()
	r.eventually("the ledger is saved", func() bool { _, err := os.Stat(path); return err == nil })
	r.write() // which tells the log that the flood has committed
	r.kill(0)
	r.start(0)
	require.Equal(t, refused, flood())
}

func TestATickBeforeAFloodIsAppliedGivesItNoMoreRoom(t *testing.T) {
	t.Parallel()
	const limit, offered = 160, 500
	sh := storetest.New(t)
	l, counter := limitOf(limit, sh.Shard)
	now := time.Now().UnixMilli()
	series := func(i int) labels.Labels { return labels.FromStrings("__name__", "x", "id", fmt.Sprint(i)) }
	var logged []byte
	var room *reservation
	flood := func() (admitted int) {
		var b batch.Builder
		for i := range offered {
			b.Float(b.Define(series(i)), now, 1)
		}
		logged, _, room = l.vet(sh.Shard, b.Append(nil), batch.Outline{Defines: offered}, quota.Ceiling{})
		var kept batch.Batch
		require.NoError(t, kept.Decode(logged))
		return len(kept.Defines)
	}
	require.Equal(t, limit, flood())
	l.review([]*store.Shard{sh.Shard}, 1)
	l.tick()
	var oneMore batch.Builder
	oneMore.Float(oneMore.Define(series(offered)), now, 1)
	_, cut, _ := l.vet(sh.Shard, oneMore.Append(nil), batch.Outline{Defines: 1}, quota.Ceiling{})
	require.NotNil(t, cut, "a small request is judged too")
	counter.during(room, func() { sh.Entry(logged) })
	l.tick()
	require.Equal(t, limit, flood())
}
