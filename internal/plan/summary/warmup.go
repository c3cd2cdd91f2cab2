package summary

import (
	"runtime"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store"
)

const (
	// lookAhead is how far past its edge a window that is not live selects series. Those that
	// retired long ago are never born, so such a window selects again as it slides.
	lookAhead = 3_600_000

	// One run of backfill covers at most maxPanes, fewer if that is more than maxRunCells
	// values, and no more than fewPanes if members times panes would pass maxRunMembers.
	maxPanes      = 32
	fewPanes      = 4
	maxRunCells   = 1 << 20
	maxRunMembers = 4096

	// yieldEvery is the number of samples after which backfill offers its core to reads.
	yieldEvery = 50_000
)

// start selects the part's members and makes it live: it covers every step after the present edge.
func (p *part) start() error {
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
	p.members = make([]member, 0, max(len(live), len(all)-len(live)))
	p.adoptAllLocked(all)
	if len(p.members) == 0 || s.window.Step == 0 {
		p.lo, p.from = start, start
	}
	p.mu.Lock()
	p.stage = ready
	p.mu.Unlock()
	return p.seal()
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

// run is one stretch of backfill. It is computed with no lock held, from a copy of the members.
// Upkeep may add to the same steps meanwhile, but only what lies past the copied watermarks.
type run struct {
	span
	members []member
	labels  []labels.Labels
	groups  []group
	panes   []pane
}

// backfill extends coverage by one run towards the time given.
func (p *part) backfill(oldest int64) error {
	if r := p.beginRun(oldest); r != nil {
		return p.finishRun(r)
	}
	return nil
}

func (p *part) finishRun(r *run) (err error) {
	sc := newScratch(p)
	defer sc.release()
	for i := range r.members {
		m := &r.members[i]
		if r.panes, err = sc.fold(r.panes, p.summary.handle(r.members, r.labels, i), m, &r.groups[m.group], r.from, min(r.to, m.through)); err != nil {
			return err
		}
		if sc.read += seriesEffort; sc.read > yieldEvery {
			if sc.read = 0; p.summary.gone.Load() {
				return nil
			}
			runtime.Gosched()
		}
	}
	for i := range r.panes {
		r.panes[i].pack()
	}
	p.install(r)
	return nil
}

func (p *part) beginRun(oldest int64) *run {
	s := p.summary
	p.mu.Lock()
	defer p.mu.Unlock()
	if oldest = max(oldest, s.start()); !p.usableLocked() || p.from <= oldest {
		return nil
	}
	n := maxPanes
	for n > 1 && (len(p.groups)*n*paneSteps > maxRunCells || n > fewPanes && len(p.members)*n > maxRunMembers) {
		n /= 2
	}
	from := s.paneOf(s.lastStep(p.from - 1)).At(-(n - 1) * paneSteps)
	p.lo, p.repairedLast = max(from, oldest), false
	return &run{span: span{p.lo, p.from - 1}, members: slices.Clone(p.members), labels: slices.Clone(p.labels), groups: slices.Clone(p.groups)}
}

func (p *part) install(r *run) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, pn := range r.panes {
		i, found := searchPanes(p.panes, pn.start)
		if !found {
			p.panes = slices.Insert(p.panes, i, pn)
			continue
		}
		// What upkeep has added is the smaller side.
		pn.table.Merge(p.panes[i].table)
		pn.bytes, pn.packed = pn.table.Bytes(), false
		p.panes[i] = pn
	}
	p.from = p.lo
	p.accountLocked()
}

// fail gives up the part's coverage after an error.
func (p *part) fail() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.stage = failed
	p.due.Store(p.summary.clock.Load() + lazyEvery)
	p.accountLocked()
}
