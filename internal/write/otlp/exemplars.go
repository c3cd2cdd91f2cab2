package otlp

import (
	"cmp"
	"errors"
	"slices"
	"sort"
	"strconv"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/write/route"
)

// Exemplars bypass the translator. It drops those of gauges, gives up a metric at one that has no value, and finds the right
// buckets only for exemplars that come in order of value.

var errEmptyExemplar = errors.New("it has no value")

// takeExemplars moves a point's exemplars out of the translator's sight, and sorts them by value.
func takeExemplars(from dataPoint) []pmetric.Exemplar {
	with, ok := from.(interface{ Exemplars() pmetric.ExemplarSlice })
	if !ok || with.Exemplars().Len() == 0 {
		return nil
	}
	moved := pmetric.NewExemplarSlice()
	with.Exemplars().MoveAndAppendTo(moved)
	taken := make([]pmetric.Exemplar, moved.Len())
	for i, e := range moved.All() {
		if e.Timestamp() == 0 { // as a scrape does for an exemplar with no time
			e.SetTimestamp(from.Timestamp())
		}
		taken[i] = e
	}
	slices.SortFunc(taken, func(a, b pmetric.Exemplar) int { return cmp.Compare(exemplarValue(a), exemplarValue(b)) })
	return taken
}

func exemplarValue(e pmetric.Exemplar) float64 {
	if e.ValueType() == pmetric.ExemplarValueTypeInt {
		return float64(e.IntValue())
	}
	return e.DoubleValue()
}

// assignExemplars gives one of a point's series its exemplars, and returns the value for item.exemplars. A histogram's
// buckets come in rising order, and each takes the exemplars up to its bound.
func (a *appender) assignExemplars(p *point, lset labels.Labels) uint32 {
	n := len(p.exemplars)
	if n > 0 && p.ownLabel == model.BucketLabel {
		bound, err := strconv.ParseFloat(lset.Get(model.BucketLabel), 64)
		if err != nil { // _sum or _count
			return 0
		}
		n = sort.Search(n, func(i int) bool { return exemplarValue(p.exemplars[i]) > bound })
	}
	if n == 0 {
		return 0
	}
	a.exemplars = append(a.exemplars, p.exemplars[:n])
	p.exemplars = p.exemplars[n:]
	return uint32(len(a.exemplars))
}

// Exemplars implements route.ExemplarBody.
func (a *appender) Exemplars(token uint32, visit func(route.Exemplar)) {
	var list []labels.Label
	for _, e := range a.exemplars[a.items[token].exemplars-1] {
		if e.ValueType() == pmetric.ExemplarValueTypeEmpty {
			visit(route.Exemplar{Err: errEmptyExemplar})
			continue
		}
		list = exemplarLabels(list[:0], e)
		visit(route.Exemplar{T: e.Timestamp().AsTime().UnixMilli(), V: exemplarValue(e), Labels: list})
	}
}

// exemplarLabels fills an empty list. As in Prometheus, the ids outrank attributes of the same names, and stand alone if the
// attributes are too long.
func exemplarLabels(list []labels.Label, e pmetric.Exemplar) []labels.Label {
	if id := e.TraceID(); !id.IsEmpty() {
		list = append(list, labels.Label{Name: "trace_id", Value: id.String()})
	}
	if id := e.SpanID(); !id.IsEmpty() {
		list = append(list, labels.Label{Name: "span_id", Value: id.String()})
	}
	ids := list
	for name, value := range e.FilteredAttributes().All() {
		isID := slices.ContainsFunc(ids, func(l labels.Label) bool { return l.Name == name })
		if !isID && name != "" {
			list = append(list, labels.Label{Name: name, Value: value.AsString()})
		}
	}
	if len(list) > route.MaxLabels || exemplar.LabelBytes(list) > exemplar.MaxLabelBytes {
		return ids
	}
	return list
}
