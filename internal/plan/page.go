package plan

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/klauspost/compress/s2"

	"harborline.example/tidemark/internal/read/leaf"
	"harborline.example/tidemark/internal/wire"
)

// pageSize is the most summaries in a page. A change to one costs the packing of its page.
const pageSize = 128

// page holds summaries with neighbouring ids. It is immutable, and shared by the versions that leave it alone.
//
// In a large cluster a node has no use for most of a plan, but must be able to save it and pass it on. So summaries lie
// compressed, at about a twentieth of their decoded size, until someone asks for them.
type page struct {
	ids    []ID // ascending, and never empty
	packed []byte
	opened atomic.Pointer[[]*Summary]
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

// readRecord leaves the key unchecked, and the metric out.
func readRecord(r *wire.Reader) (rec record) {
	rec.ID, rec.key, rec.Window = ID(r.Uvarint()), r.String(), ReadWindow(r)
	rec.Since, rec.State, rec.Changed, rec.Pinned = r.Uvarint(), State(r.Byte()), r.Uvarint(), r.Bool()
	return rec
}

// summary decodes the leaf if need be. Every key in a page came from a leaf.
func (rec *record) summary() *Summary {
	s := rec.Summary
	if s.Leaf == nil {
		var err error
		if s.Leaf, err = leaf.Decode([]byte(rec.key)); err != nil {
			panic(err)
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
			pg.ids[i], b = chunk[i].ID, wire.AppendString(chunk[i].append(b), chunk[i].metric)
		}
		if pg.packed = slices.Clone(s2.Encode(nil, b)); open {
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
	records := make([]record, len(pg.ids))
	if list := pg.opened.Load(); list != nil {
		for i, s := range *list {
			records[i] = recordOf(*s)
		}
		return records
	}
	b, err := s2.Decode(nil, pg.packed)
	if err != nil {
		panic(err) // pack wrote it
	}
	r := wire.NewReader(b)
	for i := range records {
		records[i] = readRecord(r)
		records[i].metric = r.String()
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

// locate returns the page of a summary, and its place there.
func locate(pages []*page, id ID) (n, i int, ok bool) {
	n, _ = slices.BinarySearchFunc(pages, id, func(pg *page, id ID) int { return cmp.Compare(pg.ids[len(pg.ids)-1], id) })
	if n < len(pages) {
		i, ok = slices.BinarySearch(pages[n].ids, id)
	}
	return n, i, ok
}

// draft is a version's pages while a delta changes them.
type draft struct {
	pages   []*page          // the parent's
	edited  map[int][]record // by page
	added   []record
	deleted map[ID]bool
}

// find returns a record to read or change, even a deleted one, or nil.
func (d *draft) find(id ID) *record {
	if n, i, ok := locate(d.pages, id); ok {
		if d.edited[n] == nil {
			d.edited[n] = d.pages[n].records()
		}
		return &d.edited[n][i]
	}
	if i, ok := slices.BinarySearchFunc(d.added, id, func(rec record, id ID) int { return cmp.Compare(rec.ID, id) }); ok {
		return &d.added[i]
	}
	return nil
}

// finish returns the new pages. A changed page takes in its neighbours where they fit, so that pages do not dwindle.
func (d *draft) finish(open bool) (pages []*page) {
	flush := func(run []record) {
		run = slices.DeleteFunc(run, func(rec record) bool { return d.deleted[rec.ID] })
		for last := len(pages) - 1; len(run) > 0 && last >= 0 && len(pages[last].ids)+len(run) <= pageSize; last-- {
			run, pages = append(pages[last].records(), run...), pages[:last]
		}
		pages = pack(pages, run, open)
	}
	for n, pg := range d.pages {
		if run := d.edited[n]; run != nil {
			flush(run)
		} else {
			pages = append(pages, pg)
		}
	}
	flush(d.added)
	return pages
}

// Subset follows the summaries that pass a test from one version to the next, at a cost in proportion to what changed.
// It keeps no other summary decoded. It is not safe for concurrent use.
type Subset struct {
	// Metric is a first test, of the leaf's metric, which spares decoding the leaf for the second. Neither may ever
	// change its answer.
	Metric func(string) bool
	Leaf   func(*leaf.Leaf) bool

	byPage map[*page][]*Summary
	last   []*Summary
	tested ID // a summary up to this one that is not in last has failed the tests
}

// Inherit lets a new Subset reuse the leaves that another, which may be nil, has decoded.
func (sub *Subset) Inherit(from *Subset) {
	if from != nil {
		sub.last = from.last
	}
}

// Of returns those of p's summaries, in order of ID. The caller must not change the slice.
func (sub *Subset) Of(p *Plan) []*Summary {
	byPage, all := make(map[*page][]*Summary, len(p.pages)), make([]*Summary, 0, len(sub.last))
	for _, pg := range p.pages {
		list, known := sub.byPage[pg]
		if !known {
			list = sub.pick(pg)
		}
		byPage[pg], all = list, append(all, list...)
	}
	if sub.byPage, sub.last, sub.tested = byPage, all, 0; len(p.pages) > 0 {
		sub.tested = slices.Max(p.pages[len(p.pages)-1].ids)
	}
	return all
}

func (sub *Subset) pick(pg *page) (list []*Summary) {
	for _, rec := range pg.records() {
		i, ok := slices.BinarySearchFunc(sub.last, rec.ID, func(s *Summary, id ID) int { return cmp.Compare(s.ID, id) })
		same := ok && sub.last[i].Leaf.Key() == rec.key
		if same {
			rec.Leaf = sub.last[i].Leaf
		}
		passed := same && rec.ID <= sub.tested
		if !passed && (!ok && rec.ID <= sub.tested || !sub.Metric(rec.metric)) {
			continue
		}
		if s := rec.summary(); passed || sub.Leaf(s.Leaf) {
			list = append(list, s)
		}
	}
	return list
}
