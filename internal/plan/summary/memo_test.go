package summary

import (
	"fmt"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/sched"
)

// kin is a history whose summaries have few recipes, and in which anything may happen in the middle of a visit. Its reads take helpers for a few members.
type kin struct {
	*history
	leaves  []*leaf.Leaf
	meddle  func(*memo) // if set, it is called before each part is sealed
	convoys int         // of more than one run
	shared  int         // outlooks that two parts had
	spared  int         // entries that a part found in the memo
}

func newKin(t *testing.T, seed uint64) *kin {
	k := &kin{history: newHistory(t, seed)}
	k.helpers.cores, k.helpers.each = sched.New(4), 2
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

// visitSlowly seals a feed's parts with one memo, while samples arrive and reads hand out the news.
func (k *kin) visitSlowly(f *feed) error {
	shared, seen := newMemo(f), map[*outlook]bool{}
	defer shared.release()
	for _, p := range f.snapshot(nil) {
		if k.IntN(2) == 0 {
			k.changeData()
			k.scrape()
			if f.snapshot(nil); k.IntN(4) == 0 {
				if err := k.ask(false); err != nil {
					return err
				}
			}
		}
		if k.meddle != nil {
			k.meddle(shared)
		}
		k.spared += len(shared.values.of(p.summary.recipe).entries)
		p.lastInstant.Store(k.now())
		k.check(p, p.seal(shared))
		for _, o := range p.outlooks {
			if o != nil && seen[o] {
				k.shared++
			}
			seen[o] = true
		}
	}
	return nil
}

func (k *kin) run(rounds int) error {
	for round := range rounds {
		k.clock.Add(oracle.Pick(k.Rand, second, 7*second, 20*second, 31*second, k.Int64N(3*minute)))
		if k.scrape(); round%8 == 0 {
			k.addSome()
		}
		for _, f := range k.reconcile().feeds {
			if err := k.visitSlowly(f); err != nil {
				return err
			}
		}
		k.work()
		for _, runs := range k.running {
			k.convoys += min(len(runs)-1, 1)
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
	var convoys, shared, spared int
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			k := newKin(t, seed)
			require.NoError(t, k.run(40))
			convoys, shared, spared = convoys+k.convoys, shared+k.shared, spared+k.spared
		})
	}
	require.Positive(t, min(convoys, shared, spared), "%d convoys, %d shared outlooks, %d entries on offer", convoys, shared, spared)
}

func TestHistoriesCatchAMemoThatIsKeptTooLong(t *testing.T) {
	for name, meddle := range map[string]func(*memo){
		"past a rewrite": func(m *memo) { m.rewrites = m.feed.rewrites.Load() },
		"with wrong values": func(m *memo) {
			for i := range m.numbers {
				m.numbers[i] *= 2
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(64) {
				k := newKin(t, seed)
				if k.meddle = meddle; k.run(40) != nil {
					t.Logf("caught with seed %d", seed)
					return
				}
			}
			t.Fatal("no history noticed")
		})
	}
}

func TestAReadKeepsWhatOverdueUpkeepLeftToIt(t *testing.T) {
	const series = 20
	w, l := newWorld(t, 1, Config{}), sumOf(true, "service")
	scrape := func() {
		for i := range series {
			w.fill(instance(i), epoch-10*minute, func(n int64) float64 { return float64(n * int64(i)) })
		}
	}
	scrape()
	id := w.add(l, anHour())
	w.settle()
	w.clock.Add(45 * second)
	scrape()
	w.reconcile() // the tick has begun, and is held up
	g := w.last(5*minute, step)
	require.Greater(t, w.served(id, l, g).cost.Samples, int64(series))
	require.Zero(t, w.served(id, l, g).cost.Samples)

	w.write(instance(3), w.now()-20*second+1, 5)
	w.served(id, l, g)
	w.pass(minute, 5*second, scrape)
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
		require.Less(t, len(p.ids), born/3)
		w.served(ids[i], p.summary.leaf, w.last(5*minute, step))
	}
	require.EqualValues(t, 32, unsafe.Sizeof(member{}))
}
