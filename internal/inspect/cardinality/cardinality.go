// Package cardinality counts live series by metric, job and label, and says which grow.
//
// A node adds its shards' series to a Counter, and sends a Tally, whose size does not grow with theirs. A gateway merges
// the tallies, which must cover each series once, into a Report. It has no I/O.
package cardinality

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/hll"
)

const (
	// Window is the time over which growth is measured.
	Window = 10 * time.Minute

	// A tally lists this many metrics, jobs, and other pairs, by size, and as many again by growth.
	maxNamed, maxPairs = 10_000, 500
	// sampled is how many values of a label are kept: those with the lowest hashes. They tell what share of all is growth.
	sampled = 1024
)

// Count is a number of live series.
type Count struct {
	Series  int64
	Retired int64 // within the Window, as happens near the series limit. They are not live, but are New or Ended
	New     int64 // with no sample before the Window
	Ended   int64 // older, and they stopped within it
}

func (c Count) plus(o Count) Count {
	return Count{c.Series + o.Series, c.Retired + o.Retired, c.New + o.New, c.Ended + o.Ended}
}

// growth lets a rollout cancel out, but not a stream of series that each live for less than the Window.
func (c Count) growth() int64 { return c.New - c.Ended }

// Label is what is known of one label name.
type Label struct {
	Bytes  int64
	Values map[string]Count // the largest and the fastest growing
	Sample map[uint64]Count // by the hash of a value
	// Sketch has counted every value that Sample has lost. It is nil while Sample has all.
	Sketch *hll.Sketch

	highest uint64 // hash in Sample when it was last thinned, or 0
}

// Tally is the counts of some shards.
type Tally struct {
	Count
	Oldest, Newest int64
	Labels         map[string]*Label
}

func newTally() *Tally {
	return &Tally{Oldest: math.MaxInt64, Newest: math.MinInt64, Labels: map[string]*Label{}}
}

func (t *Tally) label(name string) *Label {
	l := t.Labels[name]
	if l == nil {
		l = &Label{Values: map[string]Count{}, Sample: map[uint64]Count{}}
		t.Labels[name] = l
	}
	return l
}

// Counter counts every pair of a label's name and value.
type Counter struct {
	since  int64
	total  *Tally
	places map[labels.Label]int
	pairs  []pair
	bytes  int64
}

type pair struct {
	labels.Label
	Count
}

// NewCounter starts a count at a time in Unix milliseconds.
func NewCounter(now int64) *Counter {
	return &Counter{since: now - Window.Milliseconds(), total: newTally(), places: map[labels.Label]int{}}
}

// Add counts a series, given the times of its first and last samples.
func (c *Counter) Add(lset labels.Labels, oldest, newest int64, ended bool) {
	n := Count{Series: 1}
	switch {
	case oldest > newest: // its samples have been deleted
	case oldest > c.since:
		n.New = 1
	case ended && newest > c.since:
		n.Ended = 1
	}
	t := c.total
	t.Count, t.Oldest, t.Newest = t.plus(n), min(t.Oldest, oldest), max(t.Newest, newest)
	lset.Range(func(l labels.Label) { c.add(l, n) })
}

// AddRetired counts a series that is no longer live, but has a sample within the Window.
func (c *Counter) AddRetired(lset labels.Labels, oldest int64) {
	n := Count{Retired: 1, Ended: 1}
	if oldest > c.since {
		n = Count{Retired: 1, New: 1}
	}
	c.total.Count = c.total.plus(n)
	lset.Range(func(l labels.Label) { c.add(l, n) })
}

func (c *Counter) add(l labels.Label, n Count) {
	const bytesPerPair = 160
	i, ok := c.places[l]
	if !ok {
		l = labels.Label{Name: strings.Clone(l.Name), Value: strings.Clone(l.Value)}
		i = len(c.pairs)
		c.bytes = c.bytes + int64(bytesPerPair+len(l.Name)+len(l.Value))
		c.places[l], c.pairs = i, append(c.pairs, pair{Label: l})
	}
	c.pairs[i].Count = c.pairs[i].plus(n)
}

