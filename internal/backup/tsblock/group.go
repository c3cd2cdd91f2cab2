package tsblock

import (
	"context"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"harborline.example/tidemark/internal/backup/frame"
)

// Group is blocks whose series are merged, so that each has one value at a time. Where blocks differ, the first one's counts.
type Group []*Block

// Slice is one of Count runs of a group's series. Together they have each series once.
type Slice struct{ Number, Count int }

// Selection says what to read.
type Selection struct {
	// From and To are inclusive. Chunks that lie outside are not read, and the others are read whole.
	From, To int64
	// Choose returns the labels under which a series is handed on, or false to pass it over.
	Choose func(labels.Labels) (labels.Labels, bool)
}

// Read hands the samples of a slice to add, less what tombstones delete. A series comes in time order, in pieces that add must not keep.
func (g Group) Read(ctx context.Context, slice Slice, selection Selection, add func(*frame.Series) error) error {
	cursors, err := g.cursors(ctx, slice)
	if err != nil {
		return err
	}
	m := merger{selection: selection, add: add}
	var same []*cursor
	for len(cursors) > 0 {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		same = leading(same[:0], cursors)
		if lset, isChosen := selection.Choose(same[0].labels); isChosen {
			if err := m.merge(ctx, lset, same); err != nil {
				return err
			}
		}
		for _, c := range same {
			if err := c.advance(ctx); err != nil {
				return err
			}
		}
		cursors = slices.DeleteFunc(cursors, (*cursor).isDone)
	}
	return nil
}

// leading appends the cursors that are at the first series.
func leading(same, cursors []*cursor) []*cursor {
	same = append(same, cursors[0])
	for _, c := range cursors[1:] {
		order := labels.Compare(c.labels, same[0].labels)
		if order < 0 {
			same = same[:0]
		}
		if order <= 0 {
			same = append(same, c)
		}
	}
	return same
}

// cursors returns one for each block that has a series in the slice.
func (g Group) cursors(ctx context.Context, slice Slice) (cursors []*cursor, _ error) {
	most := max(largestRead/int64(len(g)), 4*smallestRead)
	for _, b := range g {
		from, err := g.cut(ctx, b, slice.Number, slice.Count)
		if err != nil {
			return nil, err
		}
		to, err := g.cut(ctx, b, slice.Number+1, slice.Count)
		if err != nil {
			return nil, err
		}
		if from >= to {
			continue
		}
		c, err := b.newCursor(ctx, from, to, most)
		if err != nil {
			return nil, err
		}
		cursors = append(cursors, c)
	}
	return cursors, nil
}

// cut returns the position in b at which a slice begins. The block with the most series is cut evenly, and the others at the same labels.
func (g Group) cut(ctx context.Context, b *Block, number, count int) (int, error) {
	largest := slices.MaxFunc(g, func(a, b *Block) int { return a.Len() - b.Len() })
	position := number * largest.Len() / count
	switch {
	case number == count:
		return b.Len(), nil
	case b == largest || position == 0:
		return position, nil
	}
	first, err := largest.labelsAt(ctx, newReader(largest.index, smallestRead), position)
	r := newReader(b.index, smallestRead)
	position = sort.Search(b.Len(), func(i int) bool {
		var found labels.Labels
		if err == nil {
			found, err = b.labelsAt(ctx, r, i)
		}
		return labels.Compare(found, first) >= 0
	})
	return position, err
}

func (b *Block) labelsAt(ctx context.Context, r *reader, position int) (labels.Labels, error) {
	if known, ok := b.searched.Load(position); ok {
		return known.(labels.Labels), nil
	}
	var e entry
	if err := b.readEntry(ctx, r, b.ref(position), &e); err != nil {
		return e.labels, b.wrap(err)
	}
	b.searched.Store(position, e.labels)
	return e.labels, nil
}

// cursor goes through some of a block's series.
type cursor struct {
	block *Block
	entry
	position, end int
	index         *reader
	chunkReader
}

func (b *Block) newCursor(ctx context.Context, from, to int, most int64) (*cursor, error) {
	c := &cursor{block: b, position: from - 1, end: to, index: newReader(b.index, most)}
	c.chunkReader = chunkReader{segments: b.segments, r: newReader(file{}, most), segment: -1}
	if to < b.Len() { // The next slice's bytes need not be read ahead.
		if err := b.readEntry(ctx, c.index, b.ref(to), &c.entry); err != nil {
			return nil, b.wrap(err)
		}
		c.index.end = b.offsetOf(c.ref) + overhang
		if len(c.chunks) > 0 {
			c.chunkReader.end = c.chunks[0].Ref
		}
	}
	return c, c.advance(ctx)
}

// overhang is how far the reading of a length may reach past a short item.
const overhang = 16

func (c *cursor) isDone() bool { return c.position == c.end }

func (c *cursor) advance(ctx context.Context) error {
	c.position++
	if c.isDone() {
		return nil
	}
	return c.block.wrap(c.block.readEntry(ctx, c.index, c.block.ref(c.position), &c.entry))
}

func (c *cursor) seriesRef() storage.SeriesRef { return storage.SeriesRef(c.ref) }
