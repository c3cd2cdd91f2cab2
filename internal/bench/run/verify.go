package run

import (
	"context"
	"math/rand/v2"
	"runtime"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/check"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/world"
)

// narrowShare is the share of all senders that a probe may hold back while the run is being timed.
const narrowShare = 0.05

func (s *Session) remember(q client.Query) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent[s.sent%len(s.recent)] = q
	s.sent++
}

// probe makes a sixth of the checks, evenly spread until timed ends, with queries on few sources.
func (s *Session) probe(ctx, timed context.Context, start time.Time) {
	probes := s.cfg.Checks / 6 / max(1, s.cfg.Part.Of)
	rng := rand.New(rand.NewPCG(s.World.Seed, 5))
	for i := range probes {
		if !client.SleepUntil(timed, start.Add((s.cfg.Warmup+s.cfg.Duration)/time.Duration(probes+1)*time.Duration(i+1))) {
			return
		}
		if q, sources, ok := s.choose(rng, true); ok {
			s.Feed.Hold(timed, sources, func() { s.askAtEdge(ctx, q) })
		}
	}
}

// probeWide makes another sixth of the checks after the timed part, when holding back every sender disturbs nothing.
func (s *Session) probeWide(ctx context.Context) {
	const perHold = 8
	rng := rand.New(rand.NewPCG(s.World.Seed, 6))
	deadline := time.Now().Add(20 * time.Second)
	for left := s.cfg.Checks / 6; left > 0 && s.cfg.Part.Of <= 1 && time.Now().Before(deadline); left -= perHold {
		s.Feed.Hold(ctx, s.World.Sources, func() {
			for range min(left, perHold) {
				if q, _, ok := s.choose(rng, false); ok && time.Now().Before(deadline) {
					s.askAtEdge(ctx, q)
				}
			}
		})
		client.SleepUntil(ctx, time.Now().Add(300*time.Millisecond))
	}
}

// choose picks a recent query. A narrow one has few sources, all of them this part's.
func (s *Session) choose(rng *rand.Rand, narrow bool) (client.Query, []*world.Source, bool) {
	for range 20 {
		s.mu.Lock()
		q := s.recent[rng.IntN(max(1, min(s.sent, len(s.recent))))]
		s.mu.Unlock()
		if q.Expr == "" || !narrow {
			return q, nil, q.Expr != ""
		}
		sources, err := s.Checker.Sources(q)
		if share, own := s.Feed.Share(sources); err == nil && own && len(sources) > 0 && (len(sources) <= 2 || share <= narrowShare) {
			return q, sources, true
		}
	}
	return client.Query{}, nil, false
}

// askAtEdge asks q again so that its last step reads the newest sample: an instant now, or a range up to the next step.
func (s *Session) askAtEdge(ctx context.Context, q client.Query) {
	end := time.Now().UnixMilli()
	if q.Step > 0 {
		end += q.Step - end%q.Step
	}
	q.Start = q.Start + end - q.End
	q.End = end
	if _, err := s.ask(ctx, q, true); err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.report.AddError("probe: "+err.Error(), 1)
	}
}

// verify compares the kept answers with the oracle.
func (s *Session) verify(ctx context.Context) error {
	s.logf("checking %d answers", len(s.records))
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(min(8, runtime.GOMAXPROCS(0))) // a wide query takes the engine a gigabyte or more
	for _, record := range s.records {
		group.Go(func() error {
			verdict, err := s.Checker.Check(ctx, record)
			if err == nil {
				s.recordVerdict(record, verdict)
			}
			return err
		})
	}
	return group.Wait()
}

func (s *Session) recordVerdict(record check.Record, v check.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.report.Check
	c.Points = c.Points + v.Points
	c.Steps = c.Steps + v.Steps
	c.Unsettled = c.Unsettled + v.Unsettled
	if v.Steps == 0 && v.Mismatch == "" {
		return
	}
	c.Answers++
	if record.Answer.Path != "" {
		c.Paths[record.Answer.Path]++
	}
	if v.Edge {
		c.Edge++
	}
	if v.Points == 0 {
		c.Empty++
	}
	if v.Mismatch != "" {
		c.Wrong++
		c.AddMismatch(report.Mismatch{Query: record.Query, Path: record.Answer.Path, Difference: v.Mismatch})
	}
}
