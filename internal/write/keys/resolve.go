package keys

import (
	"errors"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/wire"
)

// maxReadings bounds the ways in which a group's ambiguous keys are tried. Each is a further chance of 2^-64 to pass the check wrongly.
const maxReadings = 1 << 10

// ahead is how many searches' cells are fetched while as many others are searched.
const ahead = 16

// These stand for the samples that are left out. No store gives such refs.
var (
	unknown    = batch.MakeRef(1<<32-2, 0)
	unverified = batch.MakeRef(1<<32-3, 0)
)

var errNoGroup = errors.New("a short key names a group that the frame does not have")

// Entry is an entry of a keyed frame, with refs in the place of its short keys.
type Entry struct {
	// Floats is all that the entry has, if Data is nil. It lasts until the Resolver is used again.
	Floats []batch.Float
	Data   []byte
	// Cut has the samples that were left out of Data, or is nil.
	Cut *batch.Cut
	// IsEmpty says that those were all that the entry had.
	IsEmpty bool
}

// Resolver resolves one frame at a time, and keeps its memory for the next. The zero value is ready.
type Resolver struct {
	decoded batch.Batch
	floats  []batch.Float // of all entries
	entries []decodedEntry
	tables  []*Table // parallel to entries
	result  []Entry

	// refs has an item for each sample of the frame: each entry's floats, and then its histograms.
	refs   []batch.Ref
	sent   []batch.Ref // parallel to refs
	lines  []uintptr   // two for each of refs, which its search reads first
	groups []group
}

type decodedEntry struct {
	floats, refs [2]int       // its ranges in those lists
	rest         *batch.Batch // if it has more than floats
}

type group struct {
	lacking uint64 // the check, less the terms of the series that have been found
	// incomplete means that a series was not found, so that the check cannot tell about the others.
	incomplete bool
	choices    []choice
	failure    batch.Ref // what the found series get instead of their refs, or 0
}

// choice is some consecutive samples whose short key several series have.
type choice struct {
	from, to int // in Resolver.refs
	options  []option
}

type option struct {
	ref  batch.Ref
	term uint64
}

// Resolve returns an Entry for each of a frame's. tableOf may return nil for a shard that has no table here.
//
// A sample whose key no series has is left out as batch.UnknownRef, and the rest of its group as batch.Unverified. If a group
// fails its check although all of its keys were found, one of them belongs to a new series, and all are batch.UnknownRef.
func (r *Resolver) Resolve(frame batch.Frame, sent *batch.Keys, tableOf func(entry int) *Table) ([]Entry, error) {
	checks := sent.Checks
	r.result = r.result[:0]
	if len(checks) == 0 { // It has only series with their labels.
		for _, e := range frame {
			r.result = append(r.result, Entry{Data: e.Data})
		}
		return r.result, nil
	}
	if err := r.decode(frame, sent.Time); err != nil {
		return nil, err
	}
	r.groups = r.groups[:0]
	for _, check := range checks {
		r.groups = append(r.groups, group{lacking: check})
	}
	if slices.ContainsFunc(r.sent, func(ref batch.Ref) bool { return !ref.Provisional() && int(ref.Gen()) >= len(checks) }) {
		return nil, errNoGroup
	}
	r.refs = append(wire.Reuse(r.refs), r.sent...)
	r.tables = r.tables[:0]
	for i := range r.entries {
		r.tables = append(r.tables, tableOf(i))
	}
	r.listLines()
	r.prefetch(0)
	for i, e := range r.entries {
		t, shard, firstHistogram := r.tables[i], uint32(frame[i].Shard), e.refs[0]+e.floats[1]-e.floats[0]
		r.lookUp(t, shard, e.refs[0], firstHistogram, 0)
		if firstHistogram < e.refs[1] {
			r.lookUp(t, shard, firstHistogram, e.refs[1], FirstHistogram)
		}
	}
	allPass := true
	for i := range r.groups {
		r.judge(&r.groups[i])
		allPass = allPass && r.groups[i].failure == 0
	}
	for _, e := range r.entries {
		r.result = append(r.result, r.finish(e, allPass))
	}
	clear(r.entries)
	clear(r.tables)
	return r.result, nil
}

func (r *Resolver) decode(frame batch.Frame, baseTime int64) error {
	r.floats, r.sent, r.entries = wire.Reuse(r.floats), wire.Reuse(r.sent), r.entries[:0]
	for _, sent := range frame {
		b := &r.decoded
		if err := b.Decode(sent.Data); err != nil {
			return err
		}
		e := decodedEntry{floats: [2]int{len(r.floats), len(r.floats) + len(b.Floats)}, refs: [2]int{len(r.sent)}}
		for i := range b.Floats {
			b.Floats[i].T += baseTime
			r.sent = append(r.sent, b.Floats[i].Ref)
		}
		r.floats = append(r.floats, b.Floats...)
		for i := range b.Histograms {
			r.sent = append(r.sent, b.Histograms[i].Ref)
		}
		e.refs[1] = len(r.sent)
		if !b.HasOnlyFloats() {
			e.rest = new(*b)
			*b = batch.Batch{Floats: b.Floats}
		}
		r.entries = append(r.entries, e)
	}
	return nil
}

