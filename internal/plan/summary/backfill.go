package summary

import (
	"cmp"
	"runtime"
	"slices"
	"time"
	"unsafe"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

const (
	// One run of backfill covers at most maxPanes, fewer if that is more than maxRunCells
	// values, and no more than fewPanes if members times panes would pass maxRunMembers.
	maxPanes      = 48
	fewPanes      = 6 // an hour at 15 s, wherever the first pane begins
	maxRunCells   = 1 << 20
	maxRunMembers = 4096

	// A convoy takes no more runs once they need this much memory, or a third of the budget.
	maxConvoyBytes = 128 << 20

	// yieldEvery is the number of samples after which backfill offers its core to reads.
	yieldEvery = 50_000
)

// run is one stretch of backfill. It is computed with no lock held, from a copy of the members.
// Upkeep may add to the same steps meanwhile, but only what lies past the copied watermarks.
type run struct {
	span
	part    *part
	ids     idList
	members []member
	labels  []labels.Labels
	groups  []group
	panes   []pane
	err     error
}

// backfill extends a part's coverage by one run towards the time given. It takes along the parts of the feed that have
// the same recipe and are about as far, so that each of their series is loaded and evaluated once.
func (k *Keeper) backfill(p *part, oldest int64) {
	first := p.beginRun(oldest)
	if first == nil {
		return
	}
	runs := k.convoyOf(first)
	finishRuns(runs)
	for _, r := range runs {
		if k.check(r.part, r.err); r != first {
			r.part.warming.Unlock()
			k.queuePart(r.part)
		}
	}
}

// convoyOf returns first and the runs that it has begun beside it. The caller must unlock their parts' warming.
func (k *Keeper) convoyOf(first *run) []*run {
	p, runs := first.part, []*run{first}
	room := min(maxConvoyBytes, k.cfg.Budget/3) - first.bytes()
	for _, q := range p.feed.snapshot(nil) {
		if room <= 0 {
			break
		}
		if !q.cold.Load() || q.summary.recipe != p.summary.recipe || q.sketches != nil || p.sketches != nil || !q.warming.TryLock() {
			continue
		}
		if r := k.join(q, first.to); r != nil {
			runs, room = append(runs, r), room-r.bytes()
		} else {
			q.warming.Unlock()
		}
	}
	return runs
}

// join begins a part's next run if that is due, and ends near the time given.
func (k *Keeper) join(p *part, to int64) *run {
	j, oldest, ok := k.nextJob(p)
	p.mu.RLock()
	near := p.usableLocked() && max(p.from-to, to-p.from) <= 2*paneSteps*p.summary.window.Step
	p.mu.RUnlock()
	if !ok || j.urgency == repairDirty || !near {
		return nil
	}
	return p.beginRun(oldest)
}

// bytes estimates the memory that the run takes until its panes are packed.
func (r *run) bytes() int64 {
	const cell, copied = 16, unsafe.Sizeof(member{}) + unsafe.Sizeof(taker{})
	return int64(len(r.groups)*r.part.summary.steps(r.from, r.to).N*cell + len(r.members)*int(copied))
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
	return &run{span: span{p.lo, p.from - 1}, part: p, ids: p.ids, members: slices.Clone(p.members), labels: slices.Clone(p.labels), groups: slices.Clone(p.groups)}
}

// taker is a member of a run. next is the one before it that is the same series, or -1.
type taker struct{ run, member, next int32 }

// roster lists the takers of some runs by series.
type roster struct {
	ids    []store.ID
	last   []int32 // parallel to ids
	takers []taker
}

func (l *roster) count() int                 { return len(l.ids) }
func (l *roster) key(i int) store.ID         { return l.ids[i] }
func (l *roster) is(i int, id store.ID) bool { return l.ids[i].Same(id) }

func rosterOf(runs []*run) *roster {
	l, total := new(roster), 0
	for _, r := range runs {
		total += len(r.members)
	}
	l.takers = make([]taker, 0, total)
	var x index
	for n, r := range runs {
		for i := range r.members {
			id := r.ids[r.members[i].number]
			at, ok := find(x, l, id)
			if !ok {
				at, l.ids, l.last = len(l.ids), append(l.ids, id), append(l.last, -1)
				x = extend(x, l)
			}
			l.takers = append(l.takers, taker{int32(n), int32(i), l.last[at]})
			l.last[at] = int32(len(l.takers) - 1)
		}
	}
	return l
}

// finishRuns computes and installs runs of one recipe on one feed, or sets their errors. Every series is evaluated after
// all the runs began, so each gets what it would have got alone.
func finishRuns(runs []*run) {
	slices.SortStableFunc(runs, func(a, b *run) int { return cmp.Compare(len(b.members), len(a.members)) }) // the largest sets the order
	rest, since := runs[0].part.summary.rest, time.Now()
	defer func() { rest(time.Since(since)) }()
	c := convoy{runs: runs, roster: rosterOf(runs), sc: newScratch(runs[0].part)}
	defer c.sc.release()
	for _, last := range c.last {
		if c.foldSeries(last); c.sc.read > yieldEvery {
			if c.sc.read = 0; !slices.ContainsFunc(runs, (*run).wanted) {
				return
			}
			rest(time.Since(since))
			runtime.Gosched()
			since = time.Now()
		}
	}
	for _, r := range runs {
		if r.wanted() {
			r.install()
		}
	}
}

func (r *run) wanted() bool { return r.err == nil && !r.part.summary.gone.Load() }

// convoy is runs that are computed together, series by series.
type convoy struct {
	*roster
	runs  []*run
	sc    *scratch
	needs []need
}

// need is the steps that one run wants of a series.
type need struct {
	run    *run
	member int
	grid   leaf.Grid
}

func (n *need) series() store.Series {
	return n.run.part.summary.handle(n.run.ids[n.run.members[n.member].number], n.run.labels, n.member)
}

// foldSeries adds one series to all the runs that have it, given its last taker.
func (c *convoy) foldSeries(last int32) {
	all := span{forever, never}
	c.needs = c.needs[:0]
	for i := last; i >= 0; i = c.takers[i].next {
		r, at := c.runs[c.takers[i].run], int(c.takers[i].member)
		m := &r.members[at]
		if g := r.part.summary.reached(m, r.from, min(r.to, m.through)); g.N > 0 && r.wanted() {
			c.needs, all = append(c.needs, need{r, at, g}), span{min(all.from, g.Start), max(all.to, g.End())}
		}
	}
	c.sc.read += seriesEffort * int64(len(c.needs))
	if len(c.needs) > 1 && c.foldOnce(all) {
		return
	}
	for _, n := range c.needs {
		steps, err := c.sc.eval(n.series(), n.grid)
		if n.run.err = err; err == nil {
			n.add(steps)
		}
	}
}

// foldOnce serves all the needs from one evaluation, and reports whether it could. An error may be at a step that only some need.
func (c *convoy) foldOnce(all span) bool {
	steps, err := c.sc.eval(c.needs[0].series(), c.sc.part.summary.steps(all.from, all.to))
	if err != nil || !steps.Plain() {
		return false
	}
	for _, n := range c.needs {
		n.add(c.sc.plain(n.grid, steps.V[steps.Grid.Search(n.grid.Start):][:n.grid.N]))
	}
	return true
}

func (n *need) add(steps *partial.Steps) {
	r := n.run
	r.panes = r.part.summary.add(r.panes, &r.groups[r.members[n.member].group], r.part.store().Labels(n.series()), steps)
}

func (r *run) install() {
	for i := range r.panes {
		r.panes[i].pack()
	}
	p := r.part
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
