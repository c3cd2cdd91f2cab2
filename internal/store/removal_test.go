package store

import (
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/suite"
)

// plainSeries is what a live series must be, kept in the plainest way.
type plainSeries struct {
	lset   labels.Labels
	oldest int64
	birth  uint64
	idle   int
}

// requireLive checks all the records and tables of a shard's live set.
func requireLive(t *testing.T, l *liveSet, want map[segment.Key]*plainSeries) {
	require.EqualValues(t, len(want), l.series.Len())
	members := make([]uint16, int(l.cohorts.Len()))
	for key, s := range want {
		slot, ok := l.find(key)
		if !ok || !labels.Equal(s.lset, l.labels(slot)) || l.oldestAt(slot) != s.oldest || l.birthAt(slot) != s.birth {
			require.Failf(t, "a series has changed", "%v", s.lset)
		}
		if m := l.metrics[l.metricAt(l.at(slot), slot)]; m.name != s.lset.Get("__name__") || l.earliest > s.oldest {
			require.Failf(t, "a series has the wrong metric, or is before the earliest", "%v", s.lset)
		}
		members[l.identityAt(slot).cohort]++
	}
	for i := range l.cohorts.Len() {
		if members[i] != l.cohorts.At(i).members() {
			require.Failf(t, "a cohort has miscounted its members", "%d", i)
		}
	}
}

func TestSeriesKeepTheirRecordsAsOthersComeAndGo(t *testing.T) {
	r, sh := suite.Rand(t), emptyShard(t)
	apply := func(entry []byte) {
		require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, entry, nil))
	}
	live, oldest := map[segment.Key]*plainSeries{}, map[segment.Key]int64{}
	var births uint64
	for round := range 120 {
		var b batch.Builder
		for range r.IntN([]int{20, 2000}[round/10%2]) {
			pod := round/2 + r.IntN(12)
			lset := labels.FromStrings("__name__", "m"+strconv.Itoa(pod/8), "pod", strconv.Itoa(pod), "le", strconv.Itoa(r.IntN(40)), "z"+strconv.Itoa(r.IntN(2)), "z")
			key, at := segment.KeyOf(lset), int64(1000+round)
			if r.IntN(10) == 0 {
				at -= r.Int64N(1000)
			}
			b.Float(b.Define(lset), at, 1)
			if before, ok := oldest[key]; !ok || at < before {
				oldest[key] = at
			}
			if live[key] == nil {
				births++
				live[key] = &plainSeries{lset: lset, birth: births}
			}
			live[key].oldest = oldest[key]
			live[key].idle = 0
		}
		apply(b.Append(nil))
		requireLive(t, &sh.live, live)

		apply(batch.Sweep(0))
		for key, s := range live {
			if s.idle++; s.idle == retireAfter {
				delete(live, key)
				_, isLive := sh.live.find(key)
				require.False(t, isLive)
			}
		}
		requireLive(t, &sh.live, live)
		if r.IntN(4) == 0 {
			_, err := sh.Checkpoint()
			require.NoError(t, err)
			saved, err := decodeState(sh.encoded(), nil)
			require.NoError(t, err)
			requireLive(t, &saved.live, live)
		}
	}
}

func TestMetricsBeyondWhatASeriesCanNameAreRenumberedToo(t *testing.T) {
	const metrics, ended = farMetric + 20, 10
	sh, live := emptyShard(t), map[segment.Key]*plainSeries{}
	for sweep := range retireAfter {
		var b batch.Builder
		for i := min(sweep, 1) * ended; i < metrics; i++ {
			lset := labels.FromStrings("__name__", "m"+strconv.Itoa(i))
			b.Float(b.Define(lset), 1, 1)
			if i >= ended {
				live[segment.KeyOf(lset)] = &plainSeries{lset: lset, oldest: 1, birth: uint64(i + 1)}
			}
		}
		for _, entry := range [][]byte{b.Append(nil), batch.Sweep(0)} {
			require.NoError(t, sh.Apply(cluster.Position{Epoch: 1, Index: sh.Position().Index + 1}, entry, nil))
		}
	}
	requireLive(t, &sh.live, live)
}
