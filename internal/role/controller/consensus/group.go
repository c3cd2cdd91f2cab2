// Package consensus runs the controllers' Raft group on the process's one rpc port. It founds the group, lets a new
// member join it, and keeps a restarted member from voting until it has caught up, since its disk may be old or empty.
// What the log means is the business of the caller's state machine.
package consensus

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hashicorp/go-hclog"
	"github.com/hashicorp/raft"
	raftbolt "github.com/hashicorp/raft-boltdb/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

const (
	// electionTimeout is Raft's unit of waiting. A follower notices a dead leader in one to three of them.
	electionTimeout = 700 * time.Millisecond
	changeTimeout   = 5 * time.Second
	cachedEntries   = 128
	clusterKey      = "TidemarkCluster"
)

// Config describes one member of the group.
type Config struct {
	Level *level.Tracker // may be nil

	Self   cluster.Member
	Dir    string
	Peers  []string // addresses of the group's members, with or without this one
	Server *rpc.Server
	Pool   *rpc.Pool
	Logger *slog.Logger

	Machine raft.FSM
	// Verify, if set, returns an error for a command whose bytes are damaged. No such command is applied or sent to another member.
	Verify func(command []byte) error
	// Progress returns the cluster's name, if it has one yet, and the plan version that Machine has reached.
	Progress func() (string, uint64)
	// Sought reports whether a node has lately looked for the leader here.
	Sought func() bool
	// Departed reports whether Machine has a member as decommissioned.
	Departed func(cluster.ID) bool
	// OnHello is called on the leader, about once a second for each other member of the group.
	OnHello func(Hello)
}

// Group is one running member.
type Group struct {
	*raft.Raft

	cfg       Config
	boot      uint64
	store     *raftbolt.BoltStore
	disk      *timedDisk    // over store
	guard     *guardedDisk  // over disk, and what Raft sees
	logs      raft.LogStore // over guard
	snapshots raft.SnapshotStore
	alone     atomic.Bool // see aloneKey
	lonely    atomic.Bool // see AwaitsPeers
	net       *transport
	name      atomic.Pointer[string]    // of the cluster, as the disk has it
	refusal   atomic.Pointer[error]     // why another controller last turned this one away
	rumour    atomic.Pointer[time.Time] // when there was last word of an existing group
	reported  longest                   // of the writes that hellos tell of
	stalledAt atomic.Pointer[time.Time] // the last guard.writing that was Stalled
	ctx       context.Context
	stop      context.CancelCauseFunc
	running   sync.WaitGroup

	resignedAt atomic.Pointer[time.Time] // see keepProving
	comparing  atomic.Pointer[time.Time] // the guard.writing during which the others are trying their disks

	retiming sync.Mutex
	seating  sync.Mutex // held for each change of the seats
}

// Start opens the member's disk and starts to look for the others.
func Start(cfg Config) (*Group, error) {
	plain := func(d disk) disk { return d }
	g, err := start(cfg, plain)
	if !errors.Is(err, errDamaged) {
		return g, err
	}
	// The other controllers and the fleet have all that the log had, and a member with an empty disk catches up before it votes.
	cfg.Logger.Error("setting the log aside, and starting with an empty one", "to", filepath.Join(cfg.Dir, damagedDir), "err", err)
	if err := setAside(cfg.Dir); err != nil {
		return nil, fmt.Errorf("setting a damaged log aside: %w", err)
	}
	return start(cfg, plain)
}

// start lets a test come between Raft and its disk.
func start(cfg Config, wrap func(disk) disk) (*Group, error) {
	if cfg.Verify == nil {
		cfg.Verify = func([]byte) error { return nil }
	}
	if err := os.MkdirAll(cfg.Dir, 0o700); err != nil {
		return nil, fmt.Errorf("creating the controller's folder: %w", err)
	}
	store, err := openStore(cfg.Dir, cfg.Verify)
	if err != nil {
		return nil, err
	}
	ctx, stop := context.WithCancelCause(context.Background())
	g := &Group{cfg: cfg, boot: rand.Uint64(), store: store, disk: &timedDisk{disk: wrap(store), written: make(chan struct{}, 1)}, ctx: ctx, stop: stop}
	g.guard = &guardedDisk{disk: g.disk, ctx: ctx, stop: stop, logger: cfg.Logger, test: func(size int) error { return testCapacity(filepath.Join(cfg.Dir, "room"), size) }}
	if err = wire.SyncDir(cfg.Dir); err == nil { // bbolt syncs its file, but not the name
		err = g.open(ctx)
	}
	if err != nil {
		stop(nil)
		return nil, errors.Join(fmt.Errorf("starting Raft in %s: %w", cfg.Dir, err), store.Close())
	}
	g.net.serve(cfg.Server)
	g.serveHello()
	g.serveLinks()
	g.serveDiskTrial()
	g.running.Go(func() { g.run(ctx) })
	g.running.Go(func() { g.followDisk(ctx) })
	g.running.Go(g.guard.retest)
	g.running.Go(g.probeDisk)
	g.running.Go(g.compareDisks)
	g.running.Go(func() { g.keepProving("a large message", g.awaitEcho, echoLateAfter) })
	commits := &commitWatch{group: g}
	g.running.Go(func() { g.keepProving("a commit", commits.await, commitLateAfter) })
	g.running.Go(func() { keepReserve(ctx, filepath.Join(cfg.Dir, logFile)) })
	return g, nil
}

