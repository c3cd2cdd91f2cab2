package segment

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// takenBytes bounds the series that a Taken names.
const takenBytes = 64 << 10

// Taken says which series a deletion has taken samples from, and of which times. It is never stored, since their names must leave
// the disk. The zero value stands for series that are not known.
type Taken struct {
	Named []TakenSeries
	// Rest stands for all further series, if there are any. It has the labels that those share.
	Rest  *TakenSeries
	Bytes int
}

// TakenSeries is a series, and a range that holds the samples that it has lost.
type TakenSeries struct {
	Key    Key
	Labels labels.Labels
	Range
}

// Add notes a series that may lose samples in a range.
func (t *Taken) Add(k Key, lset labels.Labels, in Range) {
	const entryBytes = 48
	switch {
	case t.Rest != nil:
		t.Rest.Labels = shared(t.Rest.Labels, lset)
		return
	case t.Bytes < takenBytes:
		t.Named = append(t.Named, TakenSeries{k, lset.Copy(), in})
	default:
		t.Rest = &TakenSeries{Labels: lset.Copy(), Range: in}
	}
	t.Bytes += entryBytes + int(lset.ByteSize())
}

func shared(kept, other labels.Labels) labels.Labels {
	var differing []string
	kept.Range(func(l labels.Label) {
		if other.Get(l.Name) != l.Value {
			differing = append(differing, l.Name)
		}
	})
	if len(differing) == 0 {
		return kept
	}
	return labels.NewBuilder(kept).Del(differing...).Labels()
}

// From returns ranges that hold all that was taken from the series of a selector.
func (t Taken) From(ms []*labels.Matcher) (ranges []Range) {
	for _, s := range t.Named {
		if !slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(s.Labels.Get(m.Name)) }) {
			ranges = append(ranges, s.Range)
		}
	}
	rulesOut := func(m *labels.Matcher) bool {
		return t.Rest.Labels.Has(m.Name) && !m.Matches(t.Rest.Labels.Get(m.Name))
	}
	if t.Rest != nil && !slices.ContainsFunc(ms, rulesOut) {
		ranges = append(ranges, t.Rest.Range)
	}
	return ranges
}
