package evidence

import (
	"encoding/binary"
	"maps"
	"slices"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/native"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/segment"
)

// Request says what to look up for an entry.
type Request map[segment.Key]Sought

// Sought is the times at which a series is to be looked up.
type Sought struct {
	Times []int64
	// Apart says that a process may have been set apart to the series. If it has none of the times, a sample near them shows that.
	Apart bool
	// Neighbours asks for the samples on both sides of each time too.
	Neighbours bool
}

// Add asks for more of a series.
func (r Request) Add(key segment.Key, more Sought) {
	had := r[key]
	r[key] = Sought{append(had.Times, more.Times...), had.Apart || more.Apart, had.Neighbours || more.Neighbours}
}

// A Loader replaces dst with the samples under a key in a range. It returns false if it fails, or would have to wait for the bucket,
// whose bytes it then fetches for the next try. If dst is nil, it only fetches.
type Loader func(key segment.Key, in segment.Range, dst *block.Samples) bool

// Gather encodes the evidence for the times before some time, as the shard has it at a position. filed is the series for which
// IsFiled is to hold. complete is false if some series could not be looked up.
func Gather(at cluster.Position, before int64, r Request, filed []segment.Key, load Loader) (data []byte, complete bool) {
	data = binary.AppendVarint(at.Append(nil), before)
	for _, key := range filed {
		data = appendStored(data, existenceOf(key), nil)
	}
	complete = true
	scratch := block.Samples{Reduce: native.Digest}
	for _, key := range slices.SortedFunc(maps.Keys(r), segment.Key.Compare) {
		stored, ok := load.lookUp(key, r[key], &scratch)
		if ok {
			data = appendStored(data, key, stored)
		}
		complete = complete && ok
	}
	return data, complete
}

// lookUp returns the samples that a series has at some times. It returns false if that would take a wait, or fails.
func (load Loader) lookUp(key segment.Key, what Sought, scratch *block.Samples) (stored []Sample, ok bool) {
	const widestGap = 3600_000 // within one load
	times := what.Times
	var near []Sample
	sample := func(i int) Sample { return Sample{scratch.T[i], scratch.V[i], scratch.Histogram(i) != nil} }
	slices.Sort(times)
	times = slices.Compact(times)
	ok = true
	for len(times) > 0 {
		n := 1
		for n < len(times) && uint64(times[n]-times[n-1]) <= widestGap {
			n++
		}
		in := segment.Range{MinT: times[0], MaxT: times[n-1]}
		if what.Apart {
			in = in.Widened(ApartReach)
		} else if what.Neighbours {
			in = in.Widened(NeighbourReach)
		}
		if ok {
			ok = load(key, in, scratch)
		} else {
			load(key, in, nil)
		}
		for _, t := range times[:n] {
			from, to := what.among(scratch.T, t)
			for i := from; i < to && ok; i++ {
				stored = append(stored, sample(i))
			}
		}
		if ok && what.Apart && len(scratch.T) > 0 {
			near = append(near[:0], sample(0))
		}
		times = times[n:]
	}
	if len(stored) == 0 {
		return near, ok
	}
	slices.SortFunc(stored, func(a, b Sample) int { return a.compare(b.T) })
	return slices.CompactFunc(stored, func(a, b Sample) bool { return a.T == b.T }), ok
}

// among returns which of a series' stored times are sought for t.
func (what Sought) among(times []int64, t int64) (from, to int) {
	from, _ = slices.BinarySearch(times, t)
	to, _ = slices.BinarySearch(times, t+1)
	if what.Neighbours {
		return max(from-1, 0), min(to+1, len(times))
	}
	return from, to
}
