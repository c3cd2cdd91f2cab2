package backup

import (
	"log/slog"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
)

// overtaken finds the histograms that came in order, but that a replay drops: Prometheus logs a request's floats, stale
// markers among them, before its histograms, although it stores the marker of a series of histograms after those.
type overtaken struct {
	decoder record.Decoder
	series  map[chunks.HeadSeriesRef]logged // those whose newest sample is a histogram
}

// logged has the times of a series' newest histogram, and of its newest stale marker if that is later.
type logged struct{ histogram, marker int64 }

// in returns those that are in the log's next record.
func (o *overtaken) in(data []byte) (found []record.RefFloatHistogramSample, _ error) {
	floats, histograms, err := samplesIn(&o.decoder, data)
	for _, s := range floats {
		o.noteFloat(s)
	}
	for _, s := range histograms {
		if o.noteHistogram(s.Ref, s.T) {
			found = append(found, s)
		}
	}
	return found, err
}

// samplesIn decodes a record of a log, if it has samples.
func samplesIn(decoder *record.Decoder, data []byte) (floats []record.RefSample, histograms []record.RefFloatHistogramSample, err error) {
	switch decoder.Type(data) {
	case record.Samples, record.SamplesV2:
		floats, err = decoder.Samples(data, nil)
	case record.HistogramSamples, record.CustomBucketsHistogramSamples, record.HistogramSamplesV2:
		var whole []record.RefHistogramSample
		whole, err = decoder.HistogramSamples(data, nil)
		for _, s := range whole {
			histograms = append(histograms, record.RefFloatHistogramSample{Ref: s.Ref, T: s.T, FH: s.H.ToFloat(nil)})
		}
	case record.FloatHistogramSamples, record.CustomBucketsFloatHistogramSamples, record.FloatHistogramSamplesV2:
		histograms, err = decoder.FloatHistogramSamples(data, nil)
	}
	return floats, histograms, err
}

func (o *overtaken) noteFloat(s record.RefSample) {
	switch l, known := o.series[s.Ref]; {
	case !known || s.T <= l.marker:
	case value.IsStaleNaN(s.V):
		o.series[s.Ref] = logged{l.histogram, s.T}
	default:
		delete(o.series, s.Ref)
	}
}

// noteHistogram reports whether only a marker makes the histogram late.
func (o *overtaken) noteHistogram(ref chunks.HeadSeriesRef, t int64) bool {
	l, known := o.series[ref]
	if !known {
		l.marker = t
	} else if t <= l.histogram {
		return false
	}
	o.series[ref] = logged{t, max(t, l.marker)}
	return t < l.marker
}

// keepOvertaken adds the overtaken histograms of wal, from the time since on, to the log of late samples.
func keepOvertaken(wal, late *wlog.WL, since int64, renamed renaming) error {
	o := overtaken{record.NewDecoder(nil, slog.New(slog.DiscardHandler)), map[chunks.HeadSeriesRef]logged{}}
	encoder := record.Encoder{EnableSTStorage: true} // Its one record takes all schemas.
	_, err := eachReplayed(wal.Dir(), -1, func(logged []byte) error {
		found, err := o.in(logged)
		found = slices.DeleteFunc(found, func(s record.RefFloatHistogramSample) bool { return s.T < since })
		if err != nil || len(found) == 0 {
			return err
		}
		for i := range found {
			found[i].Ref = renamed.of(found[i].Ref)
		}
		data, _ := encoder.FloatHistogramSamples(found, nil)
		return late.Log(data)
	})
	return err
}
