package run

import (
	"context"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/check"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/world"
)

// Session is a run in progress. Its methods are safe for concurrent use.
type Session struct {
	// World is nil in a run of an estate.
	World   *world.World
	Client  *client.Client
	Feed    *feed.Feed
	Checker check.Checker

	workload
	cfg      Config
	schedule *traffic.Schedule // play's, and after it the ramp's

	mu      sync.Mutex
	report  *report.Report
	records []record
	// latest has a recent request of each form of an estate.
	latest map[string]traffic.Request
	// recent is a ring of the latest scheduled queries, which probes ask again. sent counts all that entered it.
	recent [1024]client.Query
	sent   int
	// writesCounted is set once the writes still missing from the timed part have been counted as failed.
	writesCounted bool
}

// record is an answer that waits for its check.
type record struct {
	check.Record
	request traffic.Request
}

// Outcome is how one query went.
type Outcome struct {
	traffic.Request
	// At is when the query was due, and Wait how long after that its answer had been read.
	At   time.Time
	Wait time.Duration
	// First is set for the queries of a viewer's first load.
	First bool
	// Timed is set if At lies in the timed part.
	Timed  bool
	Answer client.Answer
	Err    error
}

// Send sends a query that was due at a given time, and counts it under its class if that is in the timed part.
// If checked is set, the answer is kept, and compared after the run.
func (s *Session) Send(ctx context.Context, at time.Time, r traffic.Request, checked bool) Outcome {
	return s.send(ctx, Outcome{Request: r, At: at}, checked)
}

func (s *Session) send(ctx context.Context, o Outcome, checked bool) Outcome {
	delay := time.Since(o.At)
	o.Answer, o.Err = s.ask(ctx, o.Request, checked)
	o.Wait = time.Since(o.At)
	return s.count(o, delay)
}

// Fail counts a query that was due but could not be sent.
func (s *Session) Fail(at time.Time, r traffic.Request, err error) Outcome {
	return s.count(Outcome{Request: r, At: at, Err: err}, time.Since(at))
}

func (s *Session) count(o Outcome, delay time.Duration) Outcome {
	s.whileTimed(o.At, func(r *report.Report) {
		o.Timed = true
		classes, stages := []string{string(o.Class)}, report.StagesOf(o.Answer, o.Wait, delay)
		if o.Class == traffic.Panel || o.Class == traffic.InstantPanel {
			classes = append(classes, report.Panel, report.Panel+": "+o.Scope)
			load := "refresh"
			if o.First {
				load = "first load"
			}
			r.AddStages(o.Wait, stages, o.Answer.Timing.Node, o.Answer.Path+", "+o.Scope, o.Answer.Path+", "+string(o.Class)+", "+load, "form "+o.Form)
		}
		for _, class := range classes {
			r.Add(class, o.At, o.Wait, o.Answer.Path, o.Err != nil)
		}
		shape := o.Form + ", " + o.Scope
		r.Shape(formOf(o.Request)).Add(o.Wait, o.Answer.Path, o.Err != nil)
		r.Class(report.SendDelay).Add(delay, "", false)
		r.AddSlow(report.Slow{
			Millis: float64(o.Wait.Microseconds()) / 1000, Class: string(o.Class), Shape: shape,
			Path: o.Answer.Path, First: o.First, Query: o.Query, Node: o.Answer.Timing.Node, Stages: stages,
		})
		if o.Err != nil {
			r.AddError(o.Err.Error(), 1)
		}
	})
	return o
}

func (s *Session) ask(ctx context.Context, r traffic.Request, checked bool) (client.Answer, error) {
	if !checked {
		return s.Client.Query(ctx, r.Query, false)
	}
	asked, err := check.Ask(ctx, s.Client, s.Feed, r.Query)
	if err == nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.records = append(s.records, record{asked, r})
	}
	return asked.Answer, err
}

func (s *Session) setTimed(from, to time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report.Setup.From, s.report.Setup.To = from.UnixMilli(), to.UnixMilli()
}

func (s *Session) rollOut(at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.report.Setup.Rollout = at.UnixMilli()
	s.estate.RollOut(at)
}

// whileTimed lets record change the report if at lies in the timed part.
func (s *Session) whileTimed(at time.Time, record func(*report.Report)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if t := at.UnixMilli(); s.report.Setup.From <= t && t < s.report.Setup.To {
		record(s.report)
	}
}

