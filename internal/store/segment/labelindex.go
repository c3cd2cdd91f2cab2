package segment

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"math"
	"runtime/debug"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/zeebo/xxh3"

	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/wire"
)

// A label index tells what a catalog has without a visit to its pages. It lists each label's values, and for each value the
// times in which a series that has it was alive. A label's values are in blocks, by their hashes.

// LabelNames is the label whose values, in a label index, are the names of the others. It is not UTF-8, so no series has it.
const LabelNames = "\xff"

// labelBlockBytes is about what is read to find one value.
const labelBlockBytes = 2048

// Digest is equal for segments whose catalogs have the same values of a label. The zero value is not known.
type Digest [16]byte

// labelIndex is that of an open segment. It has no blocks if the catalog is empty, or was written without one.
type labelIndex struct {
	blocks         table
	names, metrics Digest
}

// Digest is known for LabelNames and NameLabel, which files mostly have in common.
func (s *Segment) Digest(label string) Digest {
	switch label {
	case LabelNames:
		return s.labels.names
	case NameLabel:
		return s.labels.metrics
	}
	return Digest{}
}

// lives is a list of ranges, in any order.
type lives []Range

func (l *lives) add(r Range) {
	if n := len(*l); n > 0 && (*l)[n-1].Overlaps(r.MinT, r.MaxT) {
		(*l)[n-1].widen(r.MinT, r.MaxT)
	} else {
		*l = append(*l, r)
	}
}

// append encodes their union.
func (l lives) append(dst []byte) []byte {
	slices.SortFunc(l, func(a, b Range) int { return cmp.Compare(a.MinT, b.MinT) })
	union := l[:0]
	for _, r := range l {
		union.add(r)
	}
	var previous int64
	for _, r := range union {
		dst = binary.AppendVarint(dst, r.MinT-previous)
		dst = binary.AppendVarint(dst, r.MaxT-r.MinT)
		previous = r.MaxT
	}
	return dst
}

func nextLife(in *block.Input, previous Range) (life Range) {
	life.MinT = previous.MaxT + in.Varint()
	life.MaxT = life.MinT + in.Varint()
	return life
}

// hullOfLives returns the least range that holds those of some encoded lives that overlap another.
func hullOfLives(encoded []byte, within Range) Range {
	hull := NoTimes()
	var life Range
	for in := block.NewInput(encoded); in.Len() > 0; {
		life = nextLife(&in, life)
		if life.Overlaps(within.MinT, within.MaxT) {
			hull.widen(life.MinT, life.MaxT)
		}
	}
	return hull
}

// presence is when, and on which pages, a catalog has one value of a label.
type presence struct {
	lives lives
	pages pageRuns
}

// presenceByLabel takes the rows of a catalog in their order. It is quickest if siblings are neighbours.
func presenceByLabel(rows []Entry) (all map[string]map[string]*presence, pages int) {
	all = map[string]map[string]*presence{}
	presenceOf := func(label, value string) *presence {
		if all[label] == nil {
			all[label] = map[string]*presence{}
		}
		p := all[label][value]
		if p == nil {
			p = new(presence)
			all[label][value] = p
		}
		return p
	}
	type known struct {
		labels.Label
		ofName, ofValue *presence
	}
	var previous []known // by position, in the row before
	for pageEnd, n := 0, 0; n < len(rows); n++ {
		if n == pageEnd {
			pageEnd += firstPageLen(rows[n:])
			pages++
		}
		row, i := &rows[n], 0
		row.Labels.Range(func(l labels.Label) {
			if i == len(previous) {
				previous = append(previous, known{})
			}
			k := &previous[i]
			if k.ofName == nil || k.Name != l.Name {
				*k = known{l, presenceOf(LabelNames, l.Name), presenceOf(l.Name, l.Value)}
			} else if k.Value != l.Value {
				*k = known{l, k.ofName, presenceOf(l.Name, l.Value)}
			}
			k.ofName.lives.add(row.Range)
			k.ofValue.lives.add(row.Range)
			k.ofValue.pages.add(pageRun{pages - 1, pages})
			i++
		})
	}
	return all, pages
}

type hashedText struct {
	hash uint64
	text string
}

// byHash returns the keys of a map in the order of their hashes.
func byHash[V any](m map[string]V) []hashedText {
	list := make([]hashedText, 0, len(m))
	for text := range m {
		list = append(list, hashedText{xxh3.HashString(text), text})
	}
	slices.SortFunc(list, func(a, b hashedText) int {
		if a.hash != b.hash {
			return cmp.Compare(a.hash, b.hash)
		}
		return cmp.Compare(a.text, b.text)
	})
	return list
}

func digestOf(texts []hashedText) (d Digest) {
	var all []byte
	for _, t := range texts {
		all = wire.AppendString(all, t.text)
	}
	sum := sha256.Sum256(all)
	copy(d[:], sum[:])
	return d
}

