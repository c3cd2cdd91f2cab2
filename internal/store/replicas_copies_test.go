package store_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// Two copies of a shard crash, compact, fall behind and fetch from each other, while replicas of a sender have their own troubles.
// Whenever a copy has caught up, it must have every stream and show one choice over them all.
func TestCopiesAgreeOnWhatReplicasShow(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 5))
		sc := storetest.Scrapes{
			Replicas: [][]string{{"a", "b"}, {"", "b"}, {"a", "b", "c"}}[seed%3],
			Interval: []int64{15_000, 60_000}[rng.IntN(2)], FaultOneIn: 20, Targets: 2, Start: 1e9, Count: 60,
		}
		steady := &loggedPairs{pairModel: pairModel{Shard: storetest.New(t), t: t, rng: rng}}
		copies := []*replica{newReplica(t, t.TempDir()), newReplica(t, t.TempDir())}
		away := -1
		for _, request := range storetest.RandomReplicas(rng, sc) {
			steady.send(request)
			steady.retireOrDelete(sc)
			if rng.IntN(20) == 0 {
				away = rng.IntN(3) - 1
			}
			for i, c := range copies {
				if i == away {
					continue
				}
				if peer := copies[1-i]; c.Position().Index+10 < peer.Position().Index {
					c.fetchFrom(peer)
				}
				c.flushOrCrash(rng)
				c.catchUp(steady.log)
				if rng.IntN(10) == 0 {
					steady.checkCopy(c.Shard, sc)
				}
			}
		}
	})
}

// loggedPairs is a shard that nothing disturbs, and the log of its entries.
type loggedPairs struct {
	pairModel
	log []logEntry
}

func (m *loggedPairs) apply(entry []byte) {
	res := m.Entry(entry)
	require.Empty(m.t, res.Rejects)
	m.log = append(m.log, logEntry{m.Position(), entry, res})
}

func (m *loggedPairs) send(r storetest.Request) {
	var b batch.Builder
	for _, s := range r.Samples {
		b.Float(b.Define(s.Stream()), s.T, s.V)
	}
	m.apply(b.Append(nil))
	m.sent = append(m.sent, r.Samples...)
}

func (m *loggedPairs) retireOrDelete(sc storetest.Scrapes) {
	switch n := m.rng.IntN(150); {
	case n < 20:
		for range 1 + n%3 {
			m.apply(batch.Sweep(math.MinInt64))
		}
	case n == 20:
		mint, maxt := m.randomRange(sc)
		matcher := labels.MustNewMatcher(labels.MatchEqual, []string{"le", "instance"}[m.rng.IntN(2)], "1")
		m.apply((&batch.Deletion{MinT: mint, MaxT: maxt, Selectors: [][]*labels.Matcher{{matcher}}}).Append(nil))
		last := m.sent[len(m.sent)-1]
		m.sent = slices.DeleteFunc(m.sent, func(s storetest.Sample) bool {
			return mint <= s.T && s.T <= maxt && matcher.Matches(s.Labels.Get(matcher.Name))
		})
		m.send(storetest.Request{Samples: []storetest.Sample{last}})
	}
}

func (m *loggedPairs) checkCopy(sh *store.Shard, sc storetest.Scrapes) {
	m.choose()
	other := m.pairModel
	other.Shard = &storetest.Shard{Shard: sh}
	other.checkReads(sc)
	other.checkStreams()
}

// fetchFrom brings the copy up to its peer, with only the files that it lacks.
func (r *replica) fetchFrom(peer *replica) {
	require.NoError(r.t, peer.checkpoint().Publish())
	e, err := peer.Export()
	require.NoError(r.t, err)
	defer e.Close()
	r.Shard, err = copyShard(r.t, e, r.store, nil)
	require.NoError(r.t, err)
}

func (r *replica) flushOrCrash(rng *rand.Rand) {
	switch rng.IntN(30) {
	case 0, 1, 2:
		require.NoError(r.t, r.checkpoint().Publish())
	case 3:
		require.NoError(r.t, r.Compact())
	case 4:
		r.crash()
	}
}
