package route

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
)

// WriteSeries stores series that the gateway has computed itself, in as many requests as they need. After an error of
// fault.KindInvalid the valid samples are stored, and rejected has the index of the series of each other one.
// That error wraps ErrConflict only if every request's does.
func (w *Writer) WriteSeries(ctx context.Context, all []promql.Series) (rejected []int, invalid error) {
	return w.WriteSeriesSince(ctx, all, w.Arrived())
}

// WriteSeriesSince is WriteSeries for series that were computed by an earlier moment. It refuses those that have been deleted since.
func (w *Writer) WriteSeriesSince(ctx context.Context, all []promql.Series, since Moment) (rejected []int, invalid error) {
	const maxPieceBytes = 16 << 20
	for from, to := 0, 0; from < len(all); from = to {
		var size int64
		for to < len(all) && size <= min(w.smallShare()/2, maxPieceBytes) {
			size += computedBytes(all[to])
			to++
		}
		err := w.writePiece(ctx, all[from:to], size, since, func(token uint32) { rejected = append(rejected, from+int(token)) })
		if err != nil && fault.KindOf(err) != fault.KindInvalid {
			return nil, err
		}
		if err != nil && (invalid == nil || errors.Is(invalid, ErrConflict)) {
			invalid = err
		}
	}
	return rejected, invalid
}

func computedBytes(s promql.Series) int64 {
	size := seriesBytes + defineBytes(s.Metric) + floatBytes*int64(len(s.Floats))
	for _, p := range s.Histograms {
		size += histogramBytes + 2*int64(p.H.Size())
	}
	return size
}

func (w *Writer) writePiece(ctx context.Context, piece computed, size int64, since Moment, onReject func(token uint32)) error {
	req, err := w.BeginSince(ctx, size, since)
	if err != nil {
		return err
	}
	defer req.Release()
	req.OnReject = onReject
	req.From(Origin{KeepLabel: true}) // A rule is no replica of a pair, whatever its labels are.
	var encoded []byte
	keyer := req.Keyer()
	for i, s := range piece {
		if keyer != nil {
			req.Series(Key{}, uint32(i))
			keyer.take(s.Metric)
		} else {
			encoded = s.Metric.Bytes(encoded)
			req.Series(w.hasher.Sum(encoded).With(computedKeys), uint32(i))
		}
		for _, p := range s.Floats {
			req.Float(p.T, p.F)
		}
		for _, p := range s.Histograms {
			req.Histogram(p.T, nil, p.H.Copy())
		}
	}
	if err := req.Resolve(piece); err != nil {
		return err
	}
	_, err = req.Commit()
	return err
}

// take gives the request's current series some labels.
func (k *Keyer) take(lset labels.Labels) {
	if lset.Len() > MaxKeyedLabels {
		return
	}
	position := 0
	lset.Range(func(l labels.Label) {
		if l != k.labels[position].Label {
			k.Set(position, l.Name, l.Value, k.hasher.Label(l.Name, l.Value))
		}
		position++
	})
	k.End(position)
}

// computedKeys sets the keys of computed series apart from those of a decoder that has the same bytes for other labels.
const computedKeys = 1 << 62

// computed is the Body of WriteSeries. A token is an index.
type computed []promql.Series

func (c computed) Labels(dst []labels.Label, token uint32) ([]labels.Label, error) {
	c[token].Metric.Range(func(l labels.Label) { dst = append(dst, l) })
	return dst, nil
}

func (computed) Metadata(uint32) (batch.Metadata, error) { return batch.Metadata{}, nil }
