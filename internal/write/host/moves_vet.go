package host

import (
	"fmt"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/store"
)

// The causes for which a Load is refused for good. Its move is then cancelled.
const (
	causeNoRoomForSeries = "a target's node is near its limit of series"
	causeNoRoomForFiles  = "a target's replicas are short of disk space"
)

// vetStep is vet for a step of a move. Only what adds to a copy before the switch is ever refused, so a full disk or log cannot
// leave writes waiting.
func (h *Host) vetStep(e batch.Entry, w *pending, logFull bool) (data []byte, hasExemplars bool) {
	step, sh := batch.StepOf(e.Data), h.Held(e.Shard)
	adds := step.Step == widen.Load && len(step.Samples) > 0 && !step.To.Final
	switch {
	case sh == nil:
	case step.Step == widen.Begin && hasRemains(sh, step.Metric):
		w.cause = fmt.Sprintf("shard %d is still removing its earlier series of %q; retry shortly", e.Shard, step.Metric)
	case adds && h.cramped(e.Shard):
		w.cause = causeNoRoomForFiles
	case adds && logFull:
		w.cause = h.causeLogFull()
	case adds && !h.series.fitsLoad(sh, step.Samples):
		w.cause = causeNoRoomForSeries
	case adds:
		w.cause = h.vetLoadGrowth(w.call, e.Shard, step.Samples)
	}
	if w.cause != "" {
		return nil, false
	}
	return e.Data, step.Step == widen.Load
}

// hasRemains reports whether a Begin would have to rewrite files while the shard's writes wait, or be refused by a keeper.
func hasRemains(sh *store.Shard, metric string) bool {
	return slices.Contains(sh.Moves().Salvaging(), metric) || !sh.Purged(metric)
}

// fitsLoad reports whether a Load leaves a tenth of the limit to the series that senders add.
func (l *seriesLimit) fitsLoad(sh *store.Shard, samples []byte) bool {
	const leastDefine = 16 // bytes
	limit := l.max.Load()
	room := limit - limit/10 - l.counted.Load()
	if limit == 0 || int64(len(samples)/leastDefine) <= room/16 { // Many Loads can come between two ticks.
		return true
	}
	added := sh.NewInLoad(samples)
	l.counted.Add(added)
	return added == 0 || added <= room
}

// adopted says that one copy of a shard has caught up with some grids.
type adopted struct {
	shard *store.Shard
	grids []*cluster.Grid
}

// appendAdoptions appends the entries that a shard lacks by the map's grids. It takes the shard's lock only when they change.
func (h *Host) appendAdoptions(dst batch.Frame, id cluster.ShardID) batch.Frame {
	m, s := h.cfg.Control.Map(), h.slots.find(id)
	if m == nil || len(m.Grids) == 0 || s == nil {
		return dst
	}
	sh := s.held.Load()
	last := s.adopted.Load()
	if sh == nil || (last != nil && last.shard == sh && slices.Equal(last.grids, m.Grids)) {
		return dst
	}
	steps := sh.Moves().Salvages(id, m.Directory())
	if len(steps) == 0 {
		s.adopted.Store(&adopted{sh, m.Grids})
	}
	for _, step := range steps {
		dst = append(dst, batch.Entry{Shard: id, Data: batch.Step(step)})
	}
	return dst
}
