// Package chaos runs a Tidemark cluster of real processes through a seeded schedule of faults, under load, and checks
// what its clients saw against each promise.
//
// It starts every process itself, on loopback and behind proxies of its own, and harms no other. Faults come one at a
// time or in bursts, and the cluster must become whole after each with no operator. The seed fixes the faults, their victims
// and the load, but not the timing of real processes.
package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/bench/mixed"
	"harborline.example/tidemark/internal/bench/run"
	"harborline.example/tidemark/internal/bench/traffic"
)

// Config describes a run. The cluster has three controllers and two gateways.
type Config struct {
	Program string // tidemark
	// Dir must be empty. It gets each member's data and log, and the record if there is a finding.
	Dir  string
	Seed uint64
	// Faults are injected in this order. If there are none, Count are dealt by the seed.
	Faults []string
	Count  int
	// Overlap makes each of those Count a burst of overlapping faults.
	Overlap bool
	// Mixed adds the load of package mixed to the ledger.
	Mixed bool
	// Bucket and LocalRetention are the cluster's, if set. The run then ends with a restore into a new cluster.
	Bucket         string
	LocalRetention time.Duration
	// Widen has metrics move during every fault.
	Widen bool
	// Calm is measured before the first fault, Hold is how long a fault lasts, and Gap follows each recovery.
	Calm, Hold, Gap time.Duration

	Nodes, Shards                 int
	Memory                        int64 // of each member
	RebuildAfter, CheckpointEvery time.Duration
	// Soak, if set, makes the run a soak of that length, whose faults are its own. Retention is then the cluster's.
	Soak, Retention time.Duration

	// Harborline runs beside the ledger, if its scale is above 0.
	Harborline run.Config
	Progress   io.Writer
}

type conductor struct {
	*fleet
	record *record
	result *Result
	rng    *rand.Rand
	faults []fault
	mixed  *mixed.Load // nil unless it is asked for
}

// Run conducts a run. An error means that it could not; what the cluster did wrong is in the result.
func Run(ctx context.Context, cfg Config) (*Result, error) {
	c, err := newConductor(cfg)
	if err != nil {
		return nil, err
	}
	return c.run(ctx)
}

func (c *conductor) run(ctx context.Context) (*Result, error) {
	cfg := c.cfg
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer func() { stop(syscall.SIGKILL, c.all()...) }()
	if cfg.Mixed {
		var err error
		if c.mixed, err = mixed.New(ctx, cfg.Retention); err != nil {
			return nil, err
		}
		c.alertmanager = c.mixed.AlertmanagerURL()
	}
	if err := c.found(ctx); err != nil {
		return nil, err
	}
	if err := errors.Join(c.underLoad(ctx), ctx.Err()); err != nil {
		return nil, err
	}
	if err := c.auditReplicas(ctx); err != nil {
		c.find(durable, "the samples cannot be read back: %v", err)
	}
	if cfg.Bucket != "" {
		if err := c.auditBucket(ctx); err != nil {
			c.find(durable, "the samples cannot be read back from the bucket: %v", err)
		}
	}
	stop(syscall.SIGKILL, c.all()...)
	return c.result, c.conclude(ctx)
}

func newConductor(cfg Config) (c *conductor, err error) {
	if entries, err := os.ReadDir(cfg.Dir); err != nil || len(entries) > 0 {
		return nil, errors.Join(fmt.Errorf("%s must be an empty folder", cfg.Dir), err)
	}
	if cfg.Nodes < zones {
		return nil, fmt.Errorf("surviving a fault takes %d nodes", zones)
	}
	if cfg.LocalRetention > 0 && cfg.Bucket == "" {
		return nil, errors.New("a local retention needs a bucket")
	}
	c = &conductor{
		fleet:  &fleet{cfg: cfg, made: map[string]int{}},
		record: &record{Versions: map[string][]uint64{}, Since: map[uint64]uint64{}, Exprs: map[uint64][]string{}, Retention: cfg.Retention},
		result: &Result{Seed: cfg.Seed, Calm: &Episode{Fault: "none"}, Answers: map[string]int{}, Findings: findings{}},
		rng:    rand.New(rand.NewPCG(cfg.Seed, 1)),
	}
	c.crashed = func(m *member, err error) {
		c.find(healing, "%s ended by itself at %s: %v", m.id, clock(time.Now()), err)
	}
	switch {
	case cfg.Overlap && (cfg.Soak > 0 || len(cfg.Faults) > 0):
		err = errors.New("overlapping faults are dealt by the seed, so they go with neither named ones nor a soak")
	case cfg.Overlap:
		c.faults = slices.Repeat([]fault{overlapFault()}, max(cfg.Count, 0))
	case cfg.Soak > 0:
		c.faults, err = soakSchedule(c.rng, cfg)
	default:
		c.faults, err = schedule(c.rng, cfg.Faults, cfg.Count)
	}
	return c, err
}

