package summary

import (
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// lookAhead is how far past its edge a lagging window selects series. Those that
// retired long ago are never born, so such a window selects again as it slides.
const lookAhead = 3_600_000

// start selects the part's members and makes it live: it covers every step after the present edge.
func (p *part) start(sc *scratch) error {
	var gone bool
	p.mu.HoldShared(func() { gone = p.stage == released || p.blind.Load() })
	if gone { // It may have waited for its turn.
		return nil
	}
	s, sh := p.summary, p.store()
	start := s.start()
	edge := s.edge()
	horizon := int64(forever)
	if s.window.Until != 0 {
		horizon = edge
	} else if s.window.Lag != 0 {
		horizon = edge + lookAhead
	}
	// The feed is already collecting births and rewrites, so none can fall in between. Of the dead, only those that reach an
	// open step or an instant are members.
	oldest := min(s.mustSeal(), s.openFrom()) - s.leaf.Reach + 1
	// Nobody looks past the stage of a part that is starting, so this one is built apart and then copied.
	built := &part{summary: s, feed: p.feed}
	err := built.adoptLocked(sh.Selection(s.leaf.Matchers, oldest, horizon).AllLive(), oldest, sc, sc.pause)
	empty := built.members.len() == 0
	if empty && err == nil && s.window.Step > 0 {
		var past []store.Series
		past, err = sh.Selection(s.leaf.Matchers, start-s.leaf.Reach+1, horizon).NextWith(nil, 1, p.whileKept(sc, sc.pause))
		empty = len(past) == 0
	}

	var started bool
	p.mu.Hold(func() {
		p.members, p.groups, p.groupIndex, p.labelBytes = built.members, built.groups, built.groupIndex, built.labelBytes
		if p.stage == released || err != nil {
			if p.stage == released {
				p.releaseLocked()
			}
			return
		}
		p.began = edge
		p.tended = edge
		p.horizon = horizon
		p.lo = forever
		p.absorbLocked()
		p.sealing = p.sealableLocked(sc)
		p.lo = max(p.sealing+1, start)
		if s.window.Step == 0 || (empty && len(p.groups) == 0) {
			p.lo = start
		}
		p.from = p.lo
		p.stage = ready
		p.mayPutOffLocked(sc.now)
		started = true
	})
	if !started {
		return err
	}
	return p.seal(sc, false)
}

func (p *part) whileKept(sc *scratch, between func()) func() error {
	return sc.whileWanted(func() bool { between(); return !p.summary.gone.Load() && !p.blind.Load() })
}

// adoptLocked makes members of the selected series that are none. They get the part's watermark. The samples of the dead matter
// only from oldest on.
func (p *part) adoptLocked(selection *store.Selection, oldest int64, sc *scratch, between func()) error {
	f, r := p.feed, &p.feed.roster
	selection.ForOneRead(p.summary.groupNames())
	var (
		have            bitmap
		batch           []store.Series
		numbers, unseen []int32
		groups          classGroups
	)
	for i := range int32(p.members.len()) {
		have.set(p.members.numbers.at(i))
	}
	for first := true; ; first = false {
		var err error
		if batch, err = selection.NextWith(batch[:0], reviewBatch, p.whileKept(sc, between)); err != nil || len(batch) == 0 {
			return err
		}
		if first && !f.follow() { // It must have seen the births first, or it would take them for new.
			return errFeedLost
		}
		capacity := len(batch) + selection.Left()
		if p.members.len() == 0 {
			p.members.numbers, p.members.groups = newList(capacity), newList(capacity)
		}
		numbers, unseen = r.enroll(batch, numbers[:0], unseen[:0], sc.now)
		for k, n := range numbers {
			if have.has(n) || (p.stage == ready && r.bornAfter(n, p.births)) { // The feed brings those.
				r.letGo(n)
				continue
			}
			have.set(n)
			p.admitLocked(n, p.store().Labels(batch[k]), groups.of(p, &batch[k], sc))
		}
		if len(unseen) > 0 {
			if err := f.reviewSome(unseen, oldest, sc); err != nil {
				return err
			}
		}
		between()
	}
}

// enroll appends the numbers of some series, each with one more hold, and also those that have not been observed.
func (r *roster) enroll(series []store.Series, numbers, unseen []int32, now int64) (_, _ []int32) {
	r.mu.Lock()
	defer r.mu.Unlock()
	n := int32(-1)
	for i := range series {
		if next, known := r.findAfterLocked(n, series[i].ID); known {
			n = next
			r.holdLocked(n)
		} else {
			n = r.enrollLocked(series[i].ID, now)
		}
		numbers = append(numbers, n)
		if r.entries[n].seen == never {
			unseen = append(unseen, n)
		}
	}
	r.accountLocked()
	return numbers, unseen
}

func (r *roster) bornAfter(n int32, births uint32) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.entries[n].born > births
}

// classGroups remembers the groups of some classes of a selection, which saves looking at most series' labels.
type classGroups [1024]struct {
	class uint32
	group int32
}

func (c *classGroups) of(p *part, s *store.Series, sc *scratch) int32 {
	known := &c[s.Class()*0x9e3779b1>>22]
	if s.Class() == 0 || known.class != s.Class() {
		lset := p.store().Labels(*s)
		p.summary.kind.Note(partial.KindOf(lset))
		g, ok := find(p.groupIndex, groupList{p}, sc.borrowGroup(p.summary.leaf, lset))
		if !ok {
			g = int(p.groupOfLocked(lset))
		}
		known.class, known.group = s.Class(), int32(g)
	}
	return known.group
}

// borrowGroup is l.GroupLabels until the next call. It does not allocate.
func (sc *scratch) borrowGroup(l *leaf.Leaf, series labels.Labels) labels.Labels {
	sc.builder.Reset()
	series.Range(func(label labels.Label) {
		if l.GroupsBy(label.Name) {
			sc.builder.Add(label.Name, label.Value)
		}
	})
	sc.builder.Overwrite(&sc.group)
	return sc.group
}

// lookFurther moves the horizon of a lagging window ahead, once its edge has come near.
func (p *part) lookFurther(sc *scratch) error {
	s := p.summary
	if s.window.Lag == 0 || s.window.Until != 0 {
		return nil
	}
	p.mu.RLock()
	old, usable := p.horizon, p.usableLocked()
	p.mu.RUnlock()
	horizon := s.edge() + lookAhead
	if !usable || horizon-old < lookAhead/2 {
		return nil
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return nil
	}
	p.horizon = horizon
	began := time.Now()
	return p.adoptLocked(p.store().Selection(s.leaf.Matchers, old+1, horizon), old+1, sc, func() {
		sc.clock.Tick()
		if s.leaf.Slow() && time.Since(began) > slowBurst { // This holds up the tick.
			p.makeBlind()
		}
	})
}
