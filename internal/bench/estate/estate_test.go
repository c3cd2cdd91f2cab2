package estate

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bench/remote"
	"harborline.example/tidemark/internal/suite"
)

const (
	start  = 1_800_000_000_000
	minute = 60_000
)

func newEstate(t testing.TB, scale float64, slice string) *Estate {
	e, err := New(Config{Seed: suite.Seed(t), Scale: scale, Slice: slice})
	require.NoError(t, err)
	return e
}

func named(metric string) []*labels.Matcher {
	return []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", metric)}
}

func TestScaleOneIsAHundredMillionSeries(t *testing.T) {
	e := newEstate(t, 1, "")
	require.InEpsilon(t, 100e6, e.Series, 0.01)
	require.InEpsilon(t, 3.4e6, e.SamplesPerSecond, 0.02)
	require.InEpsilon(t, 100_000, e.Pods, 0.03)
	sizes := slices.Sorted(maps.Values(e.Names()))
	require.InEpsilon(t, 90_000, len(sizes), 0.01)
	require.InDelta(t, 50, sizes[len(sizes)/2], 3)
	require.InEpsilon(t, 17e6, sizes[len(sizes)-1], 0.01)

	labelCount := 0
	e.eachExport(func(x *export, sources int) {
		for _, f := range x.families {
			for i := range f.variants {
				labelCount += int(f.variants[i].count) * sources
			}
		}
	})
	require.InDelta(t, 13, float64(labelCount)/float64(e.Series), 0.5, "labels besides the name")

	namespaces := map[string]bool{}
	for i := range e.Services {
		namespaces[e.Service(i).Namespace] = true
	}
	require.Len(t, namespaces, teams)
}

func TestAServiceIsTheSameAtEveryScale(t *testing.T) {
	small, large := newEstate(t, 0.02, ""), newEstate(t, 10, "")
	require.InEpsilon(t, 2e6, small.Series, 0.02)
	require.InEpsilon(t, 1e9, large.Series, 0.01)
	count := func(e *Estate) (n int) {
		job := labels.MustNewMatcher(labels.MatchEqual, "job", e.Place(e.Service(7), 0, start).Service)
		for s := range e.Select(append(named("http_requests_total"), job), 0, start, start+minute) {
			if _, v := s.At(s.To - 1); !value.IsStaleNaN(v) {
				n++
			}
		}
		return n
	}
	require.Positive(t, count(small))
	require.Equal(t, count(small), count(large))
}

func TestASliceKeepsAllPods(t *testing.T) {
	whole, slice := newEstate(t, 1, ""), newEstate(t, 1, "mesh,kube_pod_info")
	require.Equal(t, map[string]int{"istio_requests_total": whole.Names()["istio_requests_total"], "kube_pod_info": whole.Pods}, slice.Names())
	require.Equal(t, whole.stretch, slice.stretch)
	_, err := New(Config{Scale: 1, Slice: "pod"})
	require.ErrorContains(t, err, `"pod" is neither`)
}

// born returns how many series are replaced in (from, to], and how many pods.
func born(e *Estate, from, to int64) (series, pods int) {
	for i := range e.Services {
		svc := e.Service(i)
		for replica := range svc.Pods {
			s := e.sourceOf(e.jobs[appJob], svc, replica)
			n := len(e.runs(nil, &s, s.dueAfter(from), s.dueAfter(to))) - 1
			pods += n
			series += n * svc.podSeries()
		}
	}
	return series, pods
}

func TestChurnAndARollout(t *testing.T) {
	e := newEstate(t, 1, "")
	series, _ := born(e, start, start+day)
	require.InEpsilon(t, 460e6, series, 0.02)
	_, calm := born(e, start, start+6*minute)
	e.RollOut(time.UnixMilli(start))
	_, rolling := born(e, start, start+6*minute)
	require.InEpsilon(t, e.Pods/3, rolling-calm, 0.05)
}

// samples has the bits of each value, by series and time.
type samples map[string]map[int64]uint64

func (all samples) add(t *testing.T, series string, at int64, v float64) {
	if all[series] == nil {
		all[series] = map[int64]uint64{}
	}
	if _, repeated := all[series][at]; repeated {
		t.Fatalf("%s has two samples at %d", series, at)
	}
	all[series][at] = math.Float64bits(v)
}

// receive decodes a request with Prometheus' code, and returns its series.
func (all samples) receive(t *testing.T, body []byte, count int) (series []string) {
	plain, err := snappy.Decode(nil, body)
	require.NoError(t, err)
	var request prompb.WriteRequest
	require.NoError(t, request.Unmarshal(plain))
	for _, s := range request.Timeseries {
		var b labels.ScratchBuilder
		for _, l := range s.Labels {
			b.Add(l.Name, l.Value)
		}
		if !slices.IsSortedFunc(s.Labels, func(a, b prompb.Label) int { return strings.Compare(a.Name, b.Name) }) {
			t.Fatalf("%v is not sorted", s.Labels)
		}
		series = append(series, string(b.Labels().Bytes(nil)))
		for _, p := range s.Samples {
			all.add(t, series[len(series)-1], p.Timestamp, p.Value)
			count--
		}
	}
	require.Zero(t, count)
	return series
}

