package route

import (
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
)

// rejectOvertaking rejects each float that follows a histogram of its series and time. A shard takes an entry's floats
// first, and would keep that float.
func (r *Request) rejectOvertaking() {
	if len(r.histograms) == 0 || len(r.floats) == 0 {
		return
	}
	var filter [1024]uint64 // of the histograms' keys
	for _, h := range r.histograms {
		hash := r.series[h.series].key.B
		filter[hash/64%uint64(len(filter))] |= 1 << (hash % 64)
	}
	suspect := func(f floatSample) bool {
		hash := r.series[f.series].key.B
		return filter[hash/64%uint64(len(filter))]&(1<<(hash%64)) != 0
	}
	if !slices.ContainsFunc(r.floats[r.histograms[0].after:], suspect) {
		return
	}
	type instant struct {
		key Key
		t   int64
	}
	first := map[instant]histogramSample{}
	for _, h := range slices.Backward(r.histograms) {
		first[instant{r.series[h.series].key, h.t}] = h
	}
	kept := r.floats[:0]
	for i, f := range r.floats {
		var h histogramSample
		found := suspect(f)
		if found {
			h, found = first[instant{r.series[f.series].key, f.t}]
		}
		if found && int(h.after) <= i && (!value.IsStaleNaN(f.v) || !value.IsStaleNaN(h.sum())) { // two markers are one
			r.reject(int(f.series), f.t, batch.Conflict.String(), ErrConflict)
		} else {
			kept = append(kept, f)
		}
	}
	r.floats = kept
}

func (h histogramSample) sum() float64 {
	if h.h != nil {
		return h.h.Sum
	}
	return h.fh.Sum
}