func (s *Session) recordAck(ack feed.Ack) {
	if ack.CatchingUp {
		s.recordCatchingUp(ack)
		return
	}
	s.whileTimed(ack.Due, func(r *report.Report) {
		if s.writesCounted {
			return
		}
		// A retried write has not failed, but its wait includes the retries.
		r.Add(report.WriteAck, ack.Due, ack.Wait, "", false)
		r.Class(report.WriteSent).Add(ack.Took, "", false)
		r.Writes.Timed += int64(ack.Samples)
		r.Writes.LagMillis = max(r.Writes.LagMillis, ack.Wait.Milliseconds())
		if ack.Failure != nil {
			r.AddError("write, later accepted: "+ack.Failure.Error(), 1)
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	if from := s.report.Setup.From; from != 0 && time.Now().Add(s.cfg.Warmup).UnixMilli() >= from {
		s.report.Writes.WorstMillis = max(s.report.Writes.WorstMillis, ack.Wait.Milliseconds())
	}
}

// recordCatchingUp keeps a stall, which is the benchmark's doing, out of the waits and the lag.
func (s *Session) recordCatchingUp(ack feed.Ack) {
	s.mu.Lock()
	defer s.mu.Unlock()
	r := s.report
	r.Class(report.WriteCatchingUp).Add(ack.Took, "", false)
	r.Writes.CatchUpMillis = max(r.Writes.CatchUpMillis, time.Now().UnixMilli()-r.Setup.From)
	if due := ack.Due.UnixMilli(); r.Setup.From <= due && due < r.Setup.To {
		r.Writes.Timed += int64(ack.Samples)
	}
	if ack.Failure != nil {
		r.AddError("write, later accepted: "+ack.Failure.Error(), 1)
	}
}

// awaitWrites waits for the writes of the timed part. Those that a receiver still owes after that count as failed, or
// its worst waits would go unseen.
func (s *Session) awaitWrites(ctx context.Context) {
	to := s.report.Setup.To
	ctx, cancel := context.WithTimeout(ctx, client.Timeout)
	defer cancel()
	for s.Feed.Overdue(to) > 0 && client.SleepUntil(ctx, time.Now().Add(200*time.Millisecond)) {
	}
	missing := s.Feed.Overdue(to)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.writesCounted = missing > 0
	for range missing {
		s.report.Class(report.WriteAck).Add(0, "", true)
		s.report.Writes.WorstMillis = max(s.report.Writes.WorstMillis, client.Timeout.Milliseconds())
		s.report.Writes.LagMillis = max(s.report.Writes.LagMillis, client.Timeout.Milliseconds())
	}
}

// play sends this part's share of the schedule until timed ends, and waits for the answers.
func (s *Session) play(ctx, timed context.Context, start time.Time) {
	s.schedule = traffic.New(traffic.Config{
		World: s.World, Estate: s.estate, Seed: s.cfg.World.Seed + s.cfg.TrafficSeed, Start: start, PerMinute: s.cfg.PerMinute, NoAlerts: s.cfg.Rules > 0,
	})
	isChecked := s.sampler()
	var sending sync.WaitGroup
	defer sending.Wait()
	for i := 0; ; i++ {
		e := s.schedule.Next()
		if !s.cfg.Part.Owns(i) {
			continue
		}
		checked := make([]bool, len(e.Requests))
		for j, r := range e.Requests {
			checked[j] = isChecked(e.At, r)
		}
		if !client.SleepUntil(timed, e.At) {
			return
		}
		sending.Go(func() { s.sendEvent(ctx, e, checked) })
	}
}

// sendEvent sends all the requests at once, as a browser does with the panels of a dashboard.
func (s *Session) sendEvent(ctx context.Context, e traffic.Event, checked []bool) {
	outcomes := make([]Outcome, len(e.Requests))
	var sending sync.WaitGroup
	for i, r := range e.Requests {
		sending.Go(func() { outcomes[i] = s.send(ctx, Outcome{Request: r, At: e.At, First: e.First}, checked[i]) })
	}
	sending.Wait()
	var slowest time.Duration
	failed := false
	for _, o := range outcomes {
		slowest, failed = max(slowest, o.Wait), failed || o.Err != nil
		if o.Class != traffic.Lookup {
			s.remember(o.Request)
		}
		if s.cfg.OnOutcome != nil {
			s.cfg.OnOutcome(o)
		}
	}
	s.whileTimed(e.At, func(r *report.Report) {
		if e.Dashboard {
			r.Class(report.Dashboard).Add(slowest, "", failed)
		}
		if e.First {
			r.Class(report.FirstLoad).Add(slowest, "", failed)
		}
	})
}
