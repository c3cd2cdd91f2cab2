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
	for !req.Full() && f.next() {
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
	return f.err()
}

func (m *message) seriesV1(req *route.Request, data []byte, token uint32) error {
	// Senders put the labels first, so one hash covers them all.
	f := fields{data: data}
	if m.keyer == nil {
		f.at = skipShortLabels(data)
	} else {
		f.at = m.addShortLabels(data)
	}
	end := f.at
	more := f.next()
	for ; more && f.tag == v1Label; more = f.next() {
		end = f.at
		m.addLabel(f.bytes())
	}
	var key route.Key
	if m.keyer == nil {
		key = m.hasher.Sum(data[:end])
	}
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
			m.addLabel(f.bytes())
		default:
			f.unknown(1, 4)
		}
	}
	if m.keyer != nil {
		m.keyer.End()
	}
	return f.err()
}

// skipShortLabels returns the end of the leading labels of under 128 bytes.
func skipShortLabels(data []byte) (at int) {
	for at+1 < len(data) && data[at] == v1Label && data[at+1] < 0x80 {
		end := at + 2 + int(data[at+1])
		if end > len(data) {
			break
		}
		at = end
	}
	return at
}

// addShortLabels is skipShortLabels that gives the labels to the keyer. It stops at one that is not encoded as senders do.
func (m *message) addShortLabels(data []byte) (at int) {
	keyer, hasher := m.keyer, m.keyer.Hasher()
	for at+1 < len(data) && data[at] == v1Label && data[at+1] < 0x80 {
		end := at + 2 + int(data[at+1])
		if end > len(data) || end < at+6 {
			break
		}
		label := data[at+2 : end]
		nameEnd := 2 + int(label[1])
		if label[0] != v1Name || nameEnd+2 > len(label) || label[nameEnd] != v1Value || nameEnd+2+int(label[nameEnd+1]) != len(label) {
			break
		}
		keyer.Add(view(label[2:nameEnd]), view(label[nameEnd+2:]), hasher.Sum(label))
		at = end
	}
	return at
}

// addLabel gives the keyer, if there is one, a label in any encoding.
func (m *message) addLabel(encoded []byte) {
	if m.keyer == nil {
		return
	}
	if l, ok := labelV1(encoded); ok {
		m.keyer.Add(l.Name, l.Value, m.keyer.Hasher().Label(l.Name, l.Value))
	} else {
		m.keyer.GiveUp()
	}
}

func labelV1(encoded []byte) (l labels.Label, ok bool) {
	pair := fields{data: encoded}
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
	return l, !pair.bad
}

func labelsV1(dst []labels.Label, series []byte) ([]labels.Label, error) {
	for f := (fields{data: series}); len(dst) < route.MaxLabels+2 && f.next(); {
		if f.tag != v1Label {
			continue
		}
		l, ok := labelV1(f.bytes())
		if !ok {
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
