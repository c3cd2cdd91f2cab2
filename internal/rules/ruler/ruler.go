// Package ruler runs recording and alerting rules on a gateway. It needs no controller.
//
// Rules, and each group's State, are registers in a shard's log, which every gateway mirrors. Gateways share the groups as
// schedule.Fleet says. A group's owner repeats one step: evaluate what is due, save the result, write its samples,
// save the State, and notify. Each save is a compare-and-set. These invariants follow:
//
//  1. No evaluation is skipped by a failure. The State says how far each rule is done, and only moves after the samples are stored.
//  2. One evaluation counts for each time. Of two owners one saves its Result, and the other takes that.
//  3. Alerts change only by an evaluation that succeeded, or by an edit. Sending them needs no evaluation.
//
// If the State cannot be saved, no samples are written. Alerts go on from memory, since a late alert is worse than repeated work.
package ruler

import (
	"context"
	"log/slog"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/common/model"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/mirror"
	"harborline.example/tidemark/internal/rules/notify"
	"harborline.example/tidemark/internal/rules/repair"
	"harborline.example/tidemark/internal/rules/ruleset"
	"harborline.example/tidemark/internal/rules/schedule"
)

// backlogPoints bounds the samples that all groups together hold while they make up evaluations.
const backlogPoints = 2 << 20

// Cluster is the rest of the cluster, as a Ruler needs it.
type Cluster interface {
	mirror.Shard
	eval.Writer
	// Membership returns what the gateway knows of the other members.
	Membership() Membership
	// Ask passes a request to another gateway's Answer.
	Ask(ctx context.Context, gateway string, req PeerRequest) (PeerReply, error)
	// Hampered reports whether the gateway lacks some shards that others may reach. It asks all of them.
	Hampered(ctx context.Context) bool
	// ProbeWrites returns nil once the shards that have held up a write take writes again.
	ProbeWrites(deadline time.Time) error
	// ProbeAllShards returns nil once every shard has taken a write.
	ProbeAllShards(deadline time.Time) error
	// HoldsSenders reports whether some sender may be waiting for a write that a shard has held up on this gateway.
	HoldsSenders() bool
	// Senders returns what the gateway knows of its own senders.
	Senders() SenderReport
	// Level returns the cluster's feature level.
	Level() level.Level
}

// Clock is the time that the nodes agree on. A gateway that trusted its own could evaluate the future, find no samples there, and
// resolve every alert.
type Clock interface {
	Now() time.Time
	// Known reports whether Now is more than a guess.
	Known(context.Context) bool
}

// Membership is a gateway's knowledge of the other members.
type Membership struct {
	Peers        []string // the other gateways, up or not
	LiveGateways int      // with this one
	Controller   bool     // one answers
}

// Config is what a Ruler needs.
type Config struct {
	Self    string
	Cluster Cluster
	Repairs repair.Cluster
	eval.Evaluator
	Memory        int64          // the gateway's
	Budget        *memory.Budget // of Memory; it may be nil
	Alertmanagers []*url.URL
	Client        *http.Client
	Clock         Clock
	Logger        *slog.Logger
	Registerer    prometheus.Registerer
}

// Ruler is safe for concurrent use. Edits need Run.
type Ruler struct {
	cfg           Config
	started       time.Time
	mirror        *mirror.Mirror
	notifier      *notify.Notifier
	metrics       metrics
	backlog       *semaphore.Weighted
	repairing     *semaphore.Weighted
	alerts        *alertBudget
	results       *memory.Pool // those that are not written yet
	lastResults   *memory.Pool // as ruleMemory keeps them
	contain       func(func()) error
	logs          *rate.Limiter // of failing rules
	states        sync.Map      // of *decodedState, by ruleset.Key
	replaced      sync.Map      // of *decodedReplaced, by ruleset.Namespace
	uptimes       atomic.Pointer[decodedUptime]
	wanted        atomic.Bool // there are groups to share
	greeted       atomic.Bool // the other gateways have been asked at least once
	syncNow       chan struct{}
	writes        writeHealth
	held          heldSenders
	looks         eval.Looks
	allowance     allowance
	pairs         pairWatch
	decidedSeries int // maxDecidedSeries, but for tests
	partBytes     int // maxPartBytes, likewise
	stateBytes    int // maxStateBytes, likewise
	// anyRefused says that some rule has been refused lately.
	anyRefused atomic.Bool

	edited       atomic.Bool // a namespace has changed since compiled was made
	backfilled   atomic.Bool // a register of backfills has changed since the workers were last woken
	compileNow   chan struct{}
	compiling    chan struct{} // held while compiled is made
	compiled     atomic.Pointer[catalog]
	hasCompiled  atomic.Bool // what it first read from the shard
	compileGroup func(ruleset.Namespace, ruleset.GroupSpec, int64) *ruleset.Group

	mu      sync.Mutex
	fleet   *schedule.Fleet
	workers map[ruleset.Key]*worker
}

