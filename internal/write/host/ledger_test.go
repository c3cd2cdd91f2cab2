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
