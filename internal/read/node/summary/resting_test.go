package summary

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/kernel"
	"harborline.example/tidemark/internal/read/node/scan"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// shortLives is a fleet whose pods live for about an hour, so that most rest in a window of ten.
type shortLives struct {
	*world
	*rand.Rand
	live   []int
	born   int
	levels map[string]float64

	// If paired is set, two replicas send every sample. Each now and then holds its samples back, or loses them.
	paired   bool
	unsent   [2][]storetest.Sample
	cutUntil [2]int64
}

func (s *shortLives) write(lset labels.Labels, t int64, v float64) {
	if !s.paired {
		s.world.write(lset, t, v)
		return
	}
	for replica := range s.unsent {
		s.unsent[replica] = append(s.unsent[replica], storetest.Sample{Labels: lset, Replica: strconv.Itoa(replica), T: t - int64(replica), V: v})
	}
}

// send writes what the replicas have, unless they are cut off.
func (s *shortLives) send() {
	for replica, samples := range s.unsent {
		if len(samples) == 0 || s.now() < s.cutUntil[replica] {
			continue
		}
		s.unsent[replica] = nil
		if s.IntN(20) == 0 {
			s.cutUntil[replica] = s.now() + s.Int64N(3*hour)
		}
		if len(samples) > 20 && s.IntN(2) == 0 {
			continue
		}
		s.shards[0].Write(func(b *batch.Builder) {
			for _, x := range samples {
				b.Float(b.Define(x.Stream()), x.T, x.V)
			}
		})
	}
}

func (s *shortLives) series(pod, code int) labels.Labels {
	return named("m", "job", strconv.Itoa(pod%5), "pod", strconv.Itoa(pod), "instance", strconv.Itoa(pod), "code", strconv.Itoa(code))
}

func (s *shortLives) scrape() {
	for i, pod := range s.live {
		ends := s.IntN(12) == 0
		for code := range 2 {
			lset := s.series(pod, code)
			level := s.levels[lset.String()] + s.Float64()*10
			if s.IntN(25) == 0 {
				level = s.Float64()
			}
			s.levels[lset.String()] = level
			if ends && s.IntN(2) == 0 {
				level = stale()
			}
			s.write(lset, s.now()-int64(pod), level)
		}
		if ends {
			s.born++
			s.live[i] = s.born
		}
	}
	s.send()
	s.sweep(never)
}

func (s *shortLives) disturb() {
	gone := s.IntN(s.born + 1)
	switch s.IntN(40) {
	case 0, 1:
		s.write(s.series(gone, 0), s.now()-s.Int64N(9*hour), oracle.Pick(s.Rand, s.Float64()*100, s.Float64(), stale()))
	case 2:
		s.live[s.IntN(len(s.live))] = gone
	case 3:
		s.write(s.series(s.live[0], 1), s.now()-minute, oracle.Pick(s.Rand, math.NaN(), math.Inf(1)))
	case 4:
		if s.IntN(4) == 0 {
			s.deleteSamples(strconv.Itoa(gone), s.now()-s.Int64N(10*hour), s.now()-hour)
		}
	case 5, 6, 7:
		s.shards[0].Flush()
		require.NoError(s, s.shards[0].Compact())
	}
}

// compareAboveFloor checks a read for a tenant whose retention is shorter than the window.
func (s *shortLives) compareAboveFloor(id plan.ID, l *leaf.Leaf, g leaf.Grid, floor int64) {
	sh, got, want := s.shards[0], partial.New(l, g), partial.New(l, g)
	attest := shardapi.Attest{Floor: sh.Floor()}
	_, err := s.Reader(&shardapi.Read{Leaf: l, Grid: g, Summary: id, Floor: floor})(s.Context(), got, sh.Shard, &attest)
	require.NoError(s, err)
	if attest.Status != shardapi.OK {
		return
	}
	program, err := kernel.Compile(l)
	require.NoError(s, err)
	alone := program.Runner()
	defer alone.Release()
	alone.Floor = floor
	series, err := sh.Select(nil, l.Matchers, floor, g.End())
	require.NoError(s, err)
	for _, one := range series {
		steps, err := alone.Eval(sh.Shard, one, g)
		require.NoError(s, err)
		want.Add(want.Group(l.GroupLabels(one.Labels())), one.Labels(), steps)
	}
	require.NoError(s, oracle.Diff(finish(s, got), finish(s, want), oracle.Tolerance{Relative: 1e-9}))
}

