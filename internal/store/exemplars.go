package store

import (
	"cmp"
	"iter"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/exemplar"
)

// exemplarShare caches Store.ExemplarCapacity.
type exemplarShare struct {
	mu       sync.Mutex
	budget   int64
	capacity int64
	at       time.Time
}

// ExemplarCapacity is how many bytes of exemplars a shard may keep. Its primary puts that in the log, so all replicas drop the
// same ones. The call takes no shard's lock.
func (s *Store) ExemplarCapacity() int64 {
	const maxAge = 10 * time.Millisecond
	share := &s.exemplarShare
	share.mu.Lock()
	defer share.mu.Unlock()
	if time.Since(share.at) < maxAge {
		return share.capacity
	}
	shards := s.openShards()
	sizes := make([]int64, len(shards))
	for i, sh := range shards {
		sizes[i] = sh.ExemplarBytes()
	}
	share.capacity = exemplar.Share(sizes, share.budget)
	share.at = time.Now()
	return share.capacity
}

// ExemplarBytes estimates the memory of the shard's exemplars.
func (sh *Shard) ExemplarBytes() int64 { return sh.exemplarBytes.Load() }

// applyExemplars adds an entry's exemplars, and keeps to the capacity if the entry states one.
func (sh *Shard) applyExemplars(b *batch.Batch) {
	if len(b.Exemplars) == 0 && b.ExemplarCapacity == 0 {
		return
	}
	sh.exemplars.Add(b.Exemplars...)
	evicted := sh.exemplars.Trim(cmp.Or(b.ExemplarCapacity, exemplar.MaxTableBytes))
	sh.store.evictedExemplars.Add(float64(evicted))
	sh.weighExemplars()
}

func (sh *Shard) expireExemplars() {
	sh.exemplars.Expire(sh.floor)
	sh.weighExemplars()
}

func (sh *Shard) deleteExemplars(d *batch.Deletion) {
	sh.exemplars.Delete(d.Selectors, d.MinT, d.MaxT)
	sh.weighExemplars()
}

func (sh *Shard) weighExemplars() { sh.exemplarBytes.Store(sh.exemplars.Bytes()) }

// Exemplars visits, in no order, the series that match any selector and have exemplars from mint to maxt.
func (sh *Shard) Exemplars(selectors [][]*labels.Matcher, mint, maxt int64) iter.Seq[exemplar.Series] {
	return sh.exemplars.Select(sh.mu.RLocker(), selectors, max(mint, sh.Floor()), maxt)
}

func (s *Store) registerExemplars(with promauto.Factory) {
	gauge := func(name, help string, pick func(*exemplar.Table) int64) {
		with.NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() (sum float64) {
			for _, sh := range s.openShards() {
				sh.reading(func() { sum += float64(pick(&sh.exemplars)) })
			}
			return sum
		})
	}
	gauge("tidemark_store_exemplars", "Exemplars in all shards held here.", (*exemplar.Table).Len)
	gauge("tidemark_store_exemplar_bytes", "Memory held by exemplars.", (*exemplar.Table).Bytes)
	s.evictedExemplars = with.NewCounter(prometheus.CounterOpts{
		Name: "tidemark_store_evicted_exemplars_total", Help: "Exemplars that were dropped within retention, to make room for newer ones.",
	})
}
