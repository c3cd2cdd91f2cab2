package change

import (
	"encoding/binary"
	"slices"
	"sort"
	"strings"

	"harborline.example/tidemark/internal/wire"
)

const (
	// keepSweeps is the number of sweeps that a rewrite outlives.
	keepSweeps = 3
	// keepAlways is the number of rewrites up to which a shard forgets none, however old they are.
	keepAlways = 64
	// minFold is the shortest list in which the rewrites of one series are joined.
	minFold = 1024
)

// Rewrite says that a series got samples in [MinT, MaxT] other than by an append.
type Rewrite[S comparable] struct {
	Series     S
	MinT, MaxT int64
}

// entry is a rewrite. It has no pointers, since a backlog makes one for each sample.
type entry struct {
	subject    int // an index in list.subjects
	minT, maxT int64
	index      uint64
}

func (e *entry) absorb(o entry) {
	e.minT = min(e.minT, o.minT)
	e.maxT = max(e.maxT, o.maxT)
}

// subject is a series that has had a rewrite.
type subject[K, S comparable] struct {
	id     K
	series S
}

// list is one metric's rewrites, by index.
type list[K, S comparable] struct {
	entries  []entry
	folded   int             // its length after the last fold
	subjects []subject[K, S] // only grows
}

// mention is where a series is among the subjects.
type mention[K, S comparable] struct {
	list    *list[K, S]
	subject int
}

// Rewrites lists the recent rewrites of each metric, such as late samples, in log order. A long list is folded: the rewrites of
// each series are joined into one. So memory is proportional to the number of series that had any.
//
// S describes a series, and K is an id for it that is cheaper to get. The zero value is empty.
type Rewrites[K, S comparable] struct {
	metrics       map[string]*list[K, S]
	mentions      map[K]mention[K, S]
	last, trimmed uint64 // the indexes of the newest rewrite, and of the newest that was forgotten
	sweeps        [keepSweeps]uint64
}

// Add notes a rewrite by the entry at index.
func (rs *Rewrites[K, S]) Add(metric string, index uint64, id K, w Rewrite[S]) {
	l := rs.metrics[metric]
	if l == nil {
		if rs.metrics == nil {
			rs.metrics = map[string]*list[K, S]{}
		}
		l = new(list[K, S])
		rs.metrics[strings.Clone(metric)] = l
	}
	if m := rs.mentions[id]; m.list != l || l.subjects[m.subject].series != w.Series {
		rs.introduce(l, subject[K, S]{id, w.Series})
	}
	rs.Again(index, id, w.MinT, w.MaxT)
}

// introduce adds a subject to a list, and returns its place there.
func (rs *Rewrites[K, S]) introduce(l *list[K, S], s subject[K, S]) int {
	if rs.mentions == nil {
		rs.mentions = map[K]mention[K, S]{}
	}
	at := len(l.subjects)
	l.subjects = append(l.subjects, s)
	rs.mentions[s.id] = mention[K, S]{l, at}
	return at
}

// Again is Add for the metric and the series that were last added under an id. It does nothing, and returns false, if those
// are not known.
func (rs *Rewrites[K, S]) Again(index uint64, id K, minT, maxT int64) bool {
	m, known := rs.mentions[id]
	if known {
		rs.last = max(rs.last, index)
		m.list.add(entry{m.subject, minT, maxT, index})
	}
	return known
}

func (l *list[K, S]) add(e entry) {
	if n := len(l.entries); n > 0 && l.entries[n-1].index == e.index && l.entries[n-1].subject == e.subject {
		l.entries[n-1].absorb(e)
		return
	}
	l.entries = append(l.entries, e)
	if len(l.entries) >= max(minFold, 2*l.folded) {
		l.entries = l.appendFolded(l.entries[:0])
		l.folded = len(l.entries)
	}
}

// appendFolded joins the rewrites of each series into its last, and appends those. dst may be l.entries[:0].
func (l *list[K, S]) appendFolded(dst []entry) []entry {
	joined := make([]entry, 0, len(l.subjects))
	at := make([]int, len(l.subjects)) // by subject: 1 more than an index in joined
	for _, e := range slices.Backward(l.entries) {
		if i := at[e.subject]; i > 0 {
			joined[i-1].absorb(e)
		} else {
			joined = append(joined, e)
			at[e.subject] = len(joined)
		}
	}
	slices.Reverse(joined)
	return append(dst, joined...)
}

