package segment

import (
	"cmp"
	"context"
	"math"
	"runtime"

	"harborline.example/tidemark/internal/yield"
)

// mergedSource returns the inputs' retired series each once. It holds only a few pages of each input at a time.
func mergedSource(ctx context.Context, inputs []*Segment, opts MergeOptions) (catalogSource, error) {
	source := catalogSource{addTo: func(d *pageDraft) error { return mergeCatalogs(ctx, d, inputs, opts.Floor) }}
	source.coldBefore = math.MinInt64
	var need int64
	for _, s := range inputs {
		rows, err := s.countRows()
		if err != nil {
			return catalogSource{}, err
		}
		source.rows += rows
		source.pages += s.pages.len()
		need += s.labelIndexMemory()
		if opts.CompressesPages {
			source.coldBefore = max(source.coldBefore, s.coldBefore())
		}
	}
	source.passes = int(1 + need/cmp.Or(opts.Memory, math.MaxInt64))
	return source, nil
}

// labelIndexMemory is about what the label index of s takes while it is built. On disk a short value takes 20 bytes.
func (s *Segment) labelIndexMemory() int64 {
	const perByte = 10
	if s.labels.blocks.len() == 0 {
		return perByte * s.catalogBytes
	}
	return perByte * labelBlockBytes * int64(s.labels.blocks.len())
}

// catalogInput goes through one input's retired series.
type catalogInput struct {
	pages  Lookup // at its page in hand
	others Lookup // for the series of other inputs
	rest   []byte // of the page's rows; the first is in hand
	key    Key
	life   Range

	// columns is parallel to those of the page, and about the draft's page with the number serial.
	columns []mergedColumn
	serial  int
}

// mergedColumn says which code of a draft's column stands for each code of an input's, as far as it has been needed.
type mergedColumn struct {
	to    *draftColumn
	codes [pageRows + 1]byte
}

// advance goes to the next series from floor on. It leaves rest empty if there is none.
func (in *catalogInput) advance(floor int64) error {
	for {
		in.rest = in.rest[min(1, len(in.rest)):]
		for len(in.rest) == 0 {
			if in.pages.page == in.pages.s.pages.len() {
				return nil
			}
			if err := in.pages.read(in.pages.page); err != nil {
				return err
			}
			in.rest = in.pages.p.rows
			in.serial = -1
		}
		in.key, in.life = in.pages.p.Life(in.rest[0])
		if in.life.MaxT >= floor {
			return nil
		}
	}
}

// entry returns the series in hand, without its labels.
func (in *catalogInput) entry() Entry {
	p, row := in.pages.p, in.rest[0]
	return Entry{Key: in.key, Range: in.life, Note: p.Note(row), Place: p.Place(row)}
}

func mergeCatalogs(ctx context.Context, d *pageDraft, segments []*Segment, floor int64) error {
	defer runtime.KeepAlive(segments)
	var inputs []*catalogInput
	for _, s := range segments {
		in := &catalogInput{pages: s.Lookup(), others: s.Lookup()}
		defer in.pages.Release()
		defer in.others.Release()
		if err := in.advance(floor); err != nil {
			return err
		}
		if len(in.rest) > 0 {
			inputs = append(inputs, in)
		}
	}
	var clock yield.Clock
	for rows := 0; ; rows++ {
		if rows%pageRows == 0 {
			clock.Tick()
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		var first *catalogInput
		for _, in := range inputs {
			if len(in.rest) > 0 && (first == nil || CompareInCatalog(in.key, in.life.MaxT, first.key, first.life.MaxT) < 0) {
				first = in
			}
		}
		if first == nil {
			return nil
		}
		e, isLast, err := first.absorb(inputs, floor)
		if err != nil {
			return err
		}
		if isLast {
			first.copyRow(d, &e)
		}
		if err := first.advance(floor); err != nil {
			return err
		}
	}
}

// absorb joins all listings of the series in hand, without its labels. The result takes the place of the last of them.
func (in *catalogInput) absorb(inputs []*catalogInput, floor int64) (e Entry, isLast bool, err error) {
	e = in.entry()
	isLast = true
	isLater := false // the other input is
	for i := 0; i < len(inputs) && err == nil; i++ {
		if inputs[i] == in {
			isLater = true
			continue
		}
		err = inputs[i].others.Find(in.key, func(p *Page, row byte) {
			_, life := p.Life(row)
			if life.MaxT < floor {
				return
			}
			e.Absorb(life, p.Note(row))
			if life.MaxT > in.life.MaxT || (life.MaxT == in.life.MaxT && isLater) {
				isLast = false
			}
		})
	}
	return e, isLast, err
}

// copyRow adds e to a draft, with the labels of the series in hand.
func (in *catalogInput) copyRow(d *pageDraft, e *Entry) {
	p, from := in.pages.p, in.rest[0]
	row := d.addRow(e.Key, e.Range, e.Place)
	if in.serial != d.serial {
		in.serial = d.serial
		in.columns = resized(in.columns, len(p.columns))
		clear(in.columns)
	}
	for i := range p.columns {
		code, c := p.columns[i].codes[from], &in.columns[i]
		if code == 0 {
			continue
		}
		if c.to == nil {
			c.to = d.column(p.columns[i].name)
		}
		if c.codes[code] == 0 {
			c.codes[code] = c.to.code(p.value(&p.columns[i], from))
		}
		c.to.codes[row] = c.codes[code]
	}
	d.addNote(row, e.Note)
}
