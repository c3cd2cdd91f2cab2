// Package traffic decides which queries a company sends, and when: dashboards with viewers who come and go, alert
// rules, and ad hoc queries that never repeat.
//
// A Schedule follows from the world, the rate and the start time alone, never from the answers. That makes a run open
// loop, and lets several machines share one schedule without talking. The package does no I/O and reads no clock.
package traffic

import (
	"container/heap"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/world"
)

// The queries a minute at scale 1, of a world, an estate and an estate's objectives.
const (
	FullRate   = 40_000
	EstateRate = 120_000
	SLORate    = 12_000
)

// dashboardLife is the mean time for which a dashboard exists: one in a hundred is replaced every minute.
const dashboardLife = 100 * time.Minute

// library writes one company's queries. A query with no text is not sent.
type library interface {
	// newDashboard draws the dashboard of a popularity rank. Its kind, range and refresh follow from the rank and not from
	// the seed: the first few ranks get so many of the views that seeds would otherwise not be comparable.
	newDashboard(rank int) *dashboard
	newRule() expression
	// adHoc is what someone types during an incident.
	adHoc(now time.Time) Request
	// reword has the last word on every text.
	reword(text string) string
}

// mix divides a rate of queries. Panels have the share that is left.
type mix struct{ queriesPerDashboard, adHoc, alerts float64 }

// Class is a kind of request.
type Class string

// The classes of request.
const (
	Panel        Class = "range panel"
	InstantPanel Class = "instant panel"
	Alert        Class = "alert"
	AdHoc        Class = "ad hoc"
	Lookup       Class = "label values"
)

// Request is one query to send.
type Request struct {
	Class Class
	// Form names the way the query is written, and Scope how much of the fleet it reads.
	Form, Scope string
	Query       client.Query
}

// Event is a set of requests that are sent together.
type Event struct {
	At       time.Time
	Requests []Request
	// Dashboard is set if the requests load a dashboard, and First if its viewer has just opened it.
	Dashboard, First bool
}

// Schedule is an endless sequence of events. It is not safe for concurrent use.
type Schedule struct {
	library  library
	mix      mix
	rng      *rand.Rand
	agenda   agenda
	haste    time.Duration
	noAlerts bool

	dashboards []*dashboard // by popularity
	born       int
	// Viewers arrive whenever those present send fewer panel queries a minute than wanted.
	panelRate, wantedRate float64
	viewers               []*viewer // those present
	rules                 []*rule   // oldest first
	ruleRate              float64
	changes               int // of the rate
}

// Config describes a schedule.
type Config struct {
	// Estate, if set, is asked about in place of World.
	Estate *estate.Estate
	World  *world.World
	Seed   uint64
	Start  time.Time
	// PerMinute is the rate of queries, and must be positive. The numbers of dashboards, viewers and rules follow from it.
	PerMinute float64
	// Haste, if above 1, makes everything happen so many times sooner: refreshes, visits and births.
	Haste int
	// NoAlerts leaves out the alerts, for a system that evaluates a RuleFile. All other requests stay the same.
	NoAlerts bool
}

// New returns a schedule.
func New(cfg Config) *Schedule {
	s := &Schedule{rng: rand.New(rand.NewPCG(cfg.Seed, 3)), haste: time.Duration(max(1, cfg.Haste)), noAlerts: cfg.NoAlerts}
	if cfg.Estate != nil {
		s.library = newStock(cfg.Estate, s.rng)
		s.mix = mix{queriesPerDashboard: EstateRate / 4000, adHoc: 2000.0 / EstateRate, alerts: 100_000.0 / EstateRate}
		if cfg.Estate.SLO {
			s.mix = mix{queriesPerDashboard: SLORate / 1000, adHoc: 100.0 / SLORate, alerts: 10_000.0 / SLORate}
		}
	} else {
		s.library = &harborline{world: cfg.World, rng: s.rng, grammar: forms(), asked: map[string]bool{}}
		s.mix = mix{queriesPerDashboard: FullRate / 2000, adHoc: 0.07, alerts: 0.13}
	}
	s.SetRate(cfg.Start, cfg.PerMinute)
	return s
}

// SetRate changes the rate, from a time that is not before the last event. Dashboards, viewers and rules are added or
// removed until there are as many as a new schedule would have. The others carry on.
func (s *Schedule) SetRate(now time.Time, perMinute float64) {
	s.changes++
	dashboards := max(4, int(perMinute/s.mix.queriesPerDashboard))
	for rank := len(s.dashboards); rank < dashboards; rank++ {
		s.dashboards = append(s.dashboards, s.newDashboard(rank))
	}
	s.dashboards = s.dashboards[:dashboards]
	for s.wantedRate = perMinute * (1 - s.mix.adHoc - s.mix.alerts); s.panelRate > s.wantedRate && len(s.viewers) > 0; {
		s.dismiss(s.viewers[len(s.viewers)-1])
	}
	s.admitViewers(now, true)
	for s.ruleRate > perMinute*s.mix.alerts && len(s.rules) > 0 {
		last := s.rules[len(s.rules)-1]
		last.gone, s.rules, s.ruleRate = true, s.rules[:len(s.rules)-1], s.ruleRate-1/last.every.Minutes()
	}
	for s.ruleRate < perMinute*s.mix.alerts {
		s.addRule(now)
	}
	s.atRandom(now, perMinute*s.mix.adHoc, func(now time.Time) Event {
		return Event{At: now, Requests: []Request{s.library.adHoc(now)}}
	})
	s.atRandom(now, float64(dashboards)/dashboardLife.Minutes(), s.replaceDashboard)
}

