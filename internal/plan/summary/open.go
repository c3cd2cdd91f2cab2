package summary

import (
	"slices"

	"harborline.example/tidemark/internal/read/partial"
	"harborline.example/tidemark/internal/store"
)

// pulseRun members' series fit the first-level cache. Taking their pulses together overlaps the misses.
const pulseRun = 64

// readOpenLocked answers an instant, member by member. The past members are all out of its reach.
func (v *visit) readOpenLocked() error {
	p, sc := v.part, v.sc
	sc.picked = sc.picked[:0]
	v.eachMemberLocked(p.past, func(i int32, m *member) {
		if !m.is(retired) || m.seen+v.leaf.Reach > v.grid.Start {
			sc.picked = append(sc.picked, i)
		}
	})
	if v.summary.wantsOutlooks() {
		v.noteUseLocked(&p.lastInstant)
	}
	aboveFloor := v.grid.Start-v.leaf.Reach >= p.store().Floor()
	for run := range slices.Chunk(sc.picked, pulseRun) {
		sc.takePulses(run)
		for k, i := range run {
			steps, err := v.evalInstantLocked(int(i), &sc.pulses[k], aboveFloor)
			if err != nil {
				return err
			}
			v.addLocked(int(i), steps)
		}
		if err := v.ctx.Err(); err != nil {
			return err
		}
	}
	return nil
}

func (v *visit) evalInstantLocked(i int, pulse *store.Pulse, aboveFloor bool) (steps *partial.Steps, err error) {
	p, sc, at := v.part, v.sc, v.grid.Start
	sh, s, start := p.store(), p.seriesLocked(i), at-v.leaf.Reach
	if p.sketches != nil {
		return sc.eval(s, v.grid)
	}
	runner := sc.ensureRunner()
	defer func() { sc.read += runner.SamplesRead }()
	if aboveFloor && i < len(p.outlooks) && p.outlooks[i].answers(start, at) {
		o := p.outlooks[i]
		if err := sh.Load(s, o.through+1, at, &sc.samples); err != nil {
			return nil, err
		}
		sc.read += int64(len(sc.samples.T))
		var ok bool
		if sc.stats, ok = o.stats(start, &sc.samples, &sc.values); ok {
			return runner.EvalStats(sh, s, at, &sc.stats)
		}
	}
	return runner.EvalPulse(sh, s, at, pulse)
}
