package store

import (
	"bytes"
	"cmp"
	"io"
	"iter"
	"math"
	"slices"

	"harborline.example/tidemark/internal/lane"
	"harborline.example/tidemark/internal/store/head"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/yield"
)

// mostRowsAtOnce of a table are unpacked together, which takes 4 MiB. The series of a longer one are written alone, in slices.
const mostRowsAtOnce = 1 << 15

// packer writes the samples of a capture.
type packer struct {
	*capture
	w *segment.Writer

	// Scratch.
	samples Samples
	loaded  head.Rows
	rows    segment.Rows
}

// packInMemory builds the segment that pack writes.
func (c *capture) packInMemory() (*segment.Segment, error) {
	var out bytes.Buffer
	if err := c.pack(&out); err != nil {
		return nil, err
	}
	return segment.FromBytes(out.Bytes())
}

// pack writes a segment of the captured samples and retirees.
func (c *capture) pack(out io.Writer) error {
	p := &packer{capture: c, w: segment.NewWriter(out)}
	p.w.Expect(len(c.written))
	var clock yield.Clock
	for siblings := range c.byStrip() {
		if err := p.addSiblings(siblings); err != nil {
			return err
		}
		clock.Tick()
	}
	return c.finish(p.w)
}

// byStrip visits the series of each strip, in the order of their sources. Siblings are mostly neighbours already, so it sorts runs of them.
func (c *capture) byStrip() iter.Seq[[]written] {
	series := c.written
	type run struct {
		source   uint64
		strip    uint32
		from, to int32
	}
	var runs []run
	for i, s := range series {
		n := len(runs)
		if n == 0 || runs[n-1].source != s.key.Source() || runs[n-1].strip != s.place.Strip {
			runs = append(runs, run{s.key.Source(), s.place.Strip, int32(i), int32(i)})
		}
		runs[len(runs)-1].to++
	}
	compare := func(a, b run) int {
		if a.source != b.source {
			return cmp.Compare(a.source, b.source)
		}
		return cmp.Compare(a.strip, b.strip)
	}
	slices.SortFunc(runs, compare)
	return func(visit func([]written) bool) {
		var siblings []written
		for i, r := range runs {
			const headsAhead, dataAhead = 4, 2 // A table's data is found through its head.
			if i+headsAhead < len(runs) {
				c.frozen.Prefetch(runs[i+headsAhead].strip, runs[i+dataAhead].strip)
			}
			siblings = append(siblings, series[r.from:r.to]...)
			if i+1 < len(runs) && compare(r, runs[i+1]) == 0 {
				continue
			}
			if !visit(siblings) {
				return
			}
			siblings = siblings[:0]
		}
	}
}

// finish ends a file with the catalog of the captured retirees.
func (c *capture) finish(w *segment.Writer) error {
	listed := slices.DeleteFunc(slices.Clone(c.retirees), func(r *retiree) bool { return r.is(aStream) })
	slices.SortFunc(listed, func(a, b *retiree) int {
		if order := segment.CompareInCatalog(a.key, a.newest, b.key, b.newest); order != 0 {
			return order
		}
		return compareRetirees(a, b)
	})
	return w.FinishInOrder(len(listed), func(i int) segment.Key { return listed[i].key }, func(i int) segment.Entry {
		r := listed[i]
		e := r.entry()
		if r.choice != nil {
			e.Note = r.choice.CatalogNote(r.retiredAt)
		}
		return e
	})
}

// addSiblings writes the series of one strip. Those that share a table in memory share a strip in the file, in the same lanes.
func (p *packer) addSiblings(siblings []written) error {
	var plain lane.Mask
	for _, s := range siblings {
		if len(siblings) > 1 && s.place.Strip != 0 && p.isPlain(s) {
			plain |= lane.Only(int(s.place.Lane))
			p.rows.Keys[s.place.Lane] = s.key
		} else if err := p.addAlone(s); err != nil {
			return err
		}
	}
	for plain != 0 {
		table, lanes := p.frozen.Table(siblings[0].place.Strip, plain)
		table.Load(&p.loaded, lanes)
		p.rows.Used = p.loaded.Used
		p.rows.T = p.loaded.T
		p.rows.V = p.loaded.V
		p.rows.Absent = append(p.rows.Absent[:0], p.loaded.Absent...)
		p.w.AddRows(&p.rows)
		plain &^= lanes
	}
	return nil
}

// isPlain reports whether all of a series' samples are in a table that can be unpacked at once.
func (p *packer) isPlain(s written) bool {
	return p.extras[s.key] == nil && p.frozen.Rows(s.place) <= mostRowsAtOnce
}

// addAlone writes a series as a record, with any late samples and native histograms.
func (p *packer) addAlone(s written) error {
	if p.isPlain(s) {
		p.samples.Reset()
		p.frozen.Load(s.place, math.MinInt64, math.MaxInt64, &p.samples)
		p.w.Add(s.key, &p.samples)
		return nil
	}
	return p.w.AddFrom(s.key, math.MinInt64, math.MaxInt64, func(mint, maxt int64, dst *Samples) error {
		p.frozen.Load(s.place, mint, maxt, dst)
		if extra := p.extras[s.key]; extra != nil {
			return extra.Load(mint, maxt, dst)
		}
		return nil
	})
}
