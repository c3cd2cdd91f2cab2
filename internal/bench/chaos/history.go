package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

// These faults come of long history and large plans. The first two need Harborline, with a past, to be any trouble.

const (
	longMetric = "http_requests_total"
	longRange  = 15 * 24 * time.Hour
	longStep   = 30 * time.Minute

	adaptsWithin = time.Minute // promise 5

	largeVersion, leavesPerQuery = 5000, 100
)

func longQuery(hours int64) client.Query {
	end := time.Now().Truncate(longStep)
	return client.Query{
		Expr:  fmt.Sprintf("sum by (job) (rate(%s[%dh]))", longMetric, hours),
		Start: end.Add(longStep - longRange).UnixMilli(), End: end.UnixMilli(), Step: longStep.Milliseconds(),
	}
}

// longRead reads all of the history of Harborline's largest counter, or lists a few of its series.
func longRead(ctx context.Context, c *client.Client, i int64) (err error) {
	if i%2 == 0 {
		_, err = c.Get(ctx, "/api/v1/series?limit=100&match[]="+longMetric)
		return err
	}
	q := longQuery(1)
	q.Exact = true
	_, err = c.Query(ctx, q, false)
	return err
}

// steer pins or unpins the summaries of some queries, which take the times of q.
func (s *scene) steer(ctx context.Context, op string, q client.Query, exprs ...string) error {
	seconds := func(ms int64) []string { return []string{strconv.FormatInt(ms/1000, 10)} }
	form := url.Values{"query": exprs, "start": seconds(q.Start), "end": seconds(q.End), "step": seconds(q.Step)}
	return await(ctx, func(ctx context.Context) error {
		return s.all(gateway)[0].client.Post(ctx, "/api/v1/admin/plan/"+op, form, new(struct{}))
	})
}

// longSummaries kills every node while it has two summaries of 15 days. The ledger's short ones must not wait for those.
func (s *scene) longSummaries(ctx context.Context) error {
	q := longQuery(1)
	other := longQuery(2).Expr
	if err := errors.Join(s.steer(ctx, "pin", q, q.Expr, other), s.hold(ctx)); err != nil {
		return err
	}
	s.episode.Victims = nil
	stop(syscall.SIGKILL, s.all(node)...)
	if err := errors.Join(s.startStopped(), await(ctx, s.ready)); err != nil {
		return err
	}
	ready := time.Now()
	err := await(ctx, func(ctx context.Context) error {
		for p := range panel(firstPanels) {
			if a, err := s.all(gateway)[0].client.Query(ctx, p.query(time.Now().UnixMilli()), false); err != nil || a.Path != "summary" {
				return errors.Join(fmt.Errorf("no summary answers panel %d", p), err)
			}
		}
		return nil
	})
	took := time.Since(ready).Round(100 * time.Millisecond)
	s.episode.Note = fmt.Sprint("short summaries served after ", took)
	if err == nil && took > adaptsWithin {
		err = errors.New(s.episode.Note)
	}
	return errors.Join(err, s.steer(ctx, "unpin", q, q.Expr, other))
}

// largePlan publishes a version that adds thousands of summaries, and one that unpins them. Neither may cause an election.
func (s *scene) largePlan(ctx context.Context) error {
	const term = "tidemark_controller_raft_term"
	before, err := s.victim.metric(ctx, term)
	if err != nil {
		return err
	}
	var leaves, exprs []string
	for i, run := 0, s.rng.Uint32(); i < largeVersion; i++ {
		leaves = append(leaves, fmt.Sprintf(`sum by (route) (rate(unwritten_%d_total{run="%d"}[1m]))`, i, run))
	}
	for some := range slices.Chunk(leaves, leavesPerQuery) {
		exprs = append(exprs, strings.Join(some, " or "))
	}
	q := panel(0).query(time.Now().UnixMilli())
	if err := errors.Join(s.steer(ctx, "pin", q, exprs...), s.hold(ctx), s.steer(ctx, "unpin", q, exprs...), s.hold(ctx)); err != nil {
		return err
	}
	after, err := s.victim.metric(ctx, term)
	if err == nil && after != before {
		return fmt.Errorf("the controllers held %.0f elections", after-before)
	}
	return err
}
