package store_test

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suite"
)

// versions returns a replica's scrapes, 15 s apart from a second on, of a target that has one series at a time.
// Each character is the series' version in one scrape, "!" is a scrape that fails, and " " one that is missed.
// "R" is missed for a restart, after which no stale marker ends the series of before.
func versions(replica string, from int64, seen string) (list []storetest.Sample) {
	had := '!'
	for i, version := range seen {
		add := func(version rune, v float64) {
			if version != '!' {
				lset := labels.FromStrings("__name__", "info", "instance", "0", "version", string(version))
				list = append(list, storetest.Sample{Labels: lset, Replica: replica, T: 1e9 + (from+15*int64(i))*1000, V: v})
			}
		}
		if version == 'R' {
			had = '!'
		}
		if version == ' ' || version == 'R' {
			continue
		}
		if version != had {
			add(had, staleMarker)
		}
		add(version, 1)
		had = version
	}
	return list
}

func byTime(lists ...[]storetest.Sample) []storetest.Sample {
	return slices.SortedStableFunc(slices.Values(slices.Concat(lists...)), func(a, b storetest.Sample) int { return cmp.Compare(a.T, b.T) })
}

// checkOneSeries checks that an instant selector finds exactly one series at each second of a range.
func checkOneSeries(t *testing.T, sh *storetest.Shard, from, to int64) error {
	found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
	require.NoError(t, err)
	counts := map[int64]int{}
	for _, s := range found {
		var got store.Samples
		require.NoError(t, sh.Load(s, math.MinInt64, to, &got))
		for at := from; at <= to; at += 1000 {
			if next, _ := slices.BinarySearch(got.T, at+1); next > 0 && !math.IsNaN(got.V[next-1]) {
				counts[at]++
			}
		}
	}
	for at := from; at <= to; at += 1000 {
		if counts[at] != 1 {
			return fmt.Errorf("at %d s, a query about %d s finds %d series", (to-1e9)/1000, (at-1e9)/1000, counts[at])
		}
	}
	return nil
}

// playScrapes sends each sample in an entry of its own, and calls checkOneSeries after each scrape.
func playScrapes(t *testing.T, sh *storetest.Shard, sent []storetest.Sample) (err error) {
	for i, s := range sent {
		sh.Send(storetest.Request{Samples: []storetest.Sample{s}})
		if i+1 < len(sent) && sent[i+1].T > s.T {
			err = cmp.Or(err, checkOneSeries(t, sh, 1e9+15_000, sent[i+1].T-1))
		}
	}
	return err
}

func TestAChangedLabelNeverShowsBothSeries(t *testing.T) {
	const old = "111111111111"
	for name, sent := range map[string][]storetest.Sample{
		"a is first":       byTime(versions("a", 0, old+"222"), versions("b", 7, old+"222")),
		"b is first":       byTime(versions("a", 0, old+"122"), versions("b", 7, old+"222")),
		"in step":          byTime(versions("a", 0, old+"222"), versions("b", 0, old+"222")),
		"and back":         byTime(versions("a", 0, old+"1222112222"), versions("b", 7, old+"2222122222")),
		"a has just died":  byTime(versions("a", 0, old+"1"), versions("b", 7, old+"22222")),
		"b has just died":  byTime(versions("a", 0, old+"22222"), versions("b", 7, old)),
		"three replicas":   byTime(versions("a", 0, old+"122"), versions("b", 4, old+"222"), versions("c", 9, old+"222")),
		"a restarts":       byTime(versions("a", 0, old+"R222"), versions("b", 2, old+"2222")),
		"a is back soon":   byTime(versions("a", 0, old+"1"), versions("a", 195, "222"), versions("b", 7, old+"2222")),
		"a is back late":   byTime(versions("a", 0, old+"RR22"), versions("b", 2, old+"2222")),
		"a of three":       byTime(versions("a", 0, old+"R22"), versions("b", 4, old+"222"), versions("c", 9, old+"222")),
		"b restarts":       byTime(versions("a", 0, old+"2222"), versions("b", 2, old+"R222")),
		"a's scrape fails": byTime(versions("a", 0, old+"!11"), versions("b", 7, old+"111")),
		"b's scrape fails": byTime(versions("a", 0, old+"111"), versions("b", 7, old+"!11")),
	} {
		require.NoError(t, playScrapes(t, storetest.New(t), sent), "%s, markers first", name)
		slices.Reverse(sent)
		require.NoError(t, playScrapes(t, storetest.New(t), byTime(sent)), "%s, markers last", name)
	}
}

