package sched

import (
	"cmp"
	"context"
	"hash/maphash"
	"sync/atomic"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant"
)

// These follow from what users wait for, and not from any machine.
const (
	// Nothing is refused until a query would wait for hopeless, which is half of Grafana's timeout. Then a flood is on, until
	// nothing has been refused for settle. In a flood a query may wait for floodWait over its blame, from Calm to three times that.
	hopeless, floodWait = 15 * time.Second, time.Second / 2
	// overdue is when a query that a flood has held up is refused after all, shortly before its client would give up.
	overdue = 2*hopeless - settle
	// Calm is the backlog below which no query is refused.
	Calm = time.Second / 4
	// coldStart is how long the first overload of a gateway with nothing established is expected to pass by itself. Most
	// dashboards have refreshed by then, and cost little from then on.
	coldStart = 30 * time.Second
	// settle is also how long after its first sight a query can become established. It is Grafana's shortest refresh.
	settle = 5 * time.Second
	// MaxTimeout is the longest that a read may take, unless it has lost its summary.
	MaxTimeout = 2 * time.Minute

	// No dashboard has manyPanels, and no site's own traffic brings a gateway manyTexts new texts at once. Beyond that, a
	// dashboard or a shape with manyPanels new texts is a storm, and those texts stay the storm's for stormMemory.
	manyPanels, manyTexts = 100, 1000
	stormMemory           = 5 * time.Minute

	// A core answers about a thousand small queries a second at best, so more open ones than this would not be done within a second.
	openPerCore = 512
	// A storm's queries are alike and come again, so few of them need to wait: one in stormShare of that.
	stormShare = 4
	// A text or dashboard that is refused with floodShare of the demand is the flood's own. In a cold start none has as much.
	floodShare = 0.1
	// Among few queries one dashboard can have that share by chance. So in a cold start it must also have lately asked for leastFlood of work.
	leastFlood = time.Second
)

// A History is what an Admission knows of one text or dashboard. Its keeper must not change it. The zero value is a stranger's.
type History struct {
	first, stormed, flooded atomic.Int64 // on the Admission's clock, or 0
	cost                    atomic.Int64
	key                     Key          // or 0
	keptUntil               atomic.Int64 // see knownKeys.keep
	established             atomic.Bool
	stranger                bool // it is not established just because its dashboard is
}

// A Query is what Admit needs to know.
type Query struct {
	Tenant    tenant.Scope
	History   *History // of its text
	Shape     uint64   // equal for queries that should cost about the same
	Dashboard string
	Rule      bool // its sender says so
	OfClient  bool // its sender is not Tidemark itself
	Instant   bool
	Light     bool // it counts as cheap unless its shape is known to be costly
	Displaced bool // a plan change or a restart has taken its summary, so it is never refused
	Bereft    bool // that was a while ago and it has none yet, so it is refused only if too many are open
	Crowded   bool // the gateway is short of file descriptors
	AllCalm   bool // no node has a backlog
	// LastFiles is positive if the gateway has nearly none. They are for so many queries that have lost their summary, and for no others.
	LastFiles int64
	// Delay returns the most that so much work of a class would be held up on any node that the query needs.
	Delay func(class Class, work time.Duration) time.Duration
}

// Admission decides which queries a gateway takes on. It is safe for concurrent use.
type Admission struct {
	cores       *Cores
	maxInMemory int64 // open queries
	maxOpen     int64 // those of them that the cores would soon finish
	clock       func() time.Time
	epoch       time.Time

	dashboards  *lru.Cache[string, *History]
	known       knownKeys
	costs       [1 << 14]atomic.Int64 // of a text's first run, by shape
	usualCost   atomic.Int64          // of all those
	texts       demand                // those seen for the first time
	stormed     atomic.Int64
	calmAt      atomic.Int64          // when there was last no backlog anywhere
	open        [Queries]atomic.Int64 // queries
	openWork    tenant.Shares         // their costs
	openFresh   tenant.Shares         // the number of those that are fresh
	claims      claims
	onLastFiles atomic.Int64 // those of them that were admitted on LastFiles
	floodUntil  [Queries]atomic.Int64
	// The latest flood that had established queries to harm came after floodCalm, and last refused one at floodRefused.
	floodCalm, floodRefused atomic.Int64
	firstEstablished        atomic.Int64
	firstOverloaded         atomic.Int64
	demand                  demand // the work that a flood asks for
}

// NewAdmission returns one for a gateway that has memory for maxOpen waiting queries.
func NewAdmission(cores *Cores, maxOpen int, clock func() time.Time) *Admission {
	dashboards, _ := lru.New[string, *History](1 << 16) // It fails only for a size below 1.
	a := &Admission{cores: cores, clock: clock, epoch: clock().Add(-time.Hour), dashboards: dashboards}
	a.maxInMemory = int64(max(maxOpen, manyPanels))
	a.maxOpen = min(a.maxInMemory, int64(openPerCore*cores.Count()))
	return a
}

func (a *Admission) now() time.Duration { return a.clock().Sub(a.epoch) }

