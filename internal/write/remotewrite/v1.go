package remotewrite

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/route"
)

// The tags of prometheus.WriteRequest, TimeSeries and Label.
const (
	v1Series   = 1<<3 | delimited
	v1Metadata = 3<<3 | delimited

	v1Label     = 1<<3 | delimited
	v1Sample    = 2<<3 | delimited
	v1Exemplar  = 3<<3 | delimited
	v1Histogram = 4<<3 | delimited

	v1Name  = 1<<3 | delimited
	v1Value = 2<<3 | delimited
)

func (m *message) decodeV1(req *route.Request) error {
	f := fields{data: m.data}
	for {
		f.at = m.usualSeriesV1(req, f.at)
		if req.Full() || !f.next() {
			return f.err()
		}
		switch f.tag {
		case v1Series:
			if err := m.seriesV1(req, f.bytes(), uint32(f.start)); err != nil {
				return err
			}
		case v1Metadata:
			req.Describe(m.hasher.Sum(f.bytes()), uint32(f.start))
		case v2Series:
			return fault.Invalid("the body is remote write 2.0, but its content type says 1.0")
		default:
			f.unknown(1, 1)
		}
	}
}

// usualSeriesV1 is seriesV1 for the series from an offset on that have short labels, and then one usual sample. It returns their end.
func (m *message) usualSeriesV1(req *route.Request, at int) int {
	data := m.data
	for at+2 < len(data) && data[at] == v1Series && !req.Full() {
		from, to, ok := shortField(data, at)
		if !ok {
			break
		}
		series := data[from:to]
		end := skipShortLabels(series)
		sample := series[end:]
		if len(sample) < 2 || sample[0] != v1Sample || int(sample[1]) != len(sample)-2 {
			break
		}
		t, v, ok := usualSample(sample[2:])
		if !ok {
			break
		}
		req.LoneFloat(m.hasher.Sum(series[:end]), uint32(at), t, v)
		at = to
	}
	return at
}

func (m *message) seriesV1(req *route.Request, data []byte, token uint32) error {
	// Senders put the labels first, so one hash covers them all.
	f := fields{data: data, at: skipShortLabels(data)}
	end := f.at
	more := f.next()
	for ; more && f.tag == v1Label; more = f.next() {
		end = f.at
	}
	key := m.hasher.Sum(data[:end])
	req.Series(key, token)

	for ; more && !req.Full(); more = f.next() {
		switch f.tag {
		case v1Sample:
			if !addSample(req, f.bytes()) {
				return errMalformed
			}
		case v1Histogram:
			if err := addHistogram(req, f.bytes()); err != nil {
				return err
			}
		case v1Exemplar:
			req.HasExemplars()
		case v1Label:
			key = key.With(1).Then(m.hasher.Sum(f.bytes()))
			req.Rekey(key)
		default:
			f.unknown(1, 4)
		}
	}
	return f.err()
}

// skipShortLabels returns the end of the leading labels of under 128 bytes.
func skipShortLabels(data []byte) int {
	var at, last uint
	for size := uint(len(data)); at < size && at+1 < size; {
		length := data[at+1]
		if data[at] != v1Label || length >= 0x80 {
			break
		}
		last = at
		at += 2 + uint(length)
	}
	if at > uint(len(data)) {
		return int(last)
	}
	return int(at)
}

// cutUsualLabels appends the leading labels that are a name and then a value, of under 128 bytes together.
func cutUsualLabels(dst []labels.Label, series []byte) (_ []labels.Label, rest []byte) {
	const head = 2 // a tag and a length
	for len(series) > 2*head && len(dst) < route.MaxLabels {
		end := head + int(series[1])
		nameEnd := 2*head + int(series[3])
		isShortLabel := series[0] == v1Label && series[1] < 0x80 && end <= len(series)
		if !isShortLabel || series[2] != v1Name || nameEnd+head >= end {
			break
		}
		value := series[nameEnd+head : end]
		if series[nameEnd] != v1Value || int(series[nameEnd+1]) != len(value) {
			break
		}
		dst = append(dst, labels.Label{Name: view(series[2*head : nameEnd]), Value: view(value)})
		series = series[end:]
	}
	return dst, series
}

func labelsV1(dst []labels.Label, series []byte) ([]labels.Label, error) {
	for f := (fields{data: series}); len(dst) < route.MaxLabels+2 && f.next(); {
		if f.tag != v1Label {
			continue
		}
		var l labels.Label
		pair := fields{data: f.bytes()}
		for pair.next() {
			switch pair.tag {
			case v1Name:
				l.Name = view(pair.bytes())
			case v1Value:
				l.Value = view(pair.bytes())
			default:
				pair.unknown(1, 2)
			}
		}
		if pair.bad {
			return dst, errMalformed
		}
		if l.Value != "" || l.Name == model.MetricNameLabel {
			dst = append(dst, l)
		}
	}
	return dst, nil
}

func metadataV1(data []byte) (batch.Metadata, error) {
	var md prompb.MetricMetadata
	if md.Unmarshal(data) != nil {
		return batch.Metadata{}, errMalformed
	}
	return batch.Metadata{
		Name:     md.MetricFamilyName,
		Metadata: metadata.Metadata{Type: metricType(uint64(md.Type)), Unit: md.Unit, Help: md.Help},
	}, nil
}
