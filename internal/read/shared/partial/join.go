package partial

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/fan"
	"harborline.example/tidemark/internal/wire"
)

const (
	// joinEntryBytes is the size of a joinKey and the number of a spell.
	joinEntryBytes = 16
	// spillBytes of groups still fit a core's cache.
	spillBytes = 1 << 20
)

// Join is the side of a many-to-one join that is all ones, as shards need it to finish the aggregation above that join.
//
// Keys whose info is the same form a class, such as the pods of one version. A shard keeps each group only at the steps at
// which its key has info, and gives it the class' number in place of the labels that only the join looks at. So the groups
// of a class merge. The gateway then joins them with one series for each class, and gets what it would have from all.
type Join struct {
	on, spent []string // sorted; the first of spent carries the class
	spells    []spell
	entries   []byte // sorted by hash; a key has one for each of its spells
}

// A spell is the steps in [lo, hi), for which a key is in a class.
type spell struct{ class, lo, hi int }

// A joinKey stands for the labels that are matched. Prometheus compares those themselves, so it has 96 bits, which is more
// than the store has to tell a target's series apart. hash finds it, and check confirms that.
type joinKey struct {
	hash  uint64
	check uint32
}

// keyOf uses and may grow buf.
func (j *Join) keyOf(lset labels.Labels, buf *[]byte) joinKey {
	*buf = lset.BytesWithLabels(*buf, j.on...)
	h := xxh3.Hash128(*buf)
	return joinKey{h.Hi, uint32(h.Lo)}
}

type joinEntry struct {
	joinKey
	spell spell
}

// NewJoin returns the Join of info, a result on g, and the series that take info's place. on are the labels that are
// matched, spent those of them that nothing else looks at, and include those that the join copies. It returns nil if
// info has a value other than 1, or a key twice at one step.
func NewJoin(info promql.Matrix, g leaf.Grid, on, spent, include []string) (*Join, promql.Matrix) {
	j := &Join{on: slices.Sorted(slices.Values(on)), spent: slices.Sorted(slices.Values(spent))}
	told := slices.Sorted(slices.Values(without(slices.Concat(on, include), spent)))
	// Each chunk numbers its own classes, by their first series.
	type chunk struct {
		firsts  []int
		entries []joinEntry
	}
	chunks := fan.Map(len(info), 150+g.N, func(lo, hi int) *chunk {
		var buf []byte
		c, numbers := &chunk{entries: make([]joinEntry, 0, hi-lo)}, map[string]int{}
		for i, s := range info[lo:hi] {
			buf = s.Metric.BytesWithLabels(buf, told...)
			class, known := numbers[string(buf)]
			if !known {
				class, numbers[string(buf)], c.firsts = len(c.firsts), len(c.firsts), append(c.firsts, lo+i)
			}
			key := j.keyOf(s.Metric, &buf)
			if len(s.Histograms) > 0 || !eachRunOfOnes(s.Floats, g, func(lo, hi int) {
				c.entries = append(c.entries, joinEntry{key, spell{class, lo, hi}})
			}) {
				return nil
			}
		}
		return c
	})
	var (
		classes promql.Matrix
		buf     []byte
		sb      labels.ScratchBuilder
	)
	numbers, entries := map[string]int{}, make([]joinEntry, 0, len(info))
	for _, c := range chunks {
		if c == nil {
			return nil, nil
		}
		for k, first := range c.firsts {
			buf = info[first].Metric.BytesWithLabels(buf, told...)
			class, known := numbers[string(buf)]
			if !known {
				class, numbers[string(buf)] = len(classes), len(classes)
				classes = append(classes, promql.Series{Metric: j.inClass(&sb, info[first].Metric, told, class)})
			}
			c.firsts[k] = class
		}
		for _, e := range c.entries {
			e.spell.class = c.firsts[e.spell.class]
			entries = append(entries, e)
		}
	}
	if !j.pack(entries) {
		return nil, nil
	}
	j.fillClasses(classes, g)
	return j, classes
}

// fillClasses gives each class a 1 wherever any of its keys has info. Every step of g would do as well, but where keys
// are short-lived that is many times the memory that the info itself took.
func (j *Join) fillClasses(classes promql.Matrix, g leaf.Grid) {
	filled := make([]int, len(classes))
	for _, s := range slices.SortedFunc(slices.Values(j.spells), func(a, b spell) int { return a.lo - b.lo }) {
		c, done := &classes[s.class], &filled[s.class]
		c.Floats, *done = appendOnes(c.Floats, g.Slice(max(s.lo, *done), s.hi)), max(*done, s.hi)
	}
}

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