func TestLiveRequestsHistoryAndSelectHaveTheSameSamples(t *testing.T) {
	for name, e := range map[string]*Estate{"all metrics": newEstate(t, 0.0002, ""), "two clusters": newEstate(t, 0.05, "kube_pod_info,node_load1")} {
		t.Run(name, func(t *testing.T) {
			e.RollOut(time.UnixMilli(start - 2*minute))
			live, history, selected := samples{}, samples{}, samples{}
			queueOf := map[string]int{}
			const end = start + 2*minute
			for i := range e.Queues() {
				q := e.Queue(i)
				for after := int64(start); after < end; {
					through, full := q.Next(after)
					require.True(t, after < through && through <= full && full <= after+remote.SendDeadline)
					body, n := q.Request(after, min(through, end))
					for _, series := range live.receive(t, body, n) {
						queueOf[series] = i
					}
					after = through
				}
				for build := range q.History(start, end) {
					body, n := build()
					history.receive(t, body, n)
				}
			}
			markers := 0
			for s := range e.Select(nil, start+1, 0, end) {
				series := string(s.Labels().Bytes(nil))
				for k := s.From; k < min(s.To, s.ReadyAfter(end)); k++ {
					at, v := s.At(k)
					selected.add(t, series, at, v)
					require.Equal(t, queueOf[series], s.Queue)
					if value.IsStaleNaN(v) {
						markers++
					}
				}
			}
			require.Positive(t, markers)
			require.GreaterOrEqual(t, len(selected), e.Series)
			require.True(t, maps.EqualFunc(selected, live, maps.Equal), "live")
			require.True(t, maps.EqualFunc(selected, history, maps.Equal), "history")
		})
	}
}

func TestSelectAgreesWithMatchingEverySeries(t *testing.T) {
	e := newEstate(t, 0.0002, "")
	var all []labels.Labels
	for s := range e.Select(nil, 0, start, start+minute) {
		all = append(all, s.Labels())
	}
	rng := suite.Rand(t)
	for range 150 {
		var matchers []*labels.Matcher
		from := all[rng.IntN(len(all))]
		for range 1 + rng.IntN(3) {
			names := slices.Sorted(maps.Keys(all[rng.IntN(len(all))].Map()))
			name := names[rng.IntN(len(names))]
			kind := []labels.MatchType{labels.MatchEqual, labels.MatchEqual, labels.MatchNotEqual}[rng.IntN(3)]
			matchers = append(matchers, labels.MustNewMatcher(kind, name, from.Get(name)))
		}
		want, got := 0, 0
		for _, lset := range all {
			if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(lset.Get(m.Name)) }) {
				want++
			}
		}
		for range e.Select(matchers, 0, start, start+minute) {
			got++
		}
		require.Equal(t, want, got, matchers)
	}
}

func TestRequestsAreNearlyFullAndSplitScrapes(t *testing.T) {
	e := newEstate(t, 1, "")
	q := e.Queue(5)
	requests, total := 0, 0
	for after := int64(start); after < start+minute; requests++ {
		through, _ := q.Next(after)
		_, n := q.Request(after, through)
		total += n
		after = through
	}
	require.InDelta(t, 1900, total/requests, 150)

	queues := map[int]bool{}
	pod := labels.MustNewMatcher(labels.MatchEqual, "pod", e.Place(e.Service(0), 0, start).Pod)
	for s := range e.Select(append(named("http_request_duration_seconds_bucket"), pod), 0, start-minute, start) {
		queues[s.Queue] = true
	}
	require.Len(t, queues, QueuesPerAgent)
}

func TestValuesBehaveAndCompressLikeRealOnes(t *testing.T) {
	e := newEstate(t, 0.0005, "")
	bytes, count, flat, series := 0, 0, 0, 0
	for s := range e.Select(nil, 0, start, start+60*minute) {
		chunk := chunkenc.NewXORChunk()
		app, err := chunk.Appender()
		require.NoError(t, err)
		_, first := s.At(s.From)
		previous, moved := first, false
		for k := s.From; k < s.To; k++ {
			at, v := s.At(k)
			app.Append(0, at, v)
			restarted := s.run.scrape(k).started > s.run.due(k-1)
			if s.variant.kind >= counter && v < previous && !restarted {
				t.Fatalf("%v falls from %v to %v", s.Labels(), previous, v)
			}
			previous, moved = v, moved || v != first
		}
		bytes += len(chunk.Bytes())
		count += chunk.NumSamples()
		series++
		if !moved {
			flat++
		}
	}
	t.Logf("%.2f bytes a sample, and %d of %d series are flat", float64(bytes)/float64(count), flat, series)
	// Real ones take one to two bytes a sample in these chunks.
	require.InDelta(t, 1.4, float64(bytes)/float64(count), 0.6)
	require.InDelta(t, 0.6, float64(flat)/float64(series), 0.15)
}

func TestNoBucketGainsMoreThanTheOneAbove(t *testing.T) {
	for n := range int64(5000) {
		for below := range 7 {
			gain := func(below int) int64 { return shareBelow(n+3, below) - shareBelow(n, below) }
			require.LessOrEqual(t, gain(below+1), gain(below))
		}
	}
}

func BenchmarkGenerator(b *testing.B) {
	e := newEstate(b, 10, "")
	measure := func(name string, send func(q Queue, count func([]byte, int))) {
		b.Run(name, func(b *testing.B) {
			samples, bytes := 0, 0
			for i := 0; b.Loop(); i++ {
				send(e.Queue(i*977%e.Queues()), func(body []byte, n int) {
					samples += n
					bytes += len(body)
				})
			}
			b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(samples), "ns/sample")
			b.ReportMetric(float64(bytes)/float64(samples), "B/sample")
		})
	}
	measure("live", func(q Queue, count func([]byte, int)) {
		for after := int64(start); after < start+minute; {
			through, _ := q.Next(after)
			count(q.Request(after, through))
			after = through
		}
	})
	measure("history", func(q Queue, count func([]byte, int)) {
		for build := range q.History(start, start+20*minute) {
			count(build())
		}
	})
}
