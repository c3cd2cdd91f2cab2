package summary

import (
	"cmp"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
)

// BenchmarkHolders adds up what all holders of one of BenchmarkHotShard's shards spend on its summaries, whole and divided.
// Each range is read every 30 s, from the holder that gateways would ask. Use -benchtime 1x.
func BenchmarkHolders(b *testing.B) {
	if *planFile == "" {
		b.Skip("it needs -plan")
	}
	for _, holders := range []int{2, 3, 5, 8} {
		for _, isDivided := range []bool{false, true} {
			b.Run(fmt.Sprintf("holders=%d/divided=%t", holders, isDivided), func(b *testing.B) { benchmarkHolders(b, holders, isDivided) })
		}
	}
}

func benchmarkHolders(b *testing.B, holders int, isDivided bool) {
	const metric = "http_request_duration_seconds_bucket"
	w := newWorld(b, 1, Config{})
	r := newReplay(w, metric, 70*minute)
	addSaved(w, metric)
	keepers := openHolders(w, holders, isDivided)
	spent := map[*Keeper]*time.Duration{}
	for _, k := range keepers {
		spent[k] = new(time.Duration)
	}
	settleAll := func() {
		for _, w.Keeper = range keepers {
			charged("keeping", spent[w.Keeper], w.settle)
		}
	}
	run := func(d int64, upkeep *time.Duration) {
		for range d / second {
			r.writeUntil(w.clock.Add(second) - 500)
			charged("upkeep", upkeep, settleAll)
			refreshRanges(w, keepers, spent)
		}
	}
	var warmUp, upkeep time.Duration
	charged("warm-up", &warmUp, settleAll)
	run(minute, new(time.Duration))
	for _, cpu := range spent {
		*cpu = 0
	}
	run(wideIdleEvery, &upkeep)
	var allCPU, busiest time.Duration
	var all, fullest int64
	for _, k := range keepers {
		allCPU += *spent[k]
		busiest = max(busiest, *spent[k])
		all += k.Bytes()
		fullest = max(fullest, k.Bytes())
	}
	b.ReportMetric(warmUp.Seconds()*1e3, "warm-up-ms")
	b.ReportMetric(upkeep.Seconds()*1e3*float64(minute)/wideIdleEvery, "upkeep-ms/min")
	b.ReportMetric(allCPU.Seconds()*1e3*float64(minute)/wideIdleEvery, "all-ms/min")
	b.ReportMetric(busiest.Seconds()*1e3*float64(minute)/wideIdleEvery, "busiest-ms/min")
	b.ReportMetric(float64(all)/1e6, "MB")
	b.ReportMetric(float64(fullest)/1e6, "fullest-MB")
}

// openHolders returns keepers that all read the world's one copy of its shard.
func openHolders(w *world, holders int, isDivided bool) (keepers []*Keeper) {
	m := w.Map().Clone()
	m.Members = map[cluster.ID]cluster.Member{}
	var ids []cluster.ID
	for i := range holders {
		cfg := w.cfg
		cfg.Self = cluster.ID(fmt.Sprint("node-", i+1))
		cfg.SpillFile = filepath.Join(w.TempDir(), "steps")
		w.open(cfg)
		keepers = append(keepers, w.Keeper)
		ids = append(ids, cfg.Self)
		m.Members[cfg.Self] = cluster.Member{State: cluster.Up}
	}
	m.Shards[0] = cluster.Shard{Warm: ids, View: cluster.View{InSync: ids}}
	if isDivided {
		m.Shards[0].Division = among(1, ids...)
	}
	w.cluster.Store(m)
	return keepers
}

func refreshRanges(w *world, keepers []*Keeper, spent map[*Keeper]*time.Duration) {
	for _, s := range w.Plan().All() {
		if s.Window.Step == 0 || (int64(s.ID)+w.now()/second)%30 != 0 {
			continue
		}
		readBy := w.Map().Shards[0].ReadBy(plan.AffinityOf(s.Leaf), plan.KeptBy(s.Leaf, s.Window))
		rank := func(k *Keeper) uint64 { return readBy.Rank(cluster.NodeHash(k.cfg.Self)) }
		w.Keeper = slices.MaxFunc(keepers, func(a, b *Keeper) int { return cmp.Compare(rank(a), rank(b)) })
		g := s.Window.Stored(w.now())
		charged("reads", spent[w.Keeper], func() { require.True(w, w.read(s.ID, s.Leaf, g.Slice(max(g.N-8, 0), g.N)).whole()) })
	}
}
