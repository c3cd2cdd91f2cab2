package host

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/write/replica"
)

func TestABackupRecallsItsKeysWhileItsPrimaryIsSilent(t *testing.T) {
	r := newRig(t, 3, 1, nil)
	r.control.edit(useKeys)
	r.write()
	r.heal()
	r.control.down.Store(true) // so that nobody takes the lead
	r.kill(0)
	r.eventually("the next to lead has recalled the series", func() bool { return r.host(1).knownKeys() == 1 })
}

// A peer applies each shard on one core, so fetches that all went to the first shard would leave its other cores idle.
func TestTheFetchesOfAWorkShareItsBytes(t *testing.T) {
	const shards, entries = 4, 12
	r := newRig(t, 1, shards, nil)
	r.write()
	var fetches []replica.Fetch
	for _, id := range r.shards() {
		for at := range int64(entries) {
			var b batch.Builder
			for i := range 2000 {
				b.Float(b.Define(labels.FromStrings("__name__", "m", "text", fmt.Sprintf("%0100d", i))), at+1, 1)
			}
			r.commit(batch.Entry{Shard: id, Data: b.Append(nil)})
		}
		last := r.host(0).Held(id).Position().Index
		fetches = append(fetches, replica.Fetch{Shard: id, From: last - entries + 1, To: last})
	}
	r.host(0).fetch(fetches)
	for _, f := range fetches {
		require.NotEmpty(t, f.Entries, "shard %d", f.Shard)
		require.Less(t, len(f.Entries), entries/2, "shard %d", f.Shard)
	}
}

func TestARecallThatWritesWaitForDoesNotQueueForACore(t *testing.T) {
	const series, atOnce = 100_000, 2000 // Under the race detector, one entry of all may never commit in time.
	cores := sched.New(1)
	r := newRig(t, 1, 1, func(cfg *Config) { cfg.Cores = cores })
	r.control.edit(useKeys)
	r.write()
	for first := 0; first < series; first += atOnce {
		var b batch.Builder
		for i := range atOnce {
			b.Float(b.Define(labels.FromStrings("__name__", "m", "i", fmt.Sprint(first+i))), 1, 1)
		}
		r.commit(batch.Entry{Data: b.Append(nil)})
	}

	query := cores.Begin(sched.Rule)
	require.NoError(t, query.Wait(t.Context()))
	defer query.End()
	recalled := make(chan int, 1)
	go func() { recalled <- r.host(0).recallKeys(r.control.Map(), 0).Len() }()
	r.eventually("the recall ends while a query has the only core", func() bool { return len(recalled) > 0 })
	require.Equal(t, series+1, <-recalled)
}
