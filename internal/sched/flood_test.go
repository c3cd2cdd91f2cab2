package sched

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/suite"
)

const ms = time.Millisecond

func simulated(count int) *Cores {
	return &Cores{count: func() int { return count }, yield: func(bool) {}, idle: func() int { return count }}
}

// work runs a job in which sleep stands for computing. It returns false if ctx ended first.
func work(ctx context.Context, c *Cores, class Class, left time.Duration) bool {
	w := c.Begin(class)
	defer w.End()
	for w.Expect(left); left > 0; w.Expect(left) {
		if w.Wait(ctx) != nil || ctx.Err() != nil {
			return false
		}
		step := min(left, class.Turn())
		time.Sleep(step)
		left -= step
	}
	return true
}

// A site is a gateway and two nodes of one core each. A query needs them both, and the gateway hears of them 10 ms late.
type site struct {
	*Admission
	t       *testing.T
	nodes   [2]*Cores
	heard   [2][Queries]atomic.Pointer[Pressure]
	began   time.Time
	running sync.WaitGroup
}

func simulate(t *testing.T, f func(*site)) {
	t.Parallel()
	bubble.Test(t, func(t *testing.T) {
		s := &site{Admission: NewAdmission(simulated(4), 2048, time.Now), t: t, nodes: [2]*Cores{simulated(1), simulated(1)}, began: time.Now()}
		hear := func() {
			for n, node := range s.nodes {
				for class := range Queries {
					s.heard[n][class].Store(new(node.PressureOf(class)))
				}
			}
		}
		hear()
		go func() {
			for ; t.Context().Err() == nil; time.Sleep(10 * ms) {
				hear()
			}
		}()
		t.Cleanup(func() { time.Sleep(time.Second) })
		f(s)
		for _, node := range s.nodes {
			require.Zero(t, node.Running())
		}
		require.Zero(t, s.open[Fresh].Load()+s.open[Established].Load()+s.open[Rule].Load())
	})
}

// A load is queries that arrive at random, from one second of the simulation to another.
type load struct {
	from, to  time.Duration
	perSecond float64
	cost      time.Duration
	texts     int // 0 if none repeats
	shapes    int
	query     Query

	mu       sync.Mutex
	outcomes []outcome
}

type outcome struct {
	at, took          time.Duration
	refused, answered bool
}

func (s *site) run(loads ...*load) {
	for n, l := range loads {
		s.running.Go(func() {
			r, known := rand.New(rand.NewPCG(1, uint64(n))), map[int]*History{}
			time.Sleep(l.from * time.Second)
			for i := 0; time.Since(s.began) < l.to*time.Second; i++ {
				q, text := l.query, i
				if l.texts > 0 {
					text %= l.texts
				}
				q.Shape = uint64(n*100_000 + text%max(l.shapes, 1))
				if known[text] == nil {
					known[text], _ = s.Meet(KeyOf(q.Tenant, fmt.Sprint(l.from, q.Dashboard, n, " ", text)), q.Dashboard, q.Shape)
				}
				q.History = known[text]
				s.running.Go(func() { s.ask(l, q) })
				time.Sleep(time.Duration(r.ExpFloat64() / l.perSecond * float64(time.Second)))
			}
		})
	}
	s.running.Wait()
}

func (s *site) ask(l *load, q Query) {
	ctx, cancel := context.WithTimeout(context.Background(), 30*time.Second)
	defer cancel()
	o := outcome{at: time.Since(s.began)}
	q.Delay = func(class Class, work time.Duration) time.Duration {
		return max(s.heard[0][class].Load().Delay(work), s.heard[1][class].Load().Delay(work))
	}
	q.AllCalm = q.Delay(Fresh, time.Hour) <= Calm
	ticket, err := s.Admit(ctx, q)
	o.refused = fault.KindOf(err) == fault.KindRefused
	if err == nil {
		other := make(chan bool)
		go func() { other <- work(ctx, s.nodes[0], ticket.Class, l.cost) }()
		own := work(ctx, s.nodes[1], ticket.Class, l.cost)
		o.answered = <-other && own
		ticket.Done(l.cost)
	}
	o.took = time.Since(s.began) - o.at
	l.mu.Lock()
	defer l.mu.Unlock()
	l.outcomes = append(l.outcomes, o)
}

type tally struct {
	answered, refused, hung int
	p99, slowestRefusal     time.Duration
}

// between sums up the queries that arrived between two seconds.
func (l *load) between(from, to time.Duration) (t tally) {
	var waits []time.Duration
	for _, o := range l.outcomes {
		switch {
		case o.at < from*time.Second || o.at >= to*time.Second:
		case o.answered:
			t.answered, waits = t.answered+1, append(waits, o.took)
		case o.refused:
			t.refused, t.slowestRefusal = t.refused+1, max(t.slowestRefusal, o.took)
		default:
			t.hung++
		}
	}
	slices.Sort(waits)
	if len(waits) > 0 {
		t.p99 = waits[len(waits)*99/100]
	}
	return t
}

