package route

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/wire"
)

// Limits on one series.
const (
	MaxLabels      = 128
	MaxNameBytes   = 1 << 10
	MaxValueBytes  = 16 << 10
	MaxSeriesBytes = 64 << 10 // all names and values together
)

// canonical returns the label set that list stands for: sorted, and without
// empty values. It sorts list, and the result shares no memory with it.
func canonical(list []labels.Label, b *labels.ScratchBuilder) (labels.Labels, error) {
	if lset, ok := usualLabels(list); ok {
		return lset, nil
	}
	lset, named, err := validLabels(list, b)
	if err == nil && !named {
		return labels.EmptyLabels(), errors.New("no metric name")
	}
	return lset, err
}

// usualLabels is canonical for a list that is valid and in order, and whose names and values have from 1 to 127 bytes.
func usualLabels(list []labels.Label) (_ labels.Labels, ok bool) {
	const maxBytes = 127
	var room [512]byte
	raw, previous, named := room[:0], "", false
	for _, l := range list {
		isShort := len(l.Name) <= maxBytes && len(l.Value) <= maxBytes
		if !isShort || l.Value == "" || l.Name <= previous {
			return labels.EmptyLabels(), false
		}
		raw = append(append(raw, byte(len(l.Name))), l.Name...)
		raw = append(append(raw, byte(len(l.Value))), l.Value...)
		named = named || l.Name == model.MetricNameLabel
		previous = l.Name
	}
	// The lengths are ASCII, so no character can span two strings.
	if !named || len(list) > MaxLabels || !utf8.Valid(raw) {
		return labels.EmptyLabels(), false
	}
	return wire.ShortLabelsOf(string(raw), len(list)), true
}

// validLabels is canonical for labels that need no metric name.
func validLabels(list []labels.Label, b *labels.ScratchBuilder) (_ labels.Labels, named bool, _ error) {
	fitsWithoutStream := len(list) == MaxLabels+1 && slices.ContainsFunc(list, isStreamLabel)
	if len(list) > MaxLabels && !fitsWithoutStream {
		return labels.EmptyLabels(), false, fmt.Errorf("more than %d labels", MaxLabels)
	}
	slices.SortFunc(list, func(x, y labels.Label) int { return strings.Compare(x.Name, y.Name) })
	b.Reset()
	size := 0
	for i, l := range list {
		var err error
		size += len(l.Name) + len(l.Value)
		switch {
		case len(l.Name) > MaxNameBytes:
			err = fmt.Errorf("a label name is longer than %d bytes", MaxNameBytes)
		case len(l.Value) > MaxValueBytes:
			err = fmt.Errorf("the value of label %q is longer than %d bytes", l.Name, MaxValueBytes)
		case size > MaxSeriesBytes:
			err = fmt.Errorf("the labels are longer than %d bytes in all", MaxSeriesBytes)
		case l.Name == "":
			err = errors.New("a label has no name")
		case !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value):
			err = fmt.Errorf("label %q is not valid UTF-8", l.Name)
		case i > 0 && l.Name == list[i-1].Name:
			err = fmt.Errorf("label %q appears twice", l.Name)
		case l.Value != "":
			b.Add(l.Name, l.Value)
			named = named || l.Name == model.MetricNameLabel
		}
		if err != nil {
			return labels.EmptyLabels(), false, err
		}
	}
	return b.Labels(), named, nil
}

// show quotes labels that may be invalid or huge, for an error message.
func show(list []labels.Label) string {
	parts := make([]string, min(len(list), 32))
	for i := range parts {
		name := list[i].Name
		if len(name) > 100 || !model.LegacyValidation.IsValidLabelName(name) {
			name = fmt.Sprintf("%.100q", name)
		}
		parts[i] = fmt.Sprintf("%s=%.200q", name, list[i].Value)
	}
	return "{" + strings.Join(parts, ", ") + "}"
}

type anyHistogram interface {
	ReduceResolution(schema int32) error
	Validate() error
}

// checkHistogram validates h. Like Prometheus, it first merges the buckets of a
// schema that is finer than PromQL handles.
func checkHistogram(h anyHistogram, schema int32, zeroThreshold float64) error {
	if zeroThreshold < 0 || math.IsNaN(zeroThreshold) {
		return fmt.Errorf("its zero threshold is %v, and must be 0 or more", zeroThreshold)
	}
	if schema > histogram.ExponentialSchemaMax && histogram.IsExponentialSchemaReserved(schema) {
		if err := h.ReduceResolution(histogram.ExponentialSchemaMax); err != nil {
			return err
		}
	}
	return h.Validate()
}

func validMetadata(texts ...string) bool {
	return !slices.ContainsFunc(texts, func(s string) bool { return len(s) > MaxValueBytes || !utf8.ValidString(s) })
}
