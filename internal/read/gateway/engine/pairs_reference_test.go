package engine_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/store/storetest"
)

// This file has a reference for the choice among replicas. Its rule, in chooseByPromises, was written from docs/pairs.md without
// sight of package dedup. Unlike Tidemark, it is told the scrape interval.
//
// The promises leave some choices free, which isFree lists. There the reference takes Tidemark's choice, and requirePromises
// checks the result.

// What a sample says of its scrape, best first.
const (
	wholeScrape  = iota
	tornScrape   // its replica has sent only some of the histogram's buckets
	failedScrape // it is a stale marker, or an up of 0
)

type judgedSample struct {
	storetest.Sample
	kind        int
	isFirst     bool // of its stream, or since a stale marker
	free, shown bool
}

// judgedSeries is what all replicas have sent of one series, in order of time.
type judgedSeries []*judgedSample

// within returns the samples that are less than reach from t.
func (all judgedSeries) within(reach, t int64) judgedSeries {
	return slices.DeleteFunc(slices.Clone(all), func(x *judgedSample) bool { return max(x.T-t, t-x.T) >= reach })
}

// chooseByPromises takes the samples best first: by kind, and then by replica. It shows each that is not refuted, and is
// at least half an interval from those of other replicas that are shown already.
func (all judgedSeries) chooseByPromises(interval int64) {
	byMerit := func(a, b *judgedSample) int { return cmp.Or(a.kind-b.kind, cmp.Compare(a.Replica, b.Replica)) }
	for _, s := range slices.SortedStableFunc(slices.Values(all), byMerit) {
		isRival := func(x *judgedSample) bool { return x.shown && x.Replica != s.Replica && !value.IsStaleNaN(x.V) }
		if !s.free {
			s.shown = !all.refutes(s, interval) && !slices.ContainsFunc(all.within(interval/2, s.T), isRival)
		}
	}
}

// refutes reports whether s is from no whole scrape, and lies between two successive whole ones of another replica.
func (all judgedSeries) refutes(s *judgedSample, interval int64) bool {
	successes := map[string]int{}
	for _, x := range all.within(interval+1, s.T) {
		if x.kind == wholeScrape && x.Replica != s.Replica {
			successes[x.Replica]++
		}
		if successes[x.Replica] == 2 {
			return s.kind != wholeScrape
		}
	}
	return false
}

// isFree reports whether the promises allow a sample to be either shown or hidden.
func (all judgedSeries) isFree(s *judgedSample, interval int64) bool {
	if s.T > all[len(all)-1].T-interval-5*second { // Another replica's scrape may be on its way.
		return true
	}
	if s.kind == tornScrape && s.isFirst { // It may be a histogram with fewer buckets.
		return true
	}
	if s.kind != wholeScrape { // At an outage's edge, either replica may be believed.
		isOther := func(x *judgedSample) bool { return x.V != 0 }
		amidZeros := !slices.ContainsFunc(all.within(3*interval+15*second, s.T), isOther)
		return !amidZeros && !all.refutes(s, interval)
	}
	better := map[string]judgedSeries{}
	for _, x := range all {
		if x.Replica < s.Replica {
			better[x.Replica] = append(better[x.Replica], x)
		}
	}
	for _, stream := range better {
		if stream.leavesOpen(s, interval, len(better) > 1) {
			return true
		}
	}
	return false
}

// leavesOpen reports whether it is a matter of opinion if one replica's stream has a hole at a worse replica's sample.
func (all judgedSeries) leavesOpen(s *judgedSample, interval int64, isThird bool) bool {
	last := all[len(all)-1].T
	if last < s.T && s.T <= last+interval+5*second { // Its next sample may be on its way.
		return true
	}
	near := all.within(2*interval, s.T)
	failsOrRecovers := func(x *judgedSample) bool { return x.kind != near[0].kind || value.IsStaleNaN(x.V) }
	if slices.ContainsFunc(near, failsOrRecovers) {
		return true
	}
	// One replica is always the first to scrape a new series. A third replica need not fill the seam between two others.
	begins := len(near) > 0 && near[0].T > s.T && s.isFirst
	isSeam := len(all.within(interval, s.T)) == 1
	return begins || (isThird && isSeam)
}