func (a *Admission) dashboard(name string) *History {
	h, ok := a.dashboards.Get(name)
	if !ok {
		h = &History{key: dashboardKey(name)}
		a.dashboards.Add(name, h)
	}
	return h
}

// Meet starts the History of a text that has none, and reports whether the text is worth room in a cache at first sight.
func (a *Admission) Meet(text Key, dashboard string, shape uint64) (_ *History, keep bool) {
	h := &History{key: text}
	if a.isEstablished(h) {
		return h, true
	}
	now := a.now()
	texts := a.texts.add(now, 1, shape, dashboard)
	h.stranger = dashboard != "" && texts.dashboard > manyPanels
	vouched := a.isEstablished(a.dashboard(dashboard)) || (dashboard == "" && texts.dashboard <= manyPanels) // as is a query typed in an incident
	if texts.all > manyTexts && (h.stranger || (texts.shape > manyPanels && !vouched)) {
		h.stormed.Store(int64(now))
		a.stormed.Store(int64(now))
		return h, false
	}
	return h, texts.all <= 2*manyTexts || vouched
}

// OfStorm reports whether a text came with a storm lately.
func (a *Admission) OfStorm(h *History) bool { return a.lately(&h.stormed) }

// Stormy reports whether any text did.
func (a *Admission) Stormy() bool { return a.lately(&a.stormed) }

func (a *Admission) lately(at *atomic.Int64) bool {
	then := time.Duration(at.Load())
	return then != 0 && a.now()-then < stormMemory
}

// Admit returns when a query may begin, or refuses it at once. The Ticket has the query's class either way.
func (a *Admission) Admit(ctx context.Context, q Query) (Ticket, error) {
	t := Ticket{a: a, owner: q.Tenant, displaced: q.Displaced || q.Bereft, text: q.History, shape: &a.costs[q.Shape%uint64(len(a.costs))]}
	now, known := a.now(), append(make([]*History, 0, 2), q.History)
	if q.Dashboard != "" {
		known = append(known, a.dashboard(q.Dashboard))
	}
	a.establish(q, known, now)
	a.claims.meet(q.Tenant, now)
	t.Class, t.claimed = a.classOf(q, known)
	cost := cmp.Or(t.text.cost.Load(), t.shape.Load())
	if cost == 0 && !q.Light {
		cost = a.usualCost.Load()
	}
	t.Cost = max(time.Duration(cost), t.Class.Turn())
	t.demoted = q.Rule && t.Class == Fresh && a.hasRoomForDemoted(q.Tenant)
	judgedAs := t.Class
	if t.demoted {
		judgedAs = Rule
	}
	here := a.cores.PressureOf(judgedAs).Delay(max(t.Cost, 2*judgedAs.Turn()))
	there := q.Delay(judgedAs, t.Cost)
	// No query has ended yet, so this one is likely to be as large as those that wait. But one must get in for a cost to be learned.
	if cost == 0 && !q.Light && a.open[judgedAs].Load() > 0 {
		there = q.Delay(judgedAs, hopeless)
	}
	if err := a.judge(q, judgedAs, t.Cost, here, there, now); err != nil {
		return t, err
	}
	t.lastFile = q.LastFiles > 0
	if t.lastFile && a.onLastFiles.Add(1) > q.LastFiles {
		a.onLastFiles.Add(-1)
		return t, ErrCrowded
	}
	if t.displaced {
		liftTimeout(ctx)
	}
	a.open[t.Class].Add(1)
	t.count(1)
	t.worker = a.cores.BeginFor(t.owner, t.Class)
	t.worker.leased = true
	err := t.begin(ctx)
	if err != nil {
		t.Done(0)
	}
	return t, err
}

// Screen is asked before a new text is parsed. It refuses the text if the gateway's own cores are flooded, and Admit would refuse
// the usual query of its dashboard. Parsing is not scheduled, so to parse a flood only to refuse it would starve all other work.
func (a *Admission) Screen(owner tenant.Scope, text, dashboard string) error {
	here := a.cores.PressureOf(Fresh).Delay(2 * Fresh.Turn())
	if here <= Calm {
		return nil
	}
	if a.known.has(KeyOf(owner, text)) || (dashboard != "" && a.isEstablished(a.dashboard(dashboard))) {
		return nil
	}
	q := Query{Tenant: owner, History: new(History), Shape: maphash.String(seed, text), Dashboard: dashboard}
	return a.judge(q, Fresh, max(time.Duration(a.usualCost.Load()), Fresh.Turn()), here, 0, a.now())
}

// ErrCrowded refuses a read whose connection the writes need.
var ErrCrowded = fault.Refused("this gateway is overloaded with connections, and writes go first")

// classOf takes an instant that keeps coming from no dashboard for a rule, since vmalert does not say who it is.
// claimed means that the class rests on a client's word alone.
func (a *Admission) classOf(q Query, known []*History) (_ Class, claimed bool) {
	established := q.History.established.Load() || (!q.History.stranger && known[len(known)-1].established.Load())
	fresh := !established || a.OfStorm(q.History)
	switch {
	case q.Rule && (!fresh || !q.OfClient):
		return Rule, false
	case q.Rule && a.believes(q.Tenant):
		return Rule, true
	case fresh:
		return Fresh, false
	case q.Instant && q.Dashboard == "":
		return Rule, false
	}
	return Established, false
}

