package summary

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/objects"
)

const (
	// maxReadRepair is the most effort that a read spends on one shard's dirty steps, beyond one step of each member.
	// With more than that, coverage shrinks until the background has caught up.
	maxReadRepair = 4_000_000
	// repairSlice is the effort after which a background repair lets reads in.
	repairSlice = 200_000
	// minRepairSteps keeps the fixed cost of a large group's members from being paid for every step.
	minRepairSteps = 16
)

// soilLocked marks a group's stored steps in [from, to] as dirty.
func (p *part) soilLocked(group int32, from, to int64) {
	g := p.summary.steps(max(from, p.lo), min(to, p.sealed))
	if g.N == 0 {
		return
	}
	d := span{g.Start, g.End()}
	if old, ok := p.dirty[group]; ok {
		d = span{min(d.from, old.from), max(d.to, old.to)}
	}
	if p.dirty == nil {
		p.dirty = map[int32]span{}
	}
	p.dirty[group] = d
	p.soiled.Store(true)
}

// repairEffortLocked estimates the cost of repairing a group from the time given on.
func (p *part) repairEffortLocked(group int32, from int64) int64 {
	d := p.dirty[group]
	return p.summary.effort(max(int(p.groups[group].size), 1), min(max(d.from, from), d.to), d.to)
}

// repairLocked recomputes some groups' dirty steps from the time given on, which must not be before p.from. Groups that are
// dirty at about the same times share a run. After any error but the bucket's, which changes nothing, the part has failed.
func (p *part) repairLocked(groups []int32, from int64, sc *scratch) error {
	dirt := func(g int32) span { return span{max(p.dirty[g].from, from), p.dirty[g].to} }
	for len(groups) > 0 {
		first := dirt(groups[0])
		slack := first.to - first.from + minRepairSteps*p.summary.window.Step
		var alike, rest []int32
		all := first
		for i, g := range groups {
			if d := dirt(g); i == 0 || (d.from >= first.from-slack && d.to <= first.to+slack) {
				alike, all = append(alike, g), span{min(all.from, d.from), max(all.to, d.to)}
			} else {
				rest = append(rest, g)
			}
		}
		if err := p.recomputeLocked(alike, all, sc); err != nil {
			if !errors.Is(err, objects.ErrBucket) {
				p.failLocked()
			}
			return err
		}
		groups = rest
	}
	return nil
}

func (p *part) recomputeLocked(groups []int32, stretch span, sc *scratch) error {
	r := p.newRunLocked(stretch, groups)
	compute([]*run{r}, p.matchersOfLocked(groups), sc, func() bool { sc.clock.Tick(); return true })
	if r.err != nil {
		return r.err
	}
	if err := p.clearLocked(groups, stretch); err != nil {
		return err
	}
	for _, g := range groups {
		d := p.dirty[g]
		delete(p.dirty, g)
		p.soilLocked(g, d.from, min(stretch.from-1, d.to))
	}
	if len(p.dirty) == 0 {
		p.dirty = nil
	}
	p.installLocked(r.slabs(nil, sc.clock.Tick), r.table, stretch.to)
	return nil
}

// matchersOfLocked narrows the summary's selector by the labels that some groups have in common.
func (p *part) matchersOfLocked(groups []int32) []*labels.Matcher {
	ms := slices.Clone(p.summary.leaf.Matchers)
	p.groups[groups[0]].labels.Range(func(l labels.Label) {
		if !slices.ContainsFunc(groups, func(g int32) bool { return p.groups[g].labels.Get(l.Name) != l.Value }) {
			ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
		}
	})
	return ms
}

// repair recomputes dirty steps for a moment, newest first.
// No backfill of the part may be running.
func (p *part) repair(sc *scratch) error {
	s := p.summary
	p.mu.Lock()
	defer p.mu.Unlock()
	p.repairedLast = true
	if !p.usableLocked() {
		return nil
	}
	var groups []int32
	// Each slice selects again and looks through the members, so it must be worth that.
	effort, enough, from := int64(0), repairSlice+int64(p.series)*seriesEffort/8, p.from
	for g, d := range p.dirty {
		if len(groups) == 0 {
			from = max(d.from, p.from)
			for d.to-from > minRepairSteps*s.window.Step && p.repairEffortLocked(g, from) > enough {
				from += (d.to - from) / 2
			}
			if from == d.from {
				from = p.from
			}
		}
		if more := p.repairEffortLocked(g, from); len(groups) == 0 || (d.to >= from && effort+more <= enough) {
			groups, effort = append(groups, g), effort+more
		}
	}
	return p.repairLocked(groups, from, sc)
}