// lookUp resolves an entry's samples of one kind, of which the first has some place.
func (r *Resolver) lookUp(t *Table, shard uint32, from, to, place int) {
	if t == nil {
		for i := from; i < to; i++ {
			r.miss(i, unverified)
		}
		return
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	for i := from; i < to; i++ {
		if i%ahead == 0 {
			r.prefetch(i + ahead)
		}
		sent := r.sent[i]
		if sent.Provisional() {
			continue
		}
		g := &r.groups[sent.Gen()]
		if i > from && sent == r.sent[i-1] { // A run of one series counts once.
			r.refs[i] = r.refs[i-1]
			if n := len(g.choices); n > 0 && g.choices[n-1].to == i {
				g.choices[n-1].to++
			}
			continue
		}
		switch found := t.findLocked(sent.Slot()); len(found) {
		case 0:
			r.miss(i, unknown)
		case 1:
			r.refs[i] = found[0].ref()
			g.lacking -= Term(found[0].tail(), shard, place+i-from)
		default:
			c := choice{from: i, to: i + 1}
			for k := range found {
				c.options = append(c.options, option{found[k].ref(), Term(found[k].tail(), shard, place+i-from)})
			}
			g.choices = append(g.choices, c)
		}
	}
}

// listLines sets lines. If a table moves before its turn, only the fetching is in vain.
func (r *Resolver) listLines() {
	r.lines = slices.Grow(wire.Reuse(r.lines), 2*len(r.sent))[:2*len(r.sent)]
	for entry, t := range r.tables {
		if t == nil {
			continue
		}
		e := &r.entries[entry]
		t.mu.RLock()
		for i := e.refs[0]; i < e.refs[1]; i++ {
			line := t.lineLocked(r.sent[i].Slot())
			r.lines[2*i], r.lines[2*i+1] = line, line+64
		}
		t.mu.RUnlock()
	}
}

// prefetch fetches the cells of up to ahead samples, whichever entries they are in.
func (r *Resolver) prefetch(from int) {
	lane.Prefetch(r.lines[min(2*from, len(r.lines)):min(2*(from+ahead), len(r.lines))])
}

func (r *Resolver) miss(i int, instead batch.Ref) {
	if sent := r.sent[i]; !sent.Provisional() {
		r.refs[i] = instead
		r.groups[sent.Gen()].incomplete = true
	}
}

func (r *Resolver) judge(g *group) {
	readings := 1
	for _, c := range g.choices {
		readings = min(readings*len(c.options), maxReadings+1)
	}
	if g.incomplete {
		g.failure = unverified
	} else if readings > maxReadings || !r.choose(g.choices, g.lacking) {
		g.failure = unknown
	}
}

// choose reports whether some option of each choice has terms that add up to sum, and gives the samples those refs.
func (r *Resolver) choose(choices []choice, sum uint64) bool {
	if len(choices) == 0 {
		return sum == 0
	}
	c := choices[0]
	for _, o := range c.options {
		if r.choose(choices[1:], sum-o.term) {
			for i := c.from; i < c.to; i++ {
				r.refs[i] = o.ref
			}
			return true
		}
	}
	return false
}

func (r *Resolver) finish(e decodedEntry, allPass bool) Entry {
	refs, floats := r.refs[e.refs[0]:e.refs[1]], r.floats[e.floats[0]:e.floats[1]]
	isWhole := true
	for i := 0; i < len(refs) && !allPass; i++ {
		sent := r.sent[e.refs[0]+i]
		if sent.Provisional() || r.groups[sent.Gen()].failure == 0 {
			continue
		}
		isWhole = false
		if refs[i] != unknown {
			refs[i] = r.groups[sent.Gen()].failure
		}
	}
	for i := range floats {
		floats[i].Ref = refs[i]
	}
	if isWhole && e.rest == nil {
		return Entry{Floats: floats}
	}
	b := e.rest
	if b == nil {
		b = new(batch.Batch)
	}
	b.Floats = floats
	for i := range b.Histograms {
		b.Histograms[i].Ref = refs[len(floats)+i]
	}
	data, cut := b.WithoutSamples(make([]batch.Cause, len(b.Defines)), causeOf)
	isLeftOut := func(ref batch.Ref) bool { return ref == unknown || ref == unverified }
	isEmpty := e.rest == nil && !slices.ContainsFunc(refs, func(ref batch.Ref) bool { return !isLeftOut(ref) })
	return Entry{Data: data, Cut: cut, IsEmpty: isEmpty}
}

func causeOf(ref batch.Ref, _ *batch.Claim, _ float64) batch.Cause {
	switch ref {
	case unknown:
		return batch.UnknownRef
	case unverified:
		return batch.Unverified
	}
	return 0
}