func TestAValueThatOnlyTheStandbySawIsNotShownBesideTheNext(t *testing.T) {
	for _, before := range []string{"111", "!!!"} {
		sh := storetest.New(t)
		sh.Send(storetest.Request{Samples: byTime(versions("a", 0, before+"333"), versions("b", 7, before[1:]+"2333"))})
		require.NoError(t, checkOneSeries(t, sh, 1e9+45_000, 1e9+80_000))
	}
}

// changeAfter returns a pair's scrapes in which a is the first to see a change, just after a fault.
func changeAfter(fault string) []storetest.Sample {
	return byTime(versions("a", 0, "111111111"+fault+"222"), versions("b", 9, "1111111111222"))
}

func TestAChangeJustAfterAFaultLeavesOneSeriesInHistory(t *testing.T) {
	for _, fault := range []string{"!", "R"} {
		sh := storetest.New(t)
		for _, s := range changeAfter(fault) {
			sh.Send(storetest.Request{Samples: []storetest.Sample{s}})
		}
		require.NoError(t, checkOneSeries(t, sh, 1e9, 1e9+190_000), fault)
	}
}

func TestKnownAChangeJustAfterAFaultShowsBothSeriesUntilTheOthersScrape(t *testing.T) {
	for _, fault := range []string{"!", "R"} {
		knownbug.Limit(t, "pair-failure-then-change-shows-both", playScrapes(t, storetest.New(t), changeAfter(fault)))
	}
}

func TestALabelThatChangesTwiceInAnIntervalShowsOneSeries(t *testing.T) {
	for _, seen := range [][2]string{{"11133", "11233"}, {"11111", "11211"}, {"11211", "11111"}} {
		require.NoError(t, playScrapes(t, storetest.New(t), byTime(versions("a", 0, seen[0]), versions("b", 7, seen[1]))), seen)
	}
}

func TestKnownAChangedLabelWithNoInstanceShowsBothSeries(t *testing.T) {
	sent := byTime(versions("a", 0, "11122"), versions("b", 7, "11122"))
	for i := range sent {
		sent[i].Labels = labels.NewBuilder(sent[i].Labels).Del("instance").Labels()
	}
	knownbug.Open(t, "pair-label-change-breaks-joins", playScrapes(t, storetest.New(t), sent))
}

// The scrapes are a minute apart.
func TestARestartOverAChangedLabelLeavesNoHoleAtLongIntervals(t *testing.T) {
	sent := byTime(versions("a", 0, "1111R22"), versions("b", 2, "1111222"))
	for i := range sent {
		sent[i].T = 1e9 + 4*(sent[i].T-1e9)
	}
	require.NoError(t, playScrapes(t, storetest.New(t), sent))
}

// checkPairsHistory sends all scrapes of a pair, given as to versions, and only then calls checkOneSeries.
func checkPairsHistory(t *testing.T, preferred, standby string) {
	sent := byTime(versions("a", 0, preferred), versions("b", 7, standby))
	for _, perEntry := range []int{1, len(sent)} {
		sh := storetest.New(t)
		for samples := range slices.Chunk(sent, perEntry) {
			sh.Send(storetest.Request{Samples: samples})
		}
		require.NoError(t, checkOneSeries(t, sh, sent[0].T, sent[len(sent)-1].T), preferred)
		require.False(t, sh.LeavesChoiceToReads(), preferred)
	}
}

func TestAChangeThatTheStandbySeesDuringAFaultLeavesNoHole(t *testing.T) {
	old := strings.Repeat("1", 24)
	for _, preferred := range []string{old + " 222", old + "!222", "1111" + strings.Repeat("R", 21) + "222"} {
		checkPairsHistory(t, preferred, old+"2222")
	}
}

func TestAChangeBesideAReturnOrAFailureLeavesOneSeriesInHistory(t *testing.T) {
	old := strings.Repeat("1", 24)
	for _, preferred := range []string{"1111" + strings.Repeat("R", 20) + "2222", old + "1!22"} {
		checkPairsHistory(t, preferred, old+"2222")
	}
}

