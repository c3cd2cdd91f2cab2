package uploader

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/bucket/chain"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/pulse"
)

func (u *Uploader) serveSaving(ctx context.Context, ask controlapi.AskSaving, _ []byte) (controlapi.Saving, []byte, error) {
	leading := u.host.Leading()
	var marks map[cluster.ShardID]controlapi.Mark
	if ask.Mark {
		marks = u.mark(ctx, leading)
	}
	folderErr := u.reviewFolder(ctx, ask)
	ask.Overwrite = ask.Overwrite && folderErr == nil // The operator's word is not for a folder that comes later.
	if ask.Overwrite && leading.Map != nil {
		if err := u.acceptEmptyBucket(ctx, leading.Map); err != nil {
			return controlapi.Saving{}, nil, err
		}
	}
	if isSync(ask) {
		pulse.Wake(u.recheck)
	}
	defer pulse.Wake(u.wake)
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.current == nil {
		return controlapi.Saving{}, nil, nil
	}
	reply := controlapi.Saving{URL: u.current.url, Shards: map[cluster.ShardID]controlapi.ShardSaving{}}
	for _, id := range leading.Shards {
		s := u.shards[id]
		if s == nil {
			continue
		}
		s.follow(true, &leading.Map.Shards[id].View)
		if !s.wanted.Reaches(ask.Wanted[id]) {
			s.wanted = ask.Wanted[id]
		}
		saving := controlapi.ShardSaving{Saved: s.saved(), Now: marks[id]}
		if isSync(ask) { // A manifest is no proof that its objects are there.
			saving.Saved.Time = min(saving.Saved.Time, s.checked.Time)
		}
		s.overwrite = s.overwrite || ask.Overwrite
		s.remounted = s.remounted || (isSync(ask) && folderErr == nil && isWrongFolder(s.err))
		if folderErr != nil {
			saving.Problem, saving.Lasting = folderErr.Error(), isWrongFolder(folderErr)
		} else if !ask.Overwrite || !errors.Is(s.err, errForgotten) {
			saving.Problem, saving.Lasting = s.problem()
		}
		if s.hasHead() {
			saving.Folder = s.folder
			saving.Samples = s.head.Samples
			saving.Bytes = chain.Bytes(s.head.Objects)
		}
		reply.Shards[id] = saving
	}
	return reply, nil, nil
}

func isSync(ask controlapi.AskSaving) bool { return len(ask.Wanted) > 0 }

// reviewFolder looks again at a folder that saves have refused, so that a sync fails only for what is so now. With Overwrite, it
// takes the folder that the nodes see.
func (u *Uploader) reviewFolder(ctx context.Context, ask controlapi.AskSaving) error {
	var p *place
	var refused bool
	u.locked(func() {
		p = u.current
		for _, s := range u.shards {
			refused = refused || isWrongFolder(s.err)
		}
	})
	if isDue := ask.Overwrite || (refused && isSync(ask)); p == nil || !isDue {
		return nil
	}
	_, err := u.ownFolder(ctx, p, ask.Overwrite)
	return err
}

// problem needs Uploader.mu.
func (s *shard) problem() (text string, lasting bool) {
	switch {
	case s.err != nil:
		isForeign := errors.As(s.err, new(chain.ForeignError))
		return s.err.Error(), isForeign || errors.Is(s.err, chain.ErrNotLoaded) || errors.Is(s.err, errForgotten)
	case len(s.lost) > 0:
		return fmt.Sprintf("the object %s is missing or has the wrong size", s.lost[0].Key(s.id)), false
	case len(s.flaws) > 0:
		return fmt.Sprintf("the object %s cannot be read back: %v", s.flaws[0].ref.Key(s.id), s.flaws[0].err), false
	}
	return "", false
}

// Notices says why the bucket is not being kept up.
func (u *Uploader) Notices() []string {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, id := range slices.Sorted(maps.Keys(u.shards)) {
		if text, _ := u.shards[id].problem(); text != "" {
			return []string{"it cannot save some shards: " + text}
		}
	}
	return nil
}

// lag returns how far the bucket is behind, for the shards that this node leads.
func (u *Uploader) lag() (lag time.Duration) {
	now := u.now()
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.shards {
		if through := s.saved().Time; through != 0 {
			lag = max(lag, time.Duration(now-through)*time.Millisecond)
		} else if !s.ledSince.IsZero() {
			lag = max(lag, time.Since(s.ledSince))
		}
	}
	return lag
}

func (u *Uploader) countFailing() (count int) {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range u.shards {
		if text, _ := s.problem(); text != "" {
			count++
		}
	}
	return count
}

// metrics implements object.Observer.
type metrics struct{ requests, failures, bytes *prometheus.CounterVec }

func newMetrics(u *Uploader) *metrics {
	factory := promauto.With(u.cfg.Registerer)
	gauge := func(name, help string, value func() float64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, value)
	}
	counter := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"operation"})
	}
	gauge("tidemark_bucket_lag_seconds", "How far the bucket is behind, for the shards that this node leads.", func() float64 { return u.lag().Seconds() })
	gauge("tidemark_bucket_lag_limit_seconds", "The most that a working bucket is behind.", func() float64 { return 1.5 * u.host.CheckpointEvery().Seconds() })
	gauge("tidemark_bucket_failing_shards", "Shards whose last save failed, or of which the bucket has lost an object.", func() float64 { return float64(u.countFailing()) })
	return &metrics{
		requests: counter("tidemark_bucket_requests_total", "Operations on the bucket."),
		failures: counter("tidemark_bucket_failures_total", "Operations on the bucket that failed."),
		bytes:    counter("tidemark_bucket_bytes_total", "Bytes written to the bucket and read from it."),
	}
}

func (m *metrics) Request(operation string, failed bool) {
	m.requests.WithLabelValues(operation).Inc()
	if failed {
		m.failures.WithLabelValues(operation).Inc()
	}
}

func (m *metrics) Bytes(operation string, n int) { m.bytes.WithLabelValues(operation).Add(float64(n)) }
