package released

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/wire"
)

// Clone returns a copy that later offers do not touch.
func (p *Series) Clone() *Series {
	out := *p
	out.replicas = slices.Clone(p.replicas)
	for i := range out.replicas {
		r := &out.replicas[i]
		r.held = slices.Clone(r.held)
		for j, s := range r.held {
			if s.H != nil { // storing a histogram may change its layout
				r.held[j].H = s.H.Copy()
			}
		}
	}
	return &out
}

// Append encodes p as docs/internals/formats/checkpoint.md says.
func (p *Series) Append(dst []byte) []byte {
	base := p.newest.T
	dst = binary.AppendVarint(append(wire.AppendBool(dst, p.up), byte(p.trend)), base)
	dst = binary.AppendUvarint(binary.AppendUvarint(dst, uint64(p.writer)), uint64(p.source))
	if (batch.Sender{Replica: p.writer}).Exclusive() {
		dst = p.counting.append(dst)
	}
	dst = wire.AppendFloat(binary.AppendVarint(binary.AppendVarint(dst, p.since-base), p.whole-base), p.newest.V)
	dst = binary.AppendUvarint(dst, uint64(len(p.replicas)))
	for _, r := range p.replicas {
		dst = binary.AppendVarint(binary.AppendUvarint(dst, uint64(r.id)), r.interval)
		dst = binary.AppendVarint(binary.AppendVarint(wire.AppendBool(dst, r.steady), r.began-base), r.late-base)
		dst = binary.AppendVarint(dst, r.wait)
		dst = binary.AppendUvarint(appendSample(dst, r.last, base), uint64(len(r.held)))
		for _, s := range r.held {
			dst = appendSample(dst, s, base)
		}
	}
	return dst
}

// Read decodes what Append wrote.
func Read(in *wire.Reader) *Series {
	p := &Series{up: in.Bool(), trend: int8(in.Byte())}
	base := in.Varint()
	p.writer, p.source = uint32(in.Uvarint()), uint32(in.Uvarint())
	if (batch.Sender{Replica: p.writer}).Exclusive() {
		p.counting = readCounting(in)
	}
	p.since, p.whole, p.newest = base+in.Varint(), base+in.Varint(), Sample{T: base, V: in.Float()}
	for range in.Count() {
		r := replica{id: uint32(in.Uvarint()), interval: in.Varint(), steady: in.Bool(), began: base + in.Varint(), late: base + in.Varint()}
		r.wait, r.last = in.Varint(), readSample(in, base)
		for range in.Count() {
			r.held = append(r.held, readSample(in, base))
		}
		p.replicas = append(p.replicas, r)
	}
	return p
}

func appendSample(dst []byte, s Sample, base int64) []byte {
	if dst = wire.AppendBool(dst, s.H != nil); s.H != nil {
		return batch.AppendHistogram(dst, batch.Histogram{T: s.T - base, FH: s.H})
	}
	return wire.AppendFloat(binary.AppendVarint(dst, s.T-base), s.V)
}

func readSample(in *wire.Reader, base int64) Sample {
	if !in.Bool() {
		return Sample{T: base + in.Varint(), V: in.Float()}
	}
	h, ok := batch.ReadHistogram(in)
	if !ok {
		in.Failf("a held histogram's spans and buckets disagree")
	}
	return Sample{T: base + h.T, H: h.FH}
}
