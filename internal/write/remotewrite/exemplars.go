package remotewrite

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/write/route"
)

// The tags of an Exemplar in both versions. Its labels are field 1, in the same form as a series' labels.
const (
	exemplarValue = 2<<3 | fixed64
	exemplarTime  = 3<<3 | varint
)

var errMalformedExemplar = errors.New("it is not well formed")

// Exemplars implements route.ExemplarBody.
func (b *body) Exemplars(token uint32, visit func(route.Exemplar)) {
	series, err := b.at(token)
	if err != nil {
		visit(route.Exemplar{Err: err})
		return
	}
	tag := uint64(v1Exemplar)
	if b.Version == V2 {
		tag = v2Exemplar
	}
	for f := (fields{data: series}); f.next(); {
		if f.tag == tag {
			visit(b.message.exemplar(b.Version, f.bytes()))
		}
	}
}

// exemplar decodes an Exemplar. Its labels last until the next call.
func (m *message) exemplar(v Version, data []byte) (e route.Exemplar) {
	m.refs = m.refs[:0]
	validRefs := true
	f := fields{data: data}
	for f.next() {
		switch {
		case f.tag == exemplarValue:
			e.V = math.Float64frombits(binary.LittleEndian.Uint64(f.bytes()))
		case f.tag == exemplarTime:
			e.T = int64(f.uint())
		case v == V1 && f.tag == v1Label:
		case v == V2 && (f.tag == v2Refs || f.tag == v2Ref):
			validRefs = validRefs && m.readRefs(f.bytes())
		default:
			f.unknown(1, 3)
		}
	}
	switch {
	case f.bad:
		e.Err = errMalformedExemplar
	case !validRefs || len(m.refs)%2 != 0:
		e.Err = route.ErrBadRefs
	case v == V2:
		e.Labels = m.appendLabels(m.exemplarLabels[:0])
	default:
		e.Labels, e.Err = labelsV1(m.exemplarLabels[:0], data)
	}
	m.exemplarLabels = e.Labels
	return e
}

// appendLabels appends the labels that m.refs stands for.
func (m *message) appendLabels(dst []labels.Label) []labels.Label {
	for i := 0; i+1 < len(m.refs); i += 2 {
		dst = append(dst, labels.Label{Name: m.text(m.refs[i]), Value: m.text(m.refs[i+1])})
	}
	return dst
}

// commit stores a request. 2.0 forbids a 2xx if anything is left out, and its headers tell what is stored. A sender of 1.0 would
// count all its samples as failed, so a dropped exemplar is no error there.
func commit(req *route.Request, v Version) (route.Written, error) {
	written, err := req.Commit()
	if err == nil && v == V2 {
		err = req.DroppedExemplars()
	}
	return written, err
}
