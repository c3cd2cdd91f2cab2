package store

import (
	"bytes"
	"cmp"
	"io"
	"math"
	"slices"
	"unsafe"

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
	if c.hasPairs {
		p.w.FilterRecords()
	}
	var clock yield.Clock
	series := c.sortByStrip()
	for i := range series.strips {
		series.prefetch(i, c.frozen)
		if err := p.addSiblings(series.siblings(i)); err != nil {
			return err
		}
		clock.Tick()
	}
	return c.finish(p.w)
}

// seriesByStrip is the series of a capture, with those of one strip together.
type seriesByStrip struct {
	series []written
	strips []stripSpan // in the order of their sources
}

type stripSpan struct {
	source   uint64
	number   uint32
	from, to int32 // in series
}

// sortByStrip counts the series into their strips' places. After hours of churn, few siblings have neighbouring slots.
func (c *capture) sortByStrip() seriesByStrip {
	var numbers uint32
	for i := range c.written {
		numbers = max(numbers, c.written[i].place.Strip+1)
	}
	next := make([]int32, numbers+1) // by strip: where its next series goes
	for i := range c.written {
		next[c.written[i].place.Strip+1]++
	}
	for number := range numbers {
		next[number+1] += next[number]
	}
	out := seriesByStrip{series: make([]written, len(c.written)), strips: make([]stripSpan, 0, numbers)}
	for _, s := range c.written {
		out.series[next[s.place.Strip]] = s
		next[s.place.Strip]++
	}
	var from int32
	for number, end := range next[:numbers] {
		for from < end {
			to := end
			if number == 0 { // These have no strip, and so may be of any source.
				to = from + 1
			}
			out.strips = append(out.strips, stripSpan{out.series[from].key.Source(), uint32(number), from, to})
			from = to
		}
	}
	out.strips = sortByNumber(out.strips, func(s *stripSpan) uint64 { return s.source })
	return out
}

func (s *seriesByStrip) siblings(i int) []written { return s.series[s.strips[i].from:s.strips[i].to] }

// prefetch asks for what the strips after strip i will need.
func (s *seriesByStrip) prefetch(i int, frozen *head.Frozen) {
	const headsAhead, dataAhead = 4, 2 // A table's data is found through its head.
	if i+headsAhead >= len(s.strips) {
		return
	}
	frozen.Prefetch(s.strips[i+headsAhead].number, s.strips[i+dataAhead].number)
	siblings := s.siblings(i + dataAhead)
	lane.PrefetchAll(unsafe.Slice((*byte)(unsafe.Pointer(&siblings[0])), len(siblings)*int(unsafe.Sizeof(written{}))))
}

// finish ends a file with the catalog of the captured retirees.
func (c *capture) finish(w *segment.Writer) error {
	type row struct { // Comparing retirees themselves would wait for memory at each step.
		key    segment.Key
		newest int64
		place  uint64 // its strip's serial number and its lane
		*retiree
	}
	listed := make([]row, 0, len(c.retirees))
	for _, r := range c.retirees {
		if !r.is(aStream) {
			listed = append(listed, row{r.key, r.newest, uint64(r.strip.Serial)<<8 | uint64(r.buffer.Place().Lane), r})
		}
	}
	slices.SortFunc(listed, func(a, b row) int {
		if order := segment.CompareInCatalog(a.key, a.newest, b.key, b.newest); order != 0 {
			return order
		}
		return cmp.Compare(a.place, b.place)
	})
	return w.FinishInOrder(len(listed), func(i int) segment.Key { return listed[i].key }, func(i int) segment.Entry {
		r := listed[i].retiree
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