// New returns a Ruler that is not running yet.
func New(cfg Config) *Ruler {
	cfg.WallClock = cfg.Clock.Now
	r := &Ruler{
		cfg: cfg, started: time.Now(), backlog: semaphore.NewWeighted(backlogPoints), repairing: semaphore.NewWeighted(ConcurrentRepairs),
		alerts: newAlertBudget(cfg.Memory), compileGroup: ruleset.Compile, decidedSeries: maxDecidedSeries, partBytes: maxPartBytes, stateBytes: maxStateBytes,
		compileNow: make(chan struct{}, 1), compiling: make(chan struct{}, 1),
		logs:    rate.NewLimiter(1, 20),
		syncNow: make(chan struct{}, 1), fleet: schedule.NewFleet(cfg.Self), workers: map[ruleset.Key]*worker{},
	}
	r.held.reports = map[string]heardReport{}
	r.held.told = map[string][]schedule.Silence{}
	r.results = cfg.Budget.Pool("rule results", memory.Limits{Most: ResultsShare(cfg.Memory), Sure: cfg.Memory / 64})
	r.lastResults = cfg.Budget.Pool("rule results", memory.Limits{Most: cfg.Memory / 16})
	r.compiled.Store(&catalog{})
	guard := contain.NewGuard()
	guard.Register(cfg.Registerer, "rules")
	r.contain = guard.With(cfg.Logger)
	r.mirror = mirror.New(cfg.Cluster, func(key string) {
		if strings.HasPrefix(key, namespacePrefix) {
			r.edited.Store(true)
			pulse.Wake(r.compileNow)
		}
		if strings.HasPrefix(key, filledPrefix) {
			r.backfilled.Store(true)
		}
	})
	r.notifier = notify.New(notify.Config{URLs: cfg.Alertmanagers, Batches: r.batches, Client: cfg.Client, Logger: cfg.Logger, Registerer: cfg.Registerer})
	r.metrics = r.newMetrics()
	return r
}

// Mirror returns the gateway's copy of the registers, so that it can be kept on disk.
func (r *Ruler) Mirror() *mirror.Mirror { return r.mirror }

// Contain runs some work on rules, and returns its panic as an error.
func (r *Ruler) Contain(work func()) error { return r.contain(work) }

// Now returns the time by which rules are evaluated.
func (r *Ruler) Now() time.Time { return r.cfg.Clock.Now() }

// Level returns the feature level, whose defaults the groups have.
func (r *Ruler) Level() level.Level { return r.cfg.Cluster.Level() }

// Alertmanagers returns the URLs that alerts are sent to.
func (r *Ruler) Alertmanagers() []string { return r.notifier.URLs() }

// Run evaluates and notifies until ctx ends.
func (r *Ruler) Run(ctx context.Context) {
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){
		r.mirror.Run, r.notifier.Run, r.keepTicking, r.keepSynced, r.keepProbing, r.keepBeating, r.keepGreeting, r.keepComparing,
		r.keepCompiling, r.keepWorkers, r.keepExpiring,
	} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
}

// keepWorkers starts a worker for each group that this gateway owns. A worker ends by itself.
func (r *Ruler) keepWorkers(ctx context.Context) {
	const ticksPerSweep = 20
	var (
		running sync.WaitGroup
		known   *catalog
		deleted []*ruleset.Group
	)
	defer running.Wait()
	for tick := 0; pulse.Sleep(ctx, schedule.Tick); tick++ {
		c := r.catalog()
		edited := r.backfilled.Swap(false) || c != known
		known = c
		if edited || tick%ticksPerSweep == 0 {
			deleted = r.deletedGroups(c)
		}
		r.wanted.Store(len(c.groups)+len(deleted) > 0)
		attend := func(g *ruleset.Group) {
			if w := r.workerToStart(g, edited); w != nil {
				running.Go(func() { w.run(ctx) })
			}
		}
		for _, g := range c.groups {
			attend(g)
		}
		for _, g := range deleted {
			attend(g)
		}
	}
}

// workerToStart returns a new worker if the group needs one here. After an edit it wakes the one that the group has.
func (r *Ruler) workerToStart(g *ruleset.Group, edited bool) *worker {
	r.mu.Lock()
	defer r.mu.Unlock()
	if w := r.workers[g.Key]; w != nil {
		if edited {
			pulse.Wake(w.wake)
		}
		return nil
	}
	if !r.greeted.Load() || !r.fleet.Owns(r.elapsed(), g.Hash, g.Grid.Interval) {
		return nil
	}
	r.workers[g.Key] = newWorker(r, g.Key)
	return r.workers[g.Key]
}

// deletedGroups returns the groups that are gone but still have a State, with alerts to resolve or series to end.
func (r *Ruler) deletedGroups(c *catalog) (deleted []*ruleset.Group) {
	for _, reg := range r.mirror.List(statePrefix) {
		key := ruleset.ParseKey(strings.TrimPrefix(reg.Key, statePrefix))
		if c.groups[key] == nil && !c.unreadable(key.Namespace) {
			deleted = append(deleted, c.groupOrEmpty(key))
		}
	}
	for key := range r.states.Range {
		if c.groups[key.(ruleset.Key)] == nil {
			r.states.Delete(key)
		}
	}
	return deleted
}

// groupOrEmpty returns a deleted group as one that has no rules.
func (c *catalog) groupOrEmpty(key ruleset.Key) *ruleset.Group {
	if g := c.groups[key]; g != nil {
		return g
	}
	return ruleset.Compile(key.Namespace, ruleset.GroupSpec{Name: key.Name, Interval: model.Duration(2 * time.Second)}, 0)
}

func (c *catalog) unreadable(ns ruleset.Namespace) bool {
	return c.namespaces[namespacePrefix+ns.String()].unreadable
}