func TestSeriesRestAndWakeWithNoChangeToAnAnswer(t *testing.T) {
	const reach = 10 * hour
	for seed := range uint64(suite.Size(4, 12)) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := &shortLives{world: newWorld(t, 1, Config{}), Rand: rand.New(rand.NewPCG(seed, 3)), live: []int{0, 1, 2, 3}, born: 3, levels: map[string]float64{}}
			s.paired = seed%4 >= 2
			s.helpers.each = oracle.Pick(s.Rand, 4, stripsPerHelper) // With few, its reads count as wide.
			s.pass(8*hour, 5*minute, s.scrape)
			for _, l := range []*leaf.Leaf{
				overTime("increase(_[10h])", reach, leaf.Sum), overTime("delta(_[10h]) > 20", reach, leaf.Min), overTime("max_over_time(_[10h])", reach, leaf.Max),
			} {
				s.add(filtered(l, []string{oracle.Pick(s.Rand, "code", "pod"), "job"}), oracle.Pick(s.Rand,
					plan.Window{}, plan.Window{Span: hour}, plan.Window{Lag: 2 * hour}, plan.Window{Step: 5 * minute, Span: hour}, plan.Window{Step: hour, Span: 3 * hour}))
			}
			s.add(filtered(overTime("rate(_[10h])", reach, leaf.Sum), []string{"job"}), plan.Window{Step: 10 * minute, Span: hour})
			rested, served := 0, 0
			for round := range 200 {
				s.pass(5*minute, 5*minute, s.scrape)
				s.disturb()
				if seed%2 == 1 && round > 120 {
					s.sweep(s.now() - 8*hour)
				}
				sum := oracle.Pick(s.Rand, s.Plan().All()...)
				q := sum.Leaf
				if s.IntN(2) == 0 {
					q = filtered(q, nil, equal("job", strconv.Itoa(s.IntN(5))))
				}
				g := leaf.Instant(sum.Window.Edge(s.now()) - s.Int64N(sum.Window.OpenSpan()))
				if sum.Window.Step > 0 && s.IntN(2) == 0 {
					g = sum.Window.Stored(s.now())
					g.N += oracle.Pick(s.Rand, 0, 0, 2, 20) // Some end after any pool does.
				}
				if s.paired {
					clear(s.written)
					s.believe(s.shards[0].Shard)
				}
				a := s.read(sum.ID, q, g)
				require.NoError(t, s.compare(a), "round %d", round)
				s.compareAboveFloor(sum.ID, q, leaf.Instant(sum.Window.Edge(s.now())), s.now()-s.Int64N(reach))
				if a.whole() {
					served++
				}
				for _, p := range s.parts() {
					rested = max(rested, len(p.resting.list))
				}
			}
			require.Greater(t, served, 180)
			require.Greater(t, rested, 40)
		})
	}
}

// month writes the past of pods that have 13 counters each, and live for two days. The oracle does not see them.
func (w *world) month(pods int, past, every int64) {
	const siblings, life = 13, 48 * hour
	sh, refs := w.shards[0], make([]batch.Ref, pods*siblings)
	for t := w.now() - past; t <= w.now(); t += every {
		var defined []int
		res := sh.Write(func(b *batch.Builder) {
			for i, ref := range refs {
				pod := int64(i / siblings)
				clock := t + pod*7919*minute
				age := clock % life
				if ref == 0 || age < every {
					if ref != 0 {
						b.Float(ref, t+pod, stale())
					}
					name := fmt.Sprint(pod, "-", clock/life)
					ref = b.Define(named("m", "job", fmt.Sprint("svc", pod/6), "team", fmt.Sprint(pod/36), "pod", name, "instance", name, "route", strconv.Itoa(i%siblings)))
					defined = append(defined, i)
				}
				b.Float(ref, t+pod, float64(age/minute*int64(i%siblings*9)+(age/minute*31+int64(i))%5*int64(i%siblings)))
			}
		})
		for k, i := range defined {
			refs[i] = res.Refs[k]
		}
		if t%(10*minute) < every {
			sh.Sweep(never)
		}
		if age := w.now() - t; age%(2*hour) == hour || (age < 12*hour && age%(10*minute) == 5*minute) { // A node checkpoints every ten minutes.
			sh.Flush()
			require.NoError(w, sh.Compact())
		}
	}
}

