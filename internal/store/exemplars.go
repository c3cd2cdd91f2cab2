package store

import (
	"cmp"
	"context"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store/moves"
)

// exemplarShare caches Store.ExemplarRoom.
type exemplarShare struct {
	mu     sync.Mutex
	budget int64
	room   batch.ExemplarRoom
	at     time.Time
}

// ExemplarRoom is how many bytes of exemplars a shard may keep. Its primary puts that in the log, so all replicas drop the
// same ones. The call takes no shard's lock.
//
// A metric counts against the budget once, also while it moves. Its second copies share another budget of the same size.
func (s *Store) ExemplarRoom() batch.ExemplarRoom {
	const maxAge = 10 * time.Millisecond
	share := &s.exemplarShare
	share.mu.Lock()
	defer share.mu.Unlock()
	if time.Since(share.at) < maxAge {
		return share.room
	}
	shards := s.openShards()
	sizes := make([]int64, len(shards))
	copies := make([]int64, len(shards))
	for i, sh := range shards {
		sizes[i] = sh.exemplarBytes.own.Load()
		copies[i] = sh.exemplarBytes.copies.Load()
	}
	share.room = batch.ExemplarRoom{Capacity: exemplar.Share(sizes, share.budget), Copies: exemplar.Share(copies, share.budget)}
	share.at = time.Now()
	return share.room
}

// exemplarSizes divides the bytes of a shard's exemplars into those of widen.State.Copies and the rest.
type exemplarSizes struct{ own, copies atomic.Int64 }

// ExemplarBytes estimates the memory of the shard's exemplars.
func (sh *Shard) ExemplarBytes() int64 {
	return sh.exemplarBytes.own.Load() + sh.exemplarBytes.copies.Load()
}

// ExemplarsOutgrow reports whether the shard's exemplars take over a quarter more than some room.
func (sh *Shard) ExemplarsOutgrow(room batch.ExemplarRoom) bool {
	return sh.ExemplarBytes() > (room.Capacity+min(sh.exemplarBytes.copies.Load(), room.Copies))*5/4
}

// applyExemplars adds an entry's exemplars, and keeps to the capacity if the entry states one.
func (sh *Shard) applyExemplars(b *batch.Batch) {
	if len(b.Exemplars) == 0 && b.ExemplarRoom.Capacity == 0 {
		return
	}
	sh.exemplars.Add(b.Exemplars...)
	capacity := cmp.Or(b.ExemplarRoom.Capacity, exemplar.MaxTableBytes)
	trim := sh.exemplars.Trim
	if b.ExemplarRoom.ByTenant {
		trim = sh.exemplars.TrimByTenant
	}
	evicted := trim(capacity + min(sh.copiedExemplarBytes(), b.ExemplarRoom.Copies))
	sh.store.evictedExemplars.Add(float64(evicted))
	sh.weighExemplars()
}

func (sh *Shard) expireExemplars() {
	sh.exemplars.Expire(sh.floor)
	sh.weighExemplars()
}

func (sh *Shard) deleteExemplars(d *batch.Deletion) {
	t, isKept := sh.store.findings.begin(context.Background(), d.Selectors), moves.KeptForOthers(sh.moves.State, sh.id)
	sh.exemplars.Delete(d.Selectors, d.MinT, d.MaxT, func(lset labels.Labels) bool {
		return t.selects(lset) && (!d.OnlyKept || isKept(lset))
	})
	sh.weighExemplars()
}

func (sh *Shard) weighExemplars() {
	copies := sh.copiedExemplarBytes()
	sh.exemplarBytes.own.Store(sh.exemplars.Bytes() - copies)
	sh.exemplarBytes.copies.Store(copies)
}

func (sh *Shard) copiedExemplarBytes() (bytes int64) {
	for _, metric := range sh.moves.Copies() {
		bytes += sh.exemplars.BytesOf(metric)
	}
	return bytes
}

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
