package store

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// beginnings is a range in which the entry being applied may have added or removed a beginning of some series of one kin.
type beginnings struct {
	segment.Range
	choice *choice      // of one of the series
	best   turn.Replica // none of them has a better stream there
}

// noteBeginning follows each sample of a named stream, except the steady appends of a settled lead.
func (sh *Shard) noteBeginning(c *choice, own *stream, t int64, v float64, appended bool) {
	s := sh.live.at(own.slot)
	isMarker := value.IsStaleNaN(v)
	goesOn := !own.mayHaveEnded && 0 < s.gap && s.gap <= dedup.KinReach
	if appended {
		own.mayHaveEnded = isMarker
	}
	if isMarker {
		c.kin.markedUntil = max(c.kin.markedUntil, t)
		sh.replicas.noteChange(c, t)
	}
	b := beginnings{Range: segment.Range{MinT: t, MaxT: t}, choice: c, best: c.streams[0].replica}
	switch {
	case !appended: // It decides whether the next sample is a beginning.
		b.MaxT = min(widened(b.Range, dedup.KinReach).MaxT, s.newest)
	case isMarker, goesOn && t-int64(s.gap) >= sh.floor:
		return
	}
	if c.othersUntil >= widened(b.Range, dedup.LongestDelay).MinT {
		b.best = turn.Unnamed
	}
	sh.replicas.noteChange(c, b.MaxT)
	sh.replacements.changes[uint8(c.kin.key)]++
	sh.beginnings = sh.appendBeginnings(sh.beginnings, b)
}

// appendBeginnings joins b to the last of the list, if that is of the same kin and near it.
func (sh *Shard) appendBeginnings(list []beginnings, b beginnings) []beginnings {
	if len(list) == 0 {
		return append(list, b)
	}
	last := &list[len(list)-1]
	if last.choice.kin.key != b.choice.kin.key || !widened(last.Range, dedup.KinReach).Overlaps(b.MinT, b.MaxT) {
		return append(list, b)
	}
	last.Range = hull(last.Range, b.Range)
	if b.best != last.best && sh.replicas.names.compare(b.best, last.best) < 0 {
		last.best = b.best
	}
	return list
}

// reviewKin follows an entry's choices. It finds the series whose turns its beginnings have made wrong.
func (sh *Shard) reviewKin() {
	list := sh.beginnings
	sh.beginnings = nil
	slices.SortFunc(list, func(a, b beginnings) int {
		return cmp.Or(cmp.Compare(a.choice.kin.key, b.choice.kin.key), cmp.Compare(a.MinT, b.MinT))
	})
	joined := list[:0]
	for _, b := range list {
		joined = sh.appendBeginnings(joined, b)
	}
	for i := 0; i < len(joined) && sh.err == nil; i++ {
		sh.err = sh.reviewEndings(joined[i])
	}
	sh.kinWork = 0
}

func (sh *Shard) reviewEndings(b beginnings) error {
	f := sh.newFamily(true)
	defer f.release()
	near := widened(b.Range, dedup.LongestDelay)
	lset := func() labels.Labels { return sh.live.labels(b.choice.slot) }
	var listed []*choice
	mustLoad := func(c *choice) bool {
		if c.kin.unlistedUntil >= near.MinT || near.MinT < sh.turnsHoldFrom() {
			return c.kin.markedUntil >= near.MinT
		}
		if len(c.kin.endings) > 0 {
			listed = append(listed, c)
		}
		return false
	}
	kin, err := f.findKin(b.choice.kin.key, lset, near, mustLoad)
	if err != nil {
		return err
	}
	for i := range kin {
		m := &kin[i]
		if m.live() {
			m.choice.kin.forgetEndings()
		}
		if !sh.mayHaveEnding(sh.unexpired(m.turns, near.MinT), near, b.best) {
			continue
		}
		wrong, err := f.wrongEndings(*m, b)
		if isLeftToReads(err) {
			wrong = near
		} else if err != nil {
			return err
		}
		sh.forgetWrong(m, b, wrong)
	}
	return f.reviewListed(listed, b)
}

