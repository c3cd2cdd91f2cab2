package segment

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"
	"math/bits"
	"runtime/debug"
	"slices"
	"strings"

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

// addCompactly is add for a list that may get the same ranges again and again, such as a namespace's for each metric.
func (l *lives) addCompactly(r Range) {
	if n := len(*l); n == cap(*l) && n >= 4 {
		union := l.union()
		*l = slices.Grow(union, len(union))
	}
	l.add(r)
}

// union spends l.
func (l lives) union() lives {
	slices.SortFunc(l, func(a, b Range) int { return cmp.Compare(a.MinT, b.MinT) })
	union := l[:0]
	for _, r := range l {
		union.add(r)
	}
	return union
}

// append encodes their union.
func (l lives) append(dst []byte) []byte {
	var previous int64
	for _, r := range l.union() {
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

// presences has those of the values whose hashes are in one of several equal ranges.
type presences struct {
	byLabel       map[string]map[string]*presence
	share, shares uint64
	spare         []presence
}

func newPresences(share, shares int) *presences {
	return &presences{byLabel: map[string]map[string]*presence{}, share: uint64(share), shares: uint64(shares)}
}

func (ps *presences) valuesOf(label string) map[string]*presence {
	if ps.byLabel[label] == nil {
		ps.byLabel[strings.Clone(label)] = map[string]*presence{}
	}
	return ps.byLabel[label]
}

// of returns nil for a value of another share.
func (ps *presences) of(values map[string]*presence, value hashedText) *presence {
	if share, _ := bits.Mul64(value.hash, ps.shares); share != ps.share {
		return nil
	}
	p := values[value.text]
	if p == nil {
		if len(ps.spare) == 0 {
			ps.spare = make([]presence, 64)
		}
		p, ps.spare = &ps.spare[0], ps.spare[1:]
		values[strings.Clone(value.text)] = p // or it would keep the whole of a page that was compressed
	}
	return p
}

func (ps *presences) addPage(d *pageDraft) {
	names := ps.valuesOf(LabelNames)
	var byCode [pageRows + 1]*presence
	for _, c := range d.columns {
		if c.name == placeColumn || c.name == noteColumn {
			continue
		}
		ofName, values := ps.of(names, hashedText{xxh3.HashString(c.name), c.name}), ps.valuesOf(c.name)
		for i, value := range c.values {
			p := ps.of(values, value)
			if p != nil {
				p.pages.add(pageRun{d.serial, d.serial + 1})
			}
			byCode[i+1] = p
		}
		last, lastCode := NoTimes(), byte(0)
		for row, code := range c.codes[:d.rows] {
			life := Range{d.mint[row], d.maxt[row]}
			if code == 0 || (code == lastCode && life == last) {
				continue
			}
			if ofName != nil && life != last {
				ofName.lives.addCompactly(life)
			}
			if p := byCode[code]; p != nil {
				p.lives.addCompactly(life)
			}
			last = life
			lastCode = code
		}
	}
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

// labelIndexWriter writes the blocks of one share of the values after another, in the order of their hashes.
type labelIndexWriter struct {
	blocks         []entry
	labels         map[uint64]string // by hash
	collides       bool              // the hashes of two labels' names do
	names, metrics []hashedText
	body, encoded  []byte
}

func (x *labelIndexWriter) add(w *Writer, ps *presences, withPageLists bool) {
	for _, label := range byHash(ps.byLabel) {
		all := ps.byLabel[label.text]
		values := byHash(all)
		x.addBlocks(w, label.text, values, func(value hashedText) {
			x.body = wire.AppendString(x.body, value.text)
			x.encoded = all[value.text].lives.append(x.encoded[:0])
		})
		if withPageLists && label.text != LabelNames {
			x.addBlocks(w, pagesLabel(label.text), values, func(value hashedText) {
				tag := tagOf(value.hash)
				x.body = wire.AppendBytes(x.body, tag[:])
				x.encoded = all[value.text].pages.append(x.encoded[:0])
			})
		}
		switch label.text {
		case LabelNames:
			x.names = append(x.names, values...)
		case NameLabel:
			x.metrics = append(x.metrics, values...)
		}
	}
}

// addBlocks writes some values of a label. encode appends a value to x.body, and sets x.encoded to what follows it.
func (x *labelIndexWriter) addBlocks(w *Writer, label string, values []hashedText, encode func(hashedText)) {
	k := Key{Hi: xxh3.HashString(label)}
	if other, seen := x.labels[k.Hi]; seen && other != label {
		x.collides = true
	}
	if x.labels == nil {
		x.labels = map[uint64]string{}
	}
	x.labels[k.Hi] = label
	for len(values) > 0 {
		x.body = wire.AppendString(x.body[:0], label)
		for more := true; more; {
			encode(values[0])
			x.body = wire.AppendBytes(x.body, x.encoded)
			k.Lo = values[0].hash
			values = values[1:]
			more = len(values) > 0 && (len(x.body) < labelBlockBytes || values[0].hash == k.Lo)
		}
		x.blocks = append(x.blocks, entry{k, w.size()})
		w.writeBody(k, x.body)
	}
}

// finish returns the value of labelIndexField. There is no index if the hashes of two labels' names collide.
func (x *labelIndexWriter) finish(w *Writer) (section []byte) {
	if x.collides || len(x.blocks) == 0 {
		return nil
	}
	slices.SortFunc(x.blocks, func(a, b entry) int { return a.key.Compare(b.key) })
	var entries []byte
	for _, e := range x.blocks {
		entries = w.appendOffset(e.key.append(entries), e.at)
	}
	section = w.appendOffset(nil, w.size())
	section = binary.LittleEndian.AppendUint32(section, uint32(len(x.blocks)))
	w.addTable(entries)
	for _, values := range [][]hashedText{x.names, x.metrics} {
		digest := digestOf(values)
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
