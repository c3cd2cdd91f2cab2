// Package node assembles the role that holds data: the store, its replication, the summaries over it, and the reads
// that gateways send.
package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/bucket/uploader"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/cluster/widen/policy"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan/telemetry"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/read/node/serve"
	"harborline.example/tidemark/internal/read/node/summary"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/host"
)

const (
	// These bound a clean stop. What is not checkpointed by then is replayed, and what is not handed over fails over.
	checkpointTimeout, handOverTimeout = 20 * time.Second, 5 * time.Second
)

// Config is a node's settings.
type Config struct {
	process.Config
	Controllers []string
	// DenseAfter is as in store.Options.
	DenseAfter time.Duration
	// BucketCache is store.Options.CacheBytes.
	BucketCache int64
	// BackfillLimit is nil except in tests of young summaries.
	BackfillLimit func() time.Duration
	// CheckpointEvery is 0 except in tests that need files soon.
	CheckpointEvery time.Duration
	// KeepManifestsFor is 0 except in tests that need the bucket's garbage collected soon.
	KeepManifestsFor time.Duration
	// Breakpoints is empty except in tests of moves. See breakpointIn.
	Breakpoints string
}

// Run serves until ctx ends or the cluster turns the node away.
func Run(ctx context.Context, cfg Config) error {
	for {
		p, err := process.Open(cluster.Node, cfg.Config)
		if err != nil {
			return err
		}
		err = live(ctx, p, cfg)
		p.Close()
		if !errors.Is(err, errEmptied) {
			return err
		}
		cfg.ID = p.Self.ID
		if !pulse.Sleep(ctx, watchEvery) { // so that whatever empties the folder can finish
			return nil
		}
	}
}

// live is one life of the node.
func live(ctx context.Context, p *process.Process, cfg Config) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	relief := newRelief(ctx, p)
	agent, err := p.Join(cfg.Controllers)
	if err != nil {
		return err
	}
	shards, st, bucket, err := openShards(p, agent, cfg)
	if err != nil {
		return err
	}

	_ = os.Remove(filepath.Join(p.Dir, "summaries")) // Releases up to 0.3.0 saved them there.
	budget := telemetry.Budget{Bytes: cfg.Memory / 4, Upkeep: time.Duration(runtime.GOMAXPROCS(0)) * time.Minute / 4}
	effort := newEffortMeter(time.Now(), processCPU())
	keeper := summary.New(summary.Config{
		Self: p.Self.ID, Control: agent, Shards: shards, Budget: budget.Bytes, Upkeep: budget.Upkeep, BackfillLimit: cfg.BackfillLimit, OnWork: effort.keep, Now: agent.Now,
		Spare:   func() int64 { return summaryBudget(cfg.Memory, shards.HeldMemory()) - budget.Bytes },
		Process: p.Budget, SpillFile: filepath.Join(p.Dir, "steps"), SpillBytes: 4 * cfg.Memory,
		Logger: p.Logger, Registerer: p.Registry,
	})
	p.Defer(func() error { keeper.Close(); return nil })
	shards.SetWarmth(keeper.CoversCopies)
	reads := serve.New(serve.Config{
		Shards: shards, Peers: shards, Plans: agent, Summaries: keeper, Map: agent.Map, Memory: cfg.Memory / 4, OnRead: effort.read, CPU: effort.lastCPU.Load,
		Lags: shards.Lags, BeginProbe: shards.BeginProbe,
		Budget: p.Budget, QueryLimit: func() int64 { return queryLimit(cfg.Memory, shards.LastingMemory(), keeper.Bytes()) },
		Logger: p.Logger, Registerer: p.Registry,
	})
	reads.Register(p.Server)
	serveMetricNames(p.Server, agent.Map, shards)
	widening := wideningReporter{shards, effort, agent.Map, bucket.SavedGrids}
	widening.serveCensus(p.Server)
	serveTenantSearch(p.Server, shards)
	warmth := warmthReporter{keeper, shards, agent.Map}
	var (
		parts    gauge[[]policy.Part]
		expiring gauge[bool]
	)
	agent.SetHooks(member.Hooks{
		Loads: shards.Loads, Troubles: shards.Troubles,
		Warm: warmth.warm, TakenOver: warmth.takenOver, Telemetry: reporter(p, keeper, budget.Upkeep),
		Capacity: shards.Capacity, Moves: widening.moves,
		Expiring: func() bool { return expiring.read(shards.Expiring) || st.HasExpired() },
		Parts: func(led map[cluster.ShardID]int64) []policy.Part {
			return parts.read(func() []policy.Part { return widening.parts(led) })
		},
		Waits: func() []string { return append(bucket.Waits(), shards.Waits()...) },
		Notices: func() []string {
			return slices.Concat(shards.Notices(), relief.notices(), objectNotices(st), bucket.Notices())
		},
		Effort: effort.report, CaughtUp: shards.CaughtUp, Commits: shards.Commits, Stranded: shards.Stranded, Spares: shards.Spares, DiskHangs: shards.DiskHangs,
	})

	ready := readiness(p.Self.ID, agent, shards)
	go watchFolder(ctx, p, stop)
	go relief.watchStart(ready, keeper)
	p.Farewell.Stay = func(ctx context.Context) { relief.await(ctx, agent, shards) }
	seal := sync.OnceFunc(shards.Seal)
	process.BeforeKill(ctx, seal)
	err = p.Serve(ctx, p.API(api.Config{Ready: ready}), agent)
	if err != nil {
		return err
	}
	if errors.Is(context.Cause(ctx), errEmptied) {
		return errEmptied
	}
	alone := !errors.Is(context.Cause(ctx), process.ErrAllStopping)
	within := func(limit time.Duration, step func(context.Context)) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), limit)
		defer cancel()
		step(ctx)
	}
	if alone { // first, since a checkpoint blurs what was written before it, and the summaries would have to repeat that
		within(checkpointTimeout, shards.Checkpoint)
	}
	saveSummaries(keeper, p.Logger)
	if alone {
		within(handOverTimeout, shards.Leave)
	}
	seal()
	return nil
}

