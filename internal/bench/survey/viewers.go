package survey

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/bench/check"
	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/traffic"
)

// Each viewer loads the dashboard this many times.
const (
	viewers = 100
	loads   = 3
)

// view has many people open one dashboard under live writes, evenly spread. Its time is the mean wait for the whole
// dashboard. Summaries and caches may answer.
func (s *scene) view(ctx context.Context, d *data) (Result, error) {
	if err := d.feed.Load(ctx, func(int64) {}); err != nil {
		return Result{}, err
	}
	writing, stop := context.WithCancel(ctx)
	var live errgroup.Group
	live.Go(func() error { return d.feed.Live(writing) })

	var mu sync.Mutex
	var waited time.Duration
	var last []check.Record
	r, err := s.measure(ctx, func() error {
		var all errgroup.Group
		began := time.Now()
		for i := range viewers * loads {
			due := began.Add(s.Viewing * time.Duration(i) / (viewers * loads))
			client.SleepUntil(ctx, due)
			all.Go(func() error {
				records, err := s.loadDashboard(ctx, d, due)
				mu.Lock()
				defer mu.Unlock()
				waited = waited + time.Since(due)
				last = records
				return err
			})
		}
		return all.Wait()
	})
	r.Seconds = waited.Seconds() / (viewers * loads)
	stop()
	err = errors.Join(err, live.Wait())
	for record := range slices.Values(last) {
		if err == nil {
			err = s.check(ctx, d, record)
		}
	}
	return r, err
}

func (s *scene) loadDashboard(ctx context.Context, d *data, now time.Time) ([]check.Record, error) {
	panels := dashboard()
	records := make([]check.Record, len(panels))
	var group errgroup.Group
	for i, text := range panels {
		group.Go(func() (err error) {
			q := traffic.Range(d.fill(text), now, s.History, 15*time.Second)
			q.Dashboard = "survey"
			records[i], err = check.Ask(ctx, s.client, d.feed, q)
			return err
		})
	}
	return records, group.Wait()
}
