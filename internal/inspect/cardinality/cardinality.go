// Package cardinality counts live series by metric, job and label, and says which grow.
//
// A node adds its shards' series to a Counter, and sends a Tally, whose size does not grow with theirs. A gateway merges
// the tallies, which must cover each series once, into a Report. It has no I/O.
package cardinality

import (
	"bytes"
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

	// BytesPerPair is about what a Counter takes for a pair besides its text.
	BytesPerPair = 160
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
	pause  func()
}

type pair struct {
	labels.Label
	Count
}

// NewCounter starts a count at a time in Unix milliseconds.
func NewCounter(now int64) *Counter {
	return &Counter{since: now - Window.Milliseconds(), total: newTally(), places: map[labels.Label]int{}, pause: func() {}}
}

// PauseBy has the counter call pause for each pair of a long loop.
func (c *Counter) PauseBy(pause func()) { c.pause = pause }

// A Kind is what a live series does to growth.
type Kind int

// The kinds.
const (
	Steady Kind = iota
	New
	Ended
	kinds
)

// Add counts a series, given the times of its first and last samples.
func (c *Counter) Add(lset labels.Labels, oldest, newest int64, ended bool) {
	var one [kinds]int64
	one[c.AddUnlabelled(oldest, newest, ended)] = 1
	lset.Range(func(l labels.Label) { c.AddPair(l, one, false) })
}

// AddUnlabelled is Add for a caller that counts the pairs by itself, and gives the sums to AddPair.
func (c *Counter) AddUnlabelled(oldest, newest int64, ended bool) Kind {
	t := c.total
	t.Series++
	t.Oldest, t.Newest = min(t.Oldest, oldest), max(t.Newest, newest)
	switch {
	case oldest > newest: // its samples have been deleted
	case oldest > c.since:
		t.New++
		return New
	case ended && newest > c.since:
		t.Ended++
		return Ended
	}
	return Steady
}

// AddPair counts the live series of each Kind that have a pair. final promises that the pair will not be counted again before
// the next Shrink, and that its strings never change. It is then neither indexed nor copied.
func (c *Counter) AddPair(l labels.Label, series [kinds]int64, final bool) {
	n := Count{Series: series[Steady] + series[New] + series[Ended], New: series[New], Ended: series[Ended]}
	if _, known := c.places[l]; final && !known {
		c.pairs = append(c.pairs, pair{l, n})
		return
	}
	c.add(l, n)
}

// Grow makes room for so many more pairs.
func (c *Counter) Grow(pairs int) { c.pairs = slices.Grow(c.pairs, pairs) }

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
	i, ok := c.places[l]
	if !ok {
		l = labels.Label{Name: strings.Clone(l.Name), Value: strings.Clone(l.Value)}
		i = len(c.pairs)
		c.bytes = c.bytes + int64(BytesPerPair+len(l.Name)+len(l.Value))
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
		c.pause()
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
		c.pause()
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
	metrics, jobs, others := newNotable(maxNamed), newNotable(maxNamed), newNotable(maxPairs)
	for i := range c.pairs {
		switch p := &c.pairs[i]; p.Name {
		case model.MetricNameLabel:
			metrics.offer(p)
		case model.JobLabel:
			jobs.offer(p)
		default:
			others.offer(p)
		}
		c.pause()
	}
	return slices.Concat(metrics.pairs(), jobs.pairs(), others.pairs())
}

// Encode returns the tally.
func (c *Counter) Encode() []byte {
	t := newTally()
	t.absorb(c.total)
	for _, p := range c.pairs {
		t.note(p)
		c.pause()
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
