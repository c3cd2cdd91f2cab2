package summary

import (
	"time"

	"harborline.example/tidemark/internal/read/leaf"
)

const (
	// lazyEvery is the usual time between a part's upkeeps. Evaluating a series has a fixed
	// cost, so two steps at once cost little more than one, and reads make up the difference.
	lazyEvery = 30_000
	// idleEvery takes its place while no read wants more than a few of the part's members. That is so
	// on the warm replica that is not asked, and for a summary of which each query picks some groups.
	idleEvery = 4 * lazyEvery
	// settle is how long after a step most series have a sample at or after it.
	settle = 5_000
	// grace is how overdue a part's upkeep may be before its coverage stops growing.
	grace = 45_000

	// A part that has many members and is being read is sealed at every tick around a
	// step, so that a read finds few members left to evaluate.
	eagerMembers = 64
	eagerStep    = 10_000  // with shorter steps, most members are behind the last one at any time
	longReach    = 600_000 // a window this long about doubles the cost of a member
	eagerFor     = 120_000

	// sealBatch is how many members upkeep handles before it lets reads in.
	sealBatch = 256
)

// seal moves the members' watermarks up to the edge, as far as their samples allow. shared may be nil.
func (p *part) seal(shared *memo) error {
	began := time.Now()
	s, sc := p.summary, newScratch(p)
	defer sc.release()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return nil
	}
	p.absorbLocked()
	now, edge := s.clock.Load(), s.edge()
	review := now-p.reviewed >= lazyEvery-settle
	p.eager = p.wantsEagerLocked(now)
	behind := 0
	for i := p.past; i < len(p.members); i += sealBatch {
		if i > p.past {
			p.makeWayLocked(sc)
		}
		sc.shareLocked(shared)
		n, err := p.sealLocked(i, min(i+sealBatch, len(p.members)), edge, review, sc)
		if err != nil {
			return err
		}
		behind += n
	}
	p.sealed = edge
	if review {
		p.reviewed = now
		p.compactLocked()
		p.followRegisterLocked(now)
	}
	if review || p.outlooks == nil {
		if err := p.reviewOutlooksLocked(now, edge, sc, shared); err != nil {
			return err
		}
	}
	p.tidyPanesLocked(p.idle(now))
	p.due.Store(p.nextUpkeepLocked(now, behind))
	if len(p.members) == 0 && s.window.Live() && p.from <= s.start() {
		p.released = p.released || p.feed.unlinkIfIdle(p)
	}
	p.accountLocked()
	s.busy.Add(int64(time.Since(began)))
	return nil
}

// makeWayLocked lets the reads that wait for the part go first, and those that wait for a core.
func (p *part) makeWayLocked(sc *scratch) {
	p.mu.Unlock()
	sc.clock.Tick()
	p.mu.Lock()
}

// manyMembers is eagerMembers, or fewer if a long window makes each costly to evaluate.
func (s *summary) manyMembers() int64 { return max(eagerMembers/(1+s.leaf.Reach/longReach), 2) }

// idle reports whether no read has lately wanted the stored steps of many members.
func (p *part) idle(now int64) bool { return now-p.lastRead.Load() >= eagerFor }

func (p *part) wantsEagerLocked(now int64) bool {
	w := p.summary.window
	return w.Until == 0 && w.Step >= eagerStep && int64(len(p.members)-p.past) >= p.summary.manyMembers() && !p.idle(now)
}

// targetLocked returns the step that upkeep is working towards.
func (p *part) targetLocked(edge int64) int64 {
	if p.eager {
		edge += lead
	}
	return p.summary.lastStep(edge)
}

// sealLocked advances the members in [i, j), and returns how many have yet to settle the target.
// Unless review is set, it looks only at those, and only if they can have news.
func (p *part) sealLocked(i, j int, edge int64, review bool, sc *scratch) (behind int, err error) {
	target := p.targetLocked(edge)
	sc.picked = sc.picked[:0]
	for ; i < j; i++ {
		switch m := &p.members[i]; {
		case review:
			m.forgive()
		case m.settles(target):
			continue
		case !p.expectsLocked(m, edge, target):
			behind++
			continue
		}
		sc.picked = append(sc.picked, int32(i))
	}
	if err := p.sealSomeLocked(sc.picked, edge, sc); err != nil {
		return 0, err
	}
	for _, i := range sc.picked {
		if !p.members[i].settles(target) {
			behind++
		}
	}
	return behind, nil
}

// sealSomeLocked observes and advances some members.
func (p *part) sealSomeLocked(members []int32, edge int64, sc *scratch) error {
	sc.takePulses(members)
	for k, i := range members {
		if m := &p.members[i]; !m.is(retired) {
			if err := p.observeLocked(m, sc.pulses[k], sc); err != nil {
				return err
			}
		}
		if err := p.advanceLocked(int(i), edge, sc); err != nil {
			return err
		}
	}
	return nil
}

// advanceLocked folds in the steps of a member that have become final or are foreseen, or all of them if it has ended.
func (p *part) advanceLocked(i int, edge int64, sc *scratch) error {
	m := &p.members[i]
	through := min(m.seen, edge)
	ended, err := p.endedLocked(m, sc)
	if err != nil {
		return err
	}
	if ended {
		through = edge
		m.set(early, false)
	} else if step := p.foreseenLocked(m, edge); step > max(through, m.through) {
		through = step
		m.set(early, step > m.seen)
	}
	if through <= m.through {
		return nil
	}
	if err = p.foldLocked(i, max(m.through+1, p.lo), through, sc); err == nil {
		m.through = through
	}
	return err
}

// nextUpkeepLocked returns when to seal again. Lazy upkeep falls on the feed's
// own beat, so that all of a metric's summaries read its samples at one time.
func (p *part) nextUpkeepLocked(now int64, behind int) int64 {
	s := p.summary
	w, active := s.window, len(p.members)-p.past
	earliest := now + 1
	switch since := p.sealed - p.targetLocked(p.sealed); {
	case p.eager && behind > active/32 && since < 4*settle:
		return now + 1
	case p.eager:
		return min(now-since+w.Step-lead, now+lazyEvery)
	case p.readForInstants(now):
	case p.idle(now) && len(p.members) > 0:
		return earliest + leaf.Mod(p.feed.phase-earliest, idleEvery)
	case w.Until == 0:
		next := now - since + w.Step
		if w.Step > lazyEvery && since >= settle {
			earliest = min(next+settle, now+idleEvery)
		}
	}
	return earliest + leaf.Mod(p.feed.phase-earliest, lazyEvery)
}