// A label changes often, and replicas fail and stay away. Samples come in nearly any order, and versions are deleted.
func TestSeriesThatReplaceEachOtherShowWhatTheFunctionChooses(t *testing.T) {
	checkChangingVersions(t, " ")
}

func TestSeriesThatReplaceEachOtherOverRestartsShowWhatTheFunctionChooses(t *testing.T) {
	checkChangingVersions(t, "R")
}

// checkChangingVersions takes the character that stands for a scrape of a replica that is away.
func checkChangingVersions(t *testing.T, away string) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := newPairModel(t, seed)
		if seed%3 == 0 {
			m.bucket = new(storetest.Bucket)
			m.bucket.Attach(m.peer)
			m.bucket.Attach(m.Store)
		}
		sc := storetest.Scrapes{Replicas: [][]string{{"a", "b"}, {"a", "b"}, {"a", "b", "c"}, {"", "a", "b"}}[seed%4], Interval: 15_000, Start: 1e9, Count: 40}
		sent := m.changingVersions(sc, away)
		for range m.rng.IntN(3) * m.rng.IntN(40) {
			i := m.rng.IntN(len(sent))
			j := min(i+m.rng.IntN(2<<m.rng.IntN(7)), len(sent)-1)
			sent[i], sent[j] = sent[j], sent[i]
		}
		for len(sent) > 0 {
			n := min(1+m.rng.IntN(2), len(sent))
			m.sendAndCheckNews(storetest.Request{Samples: sent[:n]})
			sent = sent[n:]
			m.disturb(sc)
			if m.rng.IntN(60) == 0 {
				m.deleteAVersion(sc)
			}
			m.checkReads(sc)
		}
	})
}

func (m *pairModel) changingVersions(sc storetest.Scrapes, away string) (sent []storetest.Sample) {
	n := len(sc.Replicas)
	seen, awayUntil := make([]string, n), make([]int, n)
	version, rarity := "0", 2<<m.rng.IntN(4)
	for i := range n * sc.Count {
		if m.rng.IntN(rarity) == 0 {
			version = strconv.Itoa(m.rng.IntN(8))
		}
		switch fault := m.rng.IntN(30); {
		case i < awayUntil[i%n]:
			seen[i%n] += away
		case fault == 0:
			seen[i%n] += "!"
		case fault == 1:
			awayUntil[i%n] = i + 2<<m.rng.IntN(6)
			fallthrough
		default:
			seen[i%n] += version
		}
	}
	for i, replica := range sc.Replicas {
		sent = byTime(sent, versions(replica, int64(i)*4, seen[i]))
	}
	return sent
}

// Several labels of one kin change, in histograms too.
func TestHandoversOfSeveralSeriesShowWhatTheFunctionChooses(t *testing.T) {
	playChanges(t, func(m *pairModel, sc storetest.Scrapes) (sent []storetest.Sample) {
		for part := range 2 {
			buckets := [][]string{{""}, {""}, {"1", "+Inf"}}[m.rng.IntN(3)]
			for _, s := range m.changingVersions(sc, "R") {
				for _, le := range buckets {
					s.Labels = labels.NewBuilder(s.Labels).Set("part", strconv.Itoa(part)).Set("le", le).Labels()
					sent = append(sent, s)
				}
			}
		}
		return sent
	})
}

// asLayouts makes each version a bucket of one histogram, except that 0 has only +Inf.
func asLayouts(sent []storetest.Sample, instance string) (buckets []storetest.Sample) {
	for _, s := range sent {
		add := func(le string) {
			bucket := s
			bucket.Labels = labels.FromStrings("__name__", "m_bucket", "instance", instance, "le", le).WithoutEmpty()
			buckets = append(buckets, bucket)
		}
		succeeded := slices.ContainsFunc(sent, func(o storetest.Sample) bool { return o.T == s.T && o.Replica == s.Replica && o.V == 1 })
		if s.V == 1 || !succeeded {
			add("+Inf")
		}
		if version := s.Labels.Get("version"); version != "0" {
			add(version)
		}
	}
	return buckets
}

