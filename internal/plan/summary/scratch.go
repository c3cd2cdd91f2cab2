package summary

import (
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/kernel"
	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/yield"
)

// scratch is one goroutine's buffers while it works on one part.
type scratch struct {
	part   *part
	runner *kernel.Runner // nil until needed
	read   int64          // raw samples

	shared      *memo             // nil unless upkeep shares its work
	sheet       *sheet[evaluated] // in shared, if the part can use one
	view        partial.Steps
	lastLeaving *leaving // of the last outlook that was made

	touched int64 // keeps loads that only warm the cache from being dropped
	clock   yield.Clock
	builder labels.ScratchBuilder
	samples store.Samples
	memo    store.Memo
	packer  block.Packer
	values  [block.MaxSamples]float64
	series  []store.Series
	stats   store.Stats
	groups  []int32       // that a filter selects
	picked  []int32       // members
	pulses  []store.Pulse // parallel to picked
	handles []store.ID

	// rows maps the part's groups to those of a result. Entries with another stamp are void.
	rows  []row
	stamp uint64
}

type row struct {
	stamp uint64
	group int
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func newScratch(p *part) *scratch {
	sc := scratches.Get().(*scratch)
	sc.part, sc.read, sc.clock = p, 0, yield.Clock{}
	sc.stamp++
	sc.samples.Memo = &sc.memo
	return sc
}

func (sc *scratch) release() {
	if sc.runner != nil {
		sc.runner.Release()
	}
	sc.part, sc.runner, sc.shared, sc.sheet, sc.view.V = nil, nil, nil, nil, nil
	scratches.Put(sc)
}

func (sc *scratch) ensureRunner() *kernel.Runner {
	if sc.runner == nil {
		sc.runner = sc.part.summary.program.Runner()
	}
	return sc.runner
}

// eval returns one series' values on g. They are valid until the next call.
func (sc *scratch) eval(s store.Series, g leaf.Grid) (*partial.Steps, error) {
	steps, err := sc.ensureRunner().EvalWith(sc.part.sketches, sc.part.store(), s, g)
	sc.read += sc.runner.SamplesRead
	return steps, err
}

// takePulses fills sc.pulses for some members, with one call to the store.
func (sc *scratch) takePulses(members []int32) {
	sc.pulses, sc.handles = sc.pulses[:0], sc.handles[:0]
	for _, i := range members {
		sc.handles = append(sc.handles, sc.part.idLocked(&sc.part.members[i]))
	}
	if len(sc.handles) > 0 {
		sc.pulses = sc.part.store().Pulses(sc.pulses, sc.handles)
	}
}

// foldLocked adds member i's steps in [from, to] to the panes. It leaves out those that its samples up to m.seen cannot reach.
func (p *part) foldLocked(i int, from, to int64, sc *scratch) error {
	m := &p.members[i]
	grid := p.summary.reached(m, from, to)
	if grid.N == 0 {
		return nil
	}
	steps, err := sc.evalShared(i, grid)
	if err != nil {
		return err
	}
	var lset labels.Labels
	if p.summary.needsLabels {
		lset = p.labels[i]
	}
	p.panes = p.summary.add(p.panes, &p.groups[m.group], lset, steps)
	return nil
}
