package change

import (
	"math"
	"slices"
	"sort"

	"harborline.example/tidemark/internal/store/segment"
)

const (
	// keepSweeps is the number of sweeps that a note outlives.
	keepSweeps = 3
	// keepAlways notes in a shard are not worth forgetting.
	keepAlways = 64

	// A shard has room for leastNotes, and one more for every seriesPerNote series. mostNotes take a few milliseconds to go through.
	leastNotes, seriesPerNote, mostNotes = 256, 8, 32 << 10
)

// A Note says that a series got samples in a range other than by an append.
type Note struct {
	Key segment.Key
	segment.Range
	Index   uint64 // of the entry
	Retired bool   // the series was not live then
}

// list has the notes of the metrics with one hash.
type list struct {
	notes []Note // by index

	// The notes that had no room were of entries up to droppedUntil, and within dropped.
	dropped      segment.Range
	droppedUntil uint64
	forgotten    uint64 // the index of the newest of them that was Retired
}

// Rewrites keeps a shard's recent notes, in about six bytes for each of its series.
//
// When the room is full, each series' notes are joined. If that does not free half of it, the metrics that have most drop their
// oldest, and keep only the range of them all. So a reader that keeps up learns which series have changed, and one that does
// not learns when.
//
// The zero value is that of an empty log.
type Rewrites struct {
	metrics         map[uint32]*list // by Key.Metric
	count           int              // of the notes in all lists
	last, forgotten uint64           // the indexes of the newest note, and of the newest that a sweep has taken
	sweeps          [keepSweeps]uint64
}

// RewritesAfter returns Rewrites that know nothing of the entries up to index.
func RewritesAfter(index uint64) Rewrites { return Rewrites{last: index, forgotten: index} }

// Add takes a note of the newest entry, in a shard with so many live series.
func (rs *Rewrites) Add(n Note, series int) {
	l := rs.metrics[n.Key.Metric()]
	if l == nil {
		if rs.metrics == nil {
			rs.metrics = map[uint32]*list{}
		}
		l = new(list)
		rs.metrics[n.Key.Metric()] = l
	}
	rs.last = n.Index
	if len(l.notes) > 0 { // History comes as many samples of one series in a row.
		if last := &l.notes[len(l.notes)-1]; last.Index == n.Index && last.Key == n.Key {
			last.absorb(n)
			return
		}
	}
	l.notes = append(l.notes, n)
	rs.count++
	if room := min(leastNotes+series/seriesPerNote, mostNotes); rs.count > room {
		rs.shrink(room / 2)
	}
}

func (n *Note) absorb(o Note) {
	n.Range = n.Hull(o.Range)
	n.Retired = n.Retired || o.Retired
}

// shrink leaves at most so many notes.
func (rs *Rewrites) shrink(most int) {
	var lengths []int
	places := map[segment.Key]int{}
	for _, l := range rs.metrics {
		l.join(places)
		lengths = append(lengths, len(l.notes))
	}
	share := fairShare(lengths, most)
	rs.count = 0
	for _, l := range rs.metrics {
		l.drop(max(len(l.notes)-share, 0))
		rs.count += len(l.notes)
	}
}

// fairShare returns the greatest length to which lists must be cut, so that they have at most total items.
func fairShare(lengths []int, total int) int {
	slices.Sort(lengths)
	for i, n := range lengths {
		if share := total / (len(lengths) - i); n > share {
			return share
		}
		total -= n
	}
	return math.MaxInt
}

// join puts each series' notes into its last. places must be empty, and is left so.
func (l *list) join(places map[segment.Key]int) {
	first := len(l.notes)
	for _, n := range slices.Backward(l.notes) {
		if i, ok := places[n.Key]; ok {
			l.notes[i].absorb(n)
			continue
		}
		first--
		l.notes[first] = n
		places[n.Key] = first
	}
	l.notes = l.notes[first:]
	for _, n := range l.notes {
		delete(places, n.Key)
	}
}

// drop keeps only the range of the oldest notes, and gives up all spare room.
func (l *list) drop(oldest int) {
	for _, n := range l.notes[:oldest] {
		if l.droppedUntil == 0 {
			l.dropped = n.Range
		}
		l.dropped = l.dropped.Hull(n.Range)
		l.droppedUntil = n.Index
		if n.Retired {
			l.forgotten = n.Index
		}
	}
	l.notes = append([]Note(nil), l.notes[oldest:]...)
}

func (l *list) after(index uint64) []Note {
	return l.notes[sort.Search(len(l.notes), func(i int) bool { return l.notes[i].Index > index }):]
}

// Since returns the notes of a metric, or of all if it is "", after an index. Other series may have changed within dropped, which
// is empty if none has. Those were live at the time. ok is false if even that is not known.
func (rs *Rewrites) Since(metric string, index uint64) (notes []Note, dropped segment.Range, ok bool) {
	dropped = segment.NoTimes()
	ok = index >= rs.forgotten
	if !ok || index >= rs.last {
		return nil, dropped, ok
	}
	collect := func(l *list) {
		notes = append(notes, l.after(index)...)
		if index < l.droppedUntil {
			dropped = dropped.Hull(l.dropped)
		}
		ok = ok && index >= l.forgotten
	}
	if metric == "" {
		for _, l := range rs.metrics {
			collect(l)
		}
	} else if l := rs.metrics[segment.MetricHash(metric)]; l != nil {
		collect(l)
	}
	return notes, dropped, ok
}

// Sweep notes a sweep at index, and forgets the notes that have outlived keepSweeps.
func (rs *Rewrites) Sweep(index uint64) {
	cutoff := rs.sweeps[0]
	rs.sweeps = [keepSweeps]uint64(append(rs.sweeps[1:], index))
	if max(rs.count, len(rs.metrics)) <= keepAlways && !rs.hasDropped() {
		return
	}
	kept := map[uint32]*list{}
	rs.count = 0
	for metric, l := range rs.metrics {
		if l.droppedUntil <= cutoff {
			rs.forgotten = max(rs.forgotten, l.droppedUntil)
			l.droppedUntil = 0
		}
		if old := len(l.notes) - len(l.after(cutoff)); old > 0 {
			rs.forgotten = max(rs.forgotten, l.notes[old-1].Index)
			l.notes = append([]Note(nil), l.notes[old:]...)
		}
		if len(l.notes) > 0 || l.droppedUntil > 0 {
			kept[metric] = l
			rs.count += len(l.notes)
		}
	}
	rs.metrics = kept
}

func (rs *Rewrites) hasDropped() bool {
	for _, l := range rs.metrics {
		if l.droppedUntil > 0 {
			return true
		}
	}
	return false
}