func TestAHistogramShowsTheLayoutOfTheScrapeThatItsTotalIsFrom(t *testing.T) {
	sh := storetest.New(t)
	timesOf := func(le string) []int64 {
		found, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "le", le)}, math.MinInt64, math.MaxInt64)
		require.NoError(t, err)
		var got store.Samples
		require.NoError(t, sh.Load(found[0], 1e9+60_000, math.MaxInt64, &got))
		return got.T
	}
	sh.Send(storetest.Request{Samples: asLayouts(byTime(versions("a", 0, "11111"), versions("b", 7, "11112")), "0")})
	require.Equal(t, []int64{1e9 + 60_000}, timesOf("+Inf"))
	require.Equal(t, timesOf("+Inf"), timesOf("1"))
	require.Empty(t, timesOf("2"))
}

// Such a bucket has no replicas, so the store shows it whole.
func TestABucketThatOnlyASenderWithNoNameHasFollowsNothing(t *testing.T) {
	m := newPairModel(t, 0)
	m.sendAndCheckNews(storetest.Request{Samples: asLayouts(byTime(versions("", 0, "11000"), versions("b", 7, "00000")), "0")})
	m.checkReads(storetest.Scrapes{Interval: 15_000, Start: 1e9, Count: 5})
}

func TestChangingLayoutsShowWhatTheFunctionChooses(t *testing.T) {
	playChanges(t, func(m *pairModel, sc storetest.Scrapes) []storetest.Sample {
		sent := asLayouts(m.changingVersions(sc, "R"), []string{"", "0"}[m.rng.IntN(2)])
		m.rng.Shuffle(len(sent), func(i, j int) { sent[i], sent[j] = sent[j], sent[i] })
		return sent
	})
}

// skewMarkers stamps the stale markers of most scrapes as vmagent does: up to a tenth of an interval off the values.
func (m *pairModel) skewMarkers(sent []storetest.Sample) []storetest.Sample {
	most := []int64{5, 1500}[m.rng.IntN(2)]
	skews := map[string]int64{}
	for i, s := range sent {
		scrape := fmt.Sprint(s.Replica, s.T)
		if _, known := skews[scrape]; !known {
			skews[scrape] = m.rng.Int64N(2*most+1) - most
		}
		if math.IsNaN(s.V) {
			sent[i].T += skews[scrape]
		}
	}
	return sent
}

func TestSkewedMarkersShowWhatTheFunctionChooses(t *testing.T) {
	playChanges(t, func(m *pairModel, sc storetest.Scrapes) []storetest.Sample {
		sent := m.changingVersions(sc, "R")
		if m.rng.IntN(2) == 0 {
			sent = asLayouts(sent, []string{"", "0"}[m.rng.IntN(2)])
		}
		return m.skewMarkers(sent)
	})
}

// The marker and the successor come in entries of their own, in either order. b is killed before it sees the change.
func TestAMarkerOffItsScrapesTimeLeavesOneSeriesInHistory(t *testing.T) {
	old := strings.Repeat("1", 24)
	for _, skew := range []int64{-1500, -1, 1, 1500} {
		for _, markerFirst := range []bool{false, true} {
			sent := byTime(versions("a", 0, old+"222222"), versions("b", 7, old+"RRRR22"))
			marker := slices.IndexFunc(sent, func(s storetest.Sample) bool { return math.IsNaN(s.V) })
			sent[marker].T += skew
			if !markerFirst {
				sent[marker], sent[marker+1] = sent[marker+1], sent[marker]
			}
			sh := storetest.New(t)
			for samples := range slices.Chunk(sent, 1) {
				sh.Send(storetest.Request{Samples: samples})
			}
			require.NoError(t, checkOneSeries(t, sh, sent[0].T, sent[len(sent)-1].T), "skew %d", skew)
		}
	}
}

