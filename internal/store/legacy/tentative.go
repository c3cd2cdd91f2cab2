package legacy

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/legacy/internal/rule"
	"harborline.example/tidemark/internal/store/segment"
)

// A pair's tentative samples are in its state and never in a file, so they can be taken back. Reads find them as they do
// late samples. A series' oldest and newest count them, and stay when one goes: whatever then comes before the newest is
// a rewrite, so nobody who has read up to there misses it.

func (to *pairTarget) Show(t int64) bool { return to.sh.Show(to.ref.Slot(), t) }

func (to *pairTarget) Hide(t int64, refuted bool) {
	sh, slot := to.sh, to.ref.Slot()
	sh.Hide(slot, t)
	if key := WithdrawalsOf(sh.Key(slot)); t >= sh.Floor() && len(to.readRecord(key, t, t)) == 0 {
		interval := to.state.pairs[slot].Interval()
		if refuted {
			interval = -interval
		}
		sh.Record(key, t, float64(interval))
	}
}

// WithdrawalsOf returns the key that holds, for each tentative sample that a series has taken back, the interval at its time,
// negated if the sample was refuted.
// A backup may have such a sample, and may be restored long after the pair's state has gone, or after a deletion, which keeps these.
func WithdrawalsOf(k segment.Key) segment.Key { return segment.Key{Hi: ^k.Hi, Lo: k.Lo} }

// coverWithdrawn marks the samples of a history that have given way here to others, which are still stored.
// A failure that was refuted is false whatever is stored.
func (to *pairTarget) coverWithdrawn(history []rule.Sample, covered []bool) {
	key := WithdrawalsOf(to.sh.Key(to.ref.Slot()))
	for _, w := range to.readRecord(key, history[0].T, history[len(history)-1].T) {
		i, found := slices.BinarySearchFunc(history, w.T, atTime)
		if found && ((w.V < 0 && history[i].MayBeFailure()) || rule.Replaced(w.T, int64(max(w.V, -w.V)), to)) {
			covered[i] = true
		}
	}
}

func atTime(s rule.Sample, t int64) int { return cmp.Compare(s.T, t) }

func (to *pairTarget) Keep(s rule.Sample) batch.Cause {
	return to.sh.Keep(to.ref.Slot(), s.T, s.V, s.H)
}