// Bytes is about how much memory the counter holds.
func (c *Counter) Bytes() int64 { return c.bytes }

// Absorb adds the counts of o.
func (c *Counter) Absorb(o *Counter) {
	c.total.absorb(o.total)
	for _, p := range o.pairs {
		c.add(p.Label, p.Count)
	}
}

// Shrink forgets the pairs that a tally would not list, but for what they add to their labels. If one of them turns out to be
// notable after all, its count falls short, as it does where another node has not listed it.
func (c *Counter) Shrink() {
	all, kept := c.pairs, map[labels.Label]bool{}
	for _, p := range c.listed() {
		kept[p.Label] = true
	}
	c.places = map[labels.Label]int{}
	c.pairs = nil
	c.bytes = 0
	for _, p := range all {
		if kept[p.Label] {
			c.add(p.Label, p.Count)
		} else {
			c.total.note(p)
		}
	}
}

// note adds a pair to what is known of its label.
func (t *Tally) note(p pair) {
	l := t.label(p.Name)
	l.Bytes += int64(labels.SizeOfLabels(p.Name, p.Value, uint64(p.Series)))
	l.sample(xxhash.Sum64String(p.Value), p.Count)
}

// listed returns the pairs that a tally names, which may repeat.
func (c *Counter) listed() []pair {
	var metrics, jobs, others []pair
	for _, p := range c.pairs {
		switch p.Name {
		case model.MetricNameLabel:
			metrics = append(metrics, p)
		case model.JobLabel:
			jobs = append(jobs, p)
		default:
			others = append(others, p)
		}
	}
	return slices.Concat(notable(metrics, maxNamed), notable(jobs, maxNamed), notable(others, maxPairs))
}

// Encode returns the tally.
func (c *Counter) Encode() []byte {
	t := newTally()
	t.absorb(c.total)
	for _, p := range c.pairs {
		t.note(p)
	}
	for _, p := range c.listed() {
		t.Labels[p.Name].Values[p.Value] = p.Count
	}
	for _, l := range t.Labels {
		l.thin()
	}
	var out bytes.Buffer
	_ = gob.NewEncoder(&out).Encode(t) // its types always encode
	return out.Bytes()
}

// notable returns the n largest pairs and the n that grow fastest, which may repeat.
func notable(all []pair, n int) []pair {
	if len(all) <= n {
		return all
	}
	slices.SortFunc(all, func(a, b pair) int { return cmp.Compare(b.Series, a.Series) })
	largest := slices.Clone(all[:n])
	slices.SortFunc(all, func(a, b pair) int { return cmp.Compare(b.growth(), a.growth()) })
	return append(largest, all[:n]...)
}

func (l *Label) sample(hash uint64, n Count) {
	if l.highest != 0 && hash > l.highest {
		l.Sketch.Add(hash)
	} else {
		l.Sample[hash] = l.Sample[hash].plus(n)
		if len(l.Sample) > 2*sampled {
			l.thin()
		}
	}
}

// sketch returns Sketch, with the values of Sample too.
func (l *Label) sketch() *hll.Sketch {
	if l.Sketch == nil {
		l.Sketch = new(hll.Sketch)
	}
	for hash := range l.Sample {
		l.Sketch.Add(hash)
	}
	return l.Sketch
}

func (l *Label) thin() {
	if len(l.Sample) > sampled {
		l.sketch()
		l.highest = slices.Sorted(maps.Keys(l.Sample))[sampled-1]
		maps.DeleteFunc(l.Sample, func(hash uint64, _ Count) bool { return hash > l.highest })
	}
}

func (t *Tally) absorb(o *Tally) {
	t.Count, t.Oldest, t.Newest = t.plus(o.Count), min(t.Oldest, o.Oldest), max(t.Newest, o.Newest)
	for name, from := range o.Labels {
		l := t.label(name)
		l.Bytes += from.Bytes
		for value, n := range from.Values {
			l.Values[value] = l.Values[value].plus(n)
		}
		for hash, n := range from.Sample {
			l.sample(hash, n)
		}
		if from.Sketch != nil {
			l.sketch().Merge(from.Sketch)
		}
	}
}
