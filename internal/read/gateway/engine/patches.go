package engine

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/util/annotations"

	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

// A leaf gets a cache.Window if its replies to a refresh would have leastPatched values. For fewer, finding the late series
// costs the nodes more than it saves.
const leastPatched = 20_000

// patchRounds is how often a query may ask with patches. The second has the groups that the first found to be late.
const patchRounds = 2

// worthWindow reports whether a leaf that was read as s should be patched, if its tail has so many steps.
func (r *run) worthWindow(part int, s cache.Source, steps int) bool {
	l := r.q.Parts[part].Leaf
	mark, _ := s.Mark.(gather.Mark)
	switch l.Op {
	case leaf.TopK, leaf.BottomK, leaf.Quantile, leaf.Samples: // Their results are not their groups, or may take several rounds.
		return false
	default:
		return l.Metric() != "" && !r.memory.inTurn && mark == gather.Mark{} && s.Values()*int64(steps) >= r.e.leastPatched
	}
}

// readPatched is readTogether for a refresh. Of a large leaf it reads the early steps only for groups with late series.
func (r *run) readPatched(ctx context.Context, p *pass, old *cache.Entry) error {
	for i, s := range old.Sources {
		if rd := &r.reads[i]; rd.Grid.N > 0 && r.worthWindow(i, s, rd.Grid.N) {
			rd.Patch = s.Window.Patch(rd.Grid, r.e.unlisted.Oldest(rd.Leaf.Metric(), old.Read, r.now))
		}
	}
	for round := 1; ; round++ {
		if err := r.readTogether(ctx, p); err != nil {
			return err
		}
		if !r.widenPatches(p, old, round == patchRounds) {
			break
		}
		r.e.patches.WithLabelValues("repeated").Inc()
		r.memory.release()
	}
	p.windows = make([]*cache.Window, len(r.reads))
	for i, rd := range r.reads {
		if rd.Patch == nil {
			continue
		}
		a, w := &p.answers[i], old.Sources[i].Window
		if rd.Patch.From > rd.Grid.Start {
			r.e.patches.WithLabelValues("used").Inc()
			a.Result.Matrix, a.Result.ErrorBound = w.Complete(rd.Grid, rd.Patch, a.Result.Matrix), max(a.Result.ErrorBound, w.ErrorBound)
			p.patched = true
		}
		if err := r.memory.charge(len(a.Result.Matrix) * rd.Grid.N * (8 + pointBytes)); err != nil {
			return err
		}
		if p.windows[i] = windowOf(rd.Grid, a); p.windows[i] != nil {
			p.windows[i].NoteLate(a.Changes.Late, w, r.now)
		}
	}
	return nil
}

// widenPatches reports whether any patch missed a change. It makes those ask for what they missed, or if last is set it
// makes all ask for everything.
func (r *run) widenPatches(p *pass, old *cache.Entry, last bool) (missed bool) {
	for i := range r.reads {
		rd, a, w := &r.reads[i], &p.answers[i], old.Sources[i].Window
		if rd.Patch == nil {
			continue
		}
		r.e.unlisted.Observe(rd.Leaf.Metric(), old.Read, a.Changes.Others, r.now)
		if rd.Patch.From > rd.Grid.Start && (a.Changes.Others < rd.Patch.From || w.Misses(rd.Patch, a.Changes.Late)) {
			// One more step, since writes go on meanwhile.
			from := rd.Grid.At(max(rd.Grid.Search(min(max(a.Changes.Others, rd.Grid.Start), rd.Patch.From))-1, 0))
			rd.Patch, missed = &partial.Patch{From: from, Groups: rd.Patch.Groups.With(a.Changes.Late)}, true
		}
	}
	for i := range r.reads {
		if rd := &r.reads[i]; missed && last && rd.Patch != nil {
			rd.Patch = &partial.Patch{From: rd.Grid.Start}
		}
	}
	return missed
}

// windowOf returns nil if most groups are late, or the shards cannot tell which. It also does after a warning, since a group
// may then have series and no value.
func windowOf(g leaf.Grid, a *gather.Answer) *cache.Window {
	if a.Changes.Others == math.MinInt64 || len(a.Changes.Late) > len(a.Result.Matrix)*3/4 ||
		slices.ContainsFunc(a.Result.Notes.AsErrors(), func(note error) bool { return !errors.Is(note, annotations.PromQLInfo) }) {
		return nil
	}
	w := cache.NewWindow(g, a.Result.Matrix)
	if w != nil {
		w.ErrorBound = a.Result.ErrorBound
	}
	return w
}
