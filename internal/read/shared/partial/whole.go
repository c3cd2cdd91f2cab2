package partial

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/wire"
)

// ErrApart means that a group had values at one step in two replies to a read with a Use. Read again without.
var ErrApart = errors.New("a group does not lie whole on one node")

// AppendWhole is AppendMerged for a reader that has one Use for the result, and hopes that at each step every group lies whole
// in one reply, as those of one source do. It leaves out what the reader then cannot need. It also returns the steps at which
// it had each group, so that the reader can tell whether that was so.
func AppendWhole(tables []*Table, use leaf.Use) (table, spans []byte) {
	t := tables[0]
	for _, o := range tables[1:] {
		defer o.release()
		t.NoteKind(o.kind)
	}
	size := 0
	for _, o := range tables {
		size += o.held
	}
	t.absorb(tables[1:], max(min(len(tables), size/bytesPerWorker), 1))
	t.groups = slices.DeleteFunc(t.groups, func(g group) bool { return g.open == nil })
	before, unit := len(t.groups), unitOf(use)
	spans = make([]byte, 0, 12*before)
	for _, g := range t.groups {
		if lo, hi := g.open.stepsWithValues(rowWidth(t.leaf.Op)); lo < hi {
			spans = appendRange(binary.LittleEndian.AppendUint64(spans, unit(g.labels)), lo, hi)
		}
	}
	if t.unsure() { // The reader must get to see that.
		use.By = leaf.ByAnything
	}
	switch use.By {
	case leaf.ByTopK, leaf.ByBottomK:
		t.keepOnly(t.ranked(use))
	case leaf.ByHistogramQuantile:
		t.keepOnly(t.neededBuckets(use.Param, unit))
	case leaf.ByOwnQuantile:
		t.takeQuantiles()
	}
	t.held = size / max(before, 1) * len(t.groups)
	t.reindex()
	return AppendMerged(nil, tables[:1]), spans
}

// unitOf returns the hash of what must be whole: a group, or all the buckets of a histogram.
func unitOf(use leaf.Use) func(labels.Labels) uint64 {
	if use.By != leaf.ByHistogramQuantile {
		return labels.Labels.Hash
	}
	var buf []byte
	return func(ls labels.Labels) uint64 {
		buf = ls.BytesWithoutLabels(buf, labels.BucketLabel)
		return xxhash.Sum64(buf)
	}
}

// stepsWithValues returns a range outside which c has neither a row nor an object.
func (c *cells) stepsWithValues(w int) (lo, hi int) {
	if w > 0 {
		lo, hi = trim(c.rows.v, w)
		lo, hi = c.rows.lo+lo, c.rows.lo+hi
	}
	if len(c.objects.v) == 0 {
		return lo, hi
	} else if lo == hi {
		return c.objects.lo, c.objects.hi(1)
	}
	return min(lo, c.objects.lo), max(hi, c.objects.hi(1))
}

// keepOnly drops the groups that are not needed, unless they have a histogram, or a note that would be lost.
func (t *Table) keepOnly(needed []bool) {
	var told notes
	kept := t.groups[:0]
	for i, g := range t.groups {
		c := g.open
		if needed[i] || c.hasObjects() || slices.ContainsFunc(c.notes, func(n note) bool { return !told.cover(n.text, n.lo, n.hi) }) {
			told.fold(identity(t.grid.N), c.notes)
			kept = append(kept, g)
		}
	}
	t.groups = kept
}

// AddSpans takes what AppendWhole told of a reply's groups. It must be called for every table of a read with a Use.
func (r *Replies) AddSpans(spans []byte) error {
	if len(spans) == 0 {
		return nil
	}
	w, d := &r.whole, decoder{b: spans}
	w.index.Reserve(len(spans) / 10)
	for ; d.left() > 0; w.groups++ {
		hash := d.take(8)
		lo, hi := d.stepRange(r.head.grid.N)
		if d.failed {
			return errMalformed
		}
		w.add(binary.LittleEndian.Uint64(hash), stepSpan{reply: w.replies, lo: int32(lo), hi: int32(hi)})
	}
	w.replies++
	return nil
}

// wholeness follows where the groups of a read with a Use lie.
type wholeness struct {
	index   fan.Index
	first   []int32 // by number in index: one more than an index into spans
	spans   []stepSpan
	replies int32
	groups  int
	apart   bool
}

type stepSpan struct{ reply, lo, hi, next int32 }

func (w *wholeness) add(hash uint64, s stepSpan) {
	n, isNew := w.index.Add(hash)
	if isNew {
		w.first = append(w.first, 0)
	}
	for at := w.first[n]; at != 0; at = w.spans[at-1].next {
		switch other := w.spans[at-1]; {
		case other.reply != s.reply:
			w.apart = w.apart || (other.lo < s.hi && s.lo < other.hi)
		case other.lo == s.lo && other.hi == s.hi: // It is another bucket of one histogram.
			return
		}
	}
	s.next = w.first[n]
	w.spans = append(w.spans, s)
	w.first[n] = int32(len(w.spans))
}

// ReadUse decodes what Use.Append wrote, for a leaf.
func ReadUse(r *wire.Reader, l *leaf.Leaf) leaf.Use {
	use := leaf.Use{By: leaf.User(r.Byte())}
	if use.By == leaf.ByAnything {
		return use
	}
	use.Param = r.Float()
	if l == nil || !use.Fits(l) {
		r.Failf("a leaf cannot have use %d with %v", use.By, use.Param)
	}
	return use
}