func openShards(p *process.Process, agent *member.Agent, cfg Config) (*host.Host, *store.Store, *uploader.Uploader, error) {
	damage := newDamages()
	st, err := store.Open(filepath.Join(p.Dir, shardsDir), store.Options{
		MaxMetadataBytes: p.Memory / 16, MaxExemplarBytes: p.Memory / 32, MaxOffloadBytes: p.Memory / 4, MaxMappings: maxMappings(),
		MaxIndexBytes: p.Memory / 2, Budget: p.Budget,
		MaxMergeBytes: p.Memory / 16, Level: func() level.Level { return levelOf(agent.Map()) }, Now: agent.Now,
		Logger: p.Logger, Registerer: p.Registry, DenseAfter: cfg.DenseAfter, CacheBytes: cfg.BucketCache, Waiting: sched.Process().Lend,
		OnDamage: damage.report, Spare: func() int64 { return host.Spare(p.Dir) },
	})
	if err != nil {
		return nil, nil, nil, err
	}
	p.Defer(st.Close)
	bucket := uploader.New(uploader.Config{
		ID: p.Self.ID, Pool: p.Pool, Control: agent, Store: st, KeepFor: cfg.KeepManifestsFor, Logger: p.Logger, Registerer: p.Registry,
	})
	h, err := host.Start(host.Config{
		ID: p.Self.ID, Self: p.Self, Dir: filepath.Join(p.Dir, logDir), Store: st, Control: agent, Server: p.Server, Pool: p.Pool,
		LedgerFile: filepath.Join(p.Dir, "series-limit"), SealFile: filepath.Join(p.Dir, "seals"), BallastFile: filepath.Join(p.Dir, "ballast"),
		MaxLogBytes: p.Memory, MaxUnflushedBytes: p.Memory / 8, Memory: p.Memory, Budget: p.Budget,
		MaxSeries: p.Memory / cluster.MemoryPerSeries, CheckpointEvery: cfg.CheckpointEvery, Logger: p.Logger, Registerer: p.Registry,
		Cores: sched.Process(), Seed: bucket.Seed, SavedCopies: bucket.SavedCopies, Breakpoint: breakpointIn(cfg.Breakpoints, p.Self.ID),
	})
	if err != nil {
		return nil, nil, nil, err
	}
	p.Defer(h.Close)
	damage.connect(h.Damaged)
	p.Defer(bucket.Start(h, p.Server))
	return h, st, bucket, nil
}

// levelOf takes a map that may be nil.
func levelOf(m *cluster.Map) level.Level {
	if m == nil {
		return level.Oldest
	}
	return m.Level()
}
