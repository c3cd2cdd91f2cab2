package storetest

import (
	"cmp"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/dedup"
)

// Sample is what one replica has scraped of a series.
type Sample struct {
	Labels  labels.Labels
	Replica string // empty if the sender names none
	T       int64
	V       float64
	Native  bool // it is a native histogram, with V observations
}

// Stream returns the labels under which a gateway writes s.
func (s Sample) Stream() labels.Labels {
	return labels.NewBuilder(s.Labels).Set(batch.StreamLabel, s.Replica).Labels()
}

// Histogram returns nil unless s is Native.
func (s Sample) Histogram() *histogram.FloatHistogram {
	if !s.Native {
		return nil
	}
	return &histogram.FloatHistogram{Count: s.V, ZeroCount: s.V, Sum: 2 * s.V}
}

// Request is one remote write.
type Request struct {
	Arrives int64
	Samples []Sample
	History bool // it is part of an import or a restore
}

// Send writes a request as one entry, and fails the test if a sample is rejected.
func (s *Shard) Send(r Request) {
	s.tb.Helper()
	res := s.Write(func(b *batch.Builder) {
		if r.History {
			b.From(batch.Sender{Replica: batch.History})
		}
		var ref batch.Ref
		for i, x := range r.Samples {
			if i == 0 || !r.History || !labels.Equal(x.Stream(), r.Samples[i-1].Stream()) { // A load defines each series once.
				ref = b.Define(x.Stream())
			}
			if x.Native {
				b.Histogram(ref, x.T, nil, x.Histogram())
			} else {
				b.Float(ref, x.T, x.V)
			}
		}
	})
	if len(res.Rejects) > 0 {
		s.tb.Fatalf("rejected: %v", res.Rejects)
	}
}

// Scrapes describes what RandomReplicas makes up. Times are in milliseconds.
type Scrapes struct {
	Replicas        []string
	Targets         int
	Start, Interval int64
	Count           int // of each target
	// FaultOneIn is the chance of each kind of fault at a scrape, or 0 for none.
	FaultOneIn int
}

// RandomReplicas returns what some replicas send of the same targets, in order of arrival. A target has up, the counter work_total,
// the histogram wait_bucket and the native histogram size. Each scrape takes two requests, cut at random.
// Replicas are killed between the two, miss scrapes, lose targets and are cut off. Targets restart, and go down for all.
func RandomReplicas(rng *rand.Rand, sc Scrapes) (all []Request) {
	for target := range sc.Targets {
		t := scrapedTarget{Scrapes: sc, rng: rng, instance: strconv.Itoa(target), downFrom: math.MaxInt64}
		if sc.FaultOneIn > 0 && rng.IntN(2) == 0 {
			t.downFrom = sc.Start + rng.Int64N(int64(sc.Count)*sc.Interval)
			t.downUntil = t.downFrom + t.outage()
		}
		for _, replica := range sc.Replicas {
			all = append(all, t.scrapedBy(replica)...)
		}
	}
	slices.SortStableFunc(all, func(a, b Request) int { return cmp.Compare(a.Arrives, b.Arrives) })
	return all
}

type scrapedTarget struct {
	Scrapes
	rng                 *rand.Rand
	instance            string
	downFrom, downUntil int64
}

func (t *scrapedTarget) fault() bool { return t.FaultOneIn > 0 && t.rng.IntN(t.FaultOneIn) == 0 }

// outage is mostly a few scrapes long, and now and then most of the run.
func (t *scrapedTarget) outage() int64 {
	if t.rng.IntN(4) == 0 {
		return t.rng.Int64N(int64(t.Count) * t.Interval)
	}
	return t.rng.Int64N(8 * t.Interval)
}

func (t *scrapedTarget) scrapedBy(replica string) (sent []Request) {
	var deadUntil, cutUntil, lostUntil int64
	offset := t.rng.Int64N(t.Interval)
	wasUp := false
	for n := range int64(t.Count) {
		now := t.Start + n*t.Interval + offset
		if now < deadUntil || t.fault() {
			continue
		}
		if t.fault() {
			cutUntil = now + t.outage()
		}
		if t.fault() {
			lostUntil = now + t.outage()
		}
		isUp := now >= lostUntil && (now < t.downFrom || now >= t.downUntil)
		samples := t.scrape(replica, now, wasUp, isUp)
		wasUp = isUp
		cut := t.rng.IntN(len(samples) + 1)
		halves := [][]Sample{samples[:cut], samples[cut:]}
		if t.fault() {
			deadUntil = now + t.outage()
			halves = halves[:1]
		}
		for _, half := range halves {
			if len(half) > 0 {
				sent = append(sent, Request{Arrives: max(now+t.rng.Int64N(min(t.Interval, 4000)), cutUntil), Samples: half})
			}
		}
	}
	return sent
}

