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
func canonical(list []labels.Label, scratch *[]byte) (labels.Labels, error) {
	lset, named, err := validLabels(list, scratch)
	if err == nil && !named {
		return labels.EmptyLabels(), errors.New("no metric name")
	}
	return lset, err
}

// validLabels is canonical for labels that need no metric name.
func validLabels(list []labels.Label, scratch *[]byte) (_ labels.Labels, named bool, _ error) {
	fitsWithoutStream := len(list) == MaxLabels+1 && slices.ContainsFunc(list, isStreamLabel)
	if len(list) > MaxLabels && !fitsWithoutStream {
		return labels.EmptyLabels(), false, fmt.Errorf("more than %d labels", MaxLabels)
	}
	isUsual := areShortAndSorted(list)
	if !isUsual {
		slices.SortFunc(list, func(x, y labels.Label) int { return strings.Compare(x.Name, y.Name) })
		if err := checkLabels(list); err != nil {
			return labels.EmptyLabels(), false, err
		}
	}
	raw, count := (*scratch)[:0], 0
	for _, l := range list {
		if l.Value != "" {
			raw = wire.AppendString(wire.AppendString(raw, l.Name), l.Value)
			named = named || l.Name == model.MetricNameLabel
			count++
		}
	}
	*scratch = raw
	// Each length is then an ASCII character, which ends any sequence. So one pass checks all names and values.
	if isUsual && !utf8.Valid(raw) {
		return labels.EmptyLabels(), false, checkLabels(list)
	}
	return wire.LabelsOf(string(raw), count), named, nil
}

// areShortAndSorted reports whether names ascend, and all names and values have 1 to 127 bytes. Only their UTF-8 can then be invalid.
func areShortAndSorted(list []labels.Label) bool {
	last := ""
	for _, l := range list {
		if l.Name <= last || l.Value == "" || max(len(l.Name), len(l.Value)) >= utf8.RuneSelf {
			return false
		}
		last = l.Name
	}
	return true
}

// checkLabels takes sorted labels.
func checkLabels(list []labels.Label) error {
	size := 0
	for i, l := range list {
		size += len(l.Name) + len(l.Value)
		switch {
		case len(l.Name) > MaxNameBytes:
			return fmt.Errorf("a label name is longer than %d bytes", MaxNameBytes)
		case len(l.Value) > MaxValueBytes:
			return fmt.Errorf("the value of label %q is longer than %d bytes", l.Name, MaxValueBytes)
		case size > MaxSeriesBytes:
			return fmt.Errorf("the labels are longer than %d bytes in all", MaxSeriesBytes)
		case l.Name == "":
			return errors.New("a label has no name")
		case !utf8.ValidString(l.Name) || !utf8.ValidString(l.Value):
			return fmt.Errorf("label %q is not valid UTF-8", l.Name)
		case i > 0 && l.Name == list[i-1].Name:
			return fmt.Errorf("label %q appears twice", l.Name)
		}
	}
	return nil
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
