package store

import (
	"cmp"
	"slices"

	"harborline.example/tidemark/internal/batch"
)

// A late sample is checked against the stored ones around it. In order of series and time each stretch of those is read
// once, and in random order once for each sample.

// longRun samples of a pair's replica or an OTLP stream are worth sorting. Prometheus sends each series in order.
const longRun = 256

// place is where a sample belongs, and its index in its entry.
type place struct {
	ref batch.Ref
	t   int64
	i   int
}

func floatKey(f *batch.Float) (batch.Ref, int64)         { return f.Ref, f.T }
func histogramKey(h *batch.Histogram) (batch.Ref, int64) { return h.Ref, h.T }

// placesOf describes the samples from an index on.
func placesOf[T any](list []T, from int, key func(*T) (batch.Ref, int64), res *batch.Result) []place {
	places := make([]place, len(list)-from)
	for k := range places {
		ref, t := key(&list[from+k])
		places[k] = place{res.Resolve(ref), t, from + k}
	}
	return places
}

// sorted keeps the order of a series' samples that have one time, of which the first is stored.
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

// writeRuns stores the samples of an entry that says who sent them: OTLP senders, a restore or an import, or a release up to 0.3.0.
func (sh *Shard) writeRuns(x *scratch, res *batch.Result) {
	b := &x.batch
	old := x.view.begin(sh, &x.stored, b.Stamp.Salt)
	defer func() { x.view = entryView{} }()
	mayJoin := true
	switch {
	case b.HasClaims():
		inOrder(b, res, func() {
			old.DivertWithdrawn(b, res) // A gateway merges a load's samples with other requests'.
			sh.writers.Apply(&x.view, b, &x.stored.evidence, res)
		})
		mayJoin = slices.ContainsFunc(b.Runs, func(run batch.Run) bool { return run.Claim != nil && run.Claim.Mended })
	case b.Legacy:
		inOrder(b, res, func() { old.Replay(b, res) })
		mayJoin = false
	default:
		old.DivertWithdrawn(b, res)
		sh.writePlain(x, res)
	}
	if mayJoin && sh.replicas.HasNames() {
		old.JoinImports(b, res)
	}
	sh.noteLoads(b, res)
}

// inOrder calls write with each long run sorted, and gives its rejects the indexes that the samples had. The choice among senders
// depends on the order, so an entry of 0.2.0 is left as it is.
func inOrder(b *batch.Batch, res *batch.Result, write func()) {
	origins := map[bool]map[int]int{false: {}, true: {}} // by Reject.Histogram
	var done batch.Run
	for i := 0; i < len(b.Runs) && b.Stamped; i++ {
		run := b.Runs[i]
		sortRun(b.Floats[:run.Floats], done.Floats, floatKey, res, origins[false])
		sortRun(b.Histograms[:run.Histograms], done.Histograms, histogramKey, res, origins[true])
		done = run
	}
	write()
	for i, reject := range res.Rejects {
		if origin, moved := origins[reject.Histogram][reject.Index]; moved {
			res.Rejects[i].Index = origin
		}
	}
}

// writePlain stores samples that no choice among senders concerns. Once one has proved late, the other late ones wait for the
// end and are sorted, which changes no outcome.
func (sh *Shard) writePlain(x *scratch, res *batch.Result) {
	b := &x.batch
	putFloat := func(i int) {
		f := &b.Floats[i]
		if cause := sh.put(res.Resolve(f.Ref), f.T, f.V, nil, &x.stored); cause != 0 {
			res.Rejects = append(res.Rejects, batch.Reject{Index: i, Cause: cause})
		}
	}
	putHistogram := func(i int) {
		h := b.Histograms[i]
		v, fh := h.Stored()
		if cause := sh.put(res.Resolve(h.Ref), h.T, v, fh, &x.stored); cause != 0 {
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
	i, tried := 0, 0
	x.ahead.reset(b.Floats)
	for warmed := 0; i < len(b.Floats) && !x.stored.used(); i++ {
		if i = sh.putScrapes(x, i, res); i == len(b.Floats) {
			break
		}
		if i >= tried {
			n, isStored := sh.putOldRun(x, b.Floats[i:], res)
			tried = i + n
			if isStored {
				i = tried - 1
				continue
			}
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