// scrape returns up and, as Prometheus does, the other series' values or once their stale markers.
func (t *scrapedTarget) scrape(replica string, now int64, wasUp, isUp bool) (samples []Sample) {
	add := func(name, le string, v float64) {
		lset := labels.FromStrings("__name__", name, "instance", t.instance, "le", le).WithoutEmpty()
		samples = append(samples, Sample{Labels: lset, Replica: replica, T: now, V: v, Native: name == "size" && isUp})
	}
	if !isUp {
		add("up", "", 0)
		if !wasUp {
			return samples
		}
	}
	started := t.Start
	if now >= t.downFrom {
		started = t.downUntil
	}
	for i, series := range [][2]string{{"work_total"}, {"wait_bucket", "1"}, {"wait_bucket", "2"}, {"wait_bucket", "+Inf"}, {"size"}} {
		v := math.Float64frombits(value.StaleNaN)
		if isUp {
			v = float64(int64(i+1) * (now - started))
		}
		add(series[0], series[1], v)
	}
	if isUp {
		add("up", "", 1)
	}
	return samples
}

// Shown returns what dedup.Choose shows of some samples, given all of them at once. It has a list for each series, by its labels' text.
func Shown(samples []Sample) map[string][]Sample {
	families := map[string]map[string]map[string][]Sample{} // by family, series and replica
	named := map[string]bool{}
	for _, s := range samples {
		family := labels.NewBuilder(s.Labels).Del("le").Labels().String()
		series := s.Labels.String()
		if families[family] == nil {
			families[family] = map[string]map[string][]Sample{}
		}
		if families[family][series] == nil {
			families[family][series] = map[string][]Sample{}
		}
		families[family][series][s.Replica] = append(families[family][series][s.Replica], s)
		named[s.Replica] = true
	}
	replicas := slices.Sorted(maps.Keys(named))
	events := map[string][]dedup.Event{}
	for _, family := range families {
		for _, series := range family {
			streams, lset := streamsOf(series, replicas)
			if shared, ok := dedup.KinOf(lset); ok {
				events[shared.String()] = append(events[shared.String()], eventsOf(streams, lset)...)
			}
		}
	}
	kin := map[string]dedup.Handovers{}
	for shared, list := range events {
		kin[shared] = dedup.FindHandovers(list)
	}
	shown := map[string][]Sample{}
	for _, family := range families {
		chooseFamily(shown, family, replicas, kin)
	}
	return shown
}

func eventsOf(streams []dedup.Stream, lset labels.Labels) []dedup.Event {
	return new(dedup.Chooser).Events(streams, dedup.ZeroFails(lset.Get("__name__")), math.MinInt64, math.MaxInt64, nil, nil)
}

// streamsOf sorts each replica's samples of a series, and drops repeats.
func streamsOf(series map[string][]Sample, replicas []string) (streams []dedup.Stream, lset labels.Labels) {
	for rank, replica := range replicas {
		list := series[replica]
		slices.SortFunc(list, func(a, b Sample) int { return cmp.Compare(a.T, b.T) })
		list = slices.CompactFunc(list, func(a, b Sample) bool { return a.T == b.T })
		series[replica] = list
		stream := dedup.Stream{Role: dedup.RoleOf(replica), IsSpare: strings.HasPrefix(replica, batch.SparePrefix)}
		if replica != "" {
			stream.Replica = uint32(rank + 1)
		}
		for _, s := range list {
			stream.T = append(stream.T, s.T)
			stream.V = append(stream.V, s.V)
			lset = s.Labels
		}
		streams = append(streams, stream)
	}
	return streams, lset
}

func chooseFamily(shown map[string][]Sample, family map[string]map[string][]Sample, replicas []string, kin map[string]dedup.Handovers) {
	names := slices.Sorted(maps.Keys(family))
	streams := make([][]dedup.Stream, len(names))
	var lset labels.Labels
	for i, name := range names {
		streams[i], lset = streamsOf(family[name], replicas)
	}
	shared, _ := dedup.KinOf(lset)
	runs := new(dedup.Chooser).Choose(streams, dedup.ZeroFails(lset.Get("__name__")))
	for i := range runs {
		var markers []dedup.Marker
		if handovers := kin[shared.String()]; len(handovers) > 0 {
			for _, e := range eventsOf(streams[i], lset) {
				markers = handovers.AppendMarkers(markers, e)
			}
		}
		runs[i] = dedup.MoveMarkers(runs[i], streams[i], dedup.SortMarkers(markers))
	}
	total := slices.Index(names, labels.NewBuilder(lset).Set("le", dedup.TotalBound).Labels().String())
	for i := range runs {
		if total >= 0 {
			runs[i] = dedup.FollowTotal(runs[i], streams[i], runs[total], streams[total], math.MinInt64)
		}
		for _, run := range runs[i] {
			for _, s := range family[names[i]][replicas[run.Stream]][run.From:run.To] {
				if run.Delay != 0 {
					s = Sample{Labels: s.Labels, Replica: s.Replica, T: s.T + run.Delay, V: math.Float64frombits(value.StaleNaN)}
				}
				shown[names[i]] = append(shown[names[i]], s)
			}
		}
	}
}
