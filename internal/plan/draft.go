package plan

import (
	"cmp"
	"slices"
)

// A plan can have 400,000 summaries, of which a delta changes a few. So the summaries lie in immutable pages (page.go), and a new
// version shares every page that its delta leaves alone. A draft collects the delta's changes, and finish copies only the pages
// that they touch.

// draft is a version's pages while a delta changes them.
type draft struct {
	parent  cursor
	marks   map[ID]mark // the states and pins that the delta has set, also of summaries that it adds
	deleted map[ID]bool
	touched map[int]bool // indexes of the parent's pages that have a summary in marks or deleted
	added   []record
}

func newDraft(pages []*page) *draft {
	return &draft{parent: cursor{pages: pages}, marks: map[ID]mark{}, deleted: map[ID]bool{}, touched: map[int]bool{}}
}

func (d *draft) findAdded(id ID) *record {
	if i, ok := slices.BinarySearchFunc(d.added, id, func(rec record, id ID) int { return cmp.Compare(rec.ID, id) }); ok {
		return &d.added[i]
	}
	return nil
}

// touch returns the mark of a summary that the caller is about to change or delete, or false if there is none.
func (d *draft) touch(id ID) (mark, bool) {
	if m, ok := d.marks[id]; ok || d.deleted[id] {
		return m, !d.deleted[id]
	}
	if n, _, ok := locate(d.parent.pages, id); ok {
		d.touched[n] = true
		return d.parent.pages[n].mark(id), true
	}
	return mark{id: id}, d.findAdded(id) != nil
}

// definition returns the record of a summary that the parent has or the delta adds.
func (d *draft) definition(id ID) *record {
	if rec := d.findAdded(id); rec != nil {
		return rec
	}
	return d.parent.find(id)
}

// edited returns a page after the delta. Its ids may be empty.
func (d *draft) edited(old *page) *page {
	pg := &page{defs: old.defs, ids: make([]ID, 0, len(old.ids))}
	for _, id := range old.ids {
		if d.deleted[id] {
			continue
		}
		m, set := d.marks[id]
		if !set {
			m = old.mark(id)
		}
		pg.ids = append(pg.ids, id)
		if !m.plain() {
			pg.marks = append(pg.marks, m)
		}
	}
	if list := old.opened.Load(); list != nil {
		pg.opened.Store(new(pg.current(*list)))
	}
	return pg
}

// finish returns the new pages. One that has lost half of its summaries is packed again, with its neighbours where they
// fit, so that pages do not dwindle.
func (d *draft) finish(open bool) (pages []*page) {
	repack := func(run []record) {
		for last := len(pages) - 1; len(run) > 0 && last >= 0 && len(pages[last].ids)+len(run) <= pageSize; last-- {
			run, pages = append(pages[last].records(), run...), pages[:last]
		}
		pages = pack(pages, run, open)
	}
	pages = make([]*page, 0, len(d.parent.pages)+len(d.added)/pageSize+1)
	for n, pg := range d.parent.pages {
		if d.touched[n] {
			pg = d.edited(pg)
		}
		if 2*len(pg.ids) > pg.defs.count {
			pages = append(pages, pg)
		} else if len(pg.ids) > 0 {
			repack(pg.records())
		}
	}
	for i := range d.added {
		if m, ok := d.marks[d.added[i].ID]; ok {
			m.onto(&d.added[i].Summary)
		}
	}
	repack(d.added)
	return pages
}
