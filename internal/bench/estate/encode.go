package estate

import (
	"bytes"
	"encoding/binary"
	"math"
	"math/bits"

	"harborline.example/tidemark/internal/bench/remote"
)

// encoder builds one request of remote write 1.0 at a time. A series has 450 bytes of labels, nearly all of which an
// earlier one has too. Writing them out and compressing them again took most of the time, so the encoder remembers where
// each label last stood, and writes Snappy's references itself.
type encoder struct {
	remote.Packer
	samples int
	// places has an entry for each label of the current job, by its number.
	places []place
	job    *job
	names  [256]struct {
		family *family
		at     int
	}

	// These describe the current run. The variables with a bit in known have its values.
	scrapes     []scrapeSamples
	sampleBytes int
	known       uint64
	variables   [maxVariables]struct {
		encoded []byte
		// earlier is the value before, which stands at earlierAt unless that is 0.
		earlier   []byte
		earlierAt int
	}

	runs    []run
	scratch []byte
}

// place is where a label last stood in the request, or 0, and its size.
type place struct{ at, size int32 }

// scrapeSamples is a scrape, and the last sample that was written of it.
type scrapeSamples struct {
	scrape
	at, size int
	value    uint64
}

func (e *Estate) encode(fill func(*encoder)) (body []byte, samples int) {
	enc := e.encoders.Get().(*encoder)
	defer e.encoders.Put(enc)
	enc.samples = 0
	enc.job = nil
	clear(enc.names[:])
	fill(enc)
	return enc.Finish(), enc.samples
}

// add appends scrapes [from, to) of the series first, first+stride and so on, up to end.
func (enc *encoder) add(e *Estate, s *source, from, to int64, first, stride, end int) {
	if enc.job != s.job {
		enc.job = s.job
		enc.places = append(enc.places[:0], make([]place, len(s.job.labels))...)
	}
	enc.runs = e.runs(enc.runs[:0], s, from, to)
	for i := range enc.runs {
		r := &enc.runs[i]
		enc.begin(r)
		next, base := first, 0
		for _, f := range s.families {
			for ; next < min(end, base+len(f.variants)); next += stride {
				enc.addSeries(r, f, &f.variants[next-base])
			}
			base += len(f.variants)
		}
	}
}

func (enc *encoder) begin(r *run) {
	enc.known = 0
	enc.sampleBytes = 0
	enc.scrapes = enc.scrapes[:0]
	for k := r.from; k < r.to; k++ {
		sc := scrapeSamples{scrape: r.scrape(k)}
		sc.size = remote.SampleSize(sc.time)
		enc.sampleBytes += sc.size
		enc.scrapes = append(enc.scrapes, sc)
	}
}

// learn works out a variable's value in the current run.
func (enc *encoder) learn(r *run, l *label) {
	v, p := &enc.variables[l.variable], &enc.places[l.number]
	enc.scratch = r.appendValue(enc.scratch[:0], l)
	v.earlier, v.encoded = v.encoded, remote.AppendLabel(v.earlier[:0], l.name, enc.scratch)
	v.earlierAt = int(p.at)
	if !bytes.Equal(v.earlier, v.encoded) {
		p.at = 0
	}
	p.size = int32(len(v.encoded))
	enc.known |= 1 << l.variable
}

func (enc *encoder) addSeries(r *run, f *family, v *variant) {
	size := len(f.encoded) + int(v.constantBytes) + enc.sampleBytes
	for rest := v.uses; rest != 0; rest &= rest - 1 {
		i := bits.TrailingZeros64(rest)
		if enc.known>>i&1 == 0 {
			enc.learn(r, r.job.variables[i])
		}
		size += len(enc.variables[i].encoded)
	}
	var space [1 + binary.MaxVarintLen64]byte
	enc.Literal(binary.AppendUvarint(append(space[:0], remote.TagSeries), uint64(size)))
	enc.addName(f)
	for _, number := range v.labels[:v.count] {
		p := &enc.places[number]
		at := enc.Size()
		if p.at != 0 {
			enc.Repeat(int(p.at), int(p.size))
		} else {
			enc.addNewLabel(r.job.labels[number])
			p.size = int32(enc.Size() - at)
		}
		p.at = int32(at)
	}
	enc.addSamples(f, v)
}

func (enc *encoder) addName(f *family) {
	last := &enc.names[(f.key+uint64(len(f.name)))%uint64(len(enc.names))]
	at := enc.Size()
	if last.family == f {
		enc.Repeat(last.at, len(f.encoded))
	} else {
		enc.Literal(f.encoded)
	}
	last.family = f
	last.at = at
}

// addNewLabel writes a label for the first time. A variable often starts and ends as its earlier value does.
func (enc *encoder) addNewLabel(l *label) {
	if l.variable < 0 {
		enc.Literal(l.encoded)
		return
	}
	v := &enc.variables[l.variable]
	if v.earlierAt == 0 || len(v.earlier) != len(v.encoded) {
		enc.Literal(v.encoded)
		return
	}
	from, to := 0, len(v.encoded)
	for v.encoded[from] == v.earlier[from] {
		from++
	}
	for v.encoded[to-1] == v.earlier[to-1] {
		to--
	}
	enc.Repeat(v.earlierAt, from)
	enc.Literal(v.encoded[from:to])
	enc.Repeat(v.earlierAt+to, len(v.encoded)-to)
}

// addSamples takes each timestamp from the series before, and each value from there or from the sample before if it can.
func (enc *encoder) addSamples(f *family, v *variant) {
	const valueEnd = remote.SampleValueAt + 8
	var space [32]byte
	for i := range enc.scrapes {
		sc := &enc.scrapes[i]
		value := math.Float64bits(v.value(&sc.scrape, f.key))
		at := enc.Size()
		switch {
		case sc.at == 0:
			enc.Literal(remote.AppendSample(space[:0], sc.time, math.Float64frombits(value)))
		case sc.value == value:
			enc.Repeat(sc.at, sc.size)
		case i > 0 && enc.scrapes[i-1].value == value && enc.scrapes[i-1].size == sc.size:
			enc.Repeat(enc.scrapes[i-1].at, valueEnd)
			enc.Repeat(sc.at+valueEnd, sc.size-valueEnd)
		default:
			// Whole numbers end in zeros, which come first.
			same := remote.SampleValueAt + bits.TrailingZeros64(value^sc.value)/8
			enc.Repeat(sc.at, same)
			enc.Literal(binary.LittleEndian.AppendUint64(space[:0], value)[same-remote.SampleValueAt:])
			enc.Repeat(sc.at+valueEnd, sc.size-valueEnd)
		}
		sc.at = at
		sc.value = value
	}
	enc.samples += len(enc.scrapes)
}
