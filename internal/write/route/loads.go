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
	const atOnce = 256
	var (
		times  [atOnce]int64
		values [atOnce]float64
	)
	for n < len(floats) && floats[n].short == 0 {
		series, count := floats[n].series, 0
		for ; count < atOnce && n < len(floats) && floats[n].series == series; n++ {
			times[count] = floats[n].t - round.keys.Time
			values[count] = floats[n].v
			count++
			round.checks.floats.pass()
		}
		round.builder.SeriesFloats(r.series[series].ref, times[:count], values[:count])
	}
	return n
}
