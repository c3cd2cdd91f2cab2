package estate

import (
	"encoding/binary"
	"math/bits"
	"slices"

	"harborline.example/tidemark/internal/bench/remote"
)

// encoder builds one request of remote write 1.0 at a time, reusing its buffers.
type encoder struct {
	samples int
	body    []byte
	remote.Compressor

	runs    []run
	scrapes []scrape
	// labels has the encoded labels of each job. Of the variables, those with a bit in known are the current run's.
	labels [jobs][][]byte
	known  uint64
	value  []byte
}

func (e *Estate) encode(fill func(*encoder)) (body []byte, samples int) {
	enc := <-e.encoders
	defer func() { e.encoders <- enc }()
	enc.samples = 0
	enc.body = enc.body[:0]
	fill(enc)
	return enc.Compress(enc.body), enc.samples
}

// add appends scrapes [from, to) of the series first, first+stride and so on, up to end.
func (enc *encoder) add(e *Estate, s *source, from, to int64, first, stride, end int) {
	if enc.labels[s.job.id] == nil {
		enc.labels[s.job.id] = slices.Clone(s.job.constants)
	}
	enc.runs = e.runs(enc.runs[:0], s, from, to)
	for i := range enc.runs {
		r := &enc.runs[i]
		enc.known = 0
		enc.scrapes = enc.scrapes[:0]
		for k := r.from; k < r.to; k++ {
			enc.scrapes = append(enc.scrapes, r.scrape(k))
		}
		next, base := first, 0
		for _, f := range s.families {
			for ; next < min(end, base+len(f.variants)); next += stride {
				enc.addSeries(r, f, &f.variants[next-base])
			}
			base += len(f.variants)
		}
	}
}

func (enc *encoder) addSeries(r *run, f *family, v *variant) {
	labels := enc.labels[r.job.id]
	for missing := v.uses &^ enc.known; missing != 0; missing &= missing - 1 {
		l := r.job.variables[bits.TrailingZeros64(missing)]
		enc.value = r.appendValue(enc.value[:0], l)
		labels[l.number] = remote.AppendLabel(labels[l.number][:0], l.name, enc.value)
	}
	enc.known |= v.uses

	b := append(enc.body, remote.TagSeries, 0, 0) // nearly every series' length takes two bytes
	start := len(b)
	b = append(b, f.encoded...)
	for _, number := range v.labels[:v.count] {
		b = append(b, labels[number]...)
	}
	for i := range enc.scrapes {
		sc := &enc.scrapes[i]
		b = remote.AppendSample(b, sc.time, v.value(sc, f.key))
	}
	enc.samples += len(enc.scrapes)
	var space [binary.MaxVarintLen64]byte
	length := binary.AppendUvarint(space[:0], uint64(len(b)-start))
	enc.body = slices.Replace(b, start-2, start, length...)
}
