package engine

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/read/shared/split"
)

// A series whose samples do not fit in memory is fetched in pages of time, as the engine's iterator gets to them. The engine
// still sees one series over the whole range, so its marks are the same, which they would not be in slices of the query.

// doesNotFit reports whether a smaller read may succeed.
func doesNotFit(err error) bool {
	return fault.KindOf(err) == fault.KindLimit || errors.Is(err, errFull)
}

// A pager has yet to read [from, to].
type pager struct {
	source          someSeries
	matchers        []*labels.Matcher
	from, to, width int64
}

// next gives up the last page and reads as much as fits.
func (p *pager) next(ctx context.Context) (promql.Matrix, error) {
	for held := p.source.held; ; p.width /= 4 {
		held.release()
		p.width = min(max(p.width, 1), p.to-p.from+1)
		m, err := p.source.fetch(ctx, p.matchers, p.from, p.from+p.width-1)
		if doesNotFit(err) && p.width > 1 {
			continue
		}
		p.from += p.width
		if held.bytes < held.limit()/8 {
			p.width *= 2
		}
		return m, err
	}
}

// list goes through a copy of the pager, and returns the series without their samples.
func (p pager) list(ctx context.Context) (all promql.Matrix, _ error) {
	for p.from <= p.to {
		m, err := p.next(ctx)
		if err != nil {
			return nil, err
		}
		for _, s := range m {
			if indexOfSeries(all, s.Metric) < 0 {
				all = append(all, promql.Series{Metric: s.Metric.Copy()})
			}
		}
	}
	return all, nil
}

func indexOfSeries(m promql.Matrix, series labels.Labels) int {
	return slices.IndexFunc(m, func(s promql.Series) bool { return labels.Equal(s.Metric, series) })
}

// pagedSet gives samples to the series of a list.
type pagedSet struct {
	storage.SeriesSet
	ctx   context.Context
	pages pager
}

func (s pagedSet) At() storage.Series {
	series, pages := s.SeriesSet.At().Labels(), s.pages
	pages.matchers, pages.from = narrowed(pages.matchers, series), pages.from-split.HintReach
	stored, _ := pages.source.req.scope.Store(series) // It has come from there.
	pages.source.share = shardapi.Share{First: labels.StableHash(stored) % shardapi.Shares, Count: 1}
	return &storage.SeriesEntry{Lset: series, SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
		return &pagedIterator{Iterator: chunkenc.NewNopIterator(), ctx: s.ctx, series: series, pages: pages, start: s.pages.from}
	}}
}

type pagedIterator struct {
	chunkenc.Iterator // of the page at hand
	ctx               context.Context
	series            labels.Labels
	pages             pager
	start             int64         // Earlier samples are read only for the hint of the first.
	last              promql.HPoint // the last sample of the pages so far, if that is a histogram
	err               error
}

func (it *pagedIterator) Next() chunkenc.ValueType {
	kind := it.Iterator.Next()
	for kind == chunkenc.ValNone && it.err == nil && it.pages.from <= it.pages.to {
		var m promql.Matrix
		m, it.err = it.pages.next(it.ctx)
		if i := indexOfSeries(m, it.series); i >= 0 {
			it.Iterator = promql.NewStorageSeries(it.settled(m[i])).Iterator(nil)
			kind = it.Iterator.Next()
		}
	}
	return kind
}

// settled gives a page the hints that it would have as part of the whole series.
func (it *pagedIterator) settled(page promql.Series) promql.Series {
	before := it.last
	if before.H != nil {
		page.Histograms = slices.Insert(page.Histograms, 0, before)
	}
	settleHints(page)
	it.last = promql.HPoint{}
	if h, f := len(page.Histograms)-1, len(page.Floats)-1; h >= 0 && (f < 0 || page.Floats[f].T < page.Histograms[h].T) {
		it.last = page.Histograms[h]
	}
	if before.H != nil {
		page.Histograms = page.Histograms[1:]
	}
	return within(page, it.start, it.pages.to)
}

// millis tells go vet that Seek is not meant to be that of an io.Seeker.
type millis = int64

func (it *pagedIterator) Seek(t millis) chunkenc.ValueType {
	if kind := it.Iterator.Seek(t); kind != chunkenc.ValNone {
		return kind
	}
	it.start = max(it.start, t)
	it.pages.from = max(it.pages.from, t-split.HintReach)
	return it.Next()
}

func (it *pagedIterator) Err() error { return cmp.Or(it.err, it.Iterator.Err()) }