// playChanges plays a pair's scrapes at any interval. One replica's come late, and the floor may rise.
func playChanges(t *testing.T, scrapes func(*pairModel, storetest.Scrapes) []storetest.Sample) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		m := newPairModel(t, seed)
		sc := storetest.Scrapes{Replicas: []string{"a", "b"}, Interval: []int64{3000, 15_000, 60_000, 240_000}[m.rng.IntN(4)], Start: 1e9, Count: 40}
		sent := scrapes(m, sc)
		for i := range sent {
			sent[i].T = sc.Start + (sent[i].T-sc.Start)*sc.Interval/15_000
		}
		lag := map[string]int64{sc.Replicas[m.rng.IntN(2)]: m.rng.Int64N(2) * m.rng.Int64N(30*sc.Interval)}
		slices.SortStableFunc(sent, func(a, b storetest.Sample) int { return cmp.Compare(a.T+lag[a.Replica], b.T+lag[b.Replica]) })
		isExpired := func(s storetest.Sample) bool { return s.T < m.Floor() }
		for samples := range slices.Chunk(sent, 1+m.rng.IntN(4)) {
			if samples = slices.DeleteFunc(samples, isExpired); len(samples) == 0 {
				continue
			}
			m.sendAndCheckNews(storetest.Request{Samples: samples})
			if seed%2 == 1 && m.rng.IntN(10) == 0 {
				m.Sweep(samples[len(samples)-1].T - (2+m.rng.Int64N(30))*sc.Interval)
				m.sent = slices.DeleteFunc(m.sent, isExpired)
				m.choose()
			}
			m.disturb(sc)
			if m.rng.IntN(60) == 0 {
				m.deleteAVersion(sc)
			}
			m.checkReads(sc)
		}
	})
}

// deleteAVersion spares the one that was sent last.
func (m *pairModel) deleteAVersion(sc storetest.Scrapes) {
	version := m.sent[m.rng.IntN(len(m.sent))].Labels.Get("version")
	if version == m.sent[len(m.sent)-1].Labels.Get("version") {
		return
	}
	mint, maxt := m.randomRange(sc)
	selector := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "version", version)}
	m.Entry((&batch.Deletion{MinT: mint, MaxT: maxt, Selectors: [][]*labels.Matcher{selector}}).Append(nil))
	m.sent = slices.DeleteFunc(m.sent, func(s storetest.Sample) bool {
		return mint <= s.T && s.T <= maxt && s.Labels.Get("version") == version
	})
	m.choose()
}

// Near the floor every read searches the kin itself, and keeps what it finds for the next.
func TestAReadDuringAWriteKeepsNoOutdatedHandovers(t *testing.T) {
	m := newPairModel(t, 0)
	sc := storetest.Scrapes{Replicas: []string{"a", "b"}, Interval: 15_000, Start: 1e9, Count: 60}
	for i, s := range m.changingVersions(sc, "R") {
		var readers sync.WaitGroup
		for _, series := range m.selectAll() {
			readers.Go(func() { assert.NoError(t, m.Load(series, math.MinInt64, math.MaxInt64, new(store.Samples))) })
		}
		m.Send(storetest.Request{Samples: []storetest.Sample{s}})
		readers.Wait()
		if i == 0 {
			m.Sweep(sc.Start - 1800_000)
		}
		m.sent = append(m.sent, s)
		m.choose()
		m.checkReads(sc)
	}
	require.Equal(t, sc.Start-1800_000, m.Floor())
}

// endingsOfMany returns a pair's first scrapes of a kin with a marker for each series, at its own time. Every tenth has a successor.
func endingsOfMany(series int64) (ended, successors []storetest.Sample) {
	sample := func(version int64, replica string, at int64, v float64) storetest.Sample {
		lset := labels.FromStrings("__name__", "info", "instance", "0", "version", strconv.FormatInt(version, 10))
		return storetest.Sample{Labels: lset, Replica: replica, T: 1e9 + at, V: v}
	}
	for i := range series {
		ended = append(ended, sample(i, "a", 0, 1), sample(i, "b", 7000, 1), sample(i, "a", 15_000+i, staleMarker))
		if i%10 == 0 {
			successors = append(successors, sample(series+i, "a", 15_000+i, 1))
		}
	}
	return ended, successors
}

func TestAnEntryLeavesTooManySearchesOfKinToReads(t *testing.T) {
	suite.Large(t)
	m := newPairModel(t, 0)
	ended, successors := endingsOfMany(5000)
	m.sent = ended
	m.Send(storetest.Request{Samples: ended})
	m.choose()
	m.sendAndCheckNews(storetest.Request{Samples: successors})
	require.True(t, m.LeavesChoiceToReads())
	m.checkReads(storetest.Scrapes{Interval: 15_000, Start: 1e9, Count: 3})
}
