package index

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/pattern"
)

// term is one matcher on its column.
type term struct {
	*column
	table   *table
	matcher *labels.Matcher
	outline *pattern.Outline

	effort int

	// Once a term is resolved, it accepts the values with these codes, or if it is inverted all the others.
	resolved, inverted bool
	codes              []int32  // sorted
	reach              int      // at least the rows that it accepts, unless another term is narrower
	bitmap             []uint64 // of the codes that it accepts, once that is needed
}

func (t *term) resolve(codes []int32, inverted bool) {
	slices.Sort(codes)
	t.codes = slices.Compact(codes)
	t.resolved = true
	t.inverted = inverted
}

// measure sets the reach of a term that is resolved and not inverted. It stops counting at limit.
func (t *term) measure(limit int) {
	for k := 0; k < len(t.codes) && t.reach < limit; k++ {
		t.reach = min(t.reach+t.column.reach(t.table, t.codes[k], limit-t.reach), limit)
	}
}

// guessEffort returns about how many values and rows it takes to resolve and measure a term.
func (t *term) guessEffort() int {
	rowsEach := len(t.table.rows)/max(t.len(), 1) + 1
	switch o := t.outline; {
	case o.Negated:
	case o.Listed && len(o.Values) == 1:
		code := *t.probe(o.Values[0]) - 1
		if code < 0 {
			return 0
		}
		return int(t.bases.chain(code).count + t.lanes.chain(code).count)
	case o.Listed:
		return len(o.Values) * rowsEach
	case o.Bounds != nil: // They are those of a page of a stream, which is narrower than the selector.
		return 1
	case o.Prefixes != nil:
		return min(len(o.Prefixes)+maxUnsorted, t.len()) + rowsEach
	}
	return t.len() + rowsEach
}

// narrow resolves a term if that looks at no more than limit values.
func (t *term) narrow(limit int, ts *Trials) {
	o := t.outline
	switch {
	case o.Listed && len(o.Values) <= min(limit, t.len()):
		t.lookUp(limit, ts)
	case o.Bounds != nil:
		if codes, ok := t.within(*o.Bounds, limit, ts); ok {
			t.resolve(codes, false)
		}
	case o.Prefixes != nil && !o.Negated && len(o.Prefixes)+maxUnsorted <= limit:
		if codes, ok := t.withPrefixes(o, limit, ts); ok {
			t.try(codeSet{more: codes}, ts)
		}
	case t.len() <= limit:
		t.try(codeSet{to: int32(t.len())}, ts)
	}
}

// lookUp resolves a matcher that lists its values.
func (t *term) lookUp(limit int, ts *Trials) {
	ts.count(len(t.outline.Values))
	var codes []int32
	for _, text := range t.outline.Values {
		if code := *t.probe(text) - 1; code >= 0 {
			codes = append(codes, code)
		}
	}
	if !t.outline.Negated || t.len() > min(limit, t.table.fewRows()) {
		t.resolve(codes, t.outline.Negated)
		return
	}
	// The other values are few, so their rows may be too, as with error!="".
	slices.Sort(codes)
	ts.count(t.len())
	var others []int32
	for code := range int32(t.len()) {
		if _, refused := slices.BinarySearch(codes, code); !refused {
			others = append(others, code)
		}
	}
	t.resolve(others, false)
}

// try resolves a term for some codes. If its expression may not run now, it accepts all that the outline lets it.
func (t *term) try(codes codeSet, ts *Trials) {
	accepted, ok := ts.try(t, codes)
	if ts.Pending() {
		return
	}
	for !ok && codes.len() > 0 {
		if code := codes.pop(); t.outline.Negated || t.outline.HasPrefixOf(t.text(code)) {
			accepted = append(accepted, code)
		}
	}
	t.resolve(accepted, false)
}

// codesIn returns the codes of some hits' values.
func (t *term) codesIn(hits []Hit) codeSet {
	var codes []int32
	for k := range hits {
		h := &hits[k]
		own := h.Lanes & t.replacedIn(h.pattern)
		if own != h.Lanes {
			codes = append(codes, t.bases.items[h.row].code)
		}
		for at := range own.All() {
			codes = append(codes, t.code(t.table, h.row, at))
		}
	}
	slices.Sort(codes)
	return codeSet{more: slices.Compact(codes)}
}

func (t *term) accepts(code int32) bool {
	if t.bitmap != nil {
		return t.allOrNone(code) != 0
	}
	_, found := slices.BinarySearch(t.codes, code)
	return found != t.inverted
}

func (t *term) makeBitmap() {
	t.bitmap = make([]uint64, t.len()/64+1)
	for _, code := range t.codes {
		t.bitmap[code>>6] |= 1 << (code & 63)
	}
	if t.inverted {
		for i := range t.bitmap {
			t.bitmap[i] = ^t.bitmap[i]
		}
	}
}

// allOrNone is accepts with no branch. It needs the bitmap.
func (t *term) allOrNone(code int32) lane.Mask {
	return -lane.Mask(t.bitmap[code>>6] >> (code & 63) & 1)
}

// lanesOf returns the lanes of a row that the term accepts. It may add lanes that the row lacks.
func (t *term) lanesOf(i int32) lane.Mask {
	pattern := t.table.rows[i].pattern
	lanes := t.acceptedIn(pattern)
	if t.accepts(t.bases.items[i].code) {
		lanes |= ^t.replacedIn(pattern)
	}
	return lanes
}

// acceptedIn returns the lanes of a pattern whose variants give the label a value that the term accepts.
func (t *term) acceptedIn(pattern uint32) (lanes lane.Mask) {
	for at := range t.replacedIn(pattern).All() {
		if t.accepts(t.lanes.items[int(t.table.starts[pattern])+at].code) {
			lanes |= lane.Only(at)
		}
	}
	return lanes
}

// sift drops the lanes that the term refuses, and the hits that then have none.
func (t *term) sift(hits []Hit) []Hit {
	if t.len()/64 < len(hits) {
		t.makeBitmap()
	}
	kept := hits[:0]
	for _, h := range hits {
		h.Lanes &= t.lanesOf(h.row)
		if h.Lanes != 0 {
			kept = append(kept, h)
		}
	}
	return kept
}

func (t *term) acceptsAll() bool {
	if t.inverted {
		return len(t.codes) == 0
	}
	return len(t.codes) == t.len()
}

// filter clears the lanes that the term refuses. masks is parallel to the rows.
func (t *term) filter(masks []lane.Mask) {
	if t.acceptsAll() {
		return
	}
	t.makeBitmap()
	if len(t.replaced) > 0 {
		t.filterLanes(masks)
		return
	}
	for i, base := range t.bases.items {
		masks[i] &= t.allOrNone(base.code)
	}
}

// filterLanes is filter for a label that differs between lanes. It tries a pattern that is common only once.
func (t *term) filterLanes(masks []lane.Mask) {
	var recent [128]struct {
		pattern uint32
		lanes   lane.Mask
	}
	for i, base := range t.bases.items {
		if masks[i] == 0 {
			continue
		}
		pattern := t.table.rows[i].pattern
		known := &recent[pattern%uint32(len(recent))]
		if known.pattern != pattern {
			known.pattern = pattern
			known.lanes = t.acceptedIn(pattern)
		}
		masks[i] &= known.lanes | (t.allOrNone(base.code) &^ t.replaced[pattern])
	}
}