func (l *list[K, S]) after(index uint64) []entry {
	return l.entries[sort.Search(len(l.entries), func(i int) bool { return l.entries[i].index > index }):]
}

// Since appends the rewrites of a metric, or of all if it is "", after an index. It returns false if some may have been
// forgotten.
func (rs *Rewrites[K, S]) Since(dst []Rewrite[S], metric string, index uint64) ([]Rewrite[S], bool) {
	if index >= rs.last || index < rs.trimmed {
		return dst, index >= rs.trimmed
	}
	collect := func(l *list[K, S]) {
		for _, e := range l.after(index) {
			dst = append(dst, Rewrite[S]{l.subjects[e.subject].series, e.minT, e.maxT})
		}
	}
	if metric == "" {
		for _, l := range rs.metrics {
			collect(l)
		}
	} else if l := rs.metrics[metric]; l != nil {
		collect(l)
	}
	return dst, true
}

func (rs *Rewrites[K, S]) len() (n int) {
	for _, l := range rs.metrics {
		n += len(l.entries)
	}
	return n
}

// Sweep notes a sweep at index, and forgets the rewrites that have outlived keepSweeps.
func (rs *Rewrites[K, S]) Sweep(index uint64) {
	cutoff := rs.sweeps[0]
	rs.sweeps = [keepSweeps]uint64(append(rs.sweeps[1:], index))
	if rs.len() <= keepAlways {
		return
	}
	kept := map[string]*list[K, S]{}
	rs.mentions = nil
	for metric, l := range rs.metrics {
		rest := l.after(cutoff)
		if gone := len(l.entries) - len(rest); gone > 0 {
			rs.trimmed = max(rs.trimmed, l.entries[gone-1].index)
		}
		if len(rest) > 0 {
			kept[metric] = rs.renew(l, rest)
		}
	}
	rs.metrics = kept
}

// renew returns a list with some of another's entries, and only their subjects.
func (rs *Rewrites[K, S]) renew(old *list[K, S], entries []entry) *list[K, S] {
	l := &list[K, S]{entries: slices.Clone(entries), folded: min(old.folded, len(entries))}
	moved := make([]int, len(old.subjects)) // by old subject: 1 more than the new one
	for i := range l.entries {
		e := &l.entries[i]
		if moved[e.subject] == 0 {
			moved[e.subject] = 1 + rs.introduce(l, old.subjects[e.subject])
		}
		e.subject = moved[e.subject] - 1
	}
	return l
}

// Folded returns a copy to be read, with one rewrite for each series. Later changes do not touch it.
func (rs *Rewrites[K, S]) Folded() Rewrites[K, S] {
	out := *rs
	out.mentions = nil
	out.metrics = make(map[string]*list[K, S], len(rs.metrics))
	for metric, l := range rs.metrics {
		out.metrics[metric] = &list[K, S]{entries: l.appendFolded(nil), subjects: slices.Clip(l.subjects)}
	}
	return out
}

// Append encodes rs.
func (rs *Rewrites[K, S]) Append(dst []byte, appendSeries func([]byte, S) []byte) []byte {
	for _, index := range append(rs.sweeps[:], rs.trimmed, uint64(rs.len())) {
		dst = binary.AppendUvarint(dst, index)
	}
	for metric, l := range rs.metrics {
		for _, e := range l.entries {
			dst = appendSeries(binary.AppendUvarint(wire.AppendString(dst, metric), e.index), l.subjects[e.subject].series)
			dst = binary.AppendVarint(binary.AppendVarint(dst, e.minT), e.maxT)
		}
	}
	return dst
}

// ReadRewrites decodes what Append wrote.
func ReadRewrites[K, S comparable](r *wire.Reader, readSeries func(*wire.Reader) (K, S)) (rs Rewrites[K, S]) {
	for i := range rs.sweeps {
		rs.sweeps[i] = r.Uvarint()
	}
	rs.trimmed = r.Uvarint()
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		metric, index := r.String(), r.Uvarint()
		id, series := readSeries(r)
		rs.Add(metric, index, id, Rewrite[S]{series, r.Varint(), r.Varint()})
	}
	return rs
}
