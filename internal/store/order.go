package store

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/batch"
)

// This file decides in which order the samples of an entry are stored. A late sample is checked against a window of the stored
// samples around it (late.go). If late samples are sorted by series and time, each window is read once. In random order a window
// may be read for each sample.

// longRun is the fewest samples in one sender's run that are worth sorting. Prometheus sends each series in order.
const longRun = 256

// place is a sample's sort key: its series, its time, and its index in the entry. It has nothing to do with head.Place.
type place struct {
	ref batch.Ref
	t   int64
	i   int
}

// resolve turns a provisional ref, which is an index into the entry's defines, into the ref that the define got.
func resolve(ref batch.Ref, res *batch.Result) batch.Ref {
	if ref.Provisional() {
		return res.Refs[ref.Slot()]
	}
	return ref
}

func floatKey(f *batch.Float) (batch.Ref, int64)         { return f.Ref, f.T }
func histogramKey(h *batch.Histogram) (batch.Ref, int64) { return h.Ref, h.T }

// placesOf describes the samples from an index on.
func placesOf[T any](list []T, from int, key func(*T) (batch.Ref, int64), res *batch.Result) []place {
	places := make([]place, len(list)-from)
	for k := range places {
		ref, t := key(&list[from+k])
		places[k] = place{resolve(ref, res), t, from + k}
	}
	return places
}

// sorted sorts by series and time. Samples of one series and time keep their order, since the first of them wins.
func sorted(places []place) []place {
	slices.SortFunc(places, func(a, b place) int {
		if a.ref != b.ref {
			return cmp.Compare(a.ref, b.ref)
		}
		return cmp.Or(cmp.Compare(a.t, b.t), a.i-b.i)
	})
	return places
}

// goesBack reports whether some series has a sample after a later one.
func goesBack(places []place) bool {
	newest := map[batch.Ref]int64{}
	return slices.ContainsFunc(places, func(p place) bool {
		t, seen := newest[p.ref]
		newest[p.ref] = p.t
		return seen && p.t < t
	})
}

// sortRun sorts the samples from an index on, if they are many and out of order, and notes where each came from.
func sortRun[T any](list []T, from int, key func(*T) (batch.Ref, int64), res *batch.Result, origins map[int]int) {
	if len(list)-from < longRun {
		return
	}
	if places := placesOf(list, from, key, res); goesBack(places) {
		was := slices.Clone(list[from:])
		for k, p := range sorted(places) {
			list[from+k], origins[from+k] = was[p.i-from], p.i
		}
	}
}

// writeRuns is writeClaims or replayLegacy, with each long run in order. The choice among senders depends on the order, so an entry of 0.2.0
// is left as it is.
func (sh *Shard) writeRuns(x *scratch, res *batch.Result) {
	b, origins := &x.batch, map[bool]map[int]int{false: {}, true: {}} // by Reject.Histogram
	var done batch.Run
	for i := 0; i < len(b.Runs) && b.Stamped; i++ {
		run := b.Runs[i]
		sortRun(b.Floats[:run.Floats], done.Floats, floatKey, res, origins[false])
		sortRun(b.Histograms[:run.Histograms], done.Histograms, histogramKey, res, origins[true])
		done = run
	}
	if b.HasClaims() {
		sh.writeClaims(b, &x.stored, res)
	} else {
		sh.replayLegacy(b, &x.stored, res)
	}
	sh.noteLoads(b, res)
	for i, reject := range res.Rejects {
		if origin, moved := origins[reject.Histogram][reject.Index]; moved {
			res.Rejects[i].Index = origin
		}
	}
}

// writePlain stores the samples of an entry that has no OTLP claims and needs no legacy rule. Once a sample has needed a window,
// the other late samples are put off to the end and sorted, which changes no outcome.
func (sh *Shard) writePlain(x *scratch, res *batch.Result) {
	b := &x.batch
	putFloat := func(i int) {
		f := &b.Floats[i]
		if cause := sh.put(resolve(f.Ref, res), f.T, f.V, nil, &x.stored); cause != 0 {
			res.Rejects = append(res.Rejects, batch.Reject{Index: i, Cause: cause})
		}
	}
	putHistogram := func(i int) {
		h := b.Histograms[i]
		v, fh := floatOrHistogram(h)
		if cause := sh.put(resolve(h.Ref, res), h.T, v, fh, &x.stored); cause != 0 {
			res.Rejects = append(res.Rejects, batch.Reject{Index: i, Histogram: true, Cause: cause})
		}
	}
	putRest := func(places []place, put func(int)) {
		earlier, late := len(res.Rejects), places[:0]
		for _, p := range places {
			if s := sh.live.byRef(p.ref); s != nil && p.t <= s.newest {
				late = append(late, p)
			} else {
				put(p.i)
			}
		}
		for _, p := range sorted(late) {
			put(p.i)
		}
		slices.SortFunc(res.Rejects[earlier:], func(a, b batch.Reject) int { return a.Index - b.Index })
	}
	i := 0
	x.ahead.reset(b.Floats)
	for warmed := 0; i < len(b.Floats) && !x.stored.used(); i++ {
		if i = sh.putScrapes(x, i, res); i == len(b.Floats) {
			break
		}
		if i >= warmed && len(sh.extras) > 0 {
			warmed = min(i+warmRun, len(b.Floats))
			sh.warmLate(b.Floats[i:warmed])
		}
		putFloat(i)
	}
	if i < len(b.Floats) {
		putRest(placesOf(b.Floats, i, floatKey, res), putFloat)
	}
	for i = 0; i < len(b.Histograms) && !x.stored.used(); i++ {
		putHistogram(i)
	}
	if i < len(b.Histograms) {
		putRest(placesOf(b.Histograms, i, histogramKey, res), putHistogram)
	}
}
