package summary

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/sched"
)

// kin is a history whose summaries have few expressions, and in which anything may happen in the middle of a visit. Its reads
// take helpers for a few members.
type kin struct {
	*history
	leaves []*leaf.Leaf
	meddle func(*feed) // if set, it is called in place of the feed's look at the shard before each part is sealed
	passes int         // of more than one run
	spared int         // values that a part found in columns
}

func newKin(t *testing.T, seed uint64) *kin {
	k := &kin{history: newHistory(t, seed)}
	k.helpers.cores, k.helpers.each, k.batch = sched.New(4), 2, 3
	k.leaves = []*leaf.Leaf{k.randomLeaf(), overTime("rate(_[5m])", 5*minute, leaf.Sum)}
	return k
}

func (k *kin) addSome() {
	for range 1 + k.IntN(4) {
		if all := k.Plan().All(); len(all) > 8 {
			k.remove(oracle.Pick(k.Rand, all...).ID)
		}
		l, like := *k.randomLeaf(), oracle.Pick(k.Rand, k.leaves...)
		l.Series, l.Reach, l.DropName = like.Series, like.Reach, like.DropName
		w := plan.Window{Step: oracle.Pick(k.Rand, 0, 15*second, 15*second, 15*second), Lag: oracle.Pick(k.Rand, 0, 0, 0, 0, 20*second, 5*minute)}
		if w.Step > 0 {
			w.Span, w.Phase = 3*minute+k.Int64N(2*hour), oracle.Pick(k.Rand, 0, 0, 0, second)
		}
		if !k.planned(leaf.New(l), w) {
			k.add(leaf.New(l), w)
		}
	}
}

func (k *kin) planned(l *leaf.Leaf, w plan.Window) bool {
	for _, s := range k.Plan().All() {
		if s.Leaf.Key() == l.Key() && s.Window == w {
			return true
		}
	}
	return false
}

// visitSlowly seals a feed's parts and keeps all their values, while samples arrive and reads hand out the news.
func (k *kin) visitSlowly(f *feed) error {
	sc := newScratch(f)
	defer sc.release()
	for _, p := range f.snapshot(nil) {
		if k.IntN(2) == 0 {
			k.changeData()
			k.scrape()
			if k.meddle != nil {
				k.meddle(f)
			}
			f.follow()
			if k.IntN(4) == 0 {
				if err := k.ask(false); err != nil {
					return err
				}
			}
		}
		if s := p.summary; s.shares && s.window.Step > 0 && p.usableLocked() { // as an eager part would
			f.roster.want(s, p.numbersLocked(k.Perm32(p.members.len()), sc), s.lastStep(s.edge()+lead), sc)
			_, err := f.roster.prepare(sc)
			k.check(p, err)
		}
		k.spared += knownCells(f, never)
		if k.IntN(2) == 0 {
			k.check(p, p.seal(sc, true))
		} else if p.usableLocked() && p.sealed == p.sealing { // Leave a seal half done.
			p.sealing = p.sealableLocked(sc)
			if p.sealed < p.sealing {
				k.check(p, (&folder{part: p, sc: sc, sink: &paneSink{part: p}}).sealSome())
			}
		}
	}
	return nil
}

func (k *kin) Perm32(n int) (all []int32) {
	for _, i := range k.Perm(n) {
		all = append(all, int32(i))
	}
	return all
}

func (k *kin) run(rounds int) error {
	for round := range rounds {
		k.clock.Add(oracle.Pick(k.Rand, second, 7*second, 20*second, 31*second, k.Int64N(3*minute)))
		k.scrape()
		if round%8 == 0 {
			k.addSome()
		}
		for _, f := range k.reconcile().feeds {
			if err := k.visitSlowly(f); err != nil {
				return err
			}
		}
		k.work()
		for _, runs := range k.running {
			k.passes += min(len(runs)-1, 1)
		}
		settled := k.IntN(6) == 0
		if settled {
			k.finishRuns()
			k.settle()
		}
		if err := k.ask(settled); err != nil {
			return fmt.Errorf("round %d: %w", round, err)
		}
	}
	return nil
}