func (g *Group) open(ctx context.Context) error {
	name, err := g.store.Get([]byte(clusterKey))
	if err != nil && !errors.Is(err, raftbolt.ErrKeyNotFound) {
		return err
	}
	g.name.Store(new(string(name)))
	_, err = g.store.Get([]byte(aloneKey))
	g.alone.Store(err == nil)
	// Raft repeats its complaints about a dead peer several times a second, so they are for debugging only.
	logger := hclog.FromStandardLogger(slog.NewLogLogger(g.cfg.Logger.Handler(), slog.LevelDebug), &hclog.LoggerOptions{Name: "raft"})
	g.snapshots, err = raft.NewFileSnapshotStoreWithLogger(g.cfg.Dir, 2, logger)
	if err != nil {
		return err
	}
	g.logs, err = raft.NewLogCache(cachedEntries, checkedLog{g.guard, g.checkEntry})
	if err != nil {
		return err
	}
	c := raft.DefaultConfig()
	c.LocalID = raft.ServerID(g.cfg.Self.ID)
	c.Logger = logger
	c.HeartbeatTimeout = 2 * electionTimeout
	c.ElectionTimeout = 2 * electionTimeout
	c.LeaderLeaseTimeout = electionTimeout
	c.CommitTimeout = 100 * time.Millisecond
	c.SnapshotInterval = 15 * time.Second
	c.SnapshotThreshold = 256
	c.TrailingLogs = 256
	g.net = newTransport(ctx, g)
	return unlessDamaged(func() (err error) {
		g.Raft, err = raft.NewRaft(c, g.cfg.Machine, g.logs, g.guard, g.snapshots, g.net)
		return unreadable(err)
	})
}

// Done is closed when the member stops, by Close, because it must not run, or with ErrStartAgain.
func (g *Group) Done() <-chan struct{} { return g.ctx.Done() }

// Err returns why the member stopped by itself, or nil.
func (g *Group) Err() error {
	if err := context.Cause(g.ctx); !errors.Is(err, context.Canceled) {
		return err
	}
	return nil
}

// Close stops the member without leaving the group.
func (g *Group) Close() error {
	g.stop(nil)
	err := g.Shutdown().Error()
	g.running.Wait()
	err = errors.Join(err, g.store.Close())
	switch {
	case err != nil:
	case errors.Is(g.Err(), errDiverged):
		return errors.Join(markClaimed(g.cfg.Dir), setAside(g.cfg.Dir))
	case errors.Is(g.Err(), errUnwritable):
		return setAside(g.cfg.Dir)
	case errors.Is(g.Err(), ErrStartAgain) && g.provisional():
		return discard(g.cfg.Dir)
	}
	return err
}

// Voting reports whether this member has caught up since it started.
func (g *Group) Voting() bool { return g.net.gate.Load() != nil }

// Ready reports whether this member has caught up, counts towards a majority and knows of a leader.
func (g *Group) Ready() bool {
	return g.Voting() && slices.Contains(g.Voters(), g.cfg.Self.ID) && g.LeaderAddress() != ""
}

// LeaderAddress returns where the leader is, or "" if none is known.
func (g *Group) LeaderAddress() string {
	addr, _ := g.LeaderWithID() // the leader's own word, whatever its seat says
	return string(addr)
}

// Servers returns the group's members as this one knows them.
func (g *Group) Servers() []raft.Server { return g.GetConfiguration().Configuration().Servers }

// Seats returns the ids of Servers.
func (g *Group) Seats() []cluster.ID { return idsOf(g.Servers()) }

// Voters returns those of Seats that count towards a majority.
func (g *Group) Voters() []cluster.ID { return idsOf(g.voters()) }

func idsOf(servers []raft.Server) (ids []cluster.ID) {
	for _, s := range servers {
		ids = append(ids, cluster.ID(s.ID))
	}
	return ids
}

// Troubles says what is wrong with this member's disk, if anything.
func (g *Group) Troubles() []string {
	if err := g.guard.trouble(); err != nil {
		return []string{err.Error()}
	}
	return nil
}

// AwaitsPeers reports whether this member, since its start, has found no leader while some of the others do not answer.
func (g *Group) AwaitsPeers() bool { return g.lonely.Load() }

// Cluster returns the name of the cluster that this member belongs to, or "" if it has none yet.
func (g *Group) Cluster() string {
	if name, _ := g.cfg.Progress(); name != "" {
		return name
	}
	return *g.name.Load()
}

// rememberCluster writes the cluster's name down, because a restarted member needs it before its log is replayed.
func (g *Group) rememberCluster() {
	name := g.Cluster()
	if name == *g.name.Load() {
		return
	}
	if err := g.store.Set([]byte(clusterKey), []byte(name)); err != nil {
		g.cfg.Logger.Error("cannot record the cluster's name", "err", err)
		return
	}
	g.name.Store(&name)
}

// SuspectGroup reports a sign that this member belongs to a group which exists already, so it must not found one alone.
func (g *Group) SuspectGroup() { g.rumour.Store(new(time.Now())) }

// SuspectsGroup reports whether there has lately been such a sign.
func (g *Group) SuspectsGroup() bool {
	last := g.rumour.Load()
	return last != nil && time.Since(*last) < rumourLife
}

// checkCluster vets another controller's message.
func (g *Group) checkCluster(theirs string) error {
	if theirs != "" {
		g.SuspectGroup()
	}
	if ours := g.Cluster(); ours != "" && theirs != "" && ours != theirs {
		return fault.Invalid("controller %s belongs to cluster %s, not %s", g.cfg.Self.ID, ours, theirs)
	}
	return nil
}
