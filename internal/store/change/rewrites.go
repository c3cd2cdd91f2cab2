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
	// keepAlways rewrites in a shard are not worth forgetting.
	keepAlways = 64
	// minFold is the shortest list in which the rewrites of one series are joined.
	minFold = 1024
)

// Rewrite says that a series got samples in [MinT, MaxT] other than by an append.
type Rewrite[S comparable] struct {
	Series     S
	MinT, MaxT int64
}

type entry[S comparable] struct {
	Rewrite[S]
	index uint64
}

func (e *entry[S]) absorb(o Rewrite[S]) { e.MinT, e.MaxT = min(e.MinT, o.MinT), max(e.MaxT, o.MaxT) }

// list is one metric's rewrites, by index.
type list[S comparable] struct {
	entries []entry[S]
	folded  int // its length after the last fold
}

// Rewrites lists the recent rewrites of each metric, in memory proportional to the series that had any. The zero value
// is empty.
type Rewrites[S comparable] struct {
	metrics       map[string]*list[S]
	last, trimmed uint64 // the indexes of the newest rewrite, and of the newest that was forgotten
	sweeps        [keepSweeps]uint64
}

// Add notes a rewrite by the entry at index.
func (rs *Rewrites[S]) Add(metric string, index uint64, w Rewrite[S]) {
	l := rs.metrics[metric]
	if l == nil {
		if rs.metrics == nil {
			rs.metrics = map[string]*list[S]{}
		}
		l = new(list[S])
		rs.metrics[strings.Clone(metric)] = l
	}
	rs.last = max(rs.last, index)
	if n := len(l.entries); n > 0 && l.entries[n-1].index == index && l.entries[n-1].Series == w.Series {
		l.entries[n-1].absorb(w)
		return
	}
	l.entries = append(l.entries, entry[S]{w, index})
	if len(l.entries) >= max(minFold, 2*l.folded) {
		l.fold()
	}
}

// fold joins the rewrites of each series into its last.
func (l *list[S]) fold() {
	at := make(map[S]int, l.folded)
	start := len(l.entries)
	for _, e := range slices.Backward(l.entries) {
		if i, seen := at[e.Series]; seen {
			l.entries[i].absorb(e.Rewrite)
		} else {
			start--
			at[e.Series], l.entries[start] = start, e
		}
	}
	l.entries = slices.Delete(l.entries, 0, start)
	l.folded = len(l.entries)
}

func (l *list[S]) after(index uint64) []entry[S] {
	return l.entries[sort.Search(len(l.entries), func(i int) bool { return l.entries[i].index > index }):]
}

// Since appends the rewrites of a metric, or of all if it is "", after an index. It returns false if some may have been
// forgotten.
func (rs *Rewrites[S]) Since(dst []Rewrite[S], metric string, index uint64) ([]Rewrite[S], bool) {
	if index >= rs.last || index < rs.trimmed {
		return dst, index >= rs.trimmed
	}
	collect := func(l *list[S]) {
		for _, e := range l.after(index) {
			dst = append(dst, e.Rewrite)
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

func (rs *Rewrites[S]) len() (n int) {
	for _, l := range rs.metrics {
		n += len(l.entries)
	}
	return n
}

// Sweep notes a sweep at index, and forgets the rewrites that have outlived keepSweeps.
func (rs *Rewrites[S]) Sweep(index uint64) {
	cutoff := rs.sweeps[0]
	rs.sweeps = [keepSweeps]uint64(append(rs.sweeps[1:], index))
	if rs.len() <= keepAlways {
		return
	}
	kept := map[string]*list[S]{}
	for metric, l := range rs.metrics {
		rest := l.after(cutoff)
		if gone := len(l.entries) - len(rest); gone > 0 {
			rs.trimmed = max(rs.trimmed, l.entries[gone-1].index)
		}
		if len(rest) > 0 {
			kept[metric] = &list[S]{slices.Clone(rest), min(l.folded, len(rest))}
		}
	}
	rs.metrics = kept
}

// Clone returns a copy that later changes do not touch.
func (rs *Rewrites[S]) Clone() Rewrites[S] {
	out := *rs
	out.metrics = make(map[string]*list[S], len(rs.metrics))
	for metric, l := range rs.metrics {
		out.metrics[metric] = &list[S]{slices.Clone(l.entries), l.folded}
	}
	return out
}

// Append encodes rs.
func (rs *Rewrites[S]) Append(dst []byte, appendSeries func([]byte, S) []byte) []byte {
	for _, index := range append(rs.sweeps[:], rs.trimmed, uint64(rs.len())) {
		dst = binary.AppendUvarint(dst, index)
	}
	for metric, l := range rs.metrics {
		for _, e := range l.entries {
			dst = appendSeries(binary.AppendUvarint(wire.AppendString(dst, metric), e.index), e.Series)
			dst = binary.AppendVarint(binary.AppendVarint(dst, e.MinT), e.MaxT)
		}
	}
	return dst
}

// ReadRewrites decodes what Append wrote.
func ReadRewrites[S comparable](r *wire.Reader, readSeries func(*wire.Reader) S) (rs Rewrites[S]) {
	for i := range rs.sweeps {
		rs.sweeps[i] = r.Uvarint()
	}
	rs.trimmed = r.Uvarint()
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		rs.Add(r.String(), r.Uvarint(), Rewrite[S]{readSeries(r), r.Varint(), r.Varint()})
	}
	return rs
}