// inClass returns those labels of lset that are in keep, which has none that are spent, and the class.
func (j *Join) inClass(sb *labels.ScratchBuilder, lset labels.Labels, keep []string, class int) labels.Labels {
	sb.Reset()
	lset.Range(func(l labels.Label) {
		if slices.Contains(keep, l.Name) {
			sb.Add(l.Name, l.Value)
		}
	})
	sb.Add(j.spent[0], strconv.Itoa(class))
	sb.Sort()
	return sb.Labels()
}

func appendOnes(points []promql.FPoint, g leaf.Grid) []promql.FPoint {
	points = slices.Grow(points, g.N)
	for i := range g.N {
		points = append(points, promql.FPoint{T: g.At(i), F: 1})
	}
	return points
}

// eachRunOfOnes calls f for each run of consecutive steps, and reports whether all values are 1.
func eachRunOfOnes(points []promql.FPoint, g leaf.Grid, f func(lo, hi int)) bool {
	for first, i := 0, 0; i < len(points); i++ {
		if points[i].F != 1 {
			return false
		}
		if i+1 == len(points) || points[i+1].T != points[i].T+g.Step {
			lo := g.Search(points[first].T)
			f(lo, lo+i+1-first)
			first = i + 1
		}
	}
	return true
}

// byHash returns the entries in the order of their keys, and then of their times. Hashes are spread evenly, so
// dealing by their top bits leaves little to sort.
func byHash(entries []joinEntry) []joinEntry {
	parts := len(entries)/4 + 1
	of := make([]int32, len(entries))
	for i, e := range entries {
		of[i] = int32(share(e.hash, parts))
	}
	sorted := entries[:0]
	for _, part := range fan.Deal(entries, of, parts) {
		slices.SortFunc(part, func(a, b joinEntry) int {
			return cmp.Or(cmp.Compare(a.hash, b.hash), cmp.Compare(a.check, b.check), a.spell.lo-b.spell.lo)
		})
		sorted = append(sorted, part...)
	}
	return sorted
}

// share scales a hash, or the distance between two, to n.
func share(hash uint64, n int) int {
	scaled, _ := bits.Mul64(hash, uint64(n))
	return int(scaled)
}

// search returns the first entry whose hash is no less than the given one. Each guess leaves about the square root of
// the last one's error, so it touches far fewer cache lines than halving would.
func (j *Join) search(hash uint64) int {
	const guesses = 3
	n := j.len()
	i := share(hash, n)
	for k := 0; k < guesses && i < n; k++ {
		if at := j.hashAt(i); at < hash {
			i = min(i+share(hash-at, n), n)
		} else {
			i = max(i-share(at-hash, n), 0)
		}
	}
	for i < n && j.hashAt(i) < hash {
		i++
	}
	for i > 0 && j.hashAt(i-1) >= hash {
		i--
	}
	return i
}

// pack fills j, and reports false if two entries of one key overlap.
func (j *Join) pack(entries []joinEntry) bool {
	entries = byHash(entries)
	numbers := map[spell]int{}
	j.entries = make([]byte, 0, joinEntryBytes*len(entries))
	for i, e := range entries {
		if i > 0 && entries[i-1].joinKey == e.joinKey && entries[i-1].spell.hi > e.spell.lo {
			return false
		}
		n, known := numbers[e.spell]
		if !known {
			n, numbers[e.spell], j.spells = len(j.spells), len(j.spells), append(j.spells, e.spell)
		}
		j.entries = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(j.entries, e.hash), e.check)
		j.entries = binary.LittleEndian.AppendUint32(j.entries, uint32(n))
	}
	return true
}

func (j *Join) len() int { return len(j.entries) / joinEntryBytes }

func (j *Join) hashAt(i int) uint64 { return binary.LittleEndian.Uint64(j.entries[i*joinEntryBytes:]) }

func (j *Join) checkAt(i int) uint32 {
	return binary.LittleEndian.Uint32(j.entries[i*joinEntryBytes+8:])
}

func (j *Join) spellAt(i int) uint32 {
	return binary.LittleEndian.Uint32(j.entries[i*joinEntryBytes+12:])
}

// Append encodes j.
func (j *Join) Append(b []byte) []byte {
	b = binary.AppendUvarint(wire.AppendStrings(wire.AppendStrings(b, j.on), j.spent), uint64(len(j.spells)))
	for _, s := range j.spells {
		b = appendRange(binary.AppendUvarint(b, uint64(s.class)), s.lo, s.hi)
	}
	return wire.AppendBytes(b, j.entries)
}

