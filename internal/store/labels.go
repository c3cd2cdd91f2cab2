package store

import (
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/segment"
)

// Listing gathers label names, or the values of one label, from shard after shard. Shards repeat each other, and what
// it has already costs it one probe.
type Listing struct {
	key    index.Key
	found  map[string]bool
	shapes map[string]bool // the sets of names that are in found
	bytes  int
	// allLive adds the live series that have no sample in the range.
	allLive bool
	between func() error // or nil
}

// ListNames returns an empty Listing of label names.
func ListNames() *Listing {
	return &Listing{key: index.Key{Names: true}, found: map[string]bool{}, shapes: map[string]bool{}}
}

// ListValues returns an empty Listing of a label's values.
func ListValues(name string) *Listing {
	return &Listing{key: index.Key{Label: name}, found: map[string]bool{}}
}

// WithAllLive makes l gather from every live series that matches, whatever its times, and returns it.
func (l *Listing) WithAllLive() *Listing {
	l.allLive = true
	return l
}

// Pausing makes List call between now and then, with no lock held, and end if that fails. It returns l.
func (l *Listing) Pausing(between func() error) *Listing {
	l.between = between
	return l
}

func (l *Listing) pause() error {
	if l.between == nil {
		return nil
	}
	return l.between()
}

// All gives what l has found, in no order.
func (l *Listing) All() iter.Seq[string] { return maps.Keys(l.found) }

// Size returns how many texts l holds, and their length.
func (l *Listing) Size() (texts, bytes int) { return len(l.found) + len(l.shapes), l.bytes }

// Absorb adds what another Listing of the same kind has found.
func (l *Listing) Absorb(o *Listing) { maps.Copy(l.found, o.found) }

// Sorted returns what l has found.
func (l *Listing) Sorted() []string { return slices.Sorted(maps.Keys(l.found)) }

func (l *Listing) put(set map[string]bool, text string) {
	if text != "" && !set[text] {
		set[strings.Clone(text)], l.bytes = true, l.bytes+len(text)
	}
}

func (l *Listing) addLabel(lb labels.Label) {
	if l.key.Names {
		l.put(l.found, lb.Name)
	} else if lb.Name == l.key.Label {
		l.put(l.found, lb.Value)
	}
}

// has reports whether a series with this value of the key would add nothing.
func (l *Listing) has(text string) bool {
	if l.key.Names {
		return l.shapes[text]
	}
	return text == "" || l.found[text]
}

func (l *Listing) addSeries(text string, live *liveSet, slot uint32) {
	if l.key.Names {
		l.put(l.shapes, text)
		live.labels(slot).Range(l.addLabel)
	} else {
		l.put(l.found, text)
	}
}

// List adds to l the labels of the series that Select would give.
func (sh *Shard) List(l *Listing, ms []*labels.Matcher, mint, maxt int64) error {
	if _, rest := sh.divide(ms); len(rest) > 0 {
		return sh.listEach(l, ms, mint, maxt)
	}
	if err := l.pause(); err != nil {
		return err
	}
	live := &sh.live
	files, mint, err := sh.selectMemory(ms, mint, maxt, func(mint int64) {
		overlaps := func(slot uint32) bool { return l.allLive || live.at(slot).overlaps(mint, maxt) }
		if l.key.Label == segment.NameLabel && !slices.ContainsFunc(ms, notOnName) {
			live.eachMetric(ms, func(m *metric, _ []*labels.Matcher) {
				if !l.has(m.name) && slices.ContainsFunc(m.Slots, overlaps) {
					l.put(l.found, m.name)
				}
			})
			return
		}
		sh.eachIndex(ms, func(m *metric, rest []*labels.Matcher) {
			m.Distinct(l.key, rest, live, func(text string, slot uint32) bool {
				if l.has(text) {
					return true
				}
				ok := overlaps(slot)
				if ok {
					l.addSeries(text, live, slot)
				}
				return ok
			})
		})
	}, func(r *retiree) { r.lset.Range(l.addLabel) })
	for i := 0; i < len(files) && err == nil; i++ {
		if err = l.pause(); err == nil {
			err = files[i].wrap(files[i].Pairs(ms, mint, maxt, l.addLabel))
		}
	}
	return sh.wrap(err)
}

func onName(m *labels.Matcher) bool    { return m.Name == segment.NameLabel }
func notOnName(m *labels.Matcher) bool { return !onName(m) }

// nameless indexes all the live series of a shard as if they were one metric. It is built by the first query that says
// nothing of names, and dropped at each sweep, so a shard that gets no such queries pays nothing.
type nameless struct {
	build sync.Mutex // readers share the shard's lock, and one of them builds
	index *metric
}

// eachIndex visits indexes that together hold every series that can match, and gives the matchers that are left to test.
// The caller holds mu.
func (sh *Shard) eachIndex(ms []*labels.Matcher, visit func(m *metric, rest []*labels.Matcher)) {
	l := &sh.live
	if slices.ContainsFunc(ms, onName) {
		l.eachMetric(ms, visit)
		return
	}
	sh.nameless.build.Lock()
	if sh.nameless.index == nil {
		sh.nameless.index = &metric{Metric: index.Metric{Slots: make([]uint32, 0, len(l.series))}, typed: true}
		for _, m := range l.metrics {
			sh.nameless.index.Slots = append(sh.nameless.index.Slots, m.Slots...)
		}
	}
	all := sh.nameless.index
	sh.nameless.build.Unlock()
	visit(all, ms)
}
