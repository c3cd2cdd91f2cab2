package pairs

import (
	"math"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// The choice among replicas is over the samples at or above the floor, since a move or a restore gets no others. Turns may have been
// chosen under a lower floor. So none is believed within dedup.Reach of it, and reads choose there themselves.
// With fewer samples a delayed marker can be due later. A series' life does not follow that, so reads look beyond its end.

// TurnsHoldFrom returns the first time on which no sample below a floor has had a bearing.
func TurnsHoldFrom(floor int64) int64 { return floor + dedup.Reach }

// Unexpired returns the turns that hold, for a reader of the times from mint on. The caller holds the lock.
func (ch *Chooser) Unexpired(turns turn.List, mint int64) turn.List {
	if mint >= TurnsHoldFrom(*ch.floor) || *ch.floor == math.MinInt64 {
		return turns
	}
	return turns.Replace(math.MinInt64, TurnsHoldFrom(*ch.floor)-1, turn.Always(turn.Unknown))
}

// NoteHigherFloor drops what reads have chosen under the old floor. If a live series ends near the new one, the hidden samples
// beyond its newest may now be shown, so readers hear of them as of an append. The caller treats the call as an entry's writes.
func (ch *Chooser) NoteHigherFloor() {
	ch.revision++
	for slot, c := range ch.choices {
		if c == nil || c.slot != uint32(slot) {
			continue
		}
		c.changes++
		c.hiddenFrom = max(c.hiddenFrom, *ch.floor+2*dedup.Settled*c.patience()) // The scrapes that settle it must be retained.
		c.settled = c.settled && c.newest >= c.hiddenFrom
		if c.settled || c.newest >= TurnsHoldFrom(*ch.floor) {
			continue
		}
		ch.setTurns(c, ch.Unexpired(c.turns, c.newest))
		c.withdrawn = true
		m := ch.liveMember(c)
		if m.life.MaxT >= *ch.floor && !ch.endsWithValue(&m) {
			m.life.MaxT = max(m.life.MaxT, ch.delayedEnd(&m, math.MaxInt64))
		}
		if m.life.MaxT >= *ch.floor && c.mayMoveMarkers() {
			m.life.MaxT = max(m.life.MaxT, ch.shard.At(c.slot).Newest+dedup.LongestDelay)
		}
		ch.leaveToReads(&m, c.slot, segment.Range{MinT: max(c.newest+1, *ch.floor), MaxT: TurnsHoldFrom(*ch.floor)})
	}
}

// WithDelayedEnd returns the life of a series with replicas, and the time after it in which a delayed marker may be shown.
func WithDelayedEnd(life segment.Range) segment.Range {
	return segment.Range{MinT: life.MinT, MaxT: life.Widened(dedup.LongestDelay).MaxT}
}
