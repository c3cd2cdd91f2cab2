package run

import (
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/check"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/report"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/world"
)

// narrowShare is the share of all senders that a probe may hold back while the run is being timed.
const narrowShare = 0.05

func (s *Session) remember(r traffic.Request) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.recent[s.sent%len(s.recent)] = r.Query
	s.sent++
	if s.estate != nil {
		s.latest[formOf(r)] = r
	}
}

// probe makes a sixth of the checks, evenly spread until timed ends, with queries on few sources. An estate needs
// none, since few of its narrow queries meet a sample in flight.
func (s *Session) probe(ctx, timed context.Context, start time.Time) {
	if s.estate != nil {
		return
	}
	probes := s.cfg.Checks / 6 / max(1, s.cfg.Part.Of)
	rng := rand.New(rand.NewPCG(s.World.Seed, 5))
	for i := range probes {
		if !client.SleepUntil(timed, start.Add((s.cfg.Warmup+s.cfg.Duration)/time.Duration(probes+1)*time.Duration(i+1))) {
			return
		}
		if q, sources, ok := s.choose(rng, true); ok {
			s.Feed.Hold(timed, sources, func() { s.askAgain(ctx, traffic.Request{Query: q}, time.Now().UnixMilli()) })
		}
	}
}

// probeWide makes more checks after the timed part, when holding back every sender disturbs nothing. A part cannot hold
// back the others, so it asks about a time up to which all have written.
func (s *Session) probeWide(ctx context.Context) {
	const perHold = 8
	probes, limit := s.closingProbes()
	deadline := time.Now().Add(limit)
	askAll := func(batch []traffic.Request, end func(client.Query) int64) {
		for _, r := range batch {
			if time.Now().Before(deadline) {
				s.askAgain(ctx, r, end(r.Query))
			}
		}
	}
	if s.cfg.Part.Of > 1 {
		askAll(probes, func(q client.Query) int64 { return s.Feed.Acked().Oldest() - estate.MaxDelay - q.Step })
		return
	}
	for batch := range slices.Chunk(probes, perHold) {
		if time.Now().After(deadline) {
			return
		}
		s.Feed.HoldAll(ctx, func() { askAll(batch, func(client.Query) int64 { return time.Now().UnixMilli() }) })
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

// askAgain asks for a checked answer whose last step reads the samples up to a time.
func (s *Session) askAgain(ctx context.Context, r traffic.Request, end int64) {
	r.Query = endingAt(r.Query, end)
	if _, err := s.ask(ctx, r, true); err != nil {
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
			verdict, err := s.Checker.Check(ctx, record.Record)
			if err == nil {
				s.recordVerdict(record, verdict)
			}
			return err
		})
	}
	return group.Wait()
}

func (s *Session) recordVerdict(record record, v check.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	c := &s.report.Check
	c.Points = c.Points + v.Points
	c.Steps = c.Steps + v.Steps
	c.Unsettled = c.Unsettled + v.Unsettled
	if v.TooLarge {
		c.TooLarge++
	}
	if v.Steps == 0 && v.Mismatch == "" {
		return
	}
	c.Answers++
	if s.estate != nil {
		c.Forms[formOf(record.request)]++
	}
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