func TestSharedWorkEqualsScanEqualsPrometheus(t *testing.T) {
	var passes, spared atomic.Int64
	t.Cleanup(func() {
		require.Positive(t, min(passes.Load(), spared.Load()), "%d shared passes, %d values on offer", passes.Load(), spared.Load())
	})
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			k := newKin(t, seed)
			require.NoError(t, k.run(40))
			passes.Add(int64(k.passes))
			spared.Add(int64(k.spared))
		})
	}
}

func TestHistoriesCatchAColumnThatIsKeptTooLong(t *testing.T) {
	hidden := func(f *feed, during func()) {
		columns := f.roster.columns
		f.roster.columns = nil
		during()
		f.roster.columns = columns
	}
	for name, meddle := range map[string]func(*feed){
		"past a rewrite": func(f *feed) { hidden(f, func() { f.follow() }) },
		"past a new sample": func(f *feed) {
			hidden(f, func() { _ = f.review(newScratch(f)) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(64) {
				k := newKin(t, seed)
				k.meddle = meddle
				if k.run(40) != nil {
					t.Logf("caught with seed %d", seed)
					return
				}
			}
			t.Fatal("no history noticed")
		})
	}
}

func TestAReadKeepsWhatOverdueUpkeepLeftToIt(t *testing.T) {
	const series = eagerMembers
	w, l := newWorld(t, 1, Config{}), sumOf(true, "service")
	scrape := func() {
		for i := range series {
			w.fill(instance(i), epoch-2*minute, func(n int64) float64 { return float64(n * int64(i)) })
		}
	}
	scrape()
	id := w.add(l, anHour())
	other := w.add(sumOf(true), anHour())
	w.settle()
	w.clock.Add(45 * second)
	scrape()
	w.reconcile() // the tick has begun, and is held up
	g := w.last(5*minute, step)
	require.Greater(t, w.served(id, l, g).cost.Samples, int64(series))
	require.Zero(t, w.served(id, l, g).cost.Samples)
	require.Zero(t, w.served(other, sumOf(true), g).cost.Samples)

	w.write(instance(3), w.now()-20*second+1, 5)
	w.served(id, l, g)
	w.pass(minute, 30*second, scrape)
	w.served(id, l, w.last(5*minute, step))
}

func TestAFeedForgetsTheSeriesThatNoPartHas(t *testing.T) {
	w, born := newWorld(t, 1, Config{}), 0
	ids := []plan.ID{w.add(sumOf(true), plan.Window{Step: step, Span: 5 * minute}), w.add(sumOf(false), plan.Window{Step: step, Span: 5 * minute})}
	w.pass(4*hour, minute, func() {
		born++
		w.write(instance(0), w.now(), float64(born))
		w.fill(instance(born), w.now()-minute, func(n int64) float64 { return float64(n) })
		w.sweep(never)
	})
	for i, p := range w.parts() {
		require.Less(t, p.feed.roster.size(), born/3)
		w.served(ids[i], p.summary.leaf, w.last(5*minute, step))
	}
}

func TestHistogramsAndRepeatedInstantsAreEvaluatedOnce(t *testing.T) {
	w, r := newWorld(t, 1, Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range 2 * eagerMembers {
		s := oracle.Random(r, pod(i), epoch-2*minute, epoch+minute, oracle.Mix{Histograms: true})
		oracle.Write(w.shards[0], s)
		w.written[s.Metric.String()] = &s
	}
	all, each := sumOf(false), sumOf(false, "pod")
	window := plan.Window{Step: step, Span: minute}
	allID, eachID := w.add(all, window), w.add(each, window)
	w.settle()
	w.clock.Add(30 * second)
	w.reconcile()
	w.served(allID, all, leaf.Between(epoch+step, epoch+step, step))
	g := w.last(minute, step)
	first := w.served(allID, all, g).cost.Samples
	require.Less(t, w.served(eachID, each, g).cost.Samples, first/4, "only laggards are evaluated again")
	require.True(t, slices.ContainsFunc(w.parts()[0].feed.roster.columns[0].pages, func(p *page) bool { return p.histograms != nil }))

	for range 2 {
		require.Positive(t, w.served(allID, all, leaf.Instant(w.now()-1)).cost.Samples)
	}
	require.Positive(t, w.served(allID, all, leaf.Instant(w.now()-2)).cost.Samples)
	require.Zero(t, w.served(eachID, each, leaf.Instant(w.now()-2)).cost.Samples)
	w.pass(minute, 5*second, nil)
	w.served(eachID, each, w.last(minute, step))
}