func TestAFloodCostsOnlyTheFlood(t *testing.T) {
	suite.Large(t)
	for name, flood := range map[string]*load{
		"twice the load":      {perSecond: 170, cost: 10 * ms, texts: 2000, shapes: 300, query: Query{Dashboard: "new"}},
		"wide queries":        {perSecond: 35, cost: 200 * ms},
		"many shapes":         {perSecond: 500, cost: 5 * ms, shapes: 7000},
		"a miss storm":        {perSecond: 5000, cost: 400 * time.Microsecond, texts: 5000, shapes: 8, query: Query{Dashboard: "storm"}},
		"a known dashboard's": {perSecond: 1000, cost: 3 * ms, shapes: 8, query: Query{Dashboard: "old"}},
	} {
		t.Run(name, func(t *testing.T) {
			simulate(t, func(s *site) {
				flood.from, flood.to = 30, 90
				panels := &load{to: 115, perSecond: 40, cost: 3 * ms, texts: 100, shapes: 100, query: Query{Dashboard: "old"}}
				rules := &load{to: 115, perSecond: 10, cost: 5 * ms, texts: 50, shapes: 50, query: Query{Instant: true}}
				lookups := &load{to: 115, perSecond: 2, cost: 300 * time.Microsecond, query: Query{Light: true}}
				s.run(panels, rules, lookups, flood)

				for _, l := range []*load{panels, rules} {
					calm, during := l.between(15, 30), l.between(30, 90)
					require.Zero(s.t, during.refused+during.hung)
					require.Less(s.t, during.p99, 2*calm.p99)
				}
				all, late := flood.between(30, 90), flood.between(70, 90)
				require.Zero(s.t, all.hung)
				require.NotZero(s.t, late.refused)
				require.Zero(s.t, all.slowestRefusal)
				require.Less(s.t, late.p99, 2*time.Second)
				const capacity = 1 - 0.12 - 0.05
				require.Greater(s.t, float64(late.answered)*flood.cost.Seconds(), 0.9*20*capacity, "the cores stay in use")
				require.Equal(s.t, tally{}, tally{refused: lookups.between(70, 90).refused, hung: lookups.between(0, 115).hung})
				after := lookups.between(105, 115)
				require.True(s.t, after.refused == 0 && after.p99 < 20*ms, "%+v", after)
			})
		})
	}
}

func TestABurstCostsOnlyTime(t *testing.T) {
	simulate(t, func(s *site) {
		var coldStart []*load
		for i := range 30 { // 12 s of work in one second, and then 80% of the cores
			q := Query{Dashboard: fmt.Sprint(i)}
			coldStart = append(coldStart, &load{to: 1, perSecond: 20, cost: 20 * ms, shapes: 20, query: q}, &load{from: 1, to: 90, perSecond: 2, cost: 13 * ms, texts: 20, shapes: 20, query: q})
		}
		s.run(coldStart...)
		for _, l := range coldStart {
			all := l.between(0, 90)
			require.Zero(s.t, all.refused)
		}
	})
}

func TestAFewGiantQueriesAreNoFlood(t *testing.T) {
	simulate(t, func(s *site) {
		for range 3 {
			s.running.Go(func() { work(s.t.Context(), s.nodes[0], Fresh, 15*time.Second) })
		}
		time.Sleep(30 * ms) // The gateway hears of them before it knows any query's cost.
		adHoc := &load{to: 40, perSecond: 5, cost: 20 * ms, shapes: 1000}
		s.run(adHoc)
		all := adHoc.between(0, 40)
		require.Zero(s.t, all.refused+all.hung)
		require.Less(s.t, all.p99, 100*ms)
	})
}

func TestAQueryTypedDuringAFloodGetsThrough(t *testing.T) {
	simulate(t, func(s *site) {
		flood, typed := &load{to: 90, perSecond: 35, cost: 100 * ms}, &load{from: 40, to: 90, perSecond: 0.5, cost: 100 * ms, shapes: 1000}
		flood.query.Dashboard = "flood"
		s.run(flood, typed)
		require.NotZero(s.t, flood.between(40, 90).refused)
		all := typed.between(40, 90)
		require.Zero(s.t, all.refused+all.hung)
	})
}

func TestAMixedFloodLosesItsCostlyQueriesFirst(t *testing.T) {
	simulate(t, func(s *site) {
		cheap, costly := &load{to: 80, perSecond: 500, cost: ms, texts: 1000, shapes: 500}, &load{to: 80, perSecond: 30, cost: 50 * ms, texts: 100, shapes: 100}
		s.run(cheap, costly)
		require.Zero(s.t, cheap.between(0, 80).hung+costly.between(0, 80).hung)
		require.Zero(s.t, cheap.between(0, 80).refused)
		require.NotZero(s.t, costly.between(50, 80).refused)
		require.NotZero(s.t, costly.between(50, 80).answered)
	})
}

