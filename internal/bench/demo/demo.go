// Package demo plays a small, hurried Harborline against a Tidemark cluster, and narrates how the plan changes and
// queries move from the exact path to summaries.
//
// Its samples are the same on every run, so it can be run again on the same data. Its dashboards are new each time.
package demo

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/prometheus/common/model"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/feed"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/world"
)

const (
	scale   = 0.001
	history = 20 * time.Minute
	// perMinute would keep four or five viewers busy. Haste makes them refresh in seconds, and leave in a minute or two.
	perMinute = 250
	haste     = 6
)

// Run writes to and queries the cluster at url until ctx ends, and then returns nil.
func Run(ctx context.Context, url string, out io.Writer) error {
	w, err := world.New(world.Config{Seed: 1, Scale: scale})
	if err != nil {
		return err
	}
	c, err := client.New(client.Config{QueryURLs: []string{url}})
	if err != nil {
		return err
	}
	defer c.Close()
	n := newNarrator(out)
	n.say("Harborline has %d series on %d pods and hosts. Loading %.0f minutes of history.", w.Series, len(w.Sources), history.Minutes())
	f := feed.New(feed.Config{World: w, Receiver: c, Origin: time.Now().Add(-history).UnixMilli(), Loaded: loaded(ctx, c)})
	if err = f.Load(ctx, func(int64) {}); err == nil {
		n.say("Loaded %d samples. Writing live, and opening dashboards that nobody has written a rule for.", f.Written())
		group, running := errgroup.WithContext(ctx)
		group.Go(func() error { return f.Live(running) })
		group.Go(func() error { play(running, c, w, n); return nil })
		group.Go(func() error { n.follow(running, c); return nil })
		err = group.Wait()
	}
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("demo: %w", err)
	}
	return nil
}

// loaded returns the time up to which an earlier demo has written the history, or 0.
func loaded(ctx context.Context, c *client.Client) int64 {
	const newest = `max(max_over_time(timestamp(up{job="node-exporter"})[$window:10s]))`
	const unsent = 15 * time.Second // what its senders may still have held
	answer, err := c.Query(ctx, traffic.Instant(newest, time.Now(), history), true)
	var body struct{ Data struct{ Result model.Vector } }
	if err != nil || json.Unmarshal(answer.Body, &body) != nil || len(body.Data.Result) == 0 {
		return 0
	}
	return int64(body.Data.Result[0].Value*1000) - unsent.Milliseconds()
}

func play(ctx context.Context, c *client.Client, w *world.World, n *narrator) {
	now := time.Now()
	schedule := traffic.New(traffic.Config{World: w, Seed: uint64(now.UnixNano()), Start: now, PerMinute: perMinute, Haste: haste})
	var sending sync.WaitGroup
	defer sending.Wait()
	for e := schedule.Next(); client.SleepUntil(ctx, e.At); e = schedule.Next() {
		if time.Since(e.At) > client.Timeout {
			continue // the machine has been asleep
		}
		for _, r := range e.Requests {
			sending.Go(func() {
				answer, err := c.Query(ctx, r.Query, false)
				if ctx.Err() == nil && e.Dashboard && r.Class != traffic.Lookup {
					n.answered(r.Query.Expr, time.Since(e.At), answer.Path, err)
				}
			})
		}
	}
}
