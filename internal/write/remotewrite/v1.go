package remotewrite

import (
	"math/bits"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/prompb"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/keys"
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
	if m.keyer != nil {
		m.keyed.Reset(m.keyer.Hasher(), m.keyer.NamesWithRoles(), m.data)
		m.keyed.special, m.keyed.odd = 0, 0
	}
	f := fields{data: m.data}
	for !req.Full() && f.next() {
		switch f.tag {
		case v1Series:
			if err := m.seriesV1(req, uint32(f.start), f.from, f.at); err != nil {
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

// seriesV1 decodes m.data[from:to].
func (m *message) seriesV1(req *route.Request, token uint32, from, to int) error {
	// Senders put the labels first, so one hash covers them all.
	var end int
	if m.keyer == nil {
		end = from + skipShortLabels(m.data[from:to])
	} else {
		end = m.keyLabels(from, to)
	}
	const labelOverhead = 4 // bytes that a built label lacks
	labelBytes := end - from - labelOverhead*m.keyed.Count
	isKeyed := m.keyer != nil && m.keyed.odd == 0
	if rest := m.data[end:to]; isKeyed && len(rest) >= 2 && rest[0] == v1Sample && int(rest[1]) == len(rest)-2 {
		if t, v, ok := usualSample(rest[2:]); ok {
			req.Series(route.Key{}, token)
			req.Float(t, v)
			m.keyer.EndWith(m.keyed.Sum, labelBytes)
			return nil
		}
	}

	f := fields{data: m.data[:to], at: end}
	more := f.next()
	for ; more && f.tag == v1Label; more = f.next() {
		end = f.at
		isKeyed = false
	}
	var key route.Key
	if m.keyer == nil {
		key = m.hasher.Sum(m.data[from:end])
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
			isKeyed = false
		default:
			f.unknown(1, 4)
		}
	}
	if isKeyed {
		m.keyer.EndWith(m.keyed.Sum, labelBytes)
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

// keyedLabels is what a keyer has been given of a message's last series.
type keyedLabels struct {
	keys.Walker
	// The positions of the special labels, and of those among them that are not encoded as senders do.
	special, odd uint64
}

// keyLabels gives the keyer the special ones among a series' leading labels, and returns where the leading ones end.
func (m *message) keyLabels(from, to int) (end int) {
	k := &m.keyed
	end = k.Walk(from, to)
	if k.Special != k.special {
		m.keyer.Keep(k.Special)
	}
	fresh := k.Special & (k.Changed | ^k.special)
	k.special = k.Special
	k.odd &= k.Special &^ fresh
	for ; fresh != 0; fresh &= fresh - 1 {
		position := bits.TrailingZeros64(fresh)
		label, key := k.Label(position)
		if name, value, ok := keys.CutLabel(label); ok {
			m.keyer.Set(position, view(name), view(value), key)
		} else {
			k.odd |= 1 << position
		}
	}
	return end
}

func labelV1(encoded []byte) (l labels.Label, ok bool) {
	if name, value, ok := keys.CutLabel(encoded); ok {
		return labels.Label{Name: view(name), Value: view(value)}, true
	}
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