// A flood keeps hundreds of small queries waiting, and an equal share beside so many would take a large one minutes.
func TestALargeJobIsNotStarvedByAFloodOfSmallOnes(t *testing.T) {
	simulate(t, func(s *site) {
		ctx, cancel := context.WithTimeout(s.t.Context(), 30*time.Second)
		for range 500 {
			s.running.Go(func() {
				for work(ctx, s.nodes[0], Fresh, ms) {
				}
			})
		}
		time.Sleep(time.Second)
		require.True(s.t, work(ctx, s.nodes[0], Fresh, time.Second))
		cancel()
		s.running.Wait()
	})
}

func TestAQueryThatAFloodHoldsUpIsRefusedBeforeItsClientGivesUp(t *testing.T) {
	simulate(t, func(s *site) {
		var causes []func() error
		for _, q := range []Query{{}, {Displaced: true}, {Rule: true}} {
			q.History, q.Delay = new(History), func(Class, time.Duration) time.Duration { return 0 }
			ticket, err := s.Admit(s.t.Context(), q)
			require.NoError(s.t, err)
			defer ticket.Done(0)
			ctx, stop := ticket.Watch(s.t.Context())
			defer stop()
			causes = append(causes, func() error { return context.Cause(ctx) })
		}
		s.running.Go(func() {
			time.Sleep(29 * time.Second)
			require.Equal(s.t, []error{ErrOverdue, nil, nil}, []error{causes[0](), causes[1](), causes[2]()})
		})
		s.run(&load{to: 30, perSecond: 35, cost: 200 * ms})
	})
}

func TestADashboardSeenOnceBeforeAFloodIsEstablished(t *testing.T) {
	simulate(t, func(s *site) {
		slow := Query{Dashboard: "hourly"}
		before, during := &load{to: 1, perSecond: 20, cost: 100 * time.Microsecond, query: slow}, &load{from: 25, to: 26, perSecond: 20, cost: 20 * ms, query: slow}
		s.run(before, during, &load{to: 30, perSecond: 5, cost: ms}, &load{from: 10, to: 30, perSecond: 35, cost: 200 * ms})
		all := during.between(25, 26)
		require.Zero(s.t, all.refused)
		require.Less(s.t, all.p99, 200*ms)
	})
}

func TestADisplacedQueryIsNeverRefused(t *testing.T) {
	simulate(t, func(s *site) {
		flood := &load{to: 60, perSecond: 35, cost: 200 * ms}
		displaced := &load{to: 60, perSecond: 1, cost: 200 * ms, query: Query{Displaced: true}}
		s.run(flood, displaced)
		require.NotZero(s.t, flood.between(0, 60).refused)
		require.Zero(s.t, displaced.between(0, 60).refused)
	})
}

func TestClassesShareByWeightAndNoneStarves(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := simulated(2)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		var all sync.WaitGroup
		for class := range classes {
			for range 2 + 10*int(class) { // More jobs earn a class nothing.
				all.Go(func() { work(ctx, c, class, time.Minute) })
			}
		}
		all.Wait()
		weights := [classes]float64{Established: 128, Rule: 128, Fresh: 16, Upkeep: 64, WarmUp: 140, Repair: 8, CatchUp: 32} // Queries have a backlog.
		for class, weight := range weights {
			require.InEpsilon(t, 10*weight/516, c.queues[class].worked.Seconds(), 0.05, Class(class).String())
		}
	})
}

func TestEqualJobsEndOneAfterAnother(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, began := simulated(1), time.Now()
		var all sync.WaitGroup
		for i := range 5 {
			all.Go(func() {
				work(t.Context(), c, Fresh, 100*ms)
				require.InDelta(t, 0.1*float64(i+1), time.Since(began).Seconds(), 0.005)
			})
			time.Sleep(ms)
		}
		all.Wait()
	})
}

// One value can take a slow matcher hundreds of turns.
func TestAnOldJobWithLongTurnsLeavesAnotherHalfOfTheCore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := simulated(1)
		c.idle = func() int { return 0 } // It computes, so nobody stands in for it.
		ctx, cancel := context.WithCancel(t.Context())
		var old sync.WaitGroup
		defer old.Wait()
		defer cancel()
		old.Go(func() {
			w := c.Begin(WarmUp)
			defer w.End()
			for ctx.Err() == nil && w.Wait(ctx) == nil {
				time.Sleep(60 * ms)
			}
		})
		time.Sleep(2 * settle)
		began := time.Now()
		work(ctx, c, WarmUp, time.Second)
		require.Less(t, time.Since(began), 3100*ms, "a second for which the old job goes first, and two at half of the core")
	})
}

func TestAWorkerThatBlocksInItsTurnDoesNotKeepTheCore(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, unlocked := simulated(1), make(chan struct{})
		blocked := c.Begin(Upkeep)
		require.NoError(t, blocked.Wait(t.Context()))
		began := time.Now()
		go func() {
			work(t.Context(), c, WarmUp, ms)
			close(unlocked)
		}()
		<-unlocked
		blocked.End()
		require.Less(t, time.Since(began), 2*overrun)
		time.Sleep(time.Second)
	})
}