func TestARepeatedMonthReadsOnlyTheSeriesAtItsEnds(t *testing.T) {
	const live = 12 * 13
	w := newWorld(t, 1, Config{})
	w.month(12, 31*24*hour, 30*minute)
	l := filtered(overTime("increase(_[30d])", 30*24*hour, leaf.Sum), []string{"team"})
	id := w.add(l, plan.Window{})
	w.settle()
	before := w.examined.Load()
	a := w.read(id, l, leaf.Instant(w.now()))
	require.Greater(t, a.cost.Series, int64(15*live))
	require.Less(t, a.cost.Samples, int64(3*live))
	require.Less(t, w.examined.Load()-before, int64(2*live))
	a.attests = append(a.attests, a.attests[0]) // Only a scan can tell the answer.
	a.attests[1].Status++
	require.NoError(t, w.compare(a))
	require.Less(t, w.Bytes(), 80*a.cost.Series)
}

func TestTheRetentionFloorGivesASummaryOfInstantsNoNews(t *testing.T) {
	f, l := newPodFleet(t, 3), overTime("increase(_[30d])", 30*24*hour, leaf.Sum)
	id := f.add(l, plan.Window{})
	f.settle()
	f.sweep(f.now() - 23*minute)
	require.Empty(t, f.parts()[0].inbox)
	f.served(id, l, leaf.Instant(f.now()))
}

// BenchmarkMonth reads a shard with 4,000 live series and 60,000 retired ones, which have a sample a minute.
func BenchmarkMonth(b *testing.B) {
	const month = 30 * 24 * hour
	w := newWorld(b, 1, Config{})
	w.month(308, month+24*hour, minute)
	w.benchmarkInstants(b, overTime("increase(_[30d])", month, leaf.Sum), overTime("max_over_time(_[30d])", month, leaf.Sum))
}

// BenchmarkHours is BenchmarkMonth for shorter windows, and a sample every 30 s.
func BenchmarkHours(b *testing.B) {
	w := newWorld(b, 1, Config{})
	w.month(2000, 26*hour, 30*second)
	w.benchmarkInstants(b, overTime("increase(_[1h])", hour, leaf.Sum), overTime("increase(_[6h])", 6*hour, leaf.Sum), overTime("increase(_[1d])", 24*hour, leaf.Sum))
}

func (w *world) benchmarkInstants(b *testing.B, leaves ...*leaf.Leaf) {
	for _, l := range leaves {
		series := l.Series
		l = filtered(l, []string{"team"})
		at := leaf.Instant(w.now() + second)
		b.Run(series+"/exact", func(b *testing.B) {
			for b.Loop() {
				cost, err := scan.Into(b.Context(), partial.New(l, at), w.shards[0].Shard, l, at)
				require.NoError(b, err)
				b.ReportMetric(float64(cost.Series), "series")
			}
		})
		b.Run(series+"/summary", func(b *testing.B) {
			var warm time.Duration
			id := w.add(l, plan.Window{})
			timed(&warm, w.settle)
			for b.Loop() {
				require.True(b, w.read(id, l, at).whole())
			}
			for _, p := range w.parts() {
				p.mu.Hold(p.accountLocked)
			}
			b.ReportMetric(warm.Seconds()*1e3, "warm-ms")
			b.ReportMetric(float64(w.Bytes())/1e6, "MB")
			w.remove(id)
			w.settle()
		})
	}
}
