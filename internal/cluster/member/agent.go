// Package member is the part of a node or gateway that belongs to the cluster. It sends heartbeats to the leading
// controller, takes the map and the plan from it as deltas, keeps them on disk, and hands them to the rest of the process.
//
// A map is published once it is on disk, and never takes back a view. A plan is published by the rule in package adopt.
// While no controller answers, the agent learns both from other nodes, so a process can restart without one.
package member

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/clock"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/feed"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/adopt"
	"harborline.example/tidemark/internal/rpc"
)

// Config describes one member.
type Config struct {
	Self cluster.Member // Address defaults to the server's, and PID to this process's
	Dir  string         // holds the files member.base and member.log
	// Controllers is where to look first. The map then supplies the others. A node's address serves too, which lets a
	// process with an empty disk start while the controllers are down.
	Controllers []string
	Server      *rpc.Server
	Pool        *rpc.Pool
	Hooks       Hooks
	Level       *level.Tracker   // may be nil
	Now         func() time.Time // the wall clock; defaults to time.Now
	Logger      *slog.Logger
	Registerer  prometheus.Registerer
}

// Hooks supply what rides on the heartbeat. Each may be nil. They are called from one goroutine, and should be quick.
type Hooks struct {
	// Telemetry goes to the planner every second or few, in a message and from a goroutine of its own. full is set if the leader lacks
	// an earlier report, as a new one does. question is the planner's reply to the last report.
	Telemetry func(full bool, question []byte) []byte
	// Loads returns the live series of the shards that this node leads.
	Loads func() map[cluster.ShardID]int64
	// Commits returns what has committed in those shards.
	Commits func() map[cluster.ShardID]cluster.Position
	// Stranded returns controlapi.Report.Stranded.
	Stranded func() map[cluster.ShardID]uint32
	// Spares returns controlapi.Report.Spares. A node without it counts as starting.
	Spares func() []cluster.ShardID
	// DiskHangs reports whether the disk is known to hang, so that no save is worth waiting for. Any goroutine may call it.
	DiskHangs func() bool
	// Capacity returns what the node holds and has room for.
	Capacity func() cluster.Capacity
	// Effort returns what the node spends its CPU on.
	Effort func() cluster.Effort
	// Parts returns controlapi.Report.Parts, given what Loads has just returned.
	Parts func(loads map[cluster.ShardID]int64) []policy.Part
	// Moves returns the Grids and the Moves of controlapi.Report.
	Moves func() ([]*cluster.Grid, []controlapi.MetricMove)
	// Warm returns the shards whose summaries are all warm here.
	Warm func() []cluster.ShardID
	// TakenOver returns controlapi.Report.TakenOver.
	TakenOver func() map[cluster.ShardID]uint64
	// CaughtUp returns controlapi.Report.CaughtUp.
	CaughtUp func() int64
	// Expiring returns controlapi.Report.Expiring.
	Expiring func() bool
	// SendersLag returns controlapi.Report.SendersLag.
	SendersLag func() time.Duration
	// ReadWaits returns the Reads and ReadsWaited of controlapi.Report.
	ReadWaits func() (int64, time.Duration)
	// Troubles returns what an operator should act on, one sentence each. The cluster's status shows them.
	Troubles func() []string
	// Notices and Waits return those of controlapi.Report.
	Notices, Waits func() []string
}

// Agent is one process's membership.
type Agent struct {
	cfg     Config
	boot    uint64
	ctx     context.Context
	stop    context.CancelCauseFunc
	running sync.WaitGroup

	hooks                                   atomic.Pointer[Hooks]
	shownMap                                atomic.Pointer[cluster.Map]
	shownPlan                               atomic.Pointer[plan.Plan]
	changed, progress                       signal // progress fires at any change of the fields under mu
	toSave, toClaim, stale                  kick
	hinted, fetching, fetchingPlan, showing atomic.Bool
	packer                                  feed.Packer
	skew                                    atomic.Int64
	told                                    atomic.Pointer[clock.Clock] // the nodes' time, by the last reply of a leader

	witnesses, circle []cluster.ID // of the saved map; only the saving goroutine uses them

	roll roll

	listing    atomic.Pointer[listing]
	confirmed  atomic.Pointer[confirmation]
	confirming chan struct{} // held by one confirm

	receiving sync.Mutex // orders updates; taken before mu

	mu       sync.Mutex
	head     record // received, and to be saved
	saved    record
	tried    *feed.State // the last that was saved or failed to be
	unsaved  error       // why tried is not saved
	rule     adopt.Member
	shownAt  time.Time // when Plan last changed
	leader   *link
	oldest   uint64 // map version to publish; 0 until a controller or the peers were asked for a newer one than the disk's
	admitted bool   // by the present leader
	joined   bool   // by any
	diverged bool
	forked   bool
}

