package kernel

import (
	"math"
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/store"
)

// Plateau is a series' value at all the times in [From, To], whose windows hold all its samples with room to spare. For
// increase(x[30d]) and a pod that lived for an hour, those are nearly 30 days. The zero value has no time.
type Plateau struct {
	From, To int64
	Value    float64 // may be Absent
}

// Covers reports whether the plateau has all the times in [from, to].
func (p *Plateau) Covers(from, to int64) bool { return p.From < p.To && p.From <= from && to <= p.To }

// HasPlateaus reports whether Runner.Plateaus may find any.
func (p *Program) HasPlateaus() bool {
	callsPrometheus := slices.ContainsFunc(p.stages, func(s stage) bool { return s.float == nil })
	return p.window.fromStats != nil && p.inner == nil && !callsPrometheus && !p.doubtsName()
}

// Plateaus visits those of some series which get no more samples, in any order. A plateau holds until the floor passes its To less
// the reach. The program must be one that HasPlateaus.
func (r *Runner) Plateaus(sh *store.Shard, series []store.Series, visit func(i int, p Plateau)) error {
	const mint, maxt = math.MinInt64 / 2, math.MaxInt64 / 2
	list, reader := &r.strips, r.totalsReader()
	sh.Strips(list, series, 0, store.Range{MinT: mint, MaxT: maxt})
	err := sh.EachTotals(reader, list.Strips, mint, maxt, func(strip int, m lane.Mask) {
		list.LeaveAlone(strip, m)
		for l := range m.All() {
			visit(int(list.Places[strip][l]), r.program.plateauOf(reader.Lane(l)))
		}
	})
	for k := 0; k < len(list.Alone) && err == nil; k++ {
		var ok bool
		i := int(list.Alone[k])
		if r.stats, ok, err = sh.StatsWith(r.program.window.wants, series[i], mint, maxt); ok {
			visit(i, r.program.plateauOf(&r.stats))
		}
	}
	return err
}

// plateauOf takes the stats of all of a series' samples.
func (p *Program) plateauOf(stats *store.Stats) Plateau {
	if stats.Count == 0 || uint64(stats.LastT-stats.FirstT) >= uint64(p.reach) {
		return Plateau{}
	}
	// From 1.1 intervals on, the distance to an edge of the window no longer changes an extrapolation.
	spare := (stats.LastT-stats.FirstT)/int64(max(stats.Count-1, 1))*9/8 + 3
	plateau := Plateau{From: stats.LastT + spare, To: stats.FirstT - spare + p.reach}
	var ok bool
	if plateau.Value, ok = p.valueOf(stats, plateau.From); !ok {
		return Plateau{}
	}
	for i := 0; i < len(p.stages) && !partial.IsAbsent(plateau.Value); i++ {
		plateau.Value = p.stages[i].float(plateau.Value)
	}
	return plateau
}
