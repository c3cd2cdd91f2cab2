package oracle

import (
	"context"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"harborline.example/tidemark/internal/bench/estate"
)

// EstateData is the samples of an estate that a store should hold. It is a storage.Queryable.
type EstateData struct {
	Estate *estate.Estate
	// The store has what each queue had ready from Origin up to its Until.
	Origin int64
	Until  func(queue int) int64
}

// Querier implements storage.Queryable. It selects series, and knows no label names or values.
func (d EstateData) Querier(mint, maxt int64) (storage.Querier, error) {
	return estateQuerier{storage.NoopQuerier(), d, mint, maxt}, nil
}

type estateQuerier struct {
	storage.Querier
	data       EstateData
	mint, maxt int64
}

func (q estateQuerier) Select(_ context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if hints != nil {
		q.mint, q.maxt = hints.Start, hints.End
	}
	set := &seriesSet{}
	for s := range q.data.Estate.Select(matchers, q.data.Origin, q.mint, q.maxt) {
		s.To = min(s.To, s.ReadyAfter(q.data.Until(s.Queue)))
		if s.From < s.To {
			set.rest = append(set.rest, &storage.SeriesEntry{Lset: s.Labels(), SampleIteratorFn: func(chunkenc.Iterator) chunkenc.Iterator {
				return &estateIterator{Iterator: chunkenc.NewNopIterator(), series: s, index: s.From - 1}
			}})
		}
	}
	return set.inOrder(sorted)
}

// estateIterator has floats only.
type estateIterator struct {
	chunkenc.Iterator
	series estate.Series
	index  int64
}

func (it *estateIterator) Next() chunkenc.ValueType {
	it.index++
	if it.index >= it.series.To {
		return chunkenc.ValNone
	}
	return chunkenc.ValFloat
}

func (it *estateIterator) Seek(t millis) chunkenc.ValueType {
	// No sample is ready before its timestamp.
	it.index = max(it.index, it.series.From, it.series.ReadyAfter(t-1)) - 1
	for it.Next() != chunkenc.ValNone {
		if it.AtT() >= t {
			return chunkenc.ValFloat
		}
	}
	return chunkenc.ValNone
}

func (it *estateIterator) At() (int64, float64) { return it.series.At(it.index) }
func (it *estateIterator) AtT() int64           { return it.series.Time(it.index) }
