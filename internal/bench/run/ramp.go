package run

import (
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"runtime"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/usage"
)

const (
	// maxWaiting bounds a step's connections. A query that falls due while so many wait counts as failed.
	maxWaiting = 12_000
	// maxWriteLag is how overdue a write may be at the end of a step that holds.
	maxWriteLag = 10 * time.Second
)

var errTooManyWaiting = errors.New("too many queries are waiting")

// Ramp describes a search for the highest rate of queries: so many steps, each of which settles and is then timed.
type Ramp struct {
	Steps         int
	Settle, Timed time.Duration
}

// ramp carries on the schedule of the timed part at other rates.
func (s *Session) ramp(ctx context.Context) {
	if s.cfg.Ramp.Steps <= 0 {
		return
	}
	steps := report.Ramp{s.timedStep()}
	rng := rand.New(rand.NewPCG(s.cfg.World.Seed, 7))
	for range s.cfg.Ramp.Steps {
		if ctx.Err() != nil {
			return
		}
		step := s.step(ctx, steps.Next(), rng)
		s.logf("%.0f queries a minute: p50 %s ms, p99 %s ms, %d refused, %.1f cores: %s",
			step.PerMinute, step.Waits.Percentile(0.5), step.Waits.Percentile(0.99), step.Refused, step.Cores, step.Verdict())
		steps = append(steps, step)
	}
	s.report.Ramp = steps
}

// timedStep returns the timed part as a step.
func (s *Session) timedStep() report.Step {
	s.mu.Lock()
	defer s.mu.Unlock()
	step := report.Step{PerMinute: s.cfg.PerMinute, WritesBehind: s.writesCounted}
	for _, l := range s.report.Shapes {
		step.Waits.Merge(l)
	}
	step.SendDelay.Merge(s.report.Class(report.SendDelay))
	complete(&step, s.report)
	return step
}

// complete fills in what follows from the length of a step's timed stretch and from its processes.
func complete(step *report.Step, timed *report.Report) {
	own, _, _ := timed.Usage(report.SelfRole)
	step.Cores, _, _ = timed.Usage("")
	step.OwnLoad, step.Sent = own/float64(runtime.GOMAXPROCS(0)), 60*float64(step.Waits.Count)/timed.Setup.Seconds()
}

// step tries one rate. It sends for a second after the timed stretch, and then gives up on what is still waiting, so
// that an overload does not reach into the next step.
func (s *Session) step(ctx context.Context, perMinute float64, rng *rand.Rand) report.Step {
	roles := s.Processes(ctx)
	start := time.Now()
	e := s.schedule.Next()
	for e.At.Before(start) { // These fell due while nothing was being sent.
		e = s.schedule.Next()
	}
	s.schedule.SetRate(e.At, perMinute)
	t := &trial{Session: s, capacity: semaphore.NewWeighted(maxWaiting), step: report.Step{PerMinute: perMinute}}
	t.from = e.At.Add(s.cfg.Ramp.Settle)
	t.to = t.from.Add(s.cfg.Ramp.Timed)
	ctx, cancel := context.WithDeadline(ctx, t.to.Add(report.LimitMillis*time.Millisecond))
	defer cancel()

	timed := report.Report{Setup: report.Setup{From: t.from.UnixMilli(), To: t.to.UnixMilli()}}
	var running sync.WaitGroup
	running.Go(func() {
		watching, stop := context.WithDeadline(ctx, t.to)
		defer stop()
		client.SleepUntil(watching, t.from)
		timed.Processes = usage.Watch(watching, func() usage.Roles { return roles })
	})
	chance := float64(s.cfg.Checks) / 10 / (perMinute * (s.cfg.Ramp.Settle + s.cfg.Ramp.Timed).Minutes())
	// What is due in the timed stretch counts, even if the benchmark is too late to send it.
	for ; client.SleepUntil(ctx, e.At) || e.At.Before(t.to); e = s.schedule.Next() {
		for _, r := range e.Requests {
			at, checked := e.At, r.Class != traffic.Lookup && rng.Float64() < chance
			running.Go(func() { t.send(ctx, at, r, checked) })
		}
	}
	running.Wait()
	t.step.WritesBehind = s.Feed.Overdue(time.Now().Add(-maxWriteLag).UnixMilli()) > 0
	complete(&t.step, &timed)
	return t.step
}

// A trial is a step in progress.
type trial struct {
	*Session
	from, to time.Time
	capacity *semaphore.Weighted
	step     report.Step // guarded by the session's lock
}

func (t *trial) send(ctx context.Context, at time.Time, r traffic.Request, checked bool) {
	delay, answer, err := time.Since(at), client.Answer{}, errTooManyWaiting
	if t.capacity.TryAcquire(1) {
		answer, err = t.ask(ctx, r, checked)
		t.capacity.Release(1)
	}
	wait := time.Since(at)
	if at.Before(t.from) || !at.Before(t.to) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.step.Waits.Add(wait, answer.Path, err != nil)
	t.step.SendDelay.Add(delay, "", false)
	if status, ok := errors.AsType[*client.StatusError](err); ok && status.Code == http.StatusServiceUnavailable {
		t.step.Refused++
	}
	if err != nil {
		t.report.AddError("ramp: "+err.Error(), 1)
	}
}
