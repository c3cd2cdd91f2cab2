package summary

import (
	"slices"

	"harborline.example/tidemark/internal/plan/leaf"
)

const (
	// lazyEvery is the usual time between a part's upkeeps. Evaluating a series has a fixed
	// cost, so two steps at once cost little more than one, and reads make up the difference.
	lazyEvery = 30_000
	// idleEvery takes its place while no read wants more than a few of the part's members. That is so
	// on the warm replica that is not asked, and for a summary of which each query picks some groups.
	idleEvery = 4 * lazyEvery
	// wideIdleEvery is for such a part with eagerMembers, whose series are most of those that are evaluated.
	wideIdleEvery = 2 * idleEvery
	// attentiveFor is how long after a read of manyMembers a part is not idle.
	attentiveFor = 120_000
	manyMembers  = 64
	// settle is how long after a step an eager part first tries to seal it.
	settle = 4_000
	// grace is how overdue a part's upkeep may be before its coverage stops growing.
	grace = 45_000

	// A part that has so many members and is being read seals each step as soon as it can.
	eagerMembers = 512
	eagerStep    = 10_000  // with shorter steps, most members are behind the last one at any time
	longReach    = 600_000 // a window this long about doubles the cost of a member

	// A step is sealed once it is final for all but one in so many members, judged by a sample of them.
	laggardShare, sampled = 16, 32
	// It is sealed anyway after so long or so many steps, which bounds the columns that are kept.
	maxOpen, maxOpenSteps = 150_000, 16
)

// weigh returns a number of members, or fewer if a long window makes each costly to evaluate.
func (s *summary) weigh(members int) int { return max(members/int(1+s.leaf.Reach/longReach), 2) }

// idle reports whether no read has lately wanted the stored steps of many members, or only a stray one.
func (p *part) idle(now int64) bool { return now-p.lastRead.Load() >= attentiveFor || p.standsBy(now) }

func (p *part) eagerLocked(now int64) bool {
	w := p.summary.window
	return w.Until == 0 && w.Step >= eagerStep && p.members.len() >= p.summary.weigh(eagerMembers) && !p.idle(now)
}

// mustSeal returns the step that is sealed however many members lag.
func (s *summary) mustSeal() int64 {
	return s.lastStep(min(s.edge(), s.clock.Load()-min(maxOpen, maxOpenSteps*s.window.Step)))
}

// sealableLocked returns the last step that is worth sealing.
func (p *part) sealableLocked(sc *scratch) int64 {
	s := p.summary
	last := s.lastStep(min(s.edge(), sc.now))
	if last <= max(p.sealed, s.mustSeal()) || p.members.len() == 0 {
		return max(last, p.sealed, s.mustSeal())
	}
	sc.numbers = sc.numbers[:0]
	for i, n := 0, min(sampled, p.members.len()); i < n; i++ {
		sc.numbers = append(sc.numbers, p.members.numbers.at(int32(i*p.members.len()/n)))
	}
	finals := make([]int64, 0, sampled)
	for _, pr := range p.feed.roster.observe(sc.numbers, last, sc) {
		finals = append(finals, pr.final)
	}
	slices.Sort(finals)
	return max(s.lastStep(min(finals[len(finals)/laggardShare], last)), s.mustSeal(), p.sealed)
}

// seal moves the watermarks as far as the samples allow, and does the part's other upkeep. keep says that other parts will
// want the same values.
func (p *part) seal(sc *scratch, keep bool) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return nil
	}
	p.absorbLocked()
	s, now := p.summary, sc.now
	f := folder{part: p, sc: sc, sink: &paneSink{part: p}, wish: wish{keep: keep}}
	if p.sealed == p.sealing {
		p.sealing = p.sealableLocked(sc)
	}
	moves, lagged := p.sealed < p.sealing, len(p.laggards)
	for p.sealed < p.sealing {
		if err := f.sealSome(); err != nil || !p.makeWayLocked(sc) {
			return err
		}
		p.private = f.private > p.members.len()/2
	}
	// An eager part comes here several times a step.
	if moves || p.stragglers || !p.eagerLocked(now) || len(p.laggards) > p.members.len()/laggardShare {
		if err := f.sealLaggards(); err != nil || !p.usableLocked() {
			return err
		}
	}
	p.tended, p.stragglers = s.edge(), moves && len(p.laggards)-lagged > p.members.len()/laggardShare/8
	if now-p.reviewed >= idleEvery-lazyEvery/2 {
		p.reviewed = now
		p.dropDeadLocked()
	}
	if err := p.tidyPanesLocked(p.idle(now), sc); err != nil || !p.usableLocked() {
		return err
	}
	p.prepareLocked(sc)
	p.dozes.Store(p.idle(now))
	p.due.Store(p.nextUpkeepLocked(now))
	if len(p.groups) == 0 && s.window.Live() && p.from <= s.start() && p.feed.unlinkIfIdle(p) {
		p.releaseLocked()
	}
	p.accountLocked()
	return nil
}

