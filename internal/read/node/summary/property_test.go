package summary

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/suite"
)

var seeds = flag.Int("seeds", suite.Size(5, 16), "number of random histories")

// source is a series that is being written.
type source struct {
	labels labels.Labels
	next   int64 // the time of its next sample
	delay  int64 // until that is sent
	level  float64
	beat   uint64 // seeds its intervals
}

// history is a random run of writes, faults, plan changes and background work.
type history struct {
	*world
	*rand.Rand
	sources         []*source
	silent          []*source
	births          int
	shared          bool             // other goroutines use the shards, so they cannot be opened again
	running         map[*part][]*run // backfills that have begun, while everything else goes on
	mayLackCoverage bool             // even once all work is done
	// sabotage, if set, is called before each read.
	sabotage    func(*history)
	whole, some int // answers from all shards, and refused by some
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{Rand: rand.New(rand.NewPCG(seed, 7)), running: map[*part][]*run{}}
	h.world = newWorld(t, oracle.Pick(h.Rand, 1, 2, 4), Config{})
	for range 3 + h.IntN(25) {
		h.birth(h.now() - h.Int64N(40*minute))
	}
	h.scrape()
	return h
}

// birth adds the series of a new pod, which share a strip. Now and then it adds one to the strip of an older pod.
func (h *history) birth(first int64) {
	h.births++
	metric, pod := oracle.Pick(h.Rand, "m", "m", "m", "other"), strconv.Itoa(h.births)
	service, zone := h.IntN(5), oracle.Pick(h.Rand, "a", "b")
	delay, beat := oracle.Pick(h.Rand, 0, 0, 0, 0, 20*second, 4*minute, 15*minute), h.Uint64()
	if len(h.sources) > 0 && h.IntN(5) == 0 {
		older := oracle.Pick(h.Rand, h.sources...).labels
		metric, pod = older.Get("__name__"), older.Get("pod")
	}
	for i := range oracle.Pick(h.Rand, 1, 1, 1, 2, 3, 6) {
		if h.IntN(3) == 0 {
			service, zone = h.IntN(5), oracle.Pick(h.Rand, "a", "b")
		}
		lset := named(metric, "pod", pod, "service", strconv.Itoa(service), "zone", zone, "code", fmt.Sprint(h.births, ".", i))
		h.sources = append(h.sources, &source{labels: lset, next: first, delay: delay, beat: beat})
	}
}

// interval returns the time from a source's next sample to the one after. Siblings get the same for as long as they are in step.
func (s *source) interval() int64 {
	r := rand.New(rand.NewPCG(s.beat, uint64(s.next)))
	if r.IntN(3+int(s.beat%2)*30) > 0 {
		return 15 * second
	}
	return 5*second + r.Int64N(20*second)
}

func (h *history) scrape() {
	for _, s := range h.sources {
		for ; s.next+s.delay <= h.now(); s.next += s.interval() {
			s.level += h.Float64() * 10
			if h.IntN(60) == 0 {
				s.level = h.Float64()
			}
			h.write(s.labels, s.next, s.level)
		}
	}
}

// take removes a random source from a list.
func (h *history) take(list *[]*source) *source {
	i := h.IntN(len(*list))
	s := (*list)[i]
	*list = slices.Delete(*list, i, i+1)
	return s
}

func (h *history) changeData() {
	switch roll := h.IntN(20); {
	case roll < 3:
		h.birth(h.now() - oracle.Pick(h.Rand, 0, 0, h.Int64N(30*minute)))
	case roll < 7 && len(h.sources) > 1:
		s := h.take(&h.sources)
		h.silent = append(h.silent, s)
		if h.IntN(2) == 0 {
			h.write(s.labels, s.next, stale())
			s.next += second
		}
	case roll < 9 && len(h.silent) > 0:
		s := h.take(&h.silent)
		s.next = max(s.next, oracle.Pick(h.Rand, 0, h.now()))
		h.sources = append(h.sources, s)
	case roll < 12:
		s := oracle.Pick(h.Rand, slices.Concat(h.sources, h.silent)...)
		h.write(s.labels, s.next-1-h.Int64N(oracle.Pick(h.Rand, minute, 50*minute)), oracle.Pick(h.Rand, h.Float64()*100, h.Float64(), stale()))
	case roll < 17:
		h.sweep(oracle.Pick(h.Rand, never, never, never, never, never, h.now()-25*minute-h.Int64N(hour)))
	case roll == 17 && h.IntN(4) == 0 && !h.shared:
		oracle.Pick(h.Rand, h.shards...).Reopen()
	case roll == 18 && h.IntN(4) == 0, roll == 19:
		oracle.Pick(h.Rand, h.shards...).Flush()
	}
}

