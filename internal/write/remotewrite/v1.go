package remotewrite

import (
	"encoding/binary"
	"math/bits"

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
	f, keyedLabels := fields{data: data}, 0
	if m.keyer == nil {
		f.at = skipShortLabels(data)
	} else {
		f.at, keyedLabels = m.keyLabels(data)
	}
	end := f.at
	more := f.next()
	isKeyed := m.keyer != nil && (!more || f.tag != v1Label)
	for ; more && f.tag == v1Label; more = f.next() {
		end = f.at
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
			isKeyed = false
		default:
			f.unknown(1, 4)
		}
	}
	if isKeyed {
		m.keyer.End(keyedLabels)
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

// keyLabels gives the keyer the leading labels, as far as they are encoded as senders do. It returns their end and their number.
func (m *message) keyLabels(data []byte) (at, count int) {
	last, sizes, lastCount := m.keyedFields, &m.keyedSizes, m.keyedCount
	for {
		// One comparison passes over all the labels up to the next that differs from the last series'.
		for same := commonPrefix(data[at:], last); count < lastCount && int(sizes[count]) <= same; count++ {
			size := int(sizes[count])
			same, at, last = same-size, at+size, last[size:]
		}
		label, rest, ok := cutField(data[at:], v1Label)
		if !ok || count == route.MaxKeyedLabels {
			break
		}
		name, valueField, hasName := cutField(label, v1Name)
		value, extra, hasValue := cutField(valueField, v1Value)
		if !hasName || len(extra) > 0 || (!hasValue && len(valueField) > 0) {
			break
		}
		m.keyer.Set(count, view(name), view(value), m.keyer.Hasher().Sum(label))
		if count < lastCount {
			last = last[sizes[count]:]
		}
		sizes[count] = uint16(len(data) - len(rest) - at)
		at += int(sizes[count])
		count++
	}
	m.keyedFields, m.keyedCount = data, count
	return at, count
}

// commonPrefix returns how many leading bytes are equal.
func commonPrefix(a, b []byte) (n int) {
	size := min(len(a), len(b))
	for ; n+16 <= size; n += 16 {
		x, y := (*[16]byte)(a[n:n+16]), (*[16]byte)(b[n:n+16])
		low := binary.LittleEndian.Uint64(x[:8]) ^ binary.LittleEndian.Uint64(y[:8])
		high := binary.LittleEndian.Uint64(x[8:]) ^ binary.LittleEndian.Uint64(y[8:])
		if low != 0 {
			return n + bits.TrailingZeros64(low)/8
		} else if high != 0 {
			return n + 8 + bits.TrailingZeros64(high)/8
		}
	}
	for n < size && a[n] == b[n] {
		n++
	}
	return n
}

// cutField cuts off a leading field that has some tag, and a length of up to two bytes in its shortest form.
func cutField(data []byte, tag byte) (value, rest []byte, ok bool) {
	if len(data) < 2 || data[0] != tag {
		return nil, nil, false
	}
	from, size := 2, int(data[1])
	if size >= 0x80 {
		if len(data) < 3 || data[2]-1 >= 0x7f {
			return nil, nil, false
		}
		from, size = 3, size&0x7f|int(data[2])<<7
	}
	if from+size > len(data) {
		return nil, nil, false
	}
	return data[from : from+size], data[from+size:], true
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
