package partial

import (
	"slices"
	"sync"
)

// bytesPerWorker of tables take about half a millisecond to merge and pack, which is worth a goroutine.
const bytesPerWorker = 256 << 10

// AppendMerged is Append of the Merge of one or more tables with the same leaf and grid. It uses the tables up. Large
// ones are merged and packed by as many goroutines as there are tables.
func AppendMerged(b []byte, tables []*Table) []byte {
	size := 0
	for _, t := range tables {
		size += t.Bytes()
	}
	t, workers := tables[0], min(len(tables), size/bytesPerWorker)
	if workers < 2 {
		for _, o := range tables[1:] {
			t.Merge(o)
		}
		return t.Append(b)
	}
	t.absorb(tables[1:], workers)
	t.packTogether(workers)
	const perGroup = 32 // lengths, and room for the header
	size = 0
	for _, g := range t.groups {
		size += len(g.packed) + int(g.labels.ByteSize()) + perGroup
	}
	return t.Append(slices.Grow(b, size))
}

// absorb takes over the groups that only others have, and folds in the rest. It leaves t.held wrong.
func (t *Table) absorb(others []*Table, workers int) {
	type task struct {
		src      *Table
		from, to int
	}
	tasks := make([][]task, workers)
	for _, o := range others {
		t.NoteKind(o.kind)
		for from := range o.groups {
			g := &o.groups[from]
			if to := t.Group(g.labels); t.groups[to].open == nil && t.groups[to].packed == nil && g.packed == nil {
				t.groups[to].open = g.open
			} else {
				tasks[to%workers] = append(tasks[to%workers], task{o, from, to})
			}
		}
	}
	var wg sync.WaitGroup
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

// packTogether is Pack, but leaves t.held wrong.
func (t *Table) packTogether(workers int) {
	texts := t.texts()
	for _, g := range t.groups {
		if g.open != nil {
			texts = g.open.notes.listTexts(texts)
		}
	}
	t.ensureExtra().texts = texts
	var wg sync.WaitGroup
	for groups := range slices.Chunk(t.groups, len(t.groups)/workers+1) {
		view := Table{leaf: t.leaf, grid: t.grid, groups: groups, extra: &extra{texts: texts}}
		wg.Go(view.Pack)
	}
	wg.Wait()
}
