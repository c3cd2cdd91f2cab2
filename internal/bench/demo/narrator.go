package demo

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/report"
)

const (
	tallyEvery = 5 // seconds
	// examples is how many summaries are listed for a plan version, and how many moved queries for a tally.
	examples = 3
	// remembered bounds the queries whose last exact wait is kept.
	remembered = 5000
)

type narrator struct {
	mu    sync.Mutex
	out   io.Writer
	began time.Time
	// Since the last tally:
	tally   report.Latency
	moved   int
	failure error
	// exact holds the last wait of each query that the exact path still answers.
	exact map[string]time.Duration
}

func newNarrator(out io.Writer) *narrator {
	return &narrator{out: out, began: time.Now(), exact: map[string]time.Duration{}}
}

func (n *narrator) say(format string, args ...any) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.sayLocked(format, args...)
}

func (n *narrator) sayLocked(format string, args ...any) {
	fmt.Fprintf(n.out, "%4.0fs  %s\n", time.Since(n.began).Seconds(), fmt.Sprintf(format, args...))
}

func (n *narrator) answered(expr string, wait time.Duration, path string, err error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.tally.Add(wait, path, err != nil)
	switch before, missed := n.exact[expr]; {
	case err != nil:
		n.failure = err
	case path == "exact":
		if len(n.exact) >= remembered {
			clear(n.exact)
		}
		n.exact[expr] = wait
	case path == "summary" && missed:
		delete(n.exact, expr)
		n.moved++
		if n.moved <= examples {
			n.sayLocked("  exact (%.1f ms) -> summary (%.1f ms): %s", before.Seconds()*1000, wait.Seconds()*1000, brief(expr))
		}
	}
}

// follow reports plan versions as they appear, and a tally of the answers every few seconds.
func (n *narrator) follow(ctx context.Context, c *client.Client) {
	plan, _ := c.Plan(ctx)
	if len(plan.Summaries) > 0 {
		n.say("plan %d came back from disk with %d summaries", plan.Version, len(plan.Summaries))
	}
	for second := 1; client.SleepUntil(ctx, time.Now().Add(time.Second)); second++ {
		if next, err := c.Plan(ctx); err == nil && next.Version > plan.Version {
			n.planChanged(plan, next)
			plan = next
		}
		if second%tallyEvery == 0 {
			n.sayTally()
		}
	}
}

func (n *narrator) planChanged(before, after client.Plan) {
	n.mu.Lock()
	defer n.mu.Unlock()
	added, removed := after.Changes(before)
	n.sayLocked("plan %d: %d summaries, %d added and %d removed", after.Version, len(after.Summaries), len(added), len(removed))
	for _, s := range added[:min(examples, len(added))] {
		n.sayLocked("  + %s", brief(s.Expr))
	}
	for _, s := range removed[:min(examples, len(removed))] {
		n.sayLocked("  - %s", brief(s.Expr))
	}
}

func (n *narrator) sayTally() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if t := &n.tally; t.Count > 0 {
		n.sayLocked("%3d panel queries: %3.0f%% summary, %3.0f%% mixed, %3.0f%% exact; median %s ms",
			t.Count, 100*t.Share("summary"), 100*t.Share("mixed"), 100*t.Share("exact"), t.Percentile(0.5))
	}
	if n.failure != nil {
		n.sayLocked("  %d failed, the last with %q", n.tally.Failed, n.failure)
	}
	n.tally = report.Latency{}
	n.moved = 0
	n.failure = nil
}

// brief cuts an expression to fit a line.
func brief(expr string) string {
	const width = 100
	if cut := fmt.Sprintf("%.*s", width, expr); cut != expr {
		return cut + "..."
	}
	return expr
}