func (c *conductor) find(broken, format string, args ...any) {
	c.record.add(func() { findings(c.result.Findings).add(broken, format, args...) })
	c.logf(broken+": "+format, args...)
}

func (c *conductor) logf(format string, args ...any) {
	fmt.Fprintf(c.cfg.Progress, clock(time.Now())+" "+format+"\n", args...)
}

// underLoad plays the schedule, inside a run of Harborline if there is to be one.
func (c *conductor) underLoad(ctx context.Context) (err error) {
	h := c.cfg.Harborline
	if h.World.Scale == 0 {
		return c.play(ctx)
	}
	for _, g := range c.all(gateway) {
		h.Target.QueryURLs = append(h.Target.QueryURLs, g.url())
	}
	h.Duration = c.cfg.Calm + timeout + time.Duration(len(c.faults))*(c.cfg.Hold+c.cfg.Gap+time.Minute)
	h.Retention = c.cfg.Retention
	h.Beside = func(context.Context, *run.Session) error { return c.play(ctx) }
	h.OnOutcome = func(o run.Outcome) {
		seen := outcome{Due: time.Now().Add(-time.Since(o.At)), Expr: o.Query.Expr, Path: o.Answer.Path, Grid: gridOf(o.Query)}
		seen.Answered = seen.Due.Add(o.Wait)
		if o.Err != nil {
			seen.Err = o.Err.Error()
		}
		if o.Err != nil || o.Class == traffic.Panel || o.Class == traffic.InstantPanel {
			c.record.add(func() { c.record.Panels = append(c.record.Panels, seen) })
		}
	}
	if c.result.Harborline, err = run.Run(ctx, h); err != nil {
		return err
	}
	for _, m := range c.result.Harborline.Check.Mismatches {
		c.find(sameAnswer, "%s (%s): %s", m.Query.Expr, m.Path, m.Difference)
	}
	return nil
}

// play runs the ledger, and injects the faults once summaries answer it. It stops at one from which the cluster does not recover.
func (c *conductor) play(ctx context.Context) error {
	var clients sync.WaitGroup
	defer clients.Wait()
	load, cancel := context.WithCancel(ctx)
	defer cancel()
	gateways := c.all(gateway)
	c.record.Origin = time.Now().UnixMilli()
	for w := range writers {
		clients.Go(func() { c.record.write(load, gateways, w) })
	}
	clients.Go(func() { c.record.ask(load, gateways, rand.New(rand.NewPCG(c.cfg.Seed, 2))) })
	clients.Go(func() { c.record.watch(load, c.fleet) })
	if c.cfg.Bucket != "" {
		clients.Go(func() { c.keepSaving(load) })
	}
	if c.mixed != nil {
		defer c.mixed.Stop()
		if err := c.mixed.Start(ctx, mixedGateways(gateways), c.cfg.Seed); err != nil {
			return err
		}
	}
	if err := await(ctx, c.summarized); err != nil {
		return err
	}
	calm := c.result.Calm
	calm.Began, calm.Cores = time.Now(), c.rest(ctx, c.cfg.Calm)
	calm.Ended = time.Now()
	calm.Ready, calm.Whole = calm.Ended, calm.Ended
	if c.cfg.Soak > 0 {
		clients.Go(func() { c.result.Trend = c.follow(load) })
	}
	for _, f := range c.faults {
		if c.cfg.Soak > 0 && time.Since(calm.Ended) >= c.cfg.Soak {
			break
		}
		if c.cfg.Widen {
			f = inWidening(f)
		}
		if err := c.endure(ctx, f); err != nil {
			c.find(healing, "%s: %v", f.name, err)
			break
		}
	}
	if c.mixed != nil {
		if err := await(ctx, c.mixed.RulesCaughtUp); err != nil {
			c.find(healing, "the rules have not caught up: %v", err)
		}
	}
	return nil
}

func (c *conductor) summarized(context.Context) error {
	served := map[panel]bool{}
	c.record.add(func() {
		for _, a := range c.record.Reads {
			if a.Path == "summary" && a.Panel < firstPanels {
				served[a.Panel] = true
			}
		}
	})
	if len(served) < firstPanels {
		return fmt.Errorf("summaries answer only %d of the first %d panels", len(served), firstPanels)
	}
	return nil
}