func (h *history) randomLeaf() *leaf.Leaf {
	l := oracle.Pick(h.Rand,
		leaf.Leaf{Series: "_", Reach: lookback},
		leaf.Leaf{Series: "rate(_[1m])", Reach: minute, DropName: true},
		leaf.Leaf{Series: "irate(_[2m]) * 8", Reach: 2 * minute, DropName: true},
		leaf.Leaf{Series: "sum_over_time(_[20m])", Reach: 20 * minute, DropName: true},
	)
	l.Matchers = oracle.Pick(h.Rand, selector("m"), selector("m"), append(selector("m"), equal("zone", "a")),
		append(selector("m"), equal("pod", strconv.Itoa(h.births+1))), []*labels.Matcher{equal("zone", "b")})
	l.Op = oracle.Pick(h.Rand, leaf.None, leaf.Sum, leaf.Sum, leaf.Avg, leaf.Count, leaf.Max, leaf.Stddev, leaf.Quantile, leaf.Distinct)
	l.Grouping = oracle.Pick(h.Rand, nil, []string{"service"}, []string{"service", "zone"}, []string{"pod", "service"})
	switch l.Op {
	case leaf.Quantile:
		l.Param = 0.9
	case leaf.Distinct:
		l.Grouping, l.Of = oracle.Pick(h.Rand, nil, []string{"service"}), []string{"pod"}
	default:
		l.Without = len(l.Grouping) > 0 && h.IntN(6) == 0
	}
	return leaf.New(l)
}

func (h *history) changePlan() {
	if all := h.Plan().All(); len(all) > 4 {
		h.remove(oracle.Pick(h.Rand, all...).ID)
	}
	w := plan.Window{Step: oracle.Pick(h.Rand, 0, 2*second, 15*second, 15*second, minute)}
	if w.Step > 0 {
		w.Phase, w.Span = h.Int64N(w.Step), 3*minute+h.Int64N(min(300*w.Step, 40*minute))
	}
	switch roll := h.IntN(7); {
	case roll == 0:
		w.Lag = oracle.Pick(h.Rand, 5*minute, 70*minute)
	case roll == 1 && w.Step > 0:
		w.Until = h.now() + 5*minute - h.Int64N(20*minute)
	}
	h.add(h.randomLeaf(), w)
}

// work does some of the background work, and leaves backfills half done.
func (h *history) work() {
	if h.IntN(4) > 0 {
		h.tick(context.Background())
	}
	for range h.IntN(6) {
		j, ok := h.warmer.pop()
		if !ok {
			break
		}
		if j.urgency >= backfillRecent && h.IntN(2) == 0 && j.part.warming.TryLock() {
			if r := j.part.beginRun(never, newScratch(j.feed)); r != nil {
				h.running[j.part] = h.runsWith(r, newScratch(j.feed))
				continue
			}
			j.part.warming.Unlock()
		}
		h.warmer.push(j)
		h.warmOnce(context.Background())
	}
	if h.IntN(3) == 0 {
		h.finishRuns()
	}
}

func (h *history) finishRuns() {
	for p, runs := range h.running {
		finishRuns(runs, newScratch(p.feed))
		p.queued.Store(false)
		for _, r := range runs {
			h.checkRun(r.part, r.err)
			r.part.warming.Unlock()
			h.queuePart(r.part)
		}
	}
	clear(h.running)
}

