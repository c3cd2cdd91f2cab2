package engine_test

import (
	"cmp"
	"flag"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/read/oracle"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

var pairCrossings = flag.Uint64("pair-crossings", suite.Size[uint64](1, 4), "how many random crossings to try with replicas")

// TestFeaturesCrossedWithReplicas is TestFeaturesCrossed over series that several replicas send, each with its own troubles.
// Nothing expires, since near the floor the choice may or may not count expired samples.
func TestFeaturesCrossedWithReplicas(t *testing.T) {
	suite.Large(t)
	for seed := *firstSeed; seed < *firstSeed+*pairCrossings; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			c := scaleOf(seed).crossing(t, seed, func(c *crossing) { c.paired = true })
			for range c.rounds {
				c.advance()
				c.chooseReplicas()
				c.askAll()
			}
			c.showEveryReplica()
			c.askAll()
		})
	}
}

type crossStream struct {
	series  *promql.Series
	replica string
}

func (d delivery) sample() storetest.Sample {
	s := storetest.Sample{Labels: d.series.Metric, Replica: d.replica, T: d.t, V: d.v}
	if d.h != nil {
		s.V = d.h.Count
	}
	return s
}

// A scraper is one replica, as one pod sees it. Its time is cut into spells, in each of which it has one trouble or none.
type scraper struct {
	name          string
	offset, spell int64
	seed          uint64
	renames       bool // in each spell
}

// sendFromReplicas replaces each pending sample by what the replicas make of it.
func (c *crossing) sendFromReplicas() {
	scrapers := map[string][]scraper{} // by pod
	var all []delivery
	for _, d := range c.pending {
		pod := d.series.Metric.Get("pod")
		if scrapers[pod] == nil {
			scrapers[pod] = c.newScrapers()
		}
		for _, s := range scrapers[pod] {
			if sent, ok := s.send(c.r, d); ok && !d.resent {
				all = append(all, sent)
			}
		}
	}
	c.pending = all
}

func (c *crossing) newScrapers() (all []scraper) {
	for _, name := range oracle.Pick(c.r, []string{"a", "b"}, []string{"a", "b"}, []string{"", "b"}, []string{"a", "b", "c"}, []string{"a"}) {
		all = append(all, scraper{
			name:    name,
			offset:  oracle.Pick(c.r, 0, c.r.Int64N(c.interval), c.r.Int64N(c.interval)),
			spell:   c.interval * oracle.Pick[int64](c.r, 2, 8, 30),
			seed:    c.r.Uint64(),
			renames: name != "" && c.r.IntN(6) == 0,
		})
	}
	return all
}

func (s scraper) send(r *rand.Rand, d delivery) (sent delivery, ok bool) {
	d.replica = s.name
	d.t += s.offset
	d.arrives += s.offset
	fate := rand.New(rand.NewPCG(s.seed, uint64(d.t/s.spell)))
	if s.renames {
		d.replica = fmt.Sprintf("%c-%s", 'a'+fate.IntN(8), s.name)
	}
	switch fate.IntN(12) {
	case 0, 1: // It is down.
		return d, false
	case 2: // It loses some requests.
		return d, r.IntN(4) > 0
	case 3: // It is cut off.
		d.arrives += s.spell - d.t%s.spell
	case 4: // It loses the target now and then.
		if r.IntN(3) == 0 {
			d.v = math.Float64frombits(value.StaleNaN)
			d.h = nil
		}
	}
	return d, true
}

// chooseReplicas gives the oracle what one choice shows of all that has arrived.
func (c *crossing) chooseReplicas() {
	type sampleID struct {
		crossStream
		t int64
	}
	deliveries := map[sampleID]delivery{}
	var samples []storetest.Sample
	for _, d := range c.arrived {
		deliveries[sampleID{crossStream{d.series, d.replica}, d.t}] = d
		samples = append(samples, d.sample())
	}
	shown := storetest.Shown(samples)
	for _, series := range c.series {
		*series = promql.Series{Metric: series.Metric}
		for _, s := range shown[series.Metric.String()] {
			d, wasSent := deliveries[sampleID{crossStream{series, s.Replica}, s.T}]
			if !wasSent && value.IsStaleNaN(s.V) { // a delayed marker
				d = delivery{t: s.T, v: s.V}
			}
			d.appendTo(series)
		}
	}
}

// showEveryReplica gives all panels dedup=false, and the oracle a series for each stream.
func (c *crossing) showEveryReplica() {
	for _, p := range c.board {
		p.everyReplica = true
	}
	streams := map[crossStream]*promql.Series{}
	slices.SortFunc(c.arrived, func(a, b delivery) int { return cmp.Compare(a.t, b.t) })
	for _, d := range c.arrived {
		stream := crossStream{d.series, d.replica}
		if streams[stream] == nil {
			streams[stream] = &promql.Series{Metric: labels.NewBuilder(d.series.Metric).Set("__replica__", d.replica).Labels()}
		}
		d.appendTo(streams[stream])
	}
	c.series = slices.SortedFunc(maps.Values(streams), func(a, b *promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
}

func (d delivery) appendTo(s *promql.Series) {
	if d.h != nil {
		s.Histograms = append(s.Histograms, promql.HPoint{T: d.t, H: d.h})
	} else {
		s.Floats = append(s.Floats, promql.FPoint{T: d.t, F: d.v})
	}
}
