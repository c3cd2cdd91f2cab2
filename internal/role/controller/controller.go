// Package controller is the role that decides: it keeps the shard map and the plan in a Raft log, and hands them to the
// members. It is on the path of no write and no query.
//
// Only the leader works. Package leader decides what it does, and package consensus runs Raft. This one joins them to the
// planner, the clock and the network.
package controller

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/role/controller/consensus"
	"harborline.example/tidemark/internal/role/controller/leader"
	"harborline.example/tidemark/internal/rpc"
)

// DefaultRebuildAfter outlasts a reboot, which costs far less than a copy of the machine's data.
const DefaultRebuildAfter = 3 * time.Minute

// Planner writes plan versions. Each term of leadership has its own, which must be safe for concurrent use.
type Planner interface {
	// Observe takes a member's telemetry. The first from each process is a full one, and so is the first after a gap.
	// Its result goes to that member's next call of member.Hooks.Telemetry.
	Observe(from cluster.Member, telemetry []byte) (question []byte)
	// Round is called every 250 ms. The controller commits and pushes the delta that it returns.
	Round(now time.Time, p *plan.Plan, f plan.Fleet) (plan.Delta, bool)
	// Notes returns what the next term's planner should start from. The controller logs it every few seconds.
	Notes(p *plan.Plan) []byte
	// Ask answers a member's request.
	Ask(req []byte, p *plan.Plan, f plan.Fleet) ([]byte, error)
}

// Halt stops one push part of the way, for a fault test.
type Halt = leader.Halt

