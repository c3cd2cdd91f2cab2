package otlp

import (
	"cmp"
	"errors"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"go.opentelemetry.io/collector/pdata/pcommon"
	"go.opentelemetry.io/collector/pdata/pmetric"

	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/write/route"
)

var errEmptyExemplar = errors.New("it has no value")

// sortedExemplars returns the exemplars of a point at t, by value.
func sortedExemplars(sent pmetric.ExemplarSlice, t pcommon.Timestamp) []pmetric.Exemplar {
	if sent.Len() == 0 {
		return nil
	}
	taken := make([]pmetric.Exemplar, sent.Len())
	for i, e := range sent.All() {
		if e.Timestamp() == 0 { // as a scrape does for an exemplar with no time
			e.SetTimestamp(t)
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
func (a *appender) assignExemplars(it *item) uint32 {
	p := it.point
	n := len(p.exemplars)
	if n == 0 || it.part == sumPart || it.part == countPart {
		return 0
	}
	if it.part == bucketPart {
		n = sort.Search(n, func(i int) bool { return exemplarValue(p.exemplars[i]) > it.bound })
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
