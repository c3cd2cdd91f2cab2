package pairs

import (
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
)

// A load of history brings thousands of samples of a stream at once. These methods do for such a run what Note does for each
// sample, or leave more to be chosen again at the end of the entry, which changes no answer.

// NoteLate is Note for some samples of a replica's stream that were not appended.
func (ch *Chooser) NoteLate(c *Choice, slot uint32, in segment.Range, samples int, gap int32) {
	ch.noteUnchosenRun(c, slot, in, samples, false, gap)
}

func (ch *Chooser) noteUnchosenRun(c *Choice, slot uint32, in segment.Range, samples int, appended bool, gap int32) {
	own := &c.streams[c.rank(slot)]
	if c.kin.list != nil {
		ch.noteKinSamples(c, own, in, 1, appended, gap)
	}
	backlog := isBacklog(ch.shard.At(c.slot).Newest-in.MinT, gap)
	ch.noteUnchosen(unchosen{Range: in, choice: c, replica: own.replica, samples: samples, backlog: backlog})
}

// NoteAppends is Note for leading samples that are appended to a replica's stream. The first of times and values is the one before
// them, which Note has had. It returns how many it has taken, which may be none, and Note's result for each of those.
func (ch *Chooser) NoteAppends(c *Choice, slot uint32, times []int64, values []float64) (n int, shown bool) {
	leads := c.settled && slot == c.lead
	mayBeHidden := c.settled && c.hiddenFrom <= times[1]
	if value.IsStaleNaN(values[0]) || (leads && (c.pace != nil || c.newest != times[0])) || (!leads && mayBeHidden) {
		return 0, false
	}
	before := int64(c.gap)
	for ; n+1 < len(times); n++ {
		gap, v := times[n+1]-times[n], values[n+1]
		failed := value.IsStaleNaN(v) || (c.zeroFails && v == 0)
		if failed || uint64(gap) > dedup.KinReach || (leads && !dedup.Steady(before, gap)) {
			break
		}
		before = gap
	}
	if n == 0 {
		return 0, false
	}
	in, gap := segment.Range{MinT: times[1], MaxT: times[n]}, int32(before)
	if !leads {
		ch.noteUnchosenRun(c, slot, in, n, true, gap)
		return n, false
	}
	c.newest = in.MaxT
	c.gap = gap
	if c.kin.list != nil {
		ch.noteKinSamples(c, nil, in, 1, true, gap)
	}
	return n, true
}
