package store

import (
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/tenant"
)

// Listing gathers label names, or the values of one label, from shard after shard. Shards repeat each other, and what
// it has already costs it one probe.
type Listing struct {
	key      index.Key
	found    map[string]bool
	shapes   map[string]bool // the sets of names that are in found
	catalogs map[listedCatalog]bool
	bytes    int
	seen     index.Seen
	trials   index.Trials // of the shard that is being listed
	// allLive adds the live series that have no sample in the range.
	allLive bool
	between func() error // or nil

	// These are listTenant's, for the shard that is being listed.
	resume     map[tenant.ID]int
	unfinished bool
}

// listedCatalog says that a Listing has all that a selector can find in the catalogs with some digest.
type listedCatalog struct {
	digest   segment.Digest
	selector string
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
func (l *Listing) Absorb(o *Listing) {
	added := 0
	for text := range o.found {
		l.found[text] = true
		added++
		if added%listStep == 0 {
			_ = l.pause() // The caller finds out for itself that it must end.
		}
	}
}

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

// add adds a value of the key.
func (l *Listing) add(text string) {
	if !l.key.Names {
		l.put(l.found, text)
		return
	}
	l.put(l.shapes, text)
	for name := range index.NamesIn(text) {
		l.put(l.found, name)
	}
}

// addIndex adds the values of an index's series that match. overlaps reports whether any of some lanes is in range.
func (l *Listing) addIndex(m *index.Metric, src index.Source, ms []*labels.Matcher, overlaps func(head.StripID, lane.Mask) bool) {
	m.Distinct(l.key, ms, src, &l.trials, func(text string, strip head.StripID, lanes lane.Mask) bool {
		if l.has(text) {
			return true
		}
		ok := overlaps(strip, lanes)
		if ok {
			l.add(text)
		}
		return ok
	})
}

// List adds to l the labels of the series that Select would give.
func (sh *Shard) List(l *Listing, ms []*labels.Matcher, mint, maxt int64) error {
	slivers, err := sh.slivers(segment.Range{MinT: mint, MaxT: maxt})
	if err != nil {
		return sh.wrap(err)
	}
	if l.allLive { // Such a list may be too long, and must not need the bucket.
		slivers = nil
	}
	if _, sieved := sh.divide(ms); len(sieved) > 0 || len(slivers) > 0 {
		return sh.listEach(l, ms, mint, maxt, slivers)
	}
	l.trials = index.Trials{Work: l.trials.Work, Reading: sh.readingIndexes}
	l.resume = map[tenant.ID]int{}
	defer sh.releaseIndexes(&l.trials)
	for attempt := 0; attempt-l.trials.Built() < maxAttempts && !l.trials.IsCramped(); attempt++ {
		err := l.pause()
		for err == nil && !l.trials.Run(func() bool { return true }) {
			err = l.pause()
		}
		if err != nil {
			return err
		}
		l.trials.Begin(false)
		files, mint, err := sh.listMemory(l, ms, mint, maxt)
		if l.trials.Pending() {
			continue
		}
		if err == nil {
			err = l.addCatalogs(files, ms, segment.Range{MinT: mint, MaxT: maxt})
		}
		return sh.wrap(err)
	}
	sh.releaseIndexes(&l.trials)
	return sh.listEach(l, ms, mint, maxt, nil)
}

// listMemory is selectMemory for a Listing. It pauses between the steps of listTenant.
func (sh *Shard) listMemory(l *Listing, ms []*labels.Matcher, mint, maxt int64) ([]*shardfile.File, int64, error) {
	for {
		l.unfinished = false
		files, from, err := sh.selectMemory(mint, maxt, func(mint int64) {
			sh.listLive(l, ms, mint, maxt)
			if !l.unfinished {
				sh.listLimbo(l, ms, mint, maxt)
			}
		})
		if !l.unfinished || l.trials.Pending() {
			return files, from, err
		}
		if err := l.pause(); err != nil {
			return nil, from, err
		}
	}
}

// listLimbo needs mu.
func (sh *Shard) listLimbo(l *Listing, ms []*labels.Matcher, mint, maxt int64) {
	if mint > sh.retiredUntil {
		return
	}
	if x := sh.limboOf(ms, &l.trials); x != nil {
		l.addIndex(&x.Metric, x, ms, func(strip head.StripID, _ lane.Mask) bool {
			r := sh.retireeIn(x, strip)
			return r != nil && r.span().Overlaps(mint, maxt)
		})
	}
}

// listLive needs mu.
func (sh *Shard) listLive(l *Listing, ms []*labels.Matcher, mint, maxt int64) {
	overlaps := func(slot uint32) bool { return l.allLive || sh.live.heldAt(slot).overlaps(mint, maxt) }
	if l.key.Label == segment.NameLabel && !slices.ContainsFunc(ms, notOnName) {
		sh.live.eachMetric(ms, func(m *metric, _ []*labels.Matcher) {
			if !l.has(m.name) && slices.ContainsFunc(m.Slots, overlaps) {
				l.add(m.name)
			}
		})
		return
	}
	if _, rest, _ := cutBoundary(ms); len(rest) == 0 {
		for _, id := range sh.tenantsOf(ms) {
			sh.listTenant(l, id, overlaps)
		}
		return
	}
	sh.eachIndex(ms, &l.trials, func(m *metric, rest []*labels.Matcher) {
		l.addIndex(&m.Metric, sh.indexSource(), rest, func(strip head.StripID, lanes lane.Mask) bool {
			for i := range lanes.All() {
				if overlaps(sh.arena.Slot(strip.Number, i)) {
					return true
				}
			}
			return false
		})
	})
}

// addCatalogs adds the labels of the retired series that match and overlap a range.
func (l *Listing) addCatalogs(files []*shardfile.File, ms []*labels.Matcher, in segment.Range) error {
	label := l.key.Label
	if l.key.Names {
		label = segment.LabelNames
	} else if label == segment.LabelNames {
		return nil
	}
	var listed listedCatalog
	for _, m := range ms {
		listed.selector += m.String() + ","
	}
	for _, f := range files {
		if !f.Retired.Overlaps(in.MinT, in.MaxT) {
			continue
		}
		listed.digest = f.Digest(label)
		if l.catalogs[listed] {
			continue
		}
		if err := l.pause(); err != nil {
			return err
		}
		complete, err := valuesOfTenant(f, label, ms, in, func(text string) { l.put(l.found, text) })
		if err != nil {
			return f.Wrap(err)
		}
		if complete && listed.digest != (segment.Digest{}) {
			if l.catalogs == nil {
				l.catalogs = map[listedCatalog]bool{}
			}
			l.catalogs[listed] = true
		}
	}
	return nil
}
