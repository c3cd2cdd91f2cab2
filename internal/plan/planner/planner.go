// Package planner decides the next plan version from demand, measured costs and the current plan. It has no I/O, and
// takes its time from the caller. One Planner lives for one term of a controller's leadership. It starts from the Notes of
// the last, on the cluster's clock, so no election resets a summary's age or idle time. Without notes it takes every summary
// for new and in use.
package planner

import (
	"errors"
	"log/slog"
	"math"
	"sync"
	"time"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/telemetry"
)

const (
	// Interval is the least time between two rounds that change the plan for demand.
	Interval = 10 * time.Second
	// MinLife is how long a summary that is in use and costs what it should is safe from all but far better ones, and how long one
	// may go unused while there is room.
	MinLife = 10 * time.Minute
	// grace is the least time that a summary drains, unless its room is needed.
	grace = time.Minute
	// halfLife is how fast past demand stops counting. It is long beside MinLife, so that demand which switches on
	// and off is judged by its average.
	halfLife = 30 * time.Minute
	// MaxChanges bounds what a version retires, and again what it adds and evicts, since every member applies it at once.
	// A round that decides more publishes several.
	MaxChanges = 5000
	// A planner that has not been asked for a round for stalledAfter may have missed enough uses to take a summary for unused.
	// It then listens for listenFor before the next.
	stalledAfter, listenFor = 2 * Interval, Interval / 2
	// MaxSummaries bounds a plan.
	MaxSummaries = 400_000
)

// Config is what a Planner needs.
type Config struct {
	Now func() time.Time
	// Clock is the cluster's, by which all ages are measured. It defaults to Now.
	Clock  func() time.Duration
	Notes  []byte // of the last leader's planner, if any
	Logger *slog.Logger
	// Archive, if set, is given each committed version by the caller.
	Archive *Archive
	// Memory is the controller's, in bytes. Heavy leaves may take a sixteenth as demand, and an eighth in the plan. 0 is no limit.
	Memory int64
}

// Planner is safe for concurrent use.
type Planner struct {
	cfg Config

	mu        sync.Mutex
	wants     *wants
	usage     map[plan.ID]*usage
	accounts  map[cluster.ID]account
	upkeepOf  map[cluster.ID]time.Duration // as the last round began
	census    censusTaker
	removed   *simplelru.LRU[string, memory]   // by shape
	stepCosts *simplelru.LRU[string, stepCost] // by leaf, of summaries that have been removed
	commands  []Command
	made      plan.Delta // its latest version
	backlog   backlog
	wentOn    time.Time // when the last round made its latest version
	// The next round of demand is at due, or once a shape has ripened and Interval has passed since such a round published.
	due, published time.Time
	began, asked   time.Time // when it was first and last asked for one
	listenUntil    time.Time
}

// memory is what outlives a summary, so that recurring demand is not taken for new.
type memory struct {
	removals  int
	idleSince time.Time        // its last use, if it went for being unused
	cost      telemetry.Budget // as measured, which an estimate can be far below
	loads     []load
}

// New returns a planner that knows only its notes.
func New(cfg Config) *Planner {
	pl := &Planner{cfg: cfg, wants: newWants(cfg.Memory / 16), usage: map[plan.ID]*usage{}, accounts: map[cluster.ID]account{}, removed: newLRU[string, memory](MaxSummaries)}
	pl.stepCosts = newLRU[string, stepCost](MaxSummaries)
	if cfg.Notes != nil {
		if err := pl.readNotes(cfg.Notes); err != nil {
			cfg.Logger.Warn("ignoring the last leader's notes", "err", err)
		}
	}
	return pl
}

// clock returns the time by which ages are measured. The wall clock is only for people, and for coverage.
func (pl *Planner) clock(wall time.Time) time.Time {
	if pl.cfg.Clock == nil {
		return wall
	}
	return time.UnixMilli(0).Add(pl.cfg.Clock())
}

func newLRU[K comparable, V any](size int) *simplelru.LRU[K, V] {
	c, _ := simplelru.NewLRU[K, V](size, nil) // it fails only for a size below 1
	return c
}

// Observe takes in a member's telemetry. It returns what the member should answer now, or nil: an encoded telemetry.Census for a
// node, and a demand.Inquiry for a gateway.
func (pl *Planner) Observe(from cluster.Member, encoded []byte) (question []byte) {
	if len(encoded) == 0 {
		return nil
	}
	rep, err := telemetry.Decode(encoded)
	if err != nil {
		pl.cfg.Logger.Warn("ignoring telemetry", "member", from.ID, "err", err)
		return nil
	}
	return pl.observe(from, rep)
}

