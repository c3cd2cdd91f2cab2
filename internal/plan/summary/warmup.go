package summary

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store"
)

// lookAhead is how far past its edge a window that is not live selects series. Those that
// retired long ago are never born, so such a window selects again as it slides.
const lookAhead = 3_600_000

// start selects the part's members and makes it live: it covers every step after the present edge.
// shared may be nil.
func (p *part) start(shared *memo) error {
	s, sh := p.summary, p.store()
	start, edge, horizon := s.start(), s.edge(), int64(forever)
	if !s.window.Live() {
		horizon = edge + lookAhead
	}
	// The feed is already collecting births and rewrites, so none can fall in between.
	sc := newScratch(p)
	defer sc.release()
	live, _ := sh.Born(sc.series[:0], s.leaf.Matchers, 0)
	all, err := sh.Select(live, s.leaf.Matchers, start-s.leaf.Reach+1, horizon)
	if sc.series = all; err != nil {
		return err
	}
	defer clear(all) // or the scratch would keep their labels alive
	// Nobody looks past the stage of a part that is starting, so reads need not wait for this.
	p.began, p.sealed, p.reviewed, p.horizon = edge, edge, never, horizon
	p.lo, p.from = edge+1, edge+1
	// What is live, yet was not a moment before, is on its way through the feed.
	ended := slices.DeleteFunc(all[len(live):], func(s store.Series) bool { return s.Ref() != 0 })
	p.members = make([]member, 0, len(live)+len(ended))
	p.admitAllLocked(all[:len(live)], sc)
	p.adoptAllLocked(ended)
	if len(p.members) == 0 || s.window.Step == 0 {
		p.lo, p.from = start, start
	}
	p.mu.Lock()
	p.stage = ready
	p.mu.Unlock()
	return p.seal(shared)
}

// admitAllLocked gives an empty part its first members, which must be distinct.
func (p *part) admitAllLocked(series []store.Series, sc *scratch) {
	l := p.summary.leaf
	var group labels.Labels // on loan from the builder, since most series find their group there
	for _, s := range series {
		sc.builder.Reset()
		p.store().Labels(s).Range(func(label labels.Label) {
			if l.GroupsBy(label.Name) {
				sc.builder.Add(label.Name, label.Value)
			}
		})
		sc.builder.Overwrite(&group)
		g, ok := find(p.groupIndex, groupList{p}, group)
		if !ok {
			g = int(p.groupLocked(l.GroupLabels(p.store().Labels(s))))
		}
		p.admitLocked(s, int32(g))
	}
	p.memberIndex = extend(nil, memberList{p})
}

func (p *part) adoptAllLocked(series []store.Series) {
	for _, s := range series {
		p.adoptLocked(s, false)
	}
}

// lookFurther moves the horizon of a lagging window ahead, once its edge has come near.
func (p *part) lookFurther() error {
	s := p.summary
	if s.window.Live() {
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
	p.mu.Lock()
	defer p.mu.Unlock()
	p.adoptAllLocked(series)
	p.horizon = horizon
	return nil
}

// fail gives up the part's coverage after an error.
func (p *part) fail() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stage = failed
	p.due.Store(p.summary.clock.Load() + lazyEvery)
	p.accountLocked()
}
