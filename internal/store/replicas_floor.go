package store

import (
	"math"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// The choice among replicas is over the samples at or above the floor, since a move or a restore gets no others. Turns may have been
// chosen under a lower floor. So none is believed within dedup.Reach of it, and reads choose there themselves.
// With fewer samples a delayed marker can be due later. A series' life does not follow that, so reads look beyond its end.

// FloorReach returns how far above the floor a rise of the floor can change what reads give.
func (sh *Shard) FloorReach() int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	if len(sh.replicas.names) == 0 && len(sh.replicas.choices) == 0 {
		return 0
	}
	return dedup.Reach
}

// turnsHoldFrom returns the first time on which no expired sample has had a bearing. The caller holds mu.
func (sh *Shard) turnsHoldFrom() int64 { return sh.floor + dedup.Reach }

// unexpired returns the turns that hold, for a reader of the times from mint on. The caller holds mu.
func (sh *Shard) unexpired(turns turn.List, mint int64) turn.List {
	if mint >= sh.turnsHoldFrom() || sh.floor == math.MinInt64 {
		return turns
	}
	return turns.Replace(math.MinInt64, sh.turnsHoldFrom()-1, turn.Always(turn.Unknown))
}

// noteHigherFloor drops what reads have chosen under the old floor. If a live series ends near the new one, the hidden samples
// beyond its newest may now be shown, so readers hear of them as of an append.
func (sh *Shard) noteHigherFloor() {
	sh.revision++
	sh.live.writes.Begin(sh.history.Last.Index)
	defer sh.endWrites()
	for slot, c := range sh.replicas.choices {
		if c == nil || c.slot != uint32(slot) {
			continue
		}
		c.changes++
		c.hiddenFrom = max(c.hiddenFrom, sh.floor+2*dedup.Settled*c.patience()) // The scrapes that settle it must be retained.
		c.settled = c.settled && c.newest >= c.hiddenFrom
		if c.settled || c.newest >= sh.turnsHoldFrom() {
			continue
		}
		c.turns = sh.unexpired(c.turns, c.newest)
		c.findLead()
		c.withdrawn = true
		m := sh.liveMember(c)
		if m.life.MaxT >= sh.floor && !sh.endsWithValue(&m) {
			m.life.MaxT = max(m.life.MaxT, sh.delayedEnd(&m, math.MaxInt64))
		}
		if m.life.MaxT >= sh.floor && c.mayMoveMarkers() {
			m.life.MaxT = max(m.life.MaxT, sh.live.at(c.slot).newest+dedup.LongestDelay)
		}
		sh.leaveToReads(&m, sh.live.at(c.slot).metric, segment.Range{MinT: max(c.newest+1, sh.floor), MaxT: sh.turnsHoldFrom()})
	}
}

// withDelayedEnd returns the life of a series with replicas, and the time after it in which a delayed marker may be shown.
func withDelayedEnd(life segment.Range) segment.Range {
	return segment.Range{MinT: life.MinT, MaxT: widened(life, dedup.LongestDelay).MaxT}
}
