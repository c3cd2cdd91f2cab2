package kernel

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	entry "harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

var edgeSeeds = flag.Int("edge-seeds", 12, "number of random histories at the edge")

// scraped is the series of one target.
type scraped struct {
	next, interval, delay int64
	series                []labels.Labels
	values, rates         []float64
}

// edgeHistory is targets that are scraped while the shard checkpoints, and now and then go wrong.
type edgeHistory struct {
	*rand.Rand
	sh      *storetest.Shard
	now     int64
	targets []*scraped
}

func (h *edgeHistory) addTarget() {
	t := &scraped{next: h.now - h.Int64N(60_000), interval: oracle.Pick[int64](h.Rand, 300, 4000, 4000, 15_000, 70_000), delay: oracle.Pick[int64](h.Rand, 0, 0, 0, 30_000)}
	for i := range oracle.Pick(h.Rand, 1, 4) {
		t.series = append(t.series, labels.FromStrings("__name__", "m_total", "instance", strconv.Itoa(len(h.targets)), "n", strconv.Itoa(i)))
		t.values, t.rates = append(t.values, oracle.Pick(h.Rand, 0, 0, 1e9, -50.0)), append(t.rates, oracle.Pick(h.Rand, 0, 1, 1, 5000, 0.01, math.Pi))
	}
	h.targets = append(h.targets, t)
}

func (h *edgeHistory) advance() {
	h.now += h.Int64N(oracle.Pick[int64](h.Rand, 3000, 20_000))
	h.sh.Write(func(b *entry.Builder) {
		for _, t := range h.targets {
			for ; t.next+t.delay <= h.now; t.next += t.interval + oracle.Pick(h.Rand, 0, 0, 0, h.Int64N(40)) {
				for i, lset := range t.series {
					t.values[i] += t.rates[i] * float64(h.IntN(10))
					at, v := t.next, t.values[i]
					switch h.IntN(int(2e6 / t.interval)) {
					case 0:
						t.values[i] = 0
					case 1:
						v = oracle.Pick(h.Rand, partial.Absent(), partial.Absent(), math.NaN(), math.Inf(1), math.Copysign(0, -1))
					case 2:
						at -= h.Int64N(oracle.Pick[int64](h.Rand, t.interval, 400_000))
					case 3:
						continue
					}
					b.Float(b.Define(lset), at, v)
				}
			}
		}
	})
	switch roll := h.IntN(100); {
	case roll < 8:
		h.sh.Flush()
	case roll < 11 && len(h.targets) < 16:
		h.addTarget()
	case roll < 13:
		oracle.Pick(h.Rand, h.targets...).next += h.Int64N(200_000)
	case roll < 16:
		h.sh.Sweep(oracle.Pick(h.Rand, 0, 0, 0, h.now-h.Int64N(900_000)))
	case roll == 16:
		from := h.now - h.Int64N(400_000)
		selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "n", "1")}
		h.sh.Entry((&entry.Deletion{ID: h.Uint64(), MinT: from, MaxT: from + 20_000, Selectors: [][]*labels.Matcher{selector}}).Append(nil))
	}
}

// Pasts are kept for a random while, and so are often outdated.
func TestTheEdgeHasTheBitsOfEval(t *testing.T) {
	for seed := range uint64(*edgeSeeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := &edgeHistory{Rand: rand.New(rand.NewPCG(seed, 3)), sh: storetest.New(t), now: 1000 * hour}
			for range 6 {
				h.addTarget()
			}
			var (
				reader          store.PastReader
				pasts           = map[int64]*store.Past{}
				settled, hinted int
			)
			for range 300 {
				h.advance()
				series, err := h.sh.Selection([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m_total")}, 0, h.now).Next(nil, store.PastLen)
				require.NoError(t, err)
				ids := make([]store.ID, len(series))
				for i := range series {
					ids[i] = series[i].ID
				}
				for _, reach := range []int64{10_000, 60_000, 300_000, 1_200_000} {
					if h.IntN(4) == 0 {
						pasts[reach], err = h.sh.ReadPast(&reader, ids, h.now-reach-15_000, h.now-reach+h.Int64N(90_000))
						require.NoError(t, err)
					}
					text := oracle.Pick(h.Rand, "rate(_[%dms])", "rate(_[%dms])", "increase(_[%dms]) * 8 > 1", "irate(_[%dms])", "-irate(_[%dms])")
					text = fmt.Sprintf(text, reach)
					if h.IntN(6) == 0 {
						text = "_"
					}
					at := h.now + 3000 - h.Int64N(oracle.Pick[int64](h.Rand, 10_000, 40_000))
					with, without := compareEdge(t, h.sh.Shard, series, ids, pasts[reach], text, reach, at), compareEdge(t, h.sh.Shard, series, ids, nil, text, reach, at)
					settled, hinted = settled+without, hinted+with-without
				}
			}
			require.Greater(t, min(settled, hinted), 500, "%d were settled alone, and %d more by a past", settled, hinted)
		})
	}
}

func compareEdge(t *testing.T, sh *store.Shard, series []store.Series, ids []store.ID, past *store.Past, text string, reach, at int64) (settled int) {
	p, err := Compile(leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m_total")}, Series: text, Reach: reach}))
	require.NoError(t, err)
	require.True(t, p.AtEdge())
	r := p.Runner()
	defer r.Release()
	hints, got, unsettled := make([]store.Hint, len(ids)), make([]float64, len(ids)), make([]bool, len(ids))
	for i := range hints {
		hints[i] = store.Hint{Past: past, Place: i}
	}
	r.EvalEdge(sh, ids, hints, at, got, 1, unsettled)
	for i, s := range series {
		if unsettled[i] {
			continue
		}
		want, err := r.Eval(sh, s, leaf.Instant(at))
		require.NoError(t, err)
		isNaN := func(v float64) bool { return math.IsNaN(v) && !partial.IsAbsent(v) }
		settled++
		if !want.Plain() || (math.Float64bits(got[i]) != math.Float64bits(want.V[0]) && (!isNaN(got[i]) || !isNaN(want.V[0]))) {
			t.Fatalf("%s of %s at %d is %v, not %v", text, s.Labels(), at, got[i], want.V[0])
		}
	}
	return settled
}
