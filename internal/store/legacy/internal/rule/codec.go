package rule

import (
	"encoding/binary"
	"slices"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/wire"
)

// Clone returns a copy that later offers do not touch.
func (p *Series) Clone() *Series {
	if p.old != nil {
		return &Series{old: p.old.Clone()}
	}
	out := *p
	out.turns, out.lives.list = slices.Clone(p.turns), slices.Clone(p.lives.list)
	out.replicas, out.shown = slices.Clone(p.replicas), slices.Clone(p.shown)
	for i := range out.replicas {
		out.replicas[i].held = slices.Clone(out.replicas[i].held)
	}
	if d := p.draft; d != nil {
		out.draft = &draft{d.ahead.Clone(), slices.Clone(d.queue)}
	}
	return &out
}

// Append encodes p as docs/internals/formats/checkpoint.md says.
func (p *Series) Append(dst []byte) []byte {
	if p.old != nil {
		return p.old.Append(dst)
	}
	d, base := p.draft, p.newest.T
	dst = binary.AppendUvarint(append(appendVarints(p.appendRule(dst), p.finest, p.overtaken-base, 0), p.sweeps), uint64(len(p.shown)))
	for _, s := range p.shown {
		dst = appendSample(dst, s, base)
	}
	if dst = wire.AppendBool(dst, d != nil); d == nil {
		return dst
	}
	dst = binary.AppendUvarint(appendVarints(d.ahead.appendRule(dst), d.ahead.finest), uint64(len(d.queue)))
	for _, q := range d.queue {
		dst = binary.AppendVarint(appendSample(dst, q.Sample, base), q.came-q.T)
		dst = wire.AppendBool(binary.AppendUvarint(dst, uint64(q.from)), q.replaying)
	}
	return dst
}

func (p *Series) appendRule(dst []byte) []byte {
	base := p.newest.T
	dst = binary.AppendVarint(append(wire.AppendBool(dst, p.report), byte(p.trend)), base)
	dst = binary.AppendUvarint(wire.AppendFloat(dst, p.newest.V), uint64(p.writer))
	if (batch.Sender{Replica: p.writer}).Exclusive() {
		dst = p.lives.append(dst, base)
	}
	dst = appendVarints(dst, p.whole-base, p.widest, p.erased-base, p.usual)
	dst = binary.AppendUvarint(dst, uint64(len(p.turns)))
	for _, t := range p.turns {
		dst = binary.AppendUvarint(binary.AppendVarint(dst, t.from-base), uint64(t.id))
	}
	dst = binary.AppendUvarint(dst, uint64(len(p.replicas)))
	for _, r := range p.replicas {
		dst = append(binary.AppendUvarint(dst, uint64(r.id)), r.flags(), r.patchy)
		dst = appendVarints(dst, r.began-base, r.late-base, r.wait)
		before := base
		for _, t := range r.pace {
			dst, before = binary.AppendVarint(dst, t-before), t
		}
		dst = binary.AppendUvarint(appendSample(dst, r.last, base), uint64(len(r.held)))
		for _, s := range r.held {
			dst = appendSample(dst, s, base)
		}
	}
	return dst
}

// A replica's flags have its absences above these.
const isSilent, hasLacked, absentShift = 1, 2, 2

func (r *replica) flags() (flags byte) {
	if r.silent {
		flags |= isSilent
	}
	if r.lacked {
		flags |= hasLacked
	}
	return flags | byte(r.absent)<<absentShift
}

// Read decodes what Append wrote.
func Read(in *wire.Reader) *Series {
	p := readFinest(in)
	base := p.newest.T
	p.overtaken = base + in.Varint()
	in.Varint() // served only a metric
	p.sweeps = in.Byte()
	for range in.Count() {
		p.shown = append(p.shown, readSample(in, base))
	}
	if !in.Bool() {
		return p
	}
	d := &draft{ahead: readFinest(in)}
	for range in.Count() {
		s := readSample(in, base)
		d.queue = append(d.queue, queued{s, s.T + in.Varint(), uint32(in.Uvarint()), in.Bool()})
	}
	p.draft, d.ahead.hasty = d, true
	return p
}

func readFinest(in *wire.Reader) *Series {
	p := ReadRule(in)
	p.finest = in.Varint()
	p.gauge()
	return p
}

// ReadRule decodes a state that ends after the replicas.
func ReadRule(in *wire.Reader) *Series {
	p := &Series{overtaken: None, report: in.Bool(), trend: int8(in.Byte()), newest: Sample{T: in.Varint(), V: in.Float()}, writer: uint32(in.Uvarint())}
	if (batch.Sender{Replica: p.writer}).Exclusive() {
		p.lives = readLives(in, p.newest.T)
	}
	base := p.newest.T
	p.whole, p.widest, p.erased, p.usual = base+in.Varint(), in.Varint(), base+in.Varint(), in.Varint()
	for range in.Count() {
		p.turns = append(p.turns, turn{base + in.Varint(), uint32(in.Uvarint())})
	}
	for range in.Count() {
		id, flags := uint32(in.Uvarint()), in.Byte()
		r := replica{id: id, silent: flags&isSilent != 0, lacked: flags&hasLacked != 0, patchy: in.Byte(), pace: noPace}
		r.absent = absences(flags>>absentShift) & allAbsences
		r.began, r.late, r.wait = base+in.Varint(), base+in.Varint(), in.Varint()
		t := base
		for range r.pace {
			t += in.Varint()
			r.pace.add(t)
		}
		r.last = readSample(in, base)
		for range in.Count() {
			r.held = append(r.held, readSample(in, base))
		}
		p.replicas = append(p.replicas, r)
	}
	if p.gauge(); len(p.replicas) > 0 && p.writer != 0 && p.find(p.writer) == nil && !p.Owned() {
		in.Failf("a writer that is no replica")
	}
	return p
}

func appendVarints(dst []byte, list ...int64) []byte {
	for _, n := range list {
		dst = binary.AppendVarint(dst, n)
	}
	return dst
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