// requirePromises checks what holds for every choice, free or not.
func (all judgedSeries) requirePromises(tb testing.TB, interval int64) {
	var before *judgedSample
	for _, s := range all {
		isAwaited := s.T > all[len(all)-1].T-2*interval-10*second
		hasStandIn := slices.ContainsFunc(all.within(interval+1, s.T), func(x *judgedSample) bool { return x.shown })
		require.True(tb, hasStandIn || isAwaited || s.kind == failedScrape, "nothing is shown near %+v", s)
		if !s.shown || value.IsStaleNaN(s.V) {
			continue
		}
		if before != nil && before.Replica != s.Replica {
			require.GreaterOrEqual(tb, 2*(s.T-before.T), interval, "%+v and %+v are one scrape", before, s)
		}
		before = s
	}
}

// judge sorts samples into series, without repeats, and finds their kinds.
func judge(samples []storetest.Sample) map[string]judgedSeries {
	type scrape struct {
		labels, replica string
		t               int64
	}
	series := map[string]judgedSeries{}
	seen := map[scrape]bool{}
	hasSeries := map[scrape]bool{}
	scrapes := map[scrape]judgedSeries{}
	buckets := map[string]int{}
	for _, s := range slices.SortedFunc(slices.Values(samples), func(a, b storetest.Sample) int { return cmp.Compare(a.T, b.T) }) {
		id := scrape{s.Labels.String(), s.Replica, s.T}
		if seen[id] {
			continue
		}
		seen[id] = true
		stream := scrape{id.labels, s.Replica, 0}
		x := &judgedSample{Sample: s, isFirst: !hasSeries[stream]}
		hasSeries[stream] = !value.IsStaleNaN(s.V)
		series[id.labels] = append(series[id.labels], x)
		id.labels = labels.NewBuilder(s.Labels).Del("le").Labels().String()
		scrapes[id] = append(scrapes[id], x)
		buckets[id.labels] = max(buckets[id.labels], len(scrapes[id]))
	}
	for id, list := range scrapes {
		for _, s := range list {
			switch {
			case value.IsStaleNaN(s.V), s.Labels.Get("__name__") == "up" && s.V == 0:
				s.kind = failedScrape
			case len(list) < buckets[id.labels]:
				s.kind = tornScrape
			}
		}
	}
	return series
}

// shownByReference returns what is shown of each series, and the share of all samples whose choice was free.
func shownByReference(tb testing.TB, samples []storetest.Sample, interval int64) (_ map[string][]storetest.Sample, freeShare float64) {
	shown := map[string][]storetest.Sample{}
	tidemarks := storetest.Shown(samples)
	free, total := 0, 0
	for name, all := range judge(samples) {
		for _, s := range all {
			s.free = all.isFree(s, interval)
			if s.free {
				free++
				s.shown = slices.ContainsFunc(tidemarks[name], func(x storetest.Sample) bool { return x.T == s.T && x.Replica == s.Replica })
			}
		}
		all.chooseByPromises(interval)
		for _, s := range all {
			if s.shown {
				shown[name] = append(shown[name], s.Sample)
			}
		}
		all.requirePromises(tb, interval)
		total += len(all)
	}
	return shown, float64(free) / float64(total)
}

// requireReference checks the panels from the cache, from summaries and from samples, once all of some orders have arrived.
func (w *pairWorld) requireReference(orders int) {
	shown, freeShare := shownByReference(w.tb, w.arrived, w.Interval)
	require.Less(w.tb, freeShare, 0.5, "the reference decides too little")
	w.believe(shown)
	uncached := w.gateway(engine.Config{NoCache: true})
	for _, req := range w.panels() {
		uncached.awaitSummary(req)
		exact := req
		exact.Exact = true
		for _, answer := range []*engine.Result{w.cached.check(req), uncached.check(req), uncached.check(exact)} {
			requireEqualOrders(w.tb, answer.Value.(promql.Matrix), orders)
		}
	}
	require.Positive(w.tb, w.cached.count("cache_requests", "hit"))
}

func TestAnswersEqualPrometheusOverTheReferenceChoice(t *testing.T) {
	const orders = 4
	for seed := range 3 * *pairSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			r := rand.New(rand.NewPCG(seed, 7))
			sc := storetest.Scrapes{
				Replicas: oracle.Pick(r, []string{"a", "b"}, []string{"", "b"}, []string{"a", "b", "c"}),
				Targets:  1, Start: noon, Interval: oracle.Pick(r, 4*second, 15*second, minute), Count: 60, FaultOneIn: 40,
			}
			requests := storetest.RandomReplicas(r, sc)
			length := int64(sc.Count) * sc.Interval
			var all []storetest.Request
			for order := range orders {
				all = append(all, reorder(r, requests, order, length)...)
			}
			w := newPairWorld(t, r, sc, all)
			w.play(length / 4)
			w.requireReference(orders)
		})
	}
}
