package suspect

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/wire"
)

const (
	// Hindsight is how far back a suspicion reaches, since a second writer shows only after several points.
	Hindsight = 10 * time.Minute

	// maxSenders is how many records one metric has in a Table. Further senders are merged into a neighbour's.
	maxSenders = 64
	// maxSpans is how many spans of time a record has. Beyond that, the two nearest are joined.
	maxSpans = 8
)

// Table is when which of a shard's series were suspect. The zero value is empty.
type Table struct {
	records []record // in the order of their findings
}

type record struct {
	Finding
	spans []span // ascending and disjoint; replaced, never changed
}

// span is inclusive, in milliseconds.
type span struct{ from, to int64 }

// Clone returns a copy that later changes do not touch.
func (t *Table) Clone() Table { return Table{slices.Clone(t.records)} }

// IsEmpty reports whether no series is suspect.
func (t *Table) IsEmpty() bool { return len(t.records) == 0 }

// Add records that a series was suspect at a time, and for Hindsight before.
func (t *Table) Add(lset labels.Labels, at int64) {
	f := findingOf(lset)
	if _, found := slices.BinarySearchFunc(t.records, f, record.compare); !found {
		f.Series = GroupOf(lset)
	}
	r := t.recordFor(f)
	if !r.Series.has(lset) {
		r.Series = r.Series.union(GroupOf(lset))
	}
	r.spans = withSpan(r.spans, span{at - Hindsight.Milliseconds(), at})
}

// recordFor returns the record of a finding's sender. If there is none it adds the finding, or returns a neighbour's record.
func (t *Table) recordFor(f Finding) *record {
	i, found := slices.BinarySearchFunc(t.records, f, record.compare)
	if found {
		return &t.records[i]
	}
	from, to := t.rangeOf(f.Metric)
	if to-from >= maxSenders {
		return &t.records[min(i, to-1)]
	}
	t.records = slices.Insert(t.records, i, record{Finding: f})
	return &t.records[i]
}

// rangeOf returns the bounds of a metric's records.
func (t *Table) rangeOf(metric string) (from, to int) {
	from, _ = slices.BinarySearchFunc(t.records, Finding{Metric: metric}, record.compare)
	to = from
	for to < len(t.records) && t.records[to].Metric == metric {
		to++
	}
	return from, to
}

func withSpan(spans []span, added span) []span {
	if slices.ContainsFunc(spans, func(s span) bool { return s.from <= added.from && added.to <= s.to }) {
		return spans
	}
	all := append(slices.Clone(spans), added)
	slices.SortFunc(all, func(a, b span) int { return cmp.Compare(a.from, b.from) })
	merged := all[:1]
	for _, s := range all[1:] {
		if last := &merged[len(merged)-1]; s.from <= last.to {
			last.to = max(last.to, s.to)
		} else {
			merged = append(merged, s)
		}
	}
	if len(merged) <= maxSpans {
		return merged
	}
	gapBefore := func(i int) int64 { return merged[i].from - merged[i-1].to }
	nearest := 1
	for i := 2; i < len(merged); i++ {
		if gapBefore(i) < gapBefore(nearest) {
			nearest = i
		}
	}
	merged[nearest-1].to = merged[nearest].to
	return slices.Delete(merged, nearest, nearest+1)
}

// Find appends the findings that a selector may match between two times, both inclusive.
func (t *Table) Find(dst []Finding, selector []*labels.Matcher, from, to int64) []Finding {
	if len(t.records) == 0 {
		return dst
	}
	candidates := t.records
	for _, m := range selector {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			first, end := t.rangeOf(m.Value)
			candidates = t.records[first:end]
		}
	}
	overlaps := func(s span) bool { return s.from <= to && from <= s.to }
	owner := tenant.OfSelector(selector)
	for _, r := range candidates {
		if tenant.OfMetric(r.Metric) != owner { // A deletion may have left its group without the name.
			continue
		}
		if slices.ContainsFunc(r.spans, overlaps) && r.Series.MayMatch(selector) {
			dst = append(dst, r.Finding)
		}
	}
	return dst
}

// Times returns the ascending times for which Add would make a series as suspect between two times as it is in t.
func (t *Table) Times(lset labels.Labels, from, to int64) (times []int64) {
	reach := Hindsight.Milliseconds()
	first, end := t.rangeOf(lset.Get(model.MetricNameLabel))
	for _, r := range t.records[first:end] {
		if !r.Series.has(lset) {
			continue
		}
		for _, s := range r.spans {
			if s.to < from || s.from > to {
				continue
			}
			for covered := max(s.from, from-1); covered < min(s.to, to+1); covered += reach {
				times = append(times, min(covered+reach, s.to))
			}
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// Expire forgets the suspicions that ended before the retention floor.
func (t *Table) Expire(floor int64) {
	for i := range t.records {
		t.records[i].dropSpans(func(s span) bool { return s.to < floor })
	}
	t.dropEmpty()
}

// Delete follows a deletion of samples. It forgets the suspicions whose series and times have all gone. Where only some
// series may have, it drops the label values that could name them.
func (t *Table) Delete(selector []*labels.Matcher, from, to int64) {
	for i := range t.records {
		r := &t.records[i]
		if r.Series.allMatch(selector) {
			r.dropSpans(func(s span) bool { return from <= s.from && s.to <= to })
		} else if r.Series.MayMatch(selector) {
			r.Series = r.Series.common()
		}
	}
	t.dropEmpty()
}

func (r *record) dropSpans(goes func(span) bool) {
	if slices.ContainsFunc(r.spans, goes) {
		r.spans = slices.DeleteFunc(slices.Clone(r.spans), goes)
	}
}

func (t *Table) dropEmpty() {
	t.records = slices.DeleteFunc(t.records, func(r record) bool { return len(r.spans) == 0 })
}

// Append encodes t as docs/internals/formats/checkpoint.md says.
func (t *Table) Append(dst []byte) []byte {
	for _, r := range t.records {
		dst = r.append(dst)
		dst = binary.AppendUvarint(dst, uint64(len(r.spans)))
		for _, s := range r.spans {
			dst = binary.AppendVarint(dst, s.from)
			dst = binary.AppendVarint(dst, s.to)
		}
	}
	return dst
}

// ReadTable reads to the end of r.
func ReadTable(r *wire.Reader) (t Table) {
	for r.Len() > 0 && r.Err() == nil {
		next := record{Finding: readFinding(r)}
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			next.spans = append(next.spans, span{r.Varint(), r.Varint()})
		}
		t.records = append(t.records, next)
	}
	return t
}

// Of returns a table with the records of one metric.
func (t *Table) Of(metric string) Table {
	from, to := t.rangeOf(metric)
	return Table{slices.Clone(t.records[from:to])}
}

// Absorb adds the records of another table. Doing so twice changes nothing.
func (t *Table) Absorb(other Table) {
	for _, added := range other.records {
		r := t.recordFor(added.Finding)
		r.Series = r.Series.union(added.Series)
		for _, s := range added.spans {
			r.spans = withSpan(r.spans, s)
		}
	}
}