// addLabelIndex returns the value of labelIndexField. It writes no index if the hashes of two labels' names collide.
func (w *Writer) addLabelIndex(rows []Entry) (section []byte) {
	all, pages := presenceByLabel(rows)
	ofLists := map[string]bool{}
	for _, label := range slices.Collect(maps.Keys(all)) {
		if pages >= leastListedPages && label != LabelNames {
			ofLists[pagesLabel(label)] = true
			all[pagesLabel(label)] = all[label]
		}
	}
	names := byHash(all)
	for i := 1; i < len(names); i++ {
		if names[i].hash == names[i-1].hash {
			return nil
		}
	}
	var entries, body, encoded []byte
	for _, name := range names {
		values := byHash(all[name.text])
		for len(values) > 0 {
			body = wire.AppendString(body[:0], name.text)
			k := Key{Hi: name.hash}
			for more := true; more; {
				value := values[0]
				if p := all[name.text][value.text]; ofLists[name.text] {
					tag := tagOf(value.hash)
					body = wire.AppendBytes(body, tag[:])
					encoded = p.pages.append(encoded[:0])
				} else {
					body = wire.AppendString(body, value.text)
					encoded = p.lives.append(encoded[:0])
				}
				body = wire.AppendBytes(body, encoded)
				k.Lo = value.hash
				values = values[1:]
				more = len(values) > 0 && (len(body) < labelBlockBytes || values[0].hash == k.Lo)
			}
			entries = w.addBody(entries, k, body)
		}
	}
	if len(entries) == 0 {
		return nil
	}
	section = w.appendOffset(nil, w.size())
	section = binary.LittleEndian.AppendUint32(section, uint32(len(entries)/entrySize))
	w.addTable(entries)
	for _, label := range []string{LabelNames, NameLabel} {
		digest := digestOf(byHash(all[label]))
		section = append(section, digest[:]...)
	}
	return section
}

func (s *Segment) openLabelIndex(section []byte) error {
	in := block.NewInput(section)
	at, blocks := in.Uint32(), in.Uint32()
	copy(s.labels.names[:], in.Take(len(Digest{})))
	copy(s.labels.metrics[:], in.Take(len(Digest{})))
	file := block.NewInput(s.data)
	file.Take(int(at))
	s.labels.blocks = readTable(&file, blocks)
	return cmp.Or(in.Err(), file.Err())
}

// blocksOf returns the blocks that have a label's values.
func (s *Segment) blocksOf(label string) (from, to int, _ error) {
	t := &s.labels.blocks
	hash := xxh3.HashString(label)
	from = t.search(Key{Hi: hash})
	to = t.search(Key{hash, math.MaxUint64})
	if to < t.len() && t.key(to).Hi == hash { // A value has the highest hash of all.
		to++
	}
	if to < from {
		return 0, 0, block.ErrCorrupt
	}
	return from, to, cmp.Or(t.verify(from-1, from), t.verify(to-1, to))
}

// eachValue visits the values in the blocks from one to before another that are a label's.
func (s *Segment) eachValue(label string, from, to int, visit func(value string, lives []byte)) error {
	t := &s.labels.blocks
	if err := t.verify(from-1, to); err != nil {
		return err
	}
	for i := from; i < min(to, t.len()); i++ {
		body, err := s.body(t, i)
		if err != nil {
			return err
		}
		in := block.NewInput(body)
		if borrow(in.Bytes()) != label {
			continue
		}
		for in.Len() > 0 {
			visit(borrow(in.Bytes()), in.Bytes())
		}
		if err := in.Err(); err != nil {
			return err
		}
	}
	return nil
}

// livesOf returns a range that holds the life of each retired series which has a label and overlaps another range. The segment
// must have a label index.
func (s *Segment) livesOf(l labels.Label, within Range) (Range, error) {
	hull := NoTimes()
	i := s.labels.blocks.search(Key{xxh3.HashString(l.Name), xxh3.HashString(l.Value)})
	err := s.eachValue(l.Name, i, i+1, func(value string, lives []byte) {
		if value == l.Value {
			hull = hullOfLives(lives, within)
		}
	})
	return hull, err
}

// Values visits the values that a label has in the series that Select would visit, or with LabelNames the names of their labels.
// It may repeat them, and visit must copy what it keeps. complete says that a wider range would add nothing.
func (s *Segment) Values(label string, ms []*labels.Matcher, in Range, visit func(string)) (complete bool, err error) {
	onOthers := func(m *labels.Matcher) bool { return m.Name != label || label == LabelNames }
	if s.labels.blocks.len() == 0 || slices.ContainsFunc(ms, onOthers) {
		return false, s.scan(ms, in.MinT, in.MaxT, func(p *Page) { p.eachValue(label, visit) })
	}
	defer s.guard(debug.SetPanicOnFault(true), &err)
	from, to, err := s.blocksOf(label)
	if err != nil {
		return false, err
	}
	complete = true
	err = s.eachValue(label, from, to, func(value string, lives []byte) {
		if slices.ContainsFunc(ms, func(m *labels.Matcher) bool { return !m.Matches(value) }) {
			return
		}
		if in.contains(s.Retired) || hullOfLives(lives, in).Overlaps(in.MinT, in.MaxT) {
			visit(value)
		} else {
			complete = false
		}
	})
	return complete, err
}
