package store

import (
	"context"
	"iter"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/store/exemplars"
	"harborline.example/tidemark/internal/store/moves"
)

// This file connects package exemplars to a store and its shards.

// ExemplarRoom is how many bytes of exemplars a shard may keep. The call takes no shard's lock.
func (s *Store) ExemplarRoom() batch.ExemplarRoom { return s.exemplarBudget.Room() }

func (s *Store) exemplarKeepers() []*exemplars.Keeper {
	s.mu.Lock()
	defer s.mu.Unlock()
	keepers := make([]*exemplars.Keeper, 0, len(s.open))
	for _, sh := range s.open {
		keepers = append(keepers, &sh.exemplarKeeper)
	}
	return keepers
}

// ExemplarBytes estimates the memory of the shard's exemplars.
func (sh *Shard) ExemplarBytes() int64 { return sh.exemplarKeeper.Bytes() }

// ExemplarsOutgrow reports whether the shard's exemplars take over a quarter more than some room.
func (sh *Shard) ExemplarsOutgrow(room batch.ExemplarRoom) bool {
	return sh.exemplarKeeper.Outgrows(room)
}

func (sh *Shard) applyExemplars(b *batch.Batch) {
	if len(b.Exemplars) > 0 || b.ExemplarRoom.Capacity != 0 {
		sh.store.evictedExemplars.Add(sh.exemplarKeeper.Apply(b))
	}
}

func (sh *Shard) deleteExemplars(d *batch.Deletion) {
	t := sh.store.findings.begin(context.Background(), d.Selectors)
	isKept := moves.KeptForOthers(sh.moves.State, sh.id)
	sh.exemplarKeeper.Delete(d, func(lset labels.Labels) bool { return t.selects(lset) && (!d.OnlyKept || isKept(lset)) })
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