// randomQuery returns a leaf that s serves, and a grid that its window reaches.
func (h *history) randomQuery(s *plan.Summary) (*leaf.Leaf, leaf.Grid) {
	q := *s.Leaf
	q.Matchers = append(slices.Clone(q.Matchers), oracle.Pick(h.Rand, nil, []*labels.Matcher{equal("service", "1")},
		[]*labels.Matcher{labels.MustNewMatcher(labels.MatchRegexp, "service", oracle.Pick(h.Rand, "0|2|2", "[1-3].*"))},
		[]*labels.Matcher{labels.MustNewMatcher(labels.MatchNotEqual, "pod", "3"), equal("service", "2")})...)
	if q.Op == leaf.None || q.Op == leaf.Avg {
		q.Op = oracle.Pick(h.Rand, q.Op, leaf.Sum, leaf.Count)
	}
	if !q.Without && h.IntN(2) == 0 {
		q.Grouping = oracle.Pick(h.Rand, nil, []string{"service"})
	}
	l := leaf.New(q)
	if _, ok := s.Leaf.Serves(l); !ok {
		l = s.Leaf
	}
	w := s.Window
	if w.Step == 0 || (w.Until == 0 && h.IntN(5) == 0) {
		return l, leaf.Instant(w.Edge(h.now()) + plan.OpenWindow - h.Int64N(2*plan.OpenWindow))
	}
	g := w.Stored(h.now())
	if w.Live() {
		g.N += h.IntN(30) * h.IntN(2)
	}
	first := oracle.Pick(h.Rand, 0, 0, h.IntN(g.N), g.N-2)
	g = g.Slice(first, max(g.N-h.IntN(2), first+1))
	return l, leaf.Between(g.Start, g.End(), g.Step*oracle.Pick[int64](h.Rand, 1, 1, 4))
}

// ask reads every summary. Whatever a shard answers must be right, and once all work is done every shard must answer.
func (h *history) ask(settled bool) error {
	if h.sabotage != nil {
		h.sabotage(h)
	}
	for _, s := range h.Plan().All() {
		l, g := h.randomQuery(s)
		a := h.read(s.ID, l, g)
		if a.whole() {
			h.whole++
		} else {
			h.some++
			if settled && !h.mayLackCoverage {
				return fmt.Errorf("summary %d (%s) does not cover %+v at %d: %+v", s.ID, s.Window, g, h.now(), a.attests)
			}
		}
		if err := h.compare(a); err != nil {
			return fmt.Errorf("summary %d (%s, %s) at %d: %w", s.ID, s.Leaf, s.Window, h.now(), err)
		}
	}
	return nil
}

func (h *history) run(rounds int) error {
	for round := range rounds {
		h.clock.Add(oracle.Pick(h.Rand, second, 7*second, 20*second, 31*second, 31*second, h.Int64N(6*minute)))
		for range h.IntN(4) {
			h.scrape()
			h.changeData()
		}
		if round < 2 || h.IntN(12) == 0 {
			h.changePlan()
		}
		settled := h.IntN(8) == 0
		h.work()
		if settled {
			h.finishRuns()
			h.settle()
		} else if h.IntN(2) == 0 {
			h.changeData()
			h.scrape()
		}
		if settled || h.IntN(3) == 0 {
			if err := h.ask(settled); err != nil {
				return fmt.Errorf("round %d: %w", round, err)
			}
		}
	}
	return nil
}

func TestSummaryEqualsScanEqualsPrometheus(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			require.NoError(t, h.run(100))
			require.Greater(t, h.whole, 10, "summaries hardly answered")

			for _, s := range h.Plan().All() {
				h.remove(s.ID)
			}
			h.finishRuns()
			h.settle()
			require.Zero(t, h.bytes.Load(), "memory is still charged with an empty plan")
			require.Zero(t, h.spillFile.end, "the shelf is still in use")
		})
	}
}

// Parts are stopped in the midst of their news, starts, upkeep and backfills.
func TestSummariesThatRunOutOfMemoryNeverAnswerWrongly(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			const every = 7
			var checks atomic.Int64
			h := newHistory(t, seed)
			h.bytes.step = 2 * newcomerBytes
			for range 4 {
				h.mayLackCoverage = true
				h.bytes.isFull = func() bool { return checks.Add(1)%every == 0 }
				require.NoError(t, h.run(20))
				h.mayLackCoverage = false
				h.bytes.isFull = func() bool { return false }
				h.finishRuns()
				h.pass(2*minute, minute, h.scrape)
				require.NoError(t, h.ask(true))
			}
			require.Greater(t, checks.Load(), int64(3*every))
			for _, s := range h.Plan().All() {
				h.remove(s.ID)
			}
			h.settle()
			require.Zero(t, h.bytes.Load(), "memory is still charged with an empty plan")
		})
	}
}

