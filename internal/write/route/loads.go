package route

import (
	"slices"

	"harborline.example/tidemark/internal/batch"
)

// Floats is Float for each of some samples, whose refs it ignores.
func (r *Request) Floats(all []batch.Float) {
	if spare := cap(r.floats) - len(r.floats); spare < len(all) {
		r.floats = slices.Grow(r.floats, max(len(all), len(r.floats))) // append would grow by a quarter, and so copy each four times
	}
	floats, series := r.floats, uint32(len(r.series)-1)
	for _, f := range all {
		if f.T < r.oldest || f.T > r.newest {
			r.rejectTime(f.T)
			continue
		}
		floats = append(floats, floatSample{series: series, t: f.T, v: f.V})
	}
	added := len(floats) - len(r.floats)
	r.floats = floats
	r.size += floatBytes * int64(added)
	r.lastUsed = r.lastUsed || added > 0
}

// addLoadedFloats is addFloats for a load, whose series have many samples each. It returns how many leading floats it has added.
func (r *Request) addLoadedFloats(round *writeBatch, floats []floatSample) (n int) {
	b, baseTime := &round.builder, round.keys.Time
	for n < len(floats) && floats[n].short == 0 {
		series := floats[n].series
		ref := r.series[series].ref
		for ; n < len(floats) && floats[n].series == series; n++ {
			round.checks.floats.pass()
			b.Float(ref, floats[n].t-baseTime, floats[n].v)
		}
	}
	return n
}
