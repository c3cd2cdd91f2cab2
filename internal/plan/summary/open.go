package summary

import (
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
	return v.spreadLocked(func(w *visit, i, j int) error { return w.readInstantsLocked(sc.picked[i:j], aboveFloor) })
}

func (v *visit) readInstantsLocked(members []int32, aboveFloor bool) error {
	v.sc.takePulses(members)
	v.touchOutlooksLocked(members)
	for k, i := range members {
		steps, err := v.evalInstantLocked(int(i), &v.sc.pulses[k], aboveFloor)
		if err != nil {
			return err
		}
		v.addLocked(int(i), steps)
	}
	return nil
}

// touchOutlooksLocked brings some members' outlooks into the cache, with the misses overlapping.
func (v *visit) touchOutlooksLocked(members []int32) {
	for _, i := range members {
		if outlooks := v.part.outlooks; int(i) < len(outlooks) && outlooks[i] != nil && len(outlooks[i].values) > 0 {
			v.sc.touched += outlooks[i].through + int64(outlooks[i].values[0])
		}
	}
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