// Config describes one controller.
type Config struct {
	ID      cluster.ID
	Dir     string
	Address string // where others reach Server; defaults to the address it listens on
	HTTP    string // where its metrics are served
	Zone    string
	Server  *rpc.Server // carries Raft too
	Pool    *rpc.Pool
	// Peers holds the controllers' addresses, with or without this one's, and is empty for a group of one. A new group
	// forms once all of them have answered. A new member of an existing group needs to reach only the leader.
	Peers []string

	// InitUntil stands for `tidemark init` until that time.
	InitUntil time.Time
	// ExpectNodes and Layout matter only to a new cluster, which is not founded before that many nodes have joined.
	ExpectNodes int
	Layout      placement.Layout // defaults to placement.Default()
	// ShardsFlag and SpreadFlag are the parts of Layout that the operator has asked for, or 0.
	ShardsFlag, SpreadFlag int
	// DefaultTenant, unless it is empty, names the cluster's tenant.
	DefaultTenant string
	// Bucket and LocalRetention are as cluster.Member has these flags.
	Bucket         string
	LocalRetention int64
	// Retention, unless it is zero, is that of a new cluster, and raises that of an old one.
	Retention time.Duration
	// RebuildAfter is how long a node is down before its replicas are rebuilt elsewhere.
	RebuildAfter time.Duration
	// AutoWiden lets this controller, while it leads, widen the metrics that have outgrown their shards.
	AutoWiden bool

	// NewPlanner is given the cluster's clock, which runs only while a controller leads, and the last Notes in the log.
	NewPlanner func(clock func() time.Duration, notes []byte) Planner
	// Archive, if set, is given every plan version that this controller applies.
	Archive *planner.Archive
	// Halt is nil except in fault tests.
	Halt *Halt

	Release string
	Level   *level.Tracker // may be nil

	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Controller is one member of the controller group.
type Controller struct {
	strangers, members turnstile // for handshakes, and for replies

	cfg      Config
	self     cluster.Member
	machine  *machine
	group    *consensus.Group
	metrics  *metrics
	term     atomic.Pointer[term]          // nil unless this member leads
	veteran  atomic.Pointer[veteran]       // the last to call
	planned  atomic.Pointer[time.Time]     // when it last began to commit a plan version
	elected  atomic.Pointer[chan struct{}] // closed and replaced at each change of leader
	sought   atomic.Pointer[time.Time]     // when a node last looked here for another leader
	warnOnce sync.Once
	stop     context.CancelFunc
	running  sync.WaitGroup
}

// Start opens the controller's disk and returns at once.
func Start(cfg Config) (*Controller, error) {
	cfg.Layout, cfg.RebuildAfter = cmp.Or(cfg.Layout, placement.Default()), cmp.Or(cfg.RebuildAfter, DefaultRebuildAfter)
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.ID == "" || cfg.Dir == "" || cfg.NewPlanner == nil {
		return nil, errors.New("a controller needs an id, a data folder and a planner")
	}
	if cfg.ExpectNodes < 1 || cfg.Retention < 0 || cfg.RebuildAfter < 0 {
		return nil, errors.New("a controller must expect at least one node, and its durations cannot be negative")
	}
	if err := cfg.Layout.Validate(); err != nil {
		return nil, err
	}
	c := &Controller{cfg: cfg, machine: newMachine(cfg.Logger, cfg.Archive), self: cluster.Member{
		ID: cfg.ID, Role: cluster.Controller, Address: cmp.Or(cfg.Address, cfg.Server.Addr()), HTTP: cfg.HTTP, Zone: cfg.Zone, PID: os.Getpid(),
		RetentionFlag: cfg.Retention.Milliseconds(), ShardsFlag: cfg.ShardsFlag, SpreadFlag: cfg.SpreadFlag, TenantFlag: cfg.DefaultTenant,
		BucketFlag: cfg.Bucket, LocalRetentionFlag: cfg.LocalRetention,
	}}
	c.self.Build = cluster.Build{Release: cfg.Release, NewestLevel: level.Newest}
	c.machine.level = cfg.Level
	c.strangers = make(turnstile, handshakesAtOnce)
	c.members = make(turnstile, repliesAtOnce)
	var err error
	c.group, err = consensus.Start(consensus.Config{
		Self: c.self, Dir: cfg.Dir, Peers: cfg.Peers, Server: cfg.Server, Pool: cfg.Pool, Logger: cfg.Logger,
		Machine: c.machine, Verify: verifyEntry, Progress: c.machine.progress, Sought: c.isSought, Level: cfg.Level,
		Departed: func(id cluster.ID) bool { m := c.Map(); return m != nil && slices.Contains(m.Departed, id) },
		OnHello: func(h consensus.Hello) {
			if t := c.term.Load(); t != nil {
				t.do(func(l *leader.Leader, now time.Time) {
					l.Controller(now, leader.Colleague{Member: h.Member, Plan: h.Plan, Sought: h.Sought, Troubles: h.Troubles})
				})
			}
		},
	})
	if err != nil {
		return nil, err
	}
	if err := c.checkInitUntil(time.Now()); err != nil {
		return nil, errors.Join(err, c.group.Close())
	}
	c.metrics = newMetrics(c)
	c.elected.Store(new(make(chan struct{})))
	c.serve()
	var ctx context.Context
	ctx, c.stop = context.WithCancel(context.Background())
	c.running.Go(func() { c.followLeadership(ctx) })
	c.running.Go(func() { c.watchElections(ctx) })
	c.running.Go(func() { c.Plan().All() }) // Decoding a large plan takes a second, which a new leader should not have to spend.
	return c, nil
}

// Close stops the controller. It stays a member of the group.
func (c *Controller) Close() error {
	c.stop()
	err := c.group.Close()
	c.running.Wait()
	return err
}

// Done is closed when the controller stops, by Close or by itself: it has been decommissioned, runs elsewhere already, or must be started again.
func (c *Controller) Done() <-chan struct{} { return c.group.Done() }

// Err returns why the controller stopped by itself, or nil.
func (c *Controller) Err() error { return c.group.Err() }

// Leads reports whether this controller is the leader.
func (c *Controller) Leads() bool { return c.workingTerm() != nil }

// workingTerm returns nil unless this controller leads, and its disk and its links let it work. Members follow no other.
func (c *Controller) workingTerm() *term {
	if c.group.StandsAside() {
		return nil
	}
	return c.term.Load()
}

// Ready reports whether this controller has caught up, has a vote and knows of a leader.
func (c *Controller) Ready() bool { return c.group.Ready() }

// Fit returns why the next controller of a rolling restart or an ordered start should wait for this one, or nil.
func (c *Controller) Fit() error {
	if troubles := c.group.Troubles(); troubles != nil {
		return errors.New(troubles[0])
	}
	if !c.Ready() && !c.group.AwaitsPeers() {
		return errors.New("it has not caught up with a leader")
	}
	return nil
}

// Map returns the newest committed map that this controller has, or nil.
func (c *Controller) Map() *cluster.Map { return c.machine.state().Map }

// Plan returns the newest committed plan that this controller has.
func (c *Controller) Plan() *plan.Plan { return c.machine.state().Plan() }

// followLeadership runs one term at a time.
func (c *Controller) followLeadership(ctx context.Context) {
	endTerm := func() {}
	for {
		select {
		case <-ctx.Done():
			endTerm()
			return
		case leads := <-c.group.LeaderCh():
			endTerm()
			if leads {
				endTerm = c.beginTerm(ctx)
			}
		}
	}
}

func (c *Controller) beginTerm(ctx context.Context) (end func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() {
		if err := c.openTerm(); err != nil {
			c.cfg.Logger.Warn("lost the leadership as it began", "err", err)
			return
		}
		c.cfg.Logger.Info("leading the controllers", "map", c.Map().Stamp().Version, "plan", c.Plan().Version)
		if c.Map() == nil && !c.toldToFound(time.Now()) {
			c.cfg.Logger.Warn(notFoundedNote)
		}
		c.metrics.terms.Inc()
		t := newTerm(ctx, c)
		c.term.Store(t)
		defer context.AfterFunc(ctx, func() { c.term.CompareAndSwap(t, nil) })() // a commit that hangs must not keep it leading
		c.announceLeader()
		t.run()
		c.term.Store(nil)
		c.cfg.Logger.Info("no longer leading the controllers")
	})
	return func() {
		cancel()
		running.Wait()
	}
}

// openTerm waits for the log to be applied, and then restates the result in it.
func (c *Controller) openTerm() error {
	if err := c.group.Barrier(0).Error(); err != nil {
		return err
	}
	return c.log(restate(c.machine.state(), c.machine.notes.Load()))
}

// log returns once an entry is applied here, or the leadership is lost.
func (c *Controller) log(entry []byte) error {
	began := time.Now()
	f := c.group.Apply(entry, 0)
	if err := f.Error(); err != nil {
		return err
	}
	c.metrics.commitSeconds.Observe(time.Since(began).Seconds())
	err, _ := f.Response().(error)
	return err
}
