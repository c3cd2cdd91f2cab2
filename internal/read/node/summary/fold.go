package summary

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/partial"
)

const (
	// batchSize is the most series that are handled at a time, and so between two chances for other work to run.
	batchSize = 256
	// longBatch takes its place where a series costs a few nanoseconds.
	longBatch = 16 * batchSize
	// batchValues is the most values that a batch of more than one series has.
	batchValues = 16 * batchSize
)

// sink is where members' values are added: the part's panes, or the result of a read.
type sink interface {
	// table returns the table for the time t, and the last time that it holds.
	table(t int64) (table *partial.Table, until int64)
	// row returns where one of the part's groups is in the table that was returned last.
	row(group int32) int32
}

// folder adds members' values to a sink. The caller holds the part's lock.
type folder struct {
	*part
	sc   *scratch
	sink sink
	wish
	leaf *leaf.Leaf // of the sink, if that is not the summary's
	// ranksGroups says that the sink tells series apart, and that the part's groups stand for them.
	ranksGroups bool
	private     int // series whose values columns cannot hold
}

// fold adds some members' values on g.
func (f *folder) fold(members []int32, g leaf.Grid) error {
	if g.N == 0 {
		return nil
	}
	sc, l := f.sc, cmp.Or(f.leaf, f.summary.leaf)
	binned := partial.CanBin(l) && g.N <= maxColumnSteps && len(members) > 1 && f.members.len() >= 2*len(f.groups)
	if binned {
		sc.bins.Reset(l, g, len(f.groups))
	}
	for some := range slices.Chunk(members, max(min(batchValues/g.N, batchSize), 1)) {
		if err := f.fetch(some, g); err != nil {
			return err
		}
		if binned {
			sc.rows = f.members.groups.gather(sc.rows, some)
			sc.bins.Add(sc.rows, sc.values)
		} else {
			f.addFloats(some, g)
		}
	}
	if binned {
		f.addBins(g)
	}
	return nil
}

func (f *folder) addBins(g leaf.Grid) {
	bins := &f.sc.bins
	for lo := 0; lo < g.N; {
		table, until := f.sink.table(g.At(lo))
		hi := g.Search(until + 1)
		for bin, group := range bins.Groups {
			if !bins.Empty(bin, lo, hi) {
				table.AddBin(int(f.sink.row(group)), bins, bin, f.summary.doubt)
			}
		}
		lo = hi
	}
}

func (p *part) numbersLocked(members []int32, sc *scratch) []int32 {
	sc.numbers = p.members.numbers.gather(sc.numbers, members)
	return sc.numbers
}

// fetch fills sc.values for some members. It adds those that are not plain floats itself, and leaves them absent.
func (f *folder) fetch(members []int32, g leaf.Grid) error {
	s, sc, r := f.summary, f.sc, &f.feed.roster
	lo, hi, version := r.lookUp(s, f.numbersLocked(members, sc), g, f.wish, sc)
	for _, k := range sc.unready {
		f.lagLocked(members[k], f.sealed)
	}
	f.addKnownHistograms(members, g, lo, hi)
	if len(sc.missing) == 0 {
		return nil
	}
	var labelsOf func(i int) labels.Labels
	if !s.shares {
		labelsOf = func(i int) labels.Labels { return f.members.labels[members[sc.missing[i].place]] }
	}
	values, err := sc.evalMissing(s, f.sketches, g.Slice(lo, hi), labelsOf, func(i int, steps *partial.Steps) {
		sc.missing[i].noteOdd(steps, len(sc.columns) > 0)
		if sc.missing[i].private {
			f.private++
		}
		f.addSteps(members[sc.missing[i].place], steps)
	})
	if err != nil {
		return err
	}
	for i := range sc.missing {
		out, odd := sc.values[int(sc.missing[i].place)*g.N:][lo:hi], sc.missing[i].odd
		for j := range out {
			out[j] = values[i*len(out)+j]
			if odd {
				out[j] = partial.Absent()
			}
		}
	}
	if len(sc.columns) > 0 {
		r.remember(sc.missing, sc.columns[lo:hi], values, version)
	}
	return nil
}

// addKnownHistograms adds those from columns, except at the steps in [lo, hi) of the series that will be evaluated there.
func (f *folder) addKnownHistograms(members []int32, g leaf.Grid, lo, hi int) {
	sc, missing := f.sc, f.sc.missing
	for _, h := range sc.histograms {
		for len(missing) > 0 && missing[0].place < h.place {
			missing = missing[1:]
		}
		if j := int(h.step); len(missing) == 0 || missing[0].place != h.place || j < lo || j >= hi {
			sc.one.Reset(g.Slice(j, j+1))
			sc.one.SetHistogram(0, h.FloatHistogram)
			f.addSteps(members[h.place], &sc.one)
		}
	}
}

// seriesOf returns the labels by which the sink knows a member, if it tells series apart.
func (f *folder) seriesOf(i int32) labels.Labels {
	if f.summary.needsLabels {
		return f.members.labels[i]
	}
	return f.groups[f.members.groups.at(i)].labels
}

func (f *folder) addSteps(i int32, steps *partial.Steps) {
	steps.AnnotateFloats(f.summary.doubt)
	for g, j := steps.Grid, 0; j < g.N; {
		table, until := f.sink.table(g.At(j))
		if !steps.EmptyBetween(g.At(j), until) {
			table.Add(int(f.sink.row(f.members.groups.at(i))), f.seriesOf(i), steps)
		}
		j = g.Search(until + 1)
	}
}

func (f *folder) addFloats(members []int32, g leaf.Grid) {
	sc := f.sc
	sc.rows, sc.labels = resize(sc.rows, len(members)), sc.labels[:0]
	if f.summary.needsLabels || f.ranksGroups {
		for _, i := range members {
			sc.labels = append(sc.labels, f.seriesOf(i))
		}
	}
	for lo := 0; lo < g.N; {
		table, until := f.sink.table(g.At(lo))
		hi := g.Search(until + 1)
		for k, i := range members {
			sc.rows[k] = -1
			if !allAbsent(sc.values[k*g.N:][lo:hi]) {
				sc.rows[k] = f.sink.row(f.members.groups.at(i))
			}
		}
		table.AddFloats(sc.rows, sc.labels, g, sc.values, f.summary.doubt)
		lo = hi
	}
}

func allAbsent(values []float64) bool {
	for _, v := range values {
		if !partial.IsAbsent(v) {
			return false
		}
	}
	return true
}

// foldLaggards adds each of some laggards' values on the grid that gridOf gives it. Those of one scrape come together and
// get the same.
func (f *folder) foldLaggards(some []laggard, at int64, gridOf func(l *laggard, pr progress) leaf.Grid) error {
	sc := f.sc
	sc.batch = sc.batch[:0]
	for _, l := range some {
		sc.batch = append(sc.batch, l.member)
	}
	first, g := 0, leaf.Grid{}
	for k, pr := range f.feed.roster.observe(f.numbersLocked(sc.batch, sc), at, sc) {
		if next := gridOf(&some[k], pr); next != g {
			if err := f.fold(sc.batch[first:k], g); err != nil {
				return err
			}
			first, g = k, next
		}
	}
	return f.fold(sc.batch[first:], g)
}
