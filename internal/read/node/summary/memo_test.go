package summary

import (
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"testing"
	"unique"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/summary/memo"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/suite"
)

// kin is a history whose summaries have few expressions, and in which anything may happen in the middle of a visit. Its reads
// take helpers for a few members.
type kin struct {
	*history
	leaves    []*leaf.Leaf
	forgetful bool // the feeds do not tell their memos of news
	passes    int  // of more than one run
	spared    int  // strips that a part found in a memo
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
	memos := map[unique.Handle[expression]]*memo.Memo{}
	for _, p := range f.snapshot(nil) {
		m := memos[p.summary.expression]
		if m == nil && p.summary.shares {
			m = new(memo.Memo)
			memos[p.summary.expression] = m
		}
		if k.IntN(2) == 0 {
			k.changeData()
			k.scrape()
			s := oracle.Pick(k.Rand, k.sources...)
			k.write(s.labels, s.next-1-k.Int64N(minute), k.Float64()) // It is likely to change a step that the memo has.
			f.follow()
			if k.IntN(4) == 0 {
				if err := k.ask(false); err != nil {
					return err
				}
			}
		}
		if k.forgetful {
			f.revision.Store(0)
		}
		if m != nil {
			k.spared += m.Strips()
		}
		if k.IntN(2) == 0 {
			k.check(p, p.seal(sc, m, m != nil))
		} else if p.usableLocked() && p.summary.window.Step > 0 { // Leave a seal half done.
			sl := p.newSealerLocked(sc, m, m != nil)
			_, err := sl.sealMembers(0)
			sl.flush()
			k.check(p, err)
		}
	}
	return nil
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

func TestHistoriesCatchAMemoThatIsKeptTooLong(t *testing.T) {
	suite.Large(t)
	for seed := range uint64(64) {
		k := newKin(t, seed)
		k.forgetful = true
		if k.run(40) != nil {
			t.Logf("caught with seed %d", seed)
			return
		}
	}
	t.Fatal("no history noticed")
}

func TestAPartForgetsItsRetiredSeries(t *testing.T) {
	w, born := newWorld(t, 1, Config{}), 0
	ids := []plan.ID{w.add(sumOf(true), plan.Window{Step: step, Span: 5 * minute}), w.add(sumOf(false), plan.Window{Step: step, Span: 5 * minute})}
	w.pass(4*hour, minute, func() {
		born++
		w.write(instance(0), w.now(), float64(born))
		w.fill(instance(born), w.now()-minute, func(n int64) float64 { return float64(n) })
		w.sweep(never)
	})
	for i, p := range w.parts() {
		require.Less(t, p.series, born/3)
		w.served(ids[i], p.summary.leaf, w.last(5*minute, step))
	}
}

func TestUpkeepEvaluatesASeriesOnceForAllItsSummaries(t *testing.T) {
	w, r := newWorld(t, 1, Config{}), rand.New(rand.NewPCG(1, 2))
	for i := range 100 {
		s := oracle.Random(r, pod(i), epoch-2*minute, epoch+5*minute, oracle.Mix{Histograms: i%2 == 0})
		oracle.Write(w.shards[0], s)
		w.written[s.Metric.String()] = &s
	}
	leaves := []*leaf.Leaf{sumOf(false), sumOf(false, "pod"), filtered(sumOf(false), nil, equal("service", "2"))}
	var ids []plan.ID
	for _, l := range leaves {
		ids = append(ids, w.add(l, plan.Window{Step: step, Span: minute}))
	}
	w.settle()
	w.clock.Add(30 * second)
	w.reconcile()
	m := new(memo.Memo)
	for i, p := range w.parts() {
		sc := newScratch(p.feed)
		require.NoError(t, p.seal(sc, m, true))
		require.Equal(t, i == 0, sc.read > 0, "part %d read %d samples", i, sc.read)
		w.served(ids[i], leaves[i], w.last(minute, step))
	}
}
