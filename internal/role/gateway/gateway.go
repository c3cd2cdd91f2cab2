// Package gateway assembles the role that clients talk to: the write path, the read path, the count of demand, and
// the operators' routes. It stores no samples.
package gateway

import (
	"context"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/backup/export"
	"harborline.example/tidemark/internal/bucket"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/gateway/exchange"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/role/process"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/usage"
	"harborline.example/tidemark/internal/web"
	"harborline.example/tidemark/internal/write/route"
)

// Config is a gateway's settings.
type Config struct {
	process.Config
	Controllers []string
	NoCache     bool // for measuring what the result cache earns
	Rules       RulesConfig
	// ReplicaLabels name the replicas of a pair, besides batch.ReplicaLabels. None has a comma.
	ReplicaLabels []string
	// ExperimentalFunctions allows info, limitk and the like. It is off by default, as in Prometheus, since a later release
	// may change their meaning. Turn it on for dashboards or rules that use them. See journal/ways-out.md.
	ExperimentalFunctions bool
}

// Run serves until ctx ends or the cluster turns the gateway away.
func Run(ctx context.Context, cfg Config) error {
	p, err := process.Open(cluster.Gateway, cfg.Config)
	if err != nil {
		return err
	}
	defer p.Close()
	// The notice covers two failed checks 2 s apart. All of it fits in the 30 s that Kubernetes allows.
	p.Farewell = process.Farewell{Notice: 5 * time.Second, Finish: sched.MaxTimeout + 10*time.Second}
	p.Self.ReplicaLabelsFlag = strings.Join(cfg.ReplicaLabels, ",")
	agent, err := p.Join(cfg.Controllers)
	if err != nil {
		return err
	}
	shards := gather.New(gather.Config{Source: agent, Pool: p.Pool})
	present := newClock(p.Self.Address, agent, p.Pool)
	limits := newQuotas(p, agent, shards, present)
	reads, readers := loadReads(p), usage.NewReaders()
	backlog := sched.NewBacklog(sched.Process().Count())
	writer := route.New(route.Config{
		Source: agent, Pool: p.Pool, Memory: cfg.Memory / 8, Budget: cfg.Budget, AckedFile: filepath.Join(p.Dir, "acked"), ScratchDir: p.Dir, ReplicaLabels: cfg.ReplicaLabels,
		Self: p.Self.ID, AgreedNow: present.Now, Tenants: tenant.Of, Quotas: limits, Drops: limits, Backlog: backlog,
		DeletionsDir: filepath.Join(p.Dir, "deletions"), Logger: p.Logger, Registerer: p.Registry,
	})
	limits.writer = writer
	now := func() time.Time {
		t, _ := present.Present(time.Now, writer.SendersNow) // Queries also call checkNow.
		return t
	}
	checkNow := func() error {
		_, err := present.Present(time.Now, writer.SendersNow)
		return err
	}
	p.Defer(writer.Close)
	writer.Register(p.Server)

	table := demand.New(demand.Config{Plan: agent.Plan, Skew: agent.Skew, Level: ruleCluster{agent: agent}.Level, Memory: cfg.Memory / 16})
	version, revision := process.Build()
	reach := &health{process: p, agent: agent}
	doubted := &doubts{currentMap: agent.Map, hasLeader: agent.Connected, silentAmong: reach.silentAmong}
	syntax := parser.Options{EnableExperimentalFunctions: cfg.ExperimentalFunctions}
	reader := engine.New(engine.Config{
		Source: agent, Pool: p.Pool, Demand: table, Skew: agent.Skew, Memory: cfg.Memory / 2, Budget: cfg.Budget, NoCache: cfg.NoCache, Logger: p.Logger, Registerer: p.Registry,
		Tenants: tenant.Of, Floor: limits.floor, AwaitFloors: limits.awaitFloors, NoteRead: reads.Note, NoteDashboard: readers.Note, OnSmallRead: backlog.NoteRead, Syntax: syntax,
		InDoubt: doubted.current, Exchange: exchange.Config{Self: p.Self.ID, Build: fmt.Sprint(version, " ", revision, " ", level.Newest, " ", syntax)},
	})
	reader.Register(p.Server)
	reach.engine = reader
	blocking := blockingEngine{reader, limits}
	listed := running.NewTable(string(p.Self.ID), time.Now)
	writeLimit := newWriteLimit(p.Registry)
	listed.Ended = func(tenants tenant.Scope, dashboard string, took time.Duration) {
		limits.meter.Asked(tenants, dashboard, took)
		writeLimit.Meet(tenants)
	}
	ctx, stop := context.WithCancel(ctx)
	known := established{p, agent.Map, reader.Admission()}
	known.open()
	inService := reach.newReadiness(ctx, writer, known)
	var leases loadLeases // set before the handler serves
	confirm := func(ctx context.Context, holder string) error { return leases.confirm(ctx, holder) }
	handler := p.API(api.Config{
		Now: now, CheckNow: checkNow, Running: listed, Writer: writer, MayWrite: limits.mayWrite, ConfirmLease: confirm, Engine: blocking, Ready: inService.ready,
		Retention: limits.retentionOf, Syntax: syntax, WriteLimit: writeLimit,
	})
	moves := func() ([]*cluster.Grid, []controlapi.MetricMove) {
		return unpublishedGrids(agent.Map(), writer, reader, shards), nil
	}
	defer reportDemand(p, agent, table, member.Hooks{Notices: handler.Notices, SendersLag: writer.SendersLag, ReadWaits: backlog.TakeWaits, Moves: moves})()
	var measuring sync.WaitGroup
	defer measuring.Wait()
	defer stop()
	measuring.Go(func() { present.Run(ctx) })
	measuring.Go(func() { table.Run(ctx, reader.Measure) })
	measuring.Go(func() { doubted.run(ctx) })
	measuring.Go(func() { probeCores(ctx, writeLimit, agent.Map, p.Pool) })
	measuring.Go(func() { limits.keepHearing(ctx) })
	measuring.Go(func() { known.keepSaving(ctx) })
	measuring.Go(func() { keepReads(ctx, p, reads) })

	operator := admin{agent, reader, &surveyor{process: p, agent: agent}, reach, now}
	operator.mount(handler, writer)
	p.Registry.MustRegister(downMembers{p.Self.ID, agent.Map})
	mountBucket(handler, bucket.Cluster{Control: agent, Pool: p.Pool})
	queries{operator, p, listed}.mount(handler)
	(&cardinalityReader{reader: shards, now: now}).mount(handler)
	export.Mount(handler, export.Config{Map: agent.Map, Reader: shards, Memory: cfg.Memory / 8, Budget: cfg.Budget, Now: now, Quotas: limits.inForce, ReplicaLabels: cfg.ReplicaLabels})
	ruled := ruleCluster{p, agent, writer, blocking, shards, listed, inService, present}
	rules, stopRules := runRules(cfg.Rules, cfg.Memory, limits.floor, ruled, handler)
	defer stopRules()
	limits.mirror.Store(rules.Mirror())
	accounts := &tenants{quotas: limits, reads: reads, readers: readers, rulesOf: rules.Groups}
	accounts.mount(handler, reader, now)
	leases = loadLeases{rules.Mirror(), present.Now}
	leases.mount(handler)
	logs := ruleRepairs{ruleCluster: ruled, floorOf: func(string) int64 { return ruled.floor() }}
	importLedgers{rules.Mirror(), agent.Map, present.Now, logs.Look}.mount(handler)
	measuring.Go(func() { limits.keepKnown(ctx) })
	measuring.Go(func() { limits.keepFresh(ctx) })
	measuring.Go(func() { limits.keepWatching(ctx) })
	measuring.Go(func() { limits.stalls.run(ctx) })
	measuring.Go(func() { limits.keepSaving(ctx) })
	measuring.Go(func() { limits.keepProbing(ctx) })
	page := web.Handler(func() string { return agent.Map().Tenant() })
	handler.MountForTenant("GET /{$}", api.Read, page)
	handler.MountForTenant("GET /assets/", api.Read, page)
	registerPlanMetrics(p.Registry, agent.Plan)
	return p.Serve(ctx, handler, agent)
}
