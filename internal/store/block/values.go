package block

// Values is up to MaxSamples floats, packed as a block's are, for callers that keep many short runs in memory.
type Values []byte

// Packer packs Values. The zero value is ready.
type Packer struct {
	decimals decimals
	buf      []byte
}

// Pack returns 1 to MaxSamples floats, in dst's memory if they fit.
func (p *Packer) Pack(dst Values, vs []float64) Values {
	var kind byte
	p.buf, kind, _ = p.decimals.appendBody(append(p.buf[:0], 0, byte(len(vs)-1)), vs, false, true)
	if p.buf[0] = kind; cap(dst) < len(p.buf) {
		dst = nil // append would double it
	}
	return append(dst[:0], p.buf...)
}

// Unpack returns the floats from an index on, in out.
func (v Values) Unpack(out *[MaxSamples]float64, from int) []float64 {
	n, in := int(v[1])+1, NewInput(v[2:])
	readValues(out, &in, v[0], n, from, n)
	return out[from:n]
}
