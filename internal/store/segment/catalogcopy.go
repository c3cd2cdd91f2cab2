package segment

import (
	"context"
	"io"
	"math"
	"runtime/debug"
	"strings"

	"harborline.example/tidemark/internal/yield"
)

// copyMemory is what a copy of a catalog may take for its label index.
const copyMemory = 64 << 20

// Revision says which of a file's retired series go into a copy. A catalog may have ten million, too many to hold with their labels.
type Revision struct {
	Within Range // that their lives must overlap
	// Revise is nil, or may change the range and the note of a listing, which comes without labels. An empty range drops it.
	Revise func(*Entry) error
}

// revisedSource holds only the listings that change and stay.
func (s *Segment) revisedSource(ctx context.Context, r Revision) (catalogSource, error) {
	if !s.Retired.Overlaps(r.Within.MinT, r.Within.MaxT) {
		return catalogSource{}, nil
	}
	var (
		staysAsItIs []bool // by row
		changed     []Entry
		rows        int
	)
	err := s.eachRow(ctx, func(in *catalogInput) error {
		was := in.entry()
		e, stays := was, was.Overlaps(r.Within.MinT, r.Within.MaxT)
		if stays && r.Revise != nil {
			if err := r.Revise(&e); err != nil {
				return err
			}
			stays = e.MinT <= e.MaxT
		}
		isSame := e.Range == was.Range && e.Note == was.Note
		staysAsItIs = append(staysAsItIs, stays && isSame)
		if stays {
			rows++
		}
		if stays && !isSame {
			e.Labels = in.pages.p.Labels(in.rest[0])
			e.Note = strings.Clone(e.Note)
			changed = append(changed, e)
		}
		return nil
	})
	sortInCatalog(changed)

	source := catalogSource{rows: rows, pages: s.pages.len(), passes: int(1 + s.labelIndexMemory()/copyMemory), coldBefore: math.MinInt64}
	if s.hasCompressedPages {
		source.coldBefore = s.coldBefore()
	}
	source.addTo = func(d *pageDraft) error {
		stays, later := staysAsItIs, changed
		err := s.eachRow(ctx, func(in *catalogInput) error {
			for ; len(later) > 0 && CompareInCatalog(later[0].Key, later[0].MaxT, in.key, in.life.MaxT) < 0; later = later[1:] {
				d.addEntry(later[0])
			}
			if stays[0] {
				in.copyRow(d, new(in.entry()))
			}
			stays = stays[1:]
			return nil
		})
		for _, e := range later {
			d.addEntry(e)
		}
		return err
	}
	return source, err
}

// eachRow visits all retired series, in order.
func (s *Segment) eachRow(ctx context.Context, visit func(*catalogInput) error) error {
	in := &catalogInput{pages: s.Lookup()}
	defer in.pages.Release()
	var clock yield.Clock
	for {
		if err := in.advance(math.MinInt64); err != nil || len(in.rest) == 0 {
			return err
		}
		if len(in.rest) == 1 {
			clock.Tick()
			if err := ctx.Err(); err != nil {
				return err
			}
		}
		if err := visit(in); err != nil {
			return err
		}
	}
}

// finishLike ends a file with some of the retired series of s.
func (w *Writer) finishLike(ctx context.Context, s *Segment, r Revision) error {
	retired, err := s.revisedSource(ctx, r)
	if err != nil {
		return err
	}
	return w.finish(retired)
}

// WriteCatalog writes a segment with the retired series of s, and no samples.
func (s *Segment) WriteCatalog(out io.Writer) (err error) {
	defer s.guard(debug.SetPanicOnFault(true), &err)
	return NewWriter(out).finishLike(context.Background(), s, Revision{Within: AllTimes()})
}