func (pl *Planner) observe(from cluster.Member, rep telemetry.Report) (question []byte) {
	now := pl.clock(pl.cfg.Now())
	pl.mu.Lock()
	defer pl.mu.Unlock()
	glimpses, err := pl.wants.hear(from.ID, rep.Demand, now)
	for _, c := range rep.Copies {
		_, copyErr := pl.wants.hear(cluster.ID(c.From), c.Digest(), now)
		err = errors.Join(err, copyErr)
	}
	if err != nil {
		pl.cfg.Logger.Warn("ignoring earlier demand", "member", from.ID, "err", err)
	}
	for _, h := range rep.Demand.Hits {
		u := pl.usageOf(h.ID, now)
		u.hits += h.Requests
		u.breadth.Widen(h.Breadth)
		u.use(h.Dashboards, h.Work, now)
	}
	if from.Role != cluster.Node {
		return demand.Inquiry(glimpses)
	}
	pl.accounts[from.ID] = account{rep.Budget, rep.Used}
	for _, id := range rep.Changed {
		if u := pl.usage[id]; u != nil {
			u.changed = true
		}
	}
	return pl.census.hear(from.ID, rep, now)
}

// Round returns the next version, if there should be one now. It is cheap to call often.
func (pl *Planner) Round(wall time.Time, p *plan.Plan, f plan.Fleet) (plan.Delta, bool) {
	now := pl.clock(wall)
	pl.mu.Lock()
	defer pl.mu.Unlock()
	if pl.published.IsZero() && len(p.History) > 0 { // keep the last leader's pace, unless its clock ran ahead
		pl.published = now.Add(-max(wall.Sub(time.UnixMilli(p.History[len(p.History)-1].Time)), 0))
	}
	pl.noteStallLocked(now)
	pl.advanceCensusLocked(now, p, f)
	begin := func() *planRound {
		r := pl.newRound(now, p, f)
		r.delta.Time = wall.UnixMilli()
		return r
	}
	// Demand goes first when it is due, so that no stream of commands keeps it waiting.
	if pl.roundIsDueLocked(now) {
		pl.due = now.Add(Interval)
		pl.wants.ripened = false
		r := begin()
		r.follow()
		if r.changesAnything() {
			pl.published = now
			pl.wentOn = now.Add(pl.cfg.Now().Sub(wall)) // A large round takes seconds.
			return r.finish()
		}
	}
	if len(pl.commands) > 0 {
		c, r := pl.commands[0], begin()
		pl.commands = pl.commands[1:]
		r.obey(c)
		if r.changesAnything() || c.Op != OpAbandon { // For the others, somebody waits for a version.
			return r.finish()
		}
	}
	if pl.mayGoOnLocked(now, p, f) {
		pl.wentOn = now
		r := pl.newVersion(now, p, f)
		r.delta.Time = wall.UnixMilli()
		r.goOn()
		if r.changesAnything() {
			return r.finish()
		}
	}
	return plan.Delta{}, false
}

// noteStallLocked counts the time for which the leader stood still as no summary's idle time, since reports were lost or are still queued.
func (pl *Planner) noteStallLocked(now time.Time) {
	if pl.began.IsZero() {
		pl.began = now
		pl.asked = now
	}
	if stalled := now.Sub(pl.asked); stalled > stalledAfter {
		for _, u := range pl.usage {
			if u.used.Before(pl.asked) && u.drained.IsZero() {
				u.used = u.used.Add(stalled)
			}
		}
		pl.listenUntil = now.Add(listenFor)
		pl.backlog = backlog{}
	}
	if now.Sub(pl.asked) > censusTimeout*3/4 { // Answers may be queued too.
		pl.census.heard = now
	}
	pl.asked = now
}

// fading is a sum whose terms halve every halfLife.
type fading struct {
	value float64
	asOf  time.Time
}

func (f fading) at(now time.Time) float64 {
	return f.value * math.Exp2(-float64(now.Sub(f.asOf))/float64(halfLife))
}

// perSecond returns the rate that would have built the sum up in this time.
func (f fading) perSecond(now time.Time, age time.Duration) float64 {
	return f.at(now) / (halfLife.Seconds() / math.Ln2 * (1 - math.Exp2(-float64(age)/float64(halfLife))))
}

func (f *fading) add(v float64, now time.Time) { *f = fading{f.at(now) + v, now} }
