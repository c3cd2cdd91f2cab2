package summary

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

const (
	// A run of backfill covers at most maxPanes, and fewer if that is more than maxRunCells values.
	maxPanes    = 48
	maxRunCells = 1 << 20
	// The first covers what is recent. Each further one is as long as should take maxRunEffort, so that no job of a long window
	// keeps a worker from the short ones.
	maxRunEffort = 32 << 20
	maxGrowth    = 8

	// A pass takes no more runs once they need this much memory, or a third of the budget.
	maxPassBytes = 128 << 20
)

// leastStride is the shortest run that is worth its while. Each reads a whole window of samples before its first step.
func (s *summary) leastStride() int64 { return max(recent, s.leaf.Reach) }

// backfill extends a part's coverage by one run towards the time given. It takes along the parts of the feed that have
// the same expression and steps and are about as far.
func (k *Keeper) backfill(p *part, oldest int64, sc *scratch) {
	first := p.beginRun(oldest, sc)
	if first == nil {
		return
	}
	runs := k.runsWith(first, sc)
	if release, err := k.reserve(runs, sc); err == nil {
		defer release()
		finishRuns(runs, sc)
	} else {
		for _, r := range runs {
			r.err = err
		}
	}
	for _, r := range runs {
		k.checkRun(r.part, r.err)
		if r != first {
			r.part.warming.Unlock()
			k.queuePart(r.part)
		}
	}
}

// runsWith returns first and the runs that it has begun beside it. The caller must unlock their parts' warming.
func (k *Keeper) runsWith(first *run, sc *scratch) []*run {
	p, runs := first.part, []*run{first}
	s, members := p.summary, int64(0)
	alike := slices.DeleteFunc(p.feed.snapshot(nil), func(q *part) bool {
		o := q.summary
		return !q.cold.Load() || !s.shares || o.leaf.Slow() || o.expression != s.expression || o.window.Step != s.window.Step || o.window.Phase != s.window.Phase
	})
	for _, q := range alike {
		members += int64(q.size.Load())
	}
	// A pass selects retired series by the matchers that all its runs have. It is not worth selecting the whole metric for a few.
	few := members < int64(p.store().LiveSeries(p.feed.metric)/8)
	capacity := min(maxPassBytes, k.Budget()/3) - first.bytes()
	for _, q := range alike {
		widens := slices.ContainsFunc(s.leaf.Matchers, func(m *labels.Matcher) bool { return !hasMatcher(q.summary.leaf.Matchers, m) })
		if capacity <= 0 || (few && widens) || !q.warming.TryLock() {
			continue
		}
		if r := k.join(q, first, sc); r != nil {
			runs, capacity = append(runs, r), capacity-r.bytes()
		} else {
			q.warming.Unlock()
		}
		sc.pause()
	}
	return runs
}

// join begins a part's next run if that is due, and ends near where another does.
func (k *Keeper) join(p *part, other *run, sc *scratch) *run {
	j, oldest, ok := k.nextJob(p)
	var near bool
	p.mu.HoldShared(func() {
		near = p.usableLocked() && max(p.from-other.to, other.to-p.from) <= min(paneSteps*p.summary.window.Step, max(recent, other.to-other.from)/2)
	})
	if !ok || j.urgency == repairDirty || !near || k.mayRestore(p, oldest, sc) != nil {
		return nil
	}
	return p.beginRun(k.aim(p, oldest), sc)
}

func (p *part) beginRun(oldest int64, sc *scratch) *run {
	s := p.summary
	p.mu.Lock()
	defer p.mu.Unlock()
	oldest = max(oldest, s.start())
	if !p.usableLocked() || p.from <= oldest {
		return nil
	}
	// It ends with a pane if it can, which saves merging two halves.
	last, panes := s.lastStep(p.from-1), min(max(maxRunCells/paneSteps/max(len(p.groups), 1), 1), maxPanes)
	stepBytes := p.stepBytesLocked()
	fits := s.window.Step * min(s.runBytes/stepBytes, 2*maxPanes*paneSteps)
	from := s.lastStep(last - min(p.stride, s.window.Step*paneSteps*int64(panes), fits))
	if whole := p.paneOf(from).Start; from-whole <= max(p.stride, last-from)/2 && last-whole <= fits {
		from = whole
	}
	p.lo = max(from, oldest)
	p.repairedLast = false
	r := p.newRunLocked(span{p.lo, p.from - 1}, nil)
	r.expected = stepBytes * int64(r.table.Grid().N)
	return r
}

// finishRuns computes and installs runs, or sets their errors.
func finishRuns(runs []*run, sc *scratch) {
	sc.runnerOf(runs[0].part.summary).Within(anyWanted{context.Background(), runs})
	defer sc.releaseRunner()
	compute(runs, commonMatchers(runs), sc, func() bool {
		sc.pause()
		for _, r := range runs {
			r.checkSize()
		}
		return slices.ContainsFunc(runs, (*run).wanted)
	})
	for _, r := range runs {
		if r.wanted() {
			r.noteCells(1)
			r.install(r.slabs(r.part.summary.spillFile, sc.pause), sc)
		}
	}
}

// anyWanted stops a kernel within a series, which can take seconds, once none of the runs is wanted. A kernel only asks for Err.
type anyWanted struct {
	context.Context
	runs []*run
}

func (a anyWanted) Err() error {
	if slices.ContainsFunc(a.runs, (*run).wanted) {
		return nil
	}
	return errFeedLost
}

func (r *run) install(slabs []*slab, sc *scratch) {
	p := r.part
	p.mu.Lock()
	defer p.mu.Unlock()
	p.installLocked(slabs, r.table, r.to)
	length := r.to - r.from + 1
	p.stride = max(p.summary.leastStride(), length*min(maxRunEffort/max(p.summary.effort(r.series, r.from, r.to), 1), maxGrowth))
	p.from = p.lo
	r.table = nil
	if p.floor > r.floor && p.usableLocked() { // The dead groups were not there to get dirty.
		p.floor = r.floor
		p.absorbLocked(sc)
	}
	p.accountLocked()
}