// makeWayLocked lets the reads that wait for the part go first, and those that wait for a core. It reports whether the part
// is still of use.
func (p *part) makeWayLocked(sc *scratch) bool {
	if sc.worker != nil && !sc.worker.Due() {
		return true
	}
	p.mu.Without(sc.pause)
	return p.usableLocked()
}

// sealSome moves the cursor on by a batch. Members for which the step is not final become laggards. After an error the
// part has failed.
func (f *folder) sealSome() error {
	p, sc := f.part, f.sc
	end := p.members.len()
	if s := p.summary; s.window.Step > 0 {
		end, sc.batch = min(p.cursor+s.batch, end), sc.batch[:0]
		for i := int32(p.cursor); i < int32(end); i++ {
			if !p.members.lagging.has(i) {
				sc.batch = append(sc.batch, i)
			}
		}
		p.cursor = end
		if err := f.sealBatch(sc.batch); err != nil {
			p.failLocked()
			return err
		}
	}
	if end == p.members.len() {
		p.sealed = p.sealing
		p.cursor = 0
		p.openFrom.Store(p.sealed + 1)
	}
	return nil
}

func (f *folder) sealBatch(batch []int32) error {
	p := f.part
	if g := p.summary.steps(max(p.sealed+1, p.lo), p.sealing); g.N > 0 {
		f.finalOnly = true
		defer func() { f.finalOnly = false }()
		return f.fold(batch, g)
	}
	for k, pr := range p.feed.roster.observe(p.numbersLocked(batch, f.sc), p.sealing, f.sc) {
		if pr.final < p.sealing {
			p.lagLocked(batch[k], p.sealed)
		}
	}
	return nil
}

// finishSealLocked completes a seal that upkeep has begun.
func (p *part) finishSealLocked(sc *scratch) error {
	f := folder{part: p, sc: sc, sink: &paneSink{part: p}}
	for p.sealed < p.sealing {
		if err := f.sealSome(); err != nil {
			return err
		}
		sc.clock.Tick()
	}
	return nil
}

// sealLaggards folds in the laggards' steps that have become final, and takes back those that have caught up.
func (f *folder) sealLaggards() error {
	p, s := f.part, f.summary
	for k := 0; k < len(p.laggards); k += s.batch {
		if k > 0 && !p.makeWayLocked(f.sc) {
			return nil
		}
		err := f.foldLaggards(p.laggards[k:min(k+s.batch, len(p.laggards))], p.sealed, func(l *laggard, pr progress) leaf.Grid {
			from := max(l.through+1, p.lo)
			l.through = max(l.through, min(pr.final, p.sealed))
			return s.steps(from, min(l.through, reachOf(pr.newest, s.leaf.Reach)))
		})
		if err != nil {
			p.failLocked()
			return err
		}
	}
	p.laggards = slices.DeleteFunc(p.laggards, func(l laggard) bool {
		if l.through >= p.sealed {
			p.members.lagging.unset(l.member)
		}
		return l.through >= p.sealed
	})
	if len(p.laggards) < cap(p.laggards)/2 {
		p.laggards = shrink(p.laggards)
	}
	return nil
}

// prepareLocked asks for the next step's column to be prepared, if its time has come.
func (p *part) prepareLocked(sc *scratch) {
	s := p.summary
	step := s.lastStep(s.edge() + lead)
	if step <= max(p.prepared, p.sealed) || !p.eagerLocked(sc.now) || !p.preparesLocked(sc.now) {
		return
	}
	p.prepared = step
	for i := 0; i < p.members.len(); i += longBatch {
		sc.numbers = p.members.numbers.appendTo(sc.numbers[:0], i, i+longBatch)
		p.feed.roster.want(s, sc.numbers, step, sc)
	}
}

// nextUpkeepLocked returns when to seal again. Lazy upkeep falls on the feed's
// own beat, so that all of a metric's summaries read its samples at one time.
func (p *part) nextUpkeepLocked(now int64) int64 {
	s := p.summary
	w, earliest := s.window, now+1
	switch eager := p.eagerLocked(now); {
	case eager && p.stragglers:
		return now + tick.Milliseconds()*3/2
	case eager && !p.preparesLocked(now):
		return now + min(max(1, p.sealed+w.Step+settle-p.tended), idleEvery)
	case eager && p.sealed < s.lastStep(p.tended+lead):
		// It is back in time to prepare the next step, however long this one stays open.
		try, next := p.sealed+w.Step+settle, s.lastStep(p.tended+lead)+w.Step-lead
		return now + max(1, min(try, next)-p.tended)
	case eager:
		return min(now+p.sealed+w.Step-lead-p.tended, now+lazyEvery)
	case p.idle(now) && p.members.len() >= eagerMembers && w.Step > 0:
		return earliest + leaf.Mod(p.feed.phase-earliest, wideIdleEvery)
	case p.idle(now) && p.members.len() > 0, w.Step == 0, p.members.len() == 0 && len(p.groups) > 0:
		return earliest + leaf.Mod(p.feed.phase-earliest, idleEvery)
	case w.Until == 0 && w.Step > lazyEvery:
		earliest = max(earliest, min(now+p.sealed+w.Step-p.tended, now+idleEvery))
	}
	return earliest + leaf.Mod(p.feed.phase-earliest, lazyEvery)
}
