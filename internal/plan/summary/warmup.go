package summary

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/store"
)

// lookAhead is how far past its edge a lagging window selects series. Those that
// retired long ago are never born, so such a window selects again as it slides.
const lookAhead = 3_600_000

// start selects the part's members and makes it live: it covers every step after the present edge.
func (p *part) start(sc *scratch) error {
	s, sh := p.summary, p.store()
	start, edge, horizon := s.start(), s.edge(), int64(forever)
	if s.window.Until != 0 {
		horizon = edge
	} else if s.window.Lag != 0 {
		horizon = edge + lookAhead
	}
	// The feed is already collecting births and rewrites, so none can fall in between. Of the dead, only those that reach an
	// open step or an instant are members.
	oldest := min(s.mustSeal(), s.openFrom()) - s.leaf.Reach + 1
	live, _ := sh.Born(nil, s.leaf.Matchers, 0)
	all, err := sh.Select(live, s.leaf.Matchers, oldest, horizon)
	if err != nil {
		return err
	}
	// What is live, yet was not a moment before, is on its way through the feed.
	dead := slices.DeleteFunc(all[len(live):], func(s store.Series) bool { return s.Ref() != 0 })
	all = all[:len(live)+len(dead)]
	empty := len(all) == 0
	if empty && s.window.Step > 0 {
		past, err := sh.Selection(s.leaf.Matchers, start-s.leaf.Reach+1, horizon).Next(nil, 1)
		if empty = len(past) == 0; err != nil {
			return err
		}
	}
	// Nobody looks past the stage of a part that is starting, so this one is built apart and then copied.
	built := &part{summary: s, feed: p.feed, members: make([]member, 0, len(all))}
	err = built.adoptLocked(all, oldest, sc, sc.pause)

	p.mu.Lock()
	p.members, p.labels, p.groups, p.groupIndex, p.labelBytes = built.members, built.labels, built.groups, built.groupIndex, built.labelBytes
	if p.stage == released || err != nil {
		if p.stage == released {
			p.releaseLocked()
		}
		p.mu.Unlock()
		return err
	}
	p.began, p.tended, p.horizon = edge, edge, horizon
	p.lo = forever
	p.absorbLocked()
	p.sealing = p.sealableLocked(sc)
	if p.lo = max(p.sealing+1, start); s.window.Step == 0 || empty && len(p.groups) == 0 {
		p.lo = start
	}
	p.from, p.stage = p.lo, ready
	p.mu.Unlock()
	return p.seal(sc, false)
}

// adoptLocked makes members of those series that are none. They get the part's watermark. The samples of the dead matter only
// from oldest on.
func (p *part) adoptLocked(series []store.Series, oldest int64, sc *scratch, between func()) error {
	f, r := p.feed, &p.feed.roster
	if !f.follow() { // It must have seen the births first, or it would take them for new.
		return errFeedLost
	}
	var have bitmap
	for _, m := range p.members {
		have.set(m.number)
	}
	groups := grouper{leaf: p.summary.leaf, builder: &sc.builder}
	var numbers, unseen, surplus []int32
	for some := range slices.Chunk(series, reviewBatch) {
		numbers, unseen = numbers[:0], unseen[:0]
		r.mu.Lock()
		for _, s := range some {
			n := r.enrollLocked(s.ID, sc.now)
			if numbers = append(numbers, n); r.entries[n].seen == never {
				unseen = append(unseen, n)
			}
		}
		r.mu.Unlock()
		for k, n := range numbers {
			if have.has(n) {
				surplus = append(surplus, n)
				continue
			}
			have.set(n)
			lset := p.store().Labels(some[k])
			g, ok := find(p.groupIndex, groupList{p}, groups.borrow(lset))
			if !ok {
				g = int(p.groupOfLocked(lset))
			}
			p.admitLocked(n, lset, int32(g))
		}
		if len(unseen) > 0 {
			if err := f.reviewSome(unseen, oldest, sc); err != nil {
				return err
			}
		}
		between()
	}
	r.letGo(surplus...)
	r.mu.Lock()
	r.accountLocked()
	r.mu.Unlock()
	return nil
}

// grouper finds the labels of series' groups without allocating, since most groups exist.
type grouper struct {
	leaf    *leaf.Leaf
	builder *labels.ScratchBuilder
	group   labels.Labels
}

// borrow is leaf.GroupLabels until the next call.
func (g *grouper) borrow(series labels.Labels) labels.Labels {
	g.builder.Reset()
	series.Range(func(label labels.Label) {
		if g.leaf.GroupsBy(label.Name) {
			g.builder.Add(label.Name, label.Value)
		}
	})
	g.builder.Overwrite(&g.group)
	return g.group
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
	series, err := p.store().Select(nil, s.leaf.Matchers, old+1, horizon)
	if err != nil {
		return err
	}
	series = slices.DeleteFunc(series, func(s store.Series) bool { return s.Ref() != 0 })
	p.feed.follow()
	p.mu.Lock()
	defer p.mu.Unlock()
	if !p.usableLocked() {
		return nil
	}
	p.absorbLocked()
	p.horizon = horizon
	return p.adoptLocked(series, old+1, sc, sc.clock.Tick)
}