// Skew returns how far the nodes' clocks are ahead of this member's, as a leader last said. It is 0 if they about agree.
func (a *Agent) Skew() time.Duration { return time.Duration(a.skew.Load()) }

// Now returns the cluster's time. That is the machine's, unless it is far from the nodes' time, as a leader last told it.
// So a step of the machine's clock does not move it, even before the next heartbeat or while no controller leads.
func (a *Agent) Now() time.Time {
	own := a.cfg.Now()
	if told := a.told.Load(); told != nil {
		return told.Correct(time.Now(), own)
	}
	return own
}

// Start loads what the disk has and returns at once.
func Start(cfg Config) (*Agent, error) {
	if cfg.Self.ID == "" || cfg.Dir == "" || len(cfg.Controllers) == 0 {
		return nil, errors.New("a member needs an id, a data folder and the address of a controller")
	}
	cfg.Self.Address, cfg.Self.PID = cmp.Or(cfg.Self.Address, cfg.Server.Addr()), cmp.Or(cfg.Self.PID, os.Getpid())
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	disk, loaded, err := openDisk(cfg.Dir, cfg.Logger)
	if err != nil {
		return nil, fmt.Errorf("loading the map and the plan: %w", err)
	}
	cfg.Self.NewestLevel = level.Newest
	_ = loaded.state.Map.ShowLevels(cfg.Level) // A full disk must not stop a start, and the next save tries again.
	a := &Agent{cfg: cfg, boot: rand.Uint64(), head: loaded, toSave: newKick(), toClaim: newKick(), stale: newKick()}
	a.confirming = make(chan struct{}, 1)
	a.ctx, a.stop = context.WithCancelCause(context.Background())
	a.SetHooks(cfg.Hooks)
	a.belongTo(loaded.state.Map)
	a.noteTried(loaded, nil)
	a.registerMetrics()
	controlapi.Handle(cfg.Server, controlapi.PeekMethod, a.servePeek)
	controlapi.Handle(cfg.Server, controlapi.RollMethod, a.serveRoll)
	controlapi.Handle(cfg.Server, controlapi.SyncMethod, a.serveSync)
	controlapi.Handle(cfg.Server, controlapi.ClaimMethod, a.serveClaim)
	controlapi.Handle(cfg.Server, controlapi.PlanMethod, a.servePlan)
	a.running.Go(func() { a.keepSaving(disk) })
	a.running.Go(a.keepBeating)
	a.running.Go(a.keepReporting)
	a.running.Go(a.keepClaiming)
	a.running.Go(a.keepFresh)
	return a, nil
}

// belongTo keeps the process's writes, reads and replication within the map's cluster.
func (a *Agent) belongTo(m *cluster.Map) {
	if m != nil {
		a.cfg.Server.SetCluster(m.Cluster)
		a.cfg.Pool.SetCluster(m.Cluster)
	}
}

// Close stops the agent. Map and Plan keep their last values.
func (a *Agent) Close() error {
	a.stop(nil)
	a.running.Wait()
	return nil
}

// Done is closed when the agent stops, by Close or because the cluster has turned this process away for good: it is of
// another cluster, its id is in use, or it has been decommissioned. The process should then exit with Err.
func (a *Agent) Done() <-chan struct{} { return a.ctx.Done() }