// establish marks a text or dashboard once there has been room for more, settle after its first sight: everywhere, or now where
// it runs. So what comes with a flood stays fresh while that lasts, and for stormMemory longer.
func (a *Admission) establish(q Query, known []*History, now time.Duration) {
	calm := int64(now) >= a.floodUntil[Fresh].Load() && a.cores.PressureOf(Fresh).Backlog <= Calm
	if calm && q.AllCalm {
		a.calmAt.Store(int64(now))
	}
	for _, h := range known {
		h.first.CompareAndSwap(0, int64(now))
		settled := h.first.Load() + int64(settle)
		if a.isEstablished(h) {
			a.known.keep(h, now)
			continue
		}
		if a.lately(&h.flooded) {
			continue
		}
		if capacity := a.calmAt.Load() >= settled || (calm && int64(now) >= settled && q.Delay(Fresh, hopeless) <= Calm); !capacity {
			continue
		}
		if refused := a.floodRefused.Load(); settled > a.floodCalm.Load() && h.first.Load() <= refused {
			h.flooded.CompareAndSwap(0, refused)
		}
		if !a.lately(&h.flooded) {
			h.established.Store(true)
			a.known.keep(h, now)
			a.firstEstablished.CompareAndSwap(0, int64(now))
		}
	}
}

// blame notes who is of the flood that has refused a query. In a cold start that is only what makes much of the demand. Where
// others were established before, it is all that is new, since a flood may be spread over any number of dashboards.
func (a *Admission) blame(q Query, class Class, demand sums, now time.Duration) {
	first := a.firstEstablished.Load()
	calm := a.calmAt.Load()
	intrudes := class == Fresh && first != 0 && first <= calm
	if intrudes {
		a.floodCalm.Store(calm)
		a.floodRefused.Store(int64(now))
	}
	if intrudes || demand.shape >= floodShare*demand.all {
		q.History.flooded.Store(int64(now))
	}
	if q.Dashboard != "" && (intrudes || demand.dashboard >= floodShare*demand.all) {
		a.dashboard(q.Dashboard).flooded.Store(int64(now))
	}
}

func (a *Admission) judge(q Query, class Class, cost, here, there, now time.Duration) error {
	until, delay := &a.floodUntil[class], max(here, there)
	spared := q.Displaced || (q.Bereft && a.open[class].Load() < a.maxOpen)
	isPressed := q.Crowded || delay > Calm || int64(now) < until.Load() || a.open[Fresh].Load() >= a.maxOpen
	if isPressed && q.LastFiles == 0 && a.spares(q.Tenant) {
		return nil
	}
	isRule := q.Rule && class == Rule
	if !spared && ((q.Crowded && !isRule) || q.LastFiles > 0) {
		return ErrCrowded
	}
	open := a.open[Fresh].Load()
	fewer := max(a.maxOpen/stormShare, manyPanels)
	full := class == Fresh && (open >= a.maxOpen || (open >= fewer && (a.OfStorm(q.History) || a.crowdsOthers(q.Tenant, fewer))))
	if delay > hopeless || full {
		until.Store(int64(now + settle))
		a.firstOverloaded.CompareAndSwap(0, int64(now))
	}
	flood := int64(now) < until.Load()
	if !flood && delay <= Calm {
		return nil
	}
	demand := a.demand.add(now, cost.Seconds(), q.Shape, q.Dashboard)
	limit := max(time.Duration(min(float64(floodWait)/demand.blame, float64(3*floodWait))), Calm)
	if class != Fresh && here <= limit { // Their floods are a few nodes' trouble, and a late answer is better than none.
		limit *= traits[class].weight / traits[Fresh].weight
	}
	if a.ofColdStart(q, demand, now) {
		// A burst may take all of its first clients' time. An overload that goes on may not, since smaller queries keep passing those that wait.
		limit = max(time.Duration(a.calmAt.Load())+overdue-now, hopeless)
		full = full && open >= a.maxInMemory
	}
	if !flood || spared || (delay <= limit && !full) {
		return nil
	}
	until.Store(int64(now + settle))
	a.blame(q, class, demand, now)
	cause := "the nodes that hold this data are overloaded"
	if delay <= limit {
		cause = "this gateway is overloaded with new queries"
	} else if here > there {
		cause = "this gateway is overloaded"
	}
	return fault.Refused("%s, and rules and established dashboards go first", cause)
}

// ofColdStart reports whether a query is one of many different ones in the gateway's first overload, while that is still
// young and has no established query to harm. A short queue would protect nobody then.
func (a *Admission) ofColdStart(q Query, demand sums, now time.Duration) bool {
	if a.firstEstablished.Load() != 0 || now >= time.Duration(a.firstOverloaded.Load())+coldStart {
		return false
	}
	much := max(floodShare*demand.all, leastFlood.Seconds())
	shapeFloods := demand.shape >= much
	dashboardFloods := q.Dashboard != "" && demand.dashboard >= much
	return !shapeFloods && !dashboardFloods && !a.OfStorm(q.History)
}
