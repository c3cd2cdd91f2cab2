package partial

import (
	"slices"

	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/pool"
	"harborline.example/tidemark/internal/read/shared/fan"
)

// bytesPerWorker of tables take about half a millisecond to merge and pack, which is worth a goroutine.
const bytesPerWorker = 256 << 10

// EncodeMerged encodes one or more tables with the same leaf and grid, so that a reader gets their Merge. It uses the
// tables up, and none may have been packed. Large ones are merged and encoded on several cores. The caller may give the
// result to pool.Bytes.
func EncodeMerged(tables []*Table) []byte {
	size := 0
	for _, t := range tables {
		defer t.release()
		size += t.Bytes()
	}
	t := tables[0]
	if size < 2*bytesPerWorker {
		for _, o := range tables[1:] {
			t.Merge(o)
		}
		roomy := t.Append(pool.Bytes.Get(size))
		defer pool.Bytes.Put(roomy)
		return maybeSqueeze(pool.Bytes.Clone(roomy), tables[:1])
	}
	for _, o := range tables[1:] {
		t.NoteKind(o.kind)
	}
	if shareGroups(tables) {
		t.absorb(tables[1:], min(len(tables), size/bytesPerWorker))
		tables = tables[:1]
	}
	return maybeSqueeze(encodeSideBySide(tables, size), tables)
}

// shareGroups guesses whether merging would leave under three quarters of the groups. If not, as when there is a group
// for each pod, it is left to the reader, who must look every group up anyway.
func shareGroups(tables []*Table) bool {
	const samples = 16
	groups, repeats := 0, 0
	for k, t := range tables {
		groups += t.Len()
		for i := 0; i < samples && t.Len() > 0; i++ {
			lset := t.groups[i*t.Len()/samples].labels
			if slices.ContainsFunc(tables[:k], func(o *Table) bool { _, ok := o.Find(lset); return ok }) {
				repeats += t.Len()
			}
		}
	}
	return 4*repeats > samples*groups
}

// encodeSideBySide encodes the groups of all the tables as those of the first. They take about size bytes now.
func encodeSideBySide(tables []*Table, size int) []byte {
	var texts []string
	first, groups := make([]int, len(tables)+1), 0
	for k, t := range tables {
		var n int
		texts, n = t.census(texts)
		first[k+1], groups = first[k]+t.Len(), groups+n
	}
	all := first[len(tables)]
	groupSize := size / max(all, 1)
	parts := fan.Map(all, groupSize, func(lo, hi int) []byte {
		part := pool.Bytes.Get((hi - lo) * groupSize)
		for k, t := range tables {
			if from, to := max(lo-first[k], 0), min(hi-first[k], t.Len()); from < to {
				part = t.appendGroups(part, t.groups[from:to], texts)
			}
		}
		return part
	})
	length := 0
	for _, part := range parts {
		length += len(part)
	}
	b := pool.Bytes.Grow(tables[0].appendHeader(nil, texts, groups), length)
	for _, part := range parts {
		b = append(b, part...)
		pool.Bytes.Put(part)
	}
	return b
}

// absorb takes over the groups that only others have, and folds in the rest. It leaves t.held wrong.
func (t *Table) absorb(others []*Table, workers int) {
	type task struct {
		src      *Table
		from, to int
	}
	tasks := make([][]task, workers)
	for _, o := range others {
		for from := range o.groups {
			g := &o.groups[from]
			if to := t.Group(g.labels); t.groups[to].open == nil && t.groups[to].packed == nil && g.packed == nil {
				t.groups[to].open = g.open
			} else {
				tasks[to%workers] = append(tasks[to%workers], task{o, from, to})
			}
		}
	}
	t.Patch(nil) // It has done its work, and the workers must not share its state.
	var wg contain.Group
	for _, own := range tasks {
		view := *t // shares the groups, of which each has one worker
		wg.Go(func() {
			for _, task := range own {
				view.Fold(task.to, task.src, task.from)
			}
		})
	}
	wg.Wait()
}
