package store_test

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// scrapesOfALargeKin returns a pair's scrapes of 18 series, of which a few change now and then. A fault is one for all of them.
func (m *pairModel) scrapesOfALargeKin(sc storetest.Scrapes) (sent []storetest.Sample) {
	const parts, changing = 18, 4
	seen, version := make([][2]string, parts), make([]int, parts)
	rarity, awayUntil := 8<<m.rng.IntN(4), [2]int{}
	for i := range 2 * sc.Count {
		fault := m.rng.IntN(24)
		if fault == 0 {
			awayUntil[i%2] = i + 2<<m.rng.IntN(3)
		}
		for part := range parts {
			if part < changing && m.rng.IntN(rarity) == 0 {
				version[part] = m.rng.IntN(4)
			}
			switch {
			case i < awayUntil[i%2]:
				seen[part][i%2] += "R"
			case fault <= 2, version[part] == 3: // So some series end or begin by themselves.
				seen[part][i%2] += "!"
			default:
				seen[part][i%2] += strconv.Itoa(version[part])
			}
		}
	}
	for part := range parts {
		for _, s := range byTime(versions("a", 0, seen[part][0]), versions("b", 6, seen[part][1])) {
			s.Labels = labels.NewBuilder(s.Labels).Set("part", strconv.Itoa(part)).Labels()
			sent = append(sent, s)
		}
	}
	return sent
}

// Most events of a large kin are in no handover, until one sample makes its scrape one. Each stream comes in order, but lags by
// itself, as in a sender's queues. Nothing restarts, since a shard that has just opened takes every scrape for a handover.
func TestALargeKinShowsWhatTheFunctionChooses(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := newPairModel(t, seed)
		sc := storetest.Scrapes{Interval: []int64{15_000, 15_000, 90_000}[seed%3], Start: 1e9, Count: 30}
		sent, lags := m.scrapesOfALargeKin(sc), map[string]int64{}
		stream := func(s storetest.Sample) string { return s.Replica + s.Labels.Get("part") + s.Labels.Get("version") }
		mostLag, mostSkew := sc.Interval<<m.rng.IntN(3), m.rng.Int64N(2)*sc.Interval/12
		for i := range sent {
			s := &sent[i]
			s.T = sc.Start + (s.T-sc.Start)*sc.Interval/15_000
			if math.IsNaN(s.V) {
				s.T += s.T*7919%(2*mostSkew+1) - mostSkew
			}
			lags[stream(*s)] = m.rng.Int64N(mostLag)
		}
		slices.SortStableFunc(sent, func(a, b storetest.Sample) int { return cmp.Compare(a.T+lags[stream(a)], b.T+lags[stream(b)]) })
		for len(sent) > 0 {
			n := min(1+m.rng.IntN(30), len(sent))
			m.sendAndCheckNews(storetest.Request{Samples: sent[:n]})
			sent = sent[n:]
			switch m.rng.IntN(40) {
			case 0, 1, 2, 3:
				m.Sweep(math.MinInt64)
			case 4:
				m.Flush()
			case 5:
				m.deleteAVersion(sc)
			}
			m.checkReads(sc)
		}
	})
}

// The shard keeps no record of a kin while none of its series is live.
func TestASuccessorThatComesAfterItsKinHasRetiredTakesOver(t *testing.T) {
	m := newPairModel(t, 0)
	sent := byTime(versions("a", 0, "111111111111122"), versions("b", 7, "111111111111222"))
	for _, version := range []string{"1", "2"} {
		for _, s := range sent {
			if s.Labels.Get("version") == version {
				m.sendAndCheckNews(storetest.Request{Samples: []storetest.Sample{s}})
			}
		}
		m.checkReads(storetest.Scrapes{Interval: 15_000, Start: 1e9, Count: 15})
		m.RetireAll()
		m.Flush()
	}
	require.NoError(t, checkOneSeries(t, m.Shard, 1e9+15_000, 1e9+210_000))
}

// Version 2 had always been there, until a deletion made it begin where version 1 ends.
func TestADeletionFromARetiredSeriesCanMakeAHandover(t *testing.T) {
	m := newPairModel(t, 0)
	send := func(samples []storetest.Sample) {
		for _, s := range samples {
			m.sendAndCheckNews(storetest.Request{Samples: []storetest.Sample{s}})
		}
	}
	send(byTime(versions("a", 0, "11111111111!"), versions("b", 7, "111111111111!"), versions("a", 0, "22222222222222"), versions("b", 7, "22222222222222")))
	for i := range int64(4) {
		send(versions("a", 3000+15*i, "1"))
		m.Sweep(math.MinInt64)
	}
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "version", "2")}
	const until = 1e9 + 180_000
	m.Entry((&batch.Deletion{MinT: 0, MaxT: until, Selectors: [][]*labels.Matcher{selector}}).Append(nil))
	m.sent = slices.DeleteFunc(m.sent, func(s storetest.Sample) bool { return s.T <= until && s.Labels.Get("version") == "2" })
	m.choose()
	for _, s := range m.selectAll() {
		var got store.Samples
		require.NoError(t, m.Load(s, math.MinInt64, math.MaxInt64, &got))
		require.Equal(t, m.shown[s.Labels().String()], pointsOf(&got))
	}
}