// ReadJoin decodes what Append wrote, for a leaf on g. The Join counts only if r has not failed.
func ReadJoin(r *wire.Reader, l *leaf.Leaf, g leaf.Grid) *Join {
	j := &Join{on: r.Strings(), spent: r.Strings()}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		class := r.Uvarint()
		lo := r.Uvarint()
		more := r.Uvarint()
		if class >= 1<<31 || lo >= uint64(g.N) || more >= uint64(g.N)-lo {
			r.Failf("a join's class %d at %d steps after step %d", class, more, lo)
		}
		j.spells = append(j.spells, spell{int(class), int(lo), int(lo + more + 1)})
	}
	j.entries = slices.Clone(r.Bytes())
	ok := len(j.spent) > 0 && len(j.entries)%joinEntryBytes == 0 && l != nil && !l.Without &&
		slices.Contains([]leaf.Op{leaf.Sum, leaf.Count, leaf.Min, leaf.Max, leaf.Group}, l.Op)
	for i := 0; ok && i < j.len(); i++ {
		ok = int64(j.spellAt(i)) < int64(len(j.spells))
	}
	if !ok {
		r.Failf("a join is malformed, or its leaf cannot take one")
	}
	return j
}

// A joiner applies a Join to the groups that a table is given.
type joiner struct {
	*Join
	out     *Table
	keep    []string
	groups  map[string]int // of out, by the kept labels and the class
	buf     []byte
	builder labels.ScratchBuilder
}

// Join makes t apply j, if that is not nil. t must be empty, and its result is then what Joined returns.
func (t *Table) Join(j *Join) *Table {
	if j != nil {
		t.ensureExtra().joiner = &joiner{Join: j, out: New(t.leaf, t.grid).ForReply(), keep: without(t.leaf.Grouping, j.spent), groups: map[string]int{}}
	}
	return t
}

func (t *Table) joiner() *joiner {
	if t.extra == nil {
		return nil
	}
	return t.extra.joiner
}

// Spill applies t's Join, if it has one, to its groups once they are large, and drops them. Their numbers are then void.
func (t *Table) Spill() {
	if j := t.joiner(); j != nil && t.held >= spillBytes {
		j.merge(t)
		t.extra.arena.release()
		clear(t.groups)
		t.groups = t.groups[:0]
		t.extra.index = nil
		t.held = 0
	}
}

// Joined returns all that t was given, with its Join applied. It uses t up. Without a Join it returns t.
func (t *Table) Joined() *Table {
	j := t.joiner()
	if j == nil {
		return t
	}
	j.merge(t)
	j.out.NoteKind(t.kind)
	t.release()
	return j.out
}

// merge folds o's groups straight into their classes, so that a summary's are never copied.
func (j *joiner) merge(o *Table) { j.mergeSome(o, 0, len(o.groups)) }

func (j *joiner) mergeSome(o *Table, from, to int) {
	shared := align(j.out.grid, o.grid)
	if shared.n == 0 {
		return
	}
	lo, hi := shared.srcRange()
	for i := from; i < to; i++ {
		switch g := &o.groups[i]; {
		case g.open != nil:
			j.fold(shared, source{g.open, o.leaf, g.labels})
		case g.packed != nil:
			c := o.decodePacked(g, lo, hi)
			j.fold(shared, source{c, o.leaf, g.labels})
			c.release()
		}
	}
}

func (j *joiner) fold(shared overlap, src source) {
	if len(src.notes) > 0 { // They were raised below the join, whether or not the group has info.
		j.out.fold(j.out.Group(labels.EmptyLabels()), shared, source{&cells{notes: src.notes}, src.leaf, src.labels})
		src.cells = &cells{rows: src.rows, objects: src.objects}
	}
	key := j.keyOf(src.labels, &j.buf)
	for i := j.search(key.hash); i < j.len() && j.hashAt(i) == key.hash; i++ {
		s := j.spells[j.spellAt(i)]
		if at := shared.flipped().clip(s.lo, s.hi).flipped(); at.n > 0 && j.checkAt(i) == key.check {
			j.out.fold(j.group(src.labels, s.class), at, src)
		}
	}
}

func (j *joiner) group(lset labels.Labels, class int) int {
	j.buf = binary.LittleEndian.AppendUint32(lset.BytesWithLabels(j.buf, j.keep...), uint32(class))
	i, known := j.groups[string(j.buf)]
	if !known {
		i = j.out.Group(j.inClass(&j.builder, lset, j.keep, class))
		j.groups[string(j.buf)] = i
	}
	return i
}
