package partial

import (
	"slices"
	"sync"

	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/read/shared/fan"
)

// bytesPerWorker of tables take about half a millisecond to merge and pack, which is worth a goroutine.
const bytesPerWorker = 256 << 10

// AppendMerged encodes one or more tables with the same leaf and grid, so that a reader gets their Merge. It uses the
// tables up, and none may have been packed. Large ones are merged and encoded on several cores.
func AppendMerged(b []byte, tables []*Table) []byte {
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
		buf := scratchBytes.Get().(*[]byte)
		defer scratchBytes.Put(buf)
		*buf = t.Append((*buf)[:0])
		if out, ok := appendSqueezed(b, *buf, tables[:1]); ok {
			return out
		}
		return append(b, *buf...)
	}
	for _, o := range tables[1:] {
		t.NoteKind(o.kind)
	}
	if shareGroups(tables) {
		t.absorb(tables[1:], min(len(tables), size/bytesPerWorker))
		tables = tables[:1]
	}
	all := appendSideBySide(b, tables, size)
	if out, ok := appendSqueezed(slices.Clip(b), all[len(b):], tables); ok {
		return out
	}
	return all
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

// appendSideBySide encodes the groups of all the tables as those of the first. They take about size bytes now.
func appendSideBySide(b []byte, tables []*Table, size int) []byte {
	var texts []string
	first, groups := make([]int, len(tables)+1), 0
	for k, t := range tables {
		var n int
		texts, n = t.census(texts)
		first[k+1], groups = first[k]+t.Len(), groups+n
	}
	all := first[len(tables)]
	bufs := fan.Map(all, size/max(all, 1), func(lo, hi int) *[]byte {
		buf := scratchBytes.Get().(*[]byte)
		*buf = (*buf)[:0]
		for k, t := range tables {
			if from, to := max(lo-first[k], 0), min(hi-first[k], t.Len()); from < to {
				*buf = t.appendGroups(*buf, t.groups[from:to], texts)
			}
		}
		return buf
	})
	length := 0
	for _, buf := range bufs {
		length += len(*buf)
	}
	b = slices.Grow(tables[0].appendHeader(b, texts, groups), length)
	for _, buf := range bufs {
		b = append(b, *buf...)
		scratchBytes.Put(buf)
	}
	return b
}

// scratchBytes lends buffers, so that an encoding of unknown size is allocated once.
var scratchBytes = sync.Pool{New: func() any { return new([]byte) }}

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