// endure injects one fault, and waits for the cluster to recover.
func (c *conductor) endure(ctx context.Context, f fault) error {
	before, err := c.status(ctx)
	var suspected float64
	if err == nil && f.harm == overload {
		suspected, err = c.suspicions(ctx)
	}
	if err != nil {
		return err
	}
	s := &scene{fleet: c.fleet, holdFor: c.cfg.Hold, rng: rand.New(rand.NewPCG(c.rng.Uint64(), 3))}
	candidates := slices.DeleteFunc(c.all(f.role), c.spared)
	if f.role == leader || f.role == follower {
		candidates = slices.DeleteFunc(c.all(controller), func(m *member) bool { return before.Leader != "" && (m.id == before.Leader) != (f.role == leader) })
	}
	candidates = slices.DeleteFunc(candidates, func(m *member) bool { return m.role == node && !before.holdsLedger(m.id) })
	if len(candidates) == 0 {
		return errors.New("no possible victim holds any of the checked samples, so the fault would show nothing")
	}
	s.victim = candidates[s.rng.IntN(len(candidates))]
	e := &Episode{Fault: f.name, Victims: []string{s.victim.id}, Began: time.Now(), harm: f.harm}
	e.stopsPlanner = f.role == leader || (f.harm != timeOnly && (f.harm != oneGateway || f.role != gateway))
	s.episode = e
	c.result.Episodes = append(c.result.Episodes, e)
	c.logf("%s %s", f.name, s.victim.id)

	metering, stopMetering := context.WithCancel(ctx)
	var meter sync.WaitGroup
	var largest string
	meter.Go(func() { e.PeakMemory, largest = c.meter(metering) })
	looks := []status{before}
	if f.harm == overload {
		meter.Go(func() { looks = append(looks, c.trail(metering)...) })
	}
	err = errors.Join(f.inject(s, ctx), c.startStopped())
	e.Ended = time.Now()
	if err == nil {
		err = await(ctx, c.ready)
	}
	e.Ready = time.Now()
	if err == nil {
		err = await(ctx, c.whole)
	}
	e.Whole = time.Now()
	if err == nil && s.whenWhole != nil {
		err = s.whenWhole(ctx)
	}
	stopMetering()
	meter.Wait()

	if e.PeakMemory > uint64(c.cfg.Memory)*3/2 {
		c.find(bounded, "%s: %s held %d MiB, over one and a half times its --memory", f.name, largest, e.PeakMemory>>20)
	}
	if f.harm == overload && err == nil {
		err = c.checkNoFailover(ctx, f, looks, suspected)
	}
	e.Cores = c.rest(ctx, c.cfg.Gap)
	return err
}

// checkNoFailover compares the cluster after a flood with how it was before and meanwhile.
func (c *conductor) checkNoFailover(ctx context.Context, f fault, looks []status, suspected float64) error {
	after, err := c.status(ctx)
	if err != nil {
		return err
	}
	if found := failovers(append(looks, after)...); len(found) > 0 {
		c.find(bounded, "%s: %d shards began a new epoch, although no member failed and they were not moved: %s", f.name, len(found), found[0])
	}
	now, err := c.suspicions(ctx)
	if err == nil && now != suspected {
		c.find(bounded, "%s: nodes proposed %.0f failovers, although no member failed", f.name, now-suspected)
	}
	return err
}

// conclude judges the record, and saves it if there is a finding.
func (c *conductor) conclude(ctx context.Context) error {
	r := c.result
	if c.mixed != nil {
		if err := c.judgeMixed(ctx); err != nil {
			return err
		}
	}
	c.record.judge(r.Episodes, r.Findings)
	r.Trend.conclude(c.record, r.Episodes, r.Findings)
	r.Calm.measure(c.record, 0)
	for _, e := range r.Episodes {
		e.measure(c.record, c.cfg.Gap)
	}
	for _, w := range c.record.Writes {
		if !w.Acked.IsZero() {
			r.Writes++
		}
	}
	for _, a := range c.record.Reads {
		if a.Err == "" {
			r.Answers[a.Path]++
		}
	}
	if len(c.record.Versions) == 0 {
		c.find(versioned, "no member reported a plan version")
	}
	if len(r.Findings) == 0 {
		return nil
	}
	data, err := json.Marshal(c.record)
	return errors.Join(err, os.WriteFile(filepath.Join(c.cfg.Dir, "record.json"), data, 0o600))
}
