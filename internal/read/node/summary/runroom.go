package summary

import (
	"errors"
	"fmt"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/node/serve"
)

// The runs of backfill that are under way take at most half of the budget together, and one at most an eighth. A run is
// sized by an estimate, and given up if its table grows to overrun times what it may take.
const (
	leastRunBytes = 4 << 20
	overrun       = 2
	// rowBytes is what a group takes in the table of a run beside its steps, with the room that lists have to grow.
	rowBytes = 256
)

// errRunTooLarge means that the part must start again, with what its summary has learned of the size of its cells.
var errRunTooLarge = errors.New("a run of backfill takes too much memory")

// errProcessFull means that the process lacks the memory for a run. The part keeps its coverage, and tries again later.
var errProcessFull = errors.New("the node has no memory for a backfill at present")

var errSeriesTooLarge = fmt.Errorf("%w, since the histograms of one series take too much memory", serve.ErrSummaryLost)

// limitRunner returns a kernel.Runner.Charge that allows one series twice what the table of a run may take.
func (s *summary) limitRunner() func(int64) error {
	var held int64
	return func(more int64) error {
		if held+more > 2*overrun*s.runBytes {
			return errSeriesTooLarge
		}
		held += more
		return nil
	}
}

// shorten makes the runs that follow r a quarter as long, if they can be. It is for errSeriesTooLarge.
func (r *run) shorten() {
	if s, steps := r.part.summary, r.table.Grid().N; steps > minRepairSteps {
		s.stepBytes.Store(max(4*s.runBytes/int64(steps), s.stepBytes.Load()))
		r.err = errRunTooLarge
	}
}

func runBytesOf(budget int64) int64 { return max(budget/8, leastRunBytes) }

// stepBytesLocked estimates what one step takes in the table of a run. Lists grow by doubling.
func (p *part) stepBytesLocked() int64 {
	const cell, value, ranked, sketched, assumedInterval = 16, 16, 48, 8192, 4000
	l, groups, members := p.summary.leaf, int64(max(len(p.groups), 1)), int64(p.series)
	bytes := groups * cell
	switch l.Op {
	case leaf.Quantile, leaf.Distinct:
		if l.Sketch {
			members = min(members, groups*sketched)
		}
		bytes += members * value
	case leaf.TopK, leaf.BottomK:
		if k := l.Param * float64(groups); k >= 0 && k < float64(members) {
			members = int64(k)
		}
		bytes += members * ranked
	case leaf.Samples:
		bytes += members * value * (1 + l.Reach/assumedInterval)
	}
	return max(bytes, groups*p.summary.cellBytes.Load(), p.summary.stepBytes.Load())
}

// noteCells tells the summary how large the cells of r have been, which for histograms or dead series only a run can find out.
func (r *run) noteCells(factor int64) {
	s := r.part.summary
	cells := int64(max(len(r.rows), 1) * r.table.Grid().N)
	if r.table.Grid().N >= minRepairSteps || factor > 1 {
		s.cellBytes.Store(max(factor*int64(r.table.Bytes())/cells, s.cellBytes.Load()/2))
	}
}

// checkSize gives r up if it is far larger than it may be, and could be shorter. It puts off a large run when the process is full.
func (r *run) checkSize() {
	if r.err == nil && r.part.summary.total.stopsRunOf(r.table.Bytes()) {
		r.err = errProcessFull
	}
	if r.err == nil && r.table.Grid().N > minRepairSteps && int64(r.table.Bytes()) > overrun*max(r.part.summary.runBytes, r.expected) {
		r.noteCells(4) // It has not seen all its series.
		r.err = errRunTooLarge
	}
}

// reserve waits, without a core, until other runs leave room for these. It does not wait for the process, since queries would
// then have to make way for it. Unless it fails, the caller must call release.
func (k *Keeper) reserve(runs []*run, sc *scratch) (release func(), _ error) {
	var bytes int64
	for _, r := range runs {
		bytes += r.bytes()
	}
	share := min(bytes, k.runs.Most)
	if !k.runs.TryAcquire(share) {
		sc.worker.End()
		if k.runs.Acquire(sc.ctx, share) != nil {
			return nil, errFeedLost // The keeper is closing.
		}
		sc.pause()
	}
	k.runs.Add(bytes - share)
	if bytes > leastRunBytes && k.runs.ProcessFree(false) < 0 {
		k.runs.Release(bytes)
		return nil, errProcessFull
	}
	return func() { k.runs.Release(bytes) }, nil
}