// Err returns why the cluster turned this process away, or nil.
func (a *Agent) Err() error {
	if err := context.Cause(a.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Map returns the newest map, or nil until one is known.
func (a *Agent) Map() *cluster.Map { return a.shownMap.Load() }

// Copies returns how many copies a write has at least, or 0 if that is not known. It never falls, so the disk's map will do
// before Map has one.
func (a *Agent) Copies() int {
	if m := a.state().Map; m != nil {
		return m.Copies
	}
	return 0
}

// Plan returns the applied plan, or nil until this process has caught up. Its version never goes back.
func (a *Agent) Plan() *plan.Plan { return a.shownPlan.Load() }

// Changed returns a channel that is closed at the next change of Map or Plan. Call it before reading them.
func (a *Agent) Changed() <-chan struct{} { return a.changed.wait() }

// Refresh hints that the map is stale. It is cheap and does not wait.
func (a *Agent) Refresh() {
	a.hinted.Store(true)
	a.stale.send()
}

// SetHooks replaces the hooks.
func (a *Agent) SetHooks(h Hooks) {
	a.hooks.Store(&h)
	a.progress.fire()
}

// from returns this process's introduction.
func (a *Agent) from() controlapi.From { return a.fromState(a.state()) }

func (a *Agent) fromState(s *feed.State) controlapi.From {
	return controlapi.From{ID: a.cfg.Self.ID, Boot: a.boot, Have: s.Stamp()}
}

func (a *Agent) state() *feed.State {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.head.state
}

// update runs change under the lock, and publishes whatever that has made ready.
func (a *Agent) update(change func()) {
	a.mu.Lock()
	defer a.mu.Unlock()
	admitted := a.admitted
	change()
	if admitted && !a.admitted {
		a.stale.send()
	}
	defer a.progress.fire()
	m, p := a.tried.Map, a.rule.Applied()
	if m == nil || a.oldest == 0 || m.Version < a.oldest || (a.Map() == nil && !a.isMe(m)) {
		return
	}
	newMap, newPlan := a.shownMap.Swap(m) != m, a.shownPlan.Swap(p) != p
	if newPlan {
		a.shownAt = time.Now()
	}
	if newMap || newPlan {
		a.changed.fire()
	}
}

// markAsked allows the map that is now in hand to be published. The lock must be held.
func (a *Agent) markAsked() { a.oldest = cmp.Or(a.oldest, a.head.state.Map.Stamp().Version) }

// isMe reports whether this process may act under its id. A node at another address than the map's could be a second
// process with that id, and only a controller can tell.
func (a *Agent) isMe(m *cluster.Map) bool {
	return a.cfg.Self.Role != cluster.Node || m.Members[a.cfg.Self.ID].Address == a.cfg.Self.Address
}

// await returns once done, which runs under the lock, is true.
func (a *Agent) await(ctx context.Context, done func() bool) error {
	for {
		a.mu.Lock()
		next := a.progress.wait()
		ok := done()
		a.mu.Unlock()
		if ok {
			return nil
		}
		select {
		case <-next:
		case <-ctx.Done():
			return ctx.Err()
		case <-a.ctx.Done():
			return errStopped
		}
	}
}

// source is who sent an update. Only the leader may end a fork.
type source bool

const fromLeader, fromPeer source = true, false

// receive takes an encoded update, and has it saved.
func (a *Agent) receive(encoded []byte, from source) error {
	u, err := feed.DecodeUpdate(encoded)
	if err != nil || u.Size() == 0 {
		return err
	}
	a.receiving.Lock()
	defer a.receiving.Unlock()
	old := a.state()
	next, err := old.WithMaps(u.Maps)
	if err != nil {
		return err
	}
	if next != old && !next.Map.Follows(old.Map) {
		a.update(func() { a.diverged = true })
		return fmt.Errorf("map version %d would take back part of version %d", next.Map.Version, old.Map.Version)
	}
	a.belongTo(next.Map)
	// A forked plan does not hold up the map, on which writes depend.
	withPlan, err := next.WithPlan(u.Plan)
	rejoins := from == fromLeader && len(u.Plan.Whole) > 0 && errors.Is(err, plan.ErrFork)
	if rejoins {
		a.cfg.Logger.Warn("leaving a plan with another history for the controller's later one", "err", err)
		withPlan, err = next.WithOtherPlan(u.Plan)
	}
	if err == nil {
		next = withPlan
	} else if !errors.Is(err, plan.ErrFork) {
		return err
	}
	a.update(func() {
		if err != nil && !a.forked {
			a.cfg.Logger.Error("refusing a plan with another history; this member stays on its own for now", "err", err)
		}
		if rejoins && err == nil {
			a.head.history++
		}
		a.forked = err != nil || (a.forked && next.Plan() == old.Plan())
		a.head.state = next
		a.diverged = a.diverged && next.Map == old.Map
	})
	a.toSave.send()
	return err
}

func (a *Agent) appliedVersion() uint64 {
	if p := a.Plan(); p != nil {
		return p.Version
	}
	return 0
}
