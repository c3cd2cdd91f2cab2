package remotewrite

import (
	"errors"

	"github.com/prometheus/prometheus/model/value"
	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"
	"google.golang.org/protobuf/encoding/protowire"

	"harborline.example/tidemark/internal/fault"
)

// Mode is what a sender of 2.0 promises of each series. Tidemark needs none of it. So it stores the samples of a series
// that breaks a rule, and answers 400 as the specification asks.
type Mode uint8

const (
	// Stateless promises a type and samples in every series, and no classic histogram.
	Stateless Mode = iota + 1
	// StatelessWithStarts also promises a start timestamp with each sample of a counter or histogram.
	StatelessWithStarts
)

// The tags of the start timestamp and of the field that holds a stale marker, in a Sample and in a Histogram.
const (
	sampleStart    = 3<<3 | varint
	sampleValue    = 1<<3 | fixed64
	histogramStart = 17<<3 | varint
	histogramSum   = 3<<3 | fixed64
)

// The first two are violations in any mode.
var (
	errEmptySeries  = errors.New("has no sample, histogram or exemplar")
	errBadMetadata  = errors.New("has metadata with a reference outside the symbol table")
	errNoSamples    = errors.New("has only exemplars, which a stateless mode forbids")
	errUntyped      = errors.New("has no type, which a stateless mode needs")
	errClassic      = errors.New("is part of a classic histogram, which a stateless mode forbids")
	errWithoutStart = errors.New("has a sample with no start timestamp, which the mode stateless-st needs")
)

// noteViolation keeps the first rule that a series breaks. m.refs holds that series' labels.
func (m *message) noteViolation(broken error) {
	if m.violation != nil {
		return
	}
	var name string
	if ref, ok := m.metricName(); ok {
		name = m.text(ref)
	}
	m.violation = fault.Invalid("a series of metric %.200q %w (no sample is lost by that)", name, broken)
}

// check returns the rule of a stateless mode that a series breaks, if any.
func (mode Mode) check(series []byte, md description) error {
	kind := writev2.Metadata_MetricType(md.kind)
	isHistogram := kind == writev2.Metadata_METRIC_TYPE_HISTOGRAM || kind == writev2.Metadata_METRIC_TYPE_GAUGEHISTOGRAM
	counts := kind == writev2.Metadata_METRIC_TYPE_COUNTER || kind == writev2.Metadata_METRIC_TYPE_HISTOGRAM
	needsStarts := counts && mode == StatelessWithStarts
	hasSamples := false
	for f := (fields{data: series}); f.next(); {
		switch {
		case f.tag == v2Sample && isHistogram:
			return errClassic
		case f.tag == v2Sample && needsStarts && lacksStart(f.bytes(), sampleStart, sampleValue):
			return errWithoutStart
		case f.tag == v2Histogram && needsStarts && lacksStart(f.bytes(), histogramStart, histogramSum):
			return errWithoutStart
		}
		hasSamples = hasSamples || f.tag == v2Sample || f.tag == v2Histogram
	}
	switch {
	case !hasSamples:
		return errNoSamples
	case kind == writev2.Metadata_METRIC_TYPE_UNSPECIFIED:
		return errUntyped
	}
	return nil
}

// lacksStart reports whether a sample has no start timestamp, and is no stale marker.
func lacksStart(sample []byte, startTag, markerTag uint64) bool {
	for f := (fields{data: sample}); f.next(); {
		switch f.tag {
		case startTag:
			if f.uint() != 0 {
				return false
			}
		case markerTag:
			if bits, _ := protowire.ConsumeFixed64(f.bytes()); bits == value.StaleNaN {
				return false
			}
		}
	}
	return true
}