// Next returns the next event. Events come in time order.
func (s *Schedule) Next() Event {
	for {
		next := heap.Pop(&s.agenda).(task)
		e := next.do(next.at)
		e.Requests = slices.DeleteFunc(e.Requests, func(r Request) bool { return r.Query.Expr == "" })
		if len(e.Requests) > 0 {
			for i := range e.Requests {
				q := &e.Requests[i].Query
				q.Expr, q.Label = s.library.reword(q.Expr), s.library.reword(q.Label)
			}
			return e
		}
	}
}

func (s *Schedule) newDashboard(rank int) *dashboard {
	s.born++
	d := s.library.newDashboard(rank)
	d.uid = fmt.Sprintf("harborline-%d", s.born)
	return d
}

// after does something once d has passed since t.
func (s *Schedule) after(t time.Time, d time.Duration, do func(time.Time) Event) {
	heap.Push(&s.agenda, task{t.Add(d / s.haste), do})
}

// atRandom repeats do as a Poisson process, until the rate changes.
func (s *Schedule) atRandom(t time.Time, perMinute float64, do func(time.Time) Event) {
	changes := s.changes
	s.after(t, time.Duration(s.rng.ExpFloat64()/perMinute*float64(time.Minute)), func(now time.Time) Event {
		if s.changes != changes {
			return Event{}
		}
		s.atRandom(now, perMinute, do)
		return do(now)
	})
}

// within returns a random duration shorter than d.
func (s *Schedule) within(d time.Duration) time.Duration {
	return time.Duration(s.rng.Int64N(int64(d)))
}

// admitViewers opens dashboards until the rate is as near to the wanted one as a whole viewer allows. The viewers of
// the start are spread over their refresh intervals.
func (s *Schedule) admitViewers(now time.Time, start bool) {
	const halfViewer = 25 // queries a minute
	for s.panelRate < math.Max(1, s.wantedRate-halfViewer) {
		v := newViewer(s.rng, s.dashboards[zipf(s.rng, len(s.dashboards))], now)
		delay := time.Second
		if start {
			delay = v.every
		}
		s.open(v, now, s.within(delay))
	}
}

func (s *Schedule) open(v *viewer, now time.Time, delay time.Duration) {
	s.panelRate, s.viewers = s.panelRate+v.perMinute(), append(s.viewers, v)
	var refresh func(time.Time) Event
	refresh = func(now time.Time) Event {
		if v.gone {
			return Event{}
		}
		if v.loads == 0 || v.dashboard.dead {
			s.dismiss(v)
			s.admitViewers(now, false)
			return Event{}
		}
		s.after(now, v.every, refresh)
		return v.load(now)
	}
	s.after(now, delay, refresh)
}

func (s *Schedule) dismiss(v *viewer) {
	i := slices.Index(s.viewers, v)
	v.gone, s.panelRate, s.viewers = true, s.panelRate-v.perMinute(), slices.Delete(s.viewers, i, i+1)
}

// replaceDashboard deletes a dashboard and creates one, which its author opens at once.
func (s *Schedule) replaceDashboard(now time.Time) Event {
	rank := s.rng.IntN(len(s.dashboards))
	s.dashboards[rank].dead = true
	s.dashboards[rank] = s.newDashboard(rank)
	s.open(newViewer(s.rng, s.dashboards[rank], now), now, 0)
	return Event{}
}

// rule is an alert rule.
type rule struct {
	expression
	every time.Duration
	gone  bool
}

func (s *Schedule) addRule(start time.Time) {
	r := &rule{expression: s.library.newRule(), every: oneOf(s.rng, 30*time.Second, time.Minute)}
	s.rules, s.ruleRate = append(s.rules, r), s.ruleRate+1/r.every.Minutes()
	var evaluate func(time.Time) Event
	evaluate = func(now time.Time) Event {
		if r.gone {
			return Event{}
		}
		s.after(now, r.every, evaluate)
		if s.noAlerts {
			return Event{}
		}
		q := Instant(r.text, now, 5*time.Minute)
		q.Alert = true
		return Event{At: now, Requests: []Request{{Alert, r.form, r.scope, q}}}
	}
	s.after(start, s.within(r.every), evaluate)
}

type task struct {
	at time.Time
	do func(time.Time) Event
}

// agenda is a heap of tasks, earliest first.
type agenda []task

func (a agenda) Len() int           { return len(a) }
func (a agenda) Less(i, j int) bool { return a[i].at.Before(a[j].at) }
func (a agenda) Swap(i, j int)      { a[i], a[j] = a[j], a[i] }
func (a *agenda) Push(t any)        { *a = append(*a, t.(task)) }

func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