// reviewListed is reviewEndings for live series that list theirs. Many in a row mostly have the same.
func (f *family) reviewListed(listed []*choice, b beginnings) error {
	var (
		now ending
		err error
	)
	for _, c := range listed {
		for i, e := range c.kin.endings {
			if !b.Overlaps(e.Since, e.Until) {
				continue
			}
			if e.question != now.question {
				now, err = f.judge(f.sh.live.labels(c.slot), e)
			}
			if err != nil && !isLeftToReads(err) {
				return err
			}
			if err == nil && now == e {
				continue
			}
			c.kin.endings[i] = now
			if err != nil {
				c.kin.unlistedUntil = c.kin.markedUntil
			}
			m := f.sh.liveMember(c)
			f.sh.forgetWrong(&m, b, segment.Range{MinT: e.Since, MaxT: e.Last})
		}
	}
	return nil
}

// forgetWrong leaves to reads a range in which some beginnings have made a series' turns wrong. It may be empty.
func (sh *Shard) forgetWrong(m *member, b beginnings, wrong segment.Range) {
	if wrong.MinT > wrong.MaxT {
		return
	}
	sh.revision++
	if m.live() {
		m.choice.unsettleNear(wrong.MaxT)
	}
	sh.leaveToReads(m, sh.live.at(b.choice.slot).metric, wrong)
}

// mayHaveEnding reports whether turns allow for an Ending in a range that a series can replace, given its best replica.
func (sh *Shard) mayHaveEnding(turns turn.List, in segment.Range, best turn.Replica) bool {
	for p := range turns.Within(in.MinT, in.MaxT) {
		hasStream := p.Replica == turn.Unnamed || p.Replica >= turn.FirstNamed
		if !hasStream || sh.replicas.names.compare(p.Replica, best) > 0 {
			return true
		}
	}
	return false
}

// wrongEndings returns the span of a series' Endings at which some beginnings may have changed what is shown.
func (f *family) wrongEndings(m member, b beginnings) (segment.Range, error) {
	wrong := segment.NoTimes()
	if err := f.loadAlone(m, widened(b.Range, dedup.LongestDelay+dedup.DelayedReach)); err != nil {
		return wrong, err
	}
	for _, e := range f.chooser.Endings(f.streams[0], b.choice.zeroFails) {
		if !b.Overlaps(e.Since, e.Until) {
			continue
		}
		now, err := f.judgeMember(0, e)
		if err != nil && !isLeftToReads(err) {
			return wrong, err
		}
		if err != nil || !now.isShownBy(f.sh.unexpired(m.turns, e.Since)) {
			wrong = hull(wrong, segment.Range{MinT: e.Since, MaxT: e.Last})
		}
	}
	return wrong, nil
}

// isShownBy reports whether a series' turns are known to agree with the succession.
func (e ending) isShownBy(turns turn.List) bool {
	atOnce := turn.Ended
	if e.Since == e.T {
		atOnce = e.replica
	}
	var shown succession
	if turns.At(e.Since) == atOnce {
		shown = succession{replaced: true, at: e.Since}
	}
	for p := range turns.Within(e.Since, e.Last) {
		if p.Replica == turn.Unknown || (p.Replica == turn.Ended && p.MinT != e.at) {
			return false
		}
		if p.Replica == turn.Ended && !shown.replaced {
			shown = succession{replaced: true, at: p.MinT}
		}
	}
	return shown == e.succession
}

// forgetKin drops the turns that a deletion from a time on may have changed in the live kin of some sources' series.
func (sh *Shard) forgetKin(sources map[uint64]bool, from int64, zones []segment.Range) {
	from = widened(segment.Range{MinT: from}, dedup.LongestDelay).MinT
	for slot, c := range sh.replicas.choices {
		isSeries := c != nil && c.slot == uint32(slot)
		if isSeries && c.kin.markedUntil >= from && sources[sh.live.at(c.slot).key.Source()] {
			sh.forgetTurns(c, zones)
		}
	}
}
