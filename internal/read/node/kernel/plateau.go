package kernel

import (
	"math"
	"slices"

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

// HasPlateaus reports whether Runner.Plateau may find any.
func (p *Program) HasPlateaus() bool {
	callsPrometheus := slices.ContainsFunc(p.stages, func(s stage) bool { return s.float == nil })
	return p.window.fromStats != nil && p.inner == nil && !callsPrometheus && !p.doubtsName()
}

// Plateau returns that of a series which gets no more samples. It holds until the floor passes To less the reach. The program
// must be one that HasPlateaus.
func (r *Runner) Plateau(sh *store.Shard, s store.Series) (Plateau, error) {
	p := r.program.of(s.HoldsDeltas())
	stats, ok, err := sh.StatsWith(p.window.wants, s, math.MinInt64, math.MaxInt64)
	if err != nil || !ok || stats.Count == 0 || uint64(stats.LastT-stats.FirstT) >= uint64(p.reach) {
		return Plateau{}, err
	}
	// From 1.1 intervals on, the distance to an edge of the window no longer changes an extrapolation.
	spare := (stats.LastT-stats.FirstT)/int64(max(stats.Count-1, 1))*9/8 + 3
	plateau := Plateau{From: stats.LastT + spare, To: stats.FirstT - spare + p.reach}
	plateau.Value = p.window.fromStats(&stats, plateau.From-p.reach, plateau.From)
	for i := 0; i < len(p.stages) && !partial.IsAbsent(plateau.Value); i++ {
		plateau.Value = p.stages[i].float(plateau.Value)
	}
	return plateau, nil
}
