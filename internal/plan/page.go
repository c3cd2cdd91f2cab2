package plan

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/wire"
)

// pageSize is the most summaries in a page.
const pageSize = 128

// page holds summaries with neighbouring ids. It is immutable, and shared by the versions that leave it alone.
//
// In a large cluster a node has no use for most of a plan, but must be able to save it and pass it on. So definitions lie
// compressed, at about a twentieth of their decoded size, until someone asks for them. What a version can change lies
// beside them, so a change unpacks nothing.
type page struct {
	ids    []ID // ascending, and never empty
	defs   *definitions
	marks  []mark // by id, of the summaries that are not as they were added
	opened atomic.Pointer[[]*Summary]
}

// definitions holds the records of a page's summaries as they were added, and of some that have been deleted since.
type definitions struct {
	count  int
	packed []byte
}

// mark is what may change of a summary. A changed of 0 stands for its Since.
type mark struct {
	id       ID
	changed  uint64
	state    State
	pinned   bool
	pinnedBy Owners
}

func (m mark) plain() bool { return m == mark{id: m.id} }

func (m mark) onto(s *Summary) {
	s.State, s.Changed, s.Pinned, s.PinnedBy = m.state, cmp.Or(m.changed, s.Since), m.pinned, m.pinnedBy
}

func markOf(s *Summary) mark {
	m := mark{id: s.ID, changed: s.Changed, state: s.State, pinned: s.Pinned, pinnedBy: s.PinnedBy}
	if s.Changed == s.Since {
		m.changed = 0
	}
	return m
}

func (pg *page) findMark(id ID) (int, bool) {
	return slices.BinarySearchFunc(pg.marks, id, func(m mark, id ID) int { return cmp.Compare(m.id, id) })
}

func (pg *page) mark(id ID) mark {
	if i, ok := pg.findMark(id); ok {
		return pg.marks[i]
	}
	return mark{id: id}
}

// current returns those of some summaries, from any page with the same definitions, that this one has, and as it has them.
func (pg *page) current(list []*Summary) []*Summary {
	out := make([]*Summary, 0, len(list))
	for _, s := range list {
		if _, ok := slices.BinarySearch(pg.ids, s.ID); !ok {
			continue
		}
		if m := pg.mark(s.ID); m != markOf(s) {
			s = new(*s)
			m.onto(s)
		}
		out = append(out, s)
	}
	return out
}

// record is a summary whose leaf need not have been decoded.
type record struct {
	Summary            // Leaf may be nil
	key, metric string // of the leaf
}

func recordOf(s Summary) record { return record{s, s.Leaf.Key(), s.Leaf.Metric()} }

func (rec *record) append(b []byte) []byte {
	b = rec.Window.Append(wire.AppendString(binary.AppendUvarint(b, uint64(rec.ID)), rec.key))
	b = append(binary.AppendUvarint(b, rec.Since), byte(rec.State))
	return wire.AppendBool(binary.AppendUvarint(b, rec.Changed), rec.Pinned)
}

// readRecord leaves the key unchecked, and the metric out. Releases up to 0.3.0 stored summaries in this encoding.
func readRecord(r *wire.Reader) (rec record) {
	rec.ID, rec.key, rec.Window = ID(r.Uvarint()), r.String(), ReadWindow(r)
	rec.Since, rec.State, rec.Changed, rec.Pinned = r.Uvarint(), State(r.Byte()), r.Uvarint(), r.Bool()
	return rec
}

// summary decodes the leaf if need be. Every key in a page has been checked.
func (rec *record) summary() *Summary {
	s := rec.Summary
	if s.Leaf == nil {
		var err error
		if s.Leaf, err = leaf.Decode([]byte(rec.key)); err != nil {
			panic(err) // leaf.OutlineOf has accepted it
		}
	}
	return &s
}

// pack appends the pages of some records. With open set they keep their decoded form too.
func pack(pages []*page, records []record, open bool) []*page {
	var b []byte
	for chunk := range slices.Chunk(records, pageSize) {
		pg := &page{ids: make([]ID, len(chunk))}
		b = b[:0]
		for i := range chunk {
			pg.ids[i] = chunk[i].ID
			b = wire.AppendString(chunk[i].append(b), string(chunk[i].unknown))
			b = wire.AppendString(b, chunk[i].metric)
			if m := markOf(&chunk[i].Summary); !m.plain() {
				pg.marks = append(pg.marks, m)
			}
		}
		pg.defs = (&definitions{len(chunk), slices.Clone(s2.Encode(nil, b))})
		if open {
			pg.opened.Store(summariesOf(chunk))
		}
		pages = append(pages, pg)
	}
	return pages
}

func summariesOf(records []record) *[]*Summary {
	list := make([]*Summary, len(records))
	for i := range records {
		list[i] = records[i].summary()
	}
	return &list
}

// records returns a copy of the page's content, with the leaves if it has been opened.
func (pg *page) records() []record {
	records := make([]record, 0, len(pg.ids))
	if list := pg.opened.Load(); list != nil {
		for _, s := range *list {
			records = append(records, recordOf(*s))
		}
		return records
	}
	b, err := s2.Decode(nil, pg.defs.packed)
	if err != nil {
		panic(err) // pack wrote it
	}
	for r := wire.NewReader(b); len(records) < len(pg.ids); {
		rec := readRecord(r)
		rec.unknown = wire.Unknown(r.String())
		rec.metric = r.String()
		if rec.ID == pg.ids[len(records)] {
			pg.mark(rec.ID).onto(&rec.Summary)
			records = append(records, rec)
		}
	}
	return records
}

// open decodes the page for good.
func (pg *page) open() []*Summary {
	if pg.opened.Load() == nil {
		pg.opened.CompareAndSwap(nil, summariesOf(pg.records()))
	}
	return *pg.opened.Load()
}

// PackedSize returns the bytes of the compressed definitions.
func (p *Plan) PackedSize() (bytes int) {
	for _, pg := range p.pages {
		bytes += len(pg.defs.packed)
	}
	return bytes
}

func (p *Plan) unpackedSize() (bytes int) {
	for _, pg := range p.pages {
		size, _ := s2.DecodedLen(pg.defs.packed) // pack wrote it
		bytes += size
	}
	return bytes
}

// locate returns the page of a summary, and its place there.
func locate(pages []*page, id ID) (n, i int, ok bool) {
	n, _ = slices.BinarySearchFunc(pages, id, func(pg *page, id ID) int { return cmp.Compare(pg.ids[len(pg.ids)-1], id) })
	if n < len(pages) {
		i, ok = slices.BinarySearch(pages[n].ids, id)
	}
	return n, i, ok
}

// cursor looks up records, and unpacks a page once for a run of ids in it.
type cursor struct {
	pages   []*page
	at      *page
	records []record
}

func (c *cursor) find(id ID) *record {
	n, i, ok := locate(c.pages, id)
	if !ok {
		return nil
	}
	if c.at != c.pages[n] {
		c.at, c.records = c.pages[n], c.pages[n].records()
	}
	return &c.records[i]
}