func TestHistoriesCatchPlantedBugs(t *testing.T) {
	ignoring := func(kind store.EventKind) func(*part) {
		return func(p *part) { p.inbox = slices.DeleteFunc(p.inbox, func(n *news) bool { return n.Kind == kind }) }
	}
	for name, plant := range map[string]func(*part){
		"the coverage check is skipped": func(p *part) { p.from = min(p.from, p.summary.start()) },
		"rewrites are ignored":          ignoring(rewrite),
		"births are ignored":            ignoring(store.Birth),
		"returns are ignored":           ignoring(store.Return),
		"surprises are ignored":         ignoring(store.Surprise),
		"late series count as sealed": func(p *part) {
			for i := range p.members.List {
				p.members.List[i].Through = p.sealed
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(16) {
				h := newHistory(t, seed)
				h.sabotage = func(h *history) {
					for _, p := range h.parts() {
						plant(p)
					}
				}
				if err := h.run(100); err != nil {
					require.ErrorContains(t, err, "against a scan")
					t.Logf("caught with seed %d", seed)
					return
				}
			}
			t.Fatal("no history noticed")
		})
	}
}

// While writes, upkeep, backfill and reads all run at once, every count includes the samples that
// were written before the read began. Afterwards nothing has been lost or counted twice.
func TestConcurrentWritesUpkeepAndReads(t *testing.T) {
	h := newHistory(t, 1)
	counted := leaf.New(leaf.Leaf{Matchers: selector("m"), Series: "count_over_time(_[1h])", Reach: hour, DropName: true, Op: leaf.Sum})
	id := h.add(counted, plan.Window{Step: 15 * second, Span: 2 * hour})
	h.add(sumOf(true, "pod"), plan.Window{Step: 5 * second, Span: hour})
	h.settle()

	ctx, stop := context.WithCancel(t.Context())
	var background sync.WaitGroup
	repeat := func(f func()) {
		background.Go(func() {
			for ctx.Err() == nil {
				f()
			}
		})
	}
	repeat(func() { h.tick(ctx); h.ChangedHoldings(); h.Warm() })
	h.startWarmers(ctx)
	at, least := leaf.Instant(h.last(minute, 15*second).End()), 0.0
	repeat(func() {
		for _, s := range h.Plan().All() {
			h.read(s.ID, s.Leaf, h.last(minute, 15*second))
		}
		if a := h.read(id, counted, at); a.whole() {
			res, err := a.table.Finish()
			if err != nil || res.Matrix[0].Floats[0].F < least {
				t.Errorf("a count went back from %v: %v, %v", least, res.Matrix, err)
			}
			least = res.Matrix[0].Floats[0].F
		}
	})
	for round := range 150 {
		h.clock.Add(h.Int64N(20 * second))
		h.scrape()
		s := oracle.Pick(h.Rand, h.sources...)
		h.write(s.labels, s.next-1-h.Int64N(30*minute), 1)
		if round%10 == 0 {
			h.birth(h.now() - 10*minute)
			h.sweep(never)
			h.add(h.randomLeaf(), plan.Window{Step: 15 * second, Span: hour})
		}
		a := h.read(id, counted, h.last(hour, 15*second))
		if round%5 == 0 {
			require.NoError(t, h.compare(a))
		}
	}
	stop()
	background.Wait()
	h.Keeper.running.Wait()
	h.pass(lazyEvery, lazyEvery, nil)
	require.NoError(t, h.ask(true))
}

// The same histories, with upkeep, warm-up and reads on goroutines of their own.
func TestHistoriesUnderRealBackgroundWork(t *testing.T) {
	for seed := range uint64(*seeds/4 + 1) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			k := newKin(t, seed)
			k.shared, k.cfg.Cores = true, sched.New(2)
			ctx, stop := context.WithCancel(t.Context())
			defer k.Keeper.running.Wait()
			defer stop()
			k.startWarmers(ctx)
			for _, work := range []func(){
				func() { k.tick(ctx) },
				func() {
					for _, s := range k.Plan().All() {
						k.read(s.ID, s.Leaf, s.Window.Stored(k.now()))
					}
				},
			} {
				k.Keeper.running.Go(func() {
					for ctx.Err() == nil {
						work()
						runtime.Gosched()
					}
				})
			}
			for round := range 60 {
				k.clock.Add(oracle.Pick(k.Rand, second, 7*second, 31*second, k.Int64N(3*minute)))
				for range k.IntN(6) {
					k.scrape()
					k.changeData()
				}
				if round%6 == 0 {
					k.addSome()
				}
				require.NoError(t, k.ask(false), "round %d", round)
			}
		})
	}
}
