package otlp

import (
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/store/storetest"
	"harborline.example/tidemark/internal/suspect"
)

func TestASecondWriterIsSuspected(t *testing.T) {
	// Each gives the point of writer 0 or 1.
	for name, point := range map[string]func(writer, at float64) reading{
		"counts of one id": func(w, at float64) reading { return reading{with(withID), "", "m", isSum, nil, 1 + w, at, 1} },
		"gauges of one id": func(w, at float64) reading { return reading{with(withID), "", "m", isGauge, nil, 1 + w, at, 1} },
		"a start shared by fork": func(w, at float64) reading {
			return reading{with(withID), "", "m", isHistogram, nil, 1, at, at + 900*w}
		},
		"counts with no start": func(w, at float64) reading { return reading{with(received), "", "m", isSum, nil, 0, at, at + 900*w} },
		"idle counts":          func(w, at float64) reading { return reading{with(received), "", "m", isSum, nil, 0, at, w} },
		"a dead twin":          func(w, at float64) reading { return reading{with(received), "", "up", isGauge, nil, 0, at, w} },
		"an unlisted attribute": func(w, at float64) reading {
			return reading{with(scraped + []string{"cluster=a", "cluster=b"}[int(w)]), "", "m", isGauge, nil, 0, at, 1}
		},
		"names that translate alike": func(w, at float64) reading {
			return reading{with(withID), "", []string{"a.b", "a_b"}[int(w)], isGauge, nil, 0, at, 1}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			for at := 100.0; at < 250; at += 10 {
				r.send(point(0, at))
				r.send(point(1, at+4))
				r.each((*storetest.Shard).Reopen) // The evidence must outlast a checkpoint.
			}
			require.Empty(t, r.times("otel_stream"), "a suspicion moves no sample")
			require.True(t, r.warns(anySeries))
		})
	}
}

// Forked workers have one start time, and timers that began together.
func TestWorkersThatExportInStepAreSuspected(t *testing.T) {
	for seed := range uint64(20) {
		bubble.Test(t, func(t *testing.T) {
			r := newRig(t)
			rng := rand.New(rand.NewPCG(seed, 4))
			workers := 2 + int(seed%3)
			for at := 100.0; at < 1000; at += 60 {
				delays := rng.Perm(workers)
				for _, w := range rng.Perm(workers) {
					r.send(reading{with(withID), "", "m", isSum, nil, 1, at + float64(delays[w])/1000, at * float64(1+w)})
				}
			}
			require.True(t, r.warnsBetween("m_total", 700_000, 1_000_000), "seed %d", seed)
		})
	}
}

func TestACrashLoopWhoseLastPointsComeLateIsNotSuspected(t *testing.T) {
	r := newRig(t)
	for start := 100.0; start < 400; start += 30 {
		r.send(reading{with(withID), "", "m", isSum, nil, start, start + 10, 1})
		r.send(reading{with(withID), "", "m", isSum, nil, start - 30, start - 10, 9})
	}
	require.False(t, r.warns(anySeries))
}

func TestASoundSenderIsNotSuspected(t *testing.T) {
	for name, point := range map[string]func(at float64, rng *rand.Rand) reading{
		"restarts": func(at float64, _ *rand.Rand) reading {
			start := math.Floor(at/30)*30 - 1
			return reading{with(withID), "", "m", isSum, nil, start, at, (at - start) * start}
		},
		"restarts with no start": func(at float64, rng *rand.Rand) reading {
			return reading{with(received), "", "m", isSum, nil, 0, at, math.Mod(at, 200) + rng.Float64()}
		},
		"a start that wobbles": func(at float64, rng *rand.Rand) reading {
			return reading{with(withID), "", "m", isSum, nil, 5 + float64(rng.IntN(2))/1000, at, at}
		},
		"a gauge whose start moves": func(at float64, rng *rand.Rand) reading {
			return reading{with("service.name=api"), "", "m", isGauge, nil, at - 10, at, rng.Float64()}
		},
		"a gauge whose start is its time, or one tick before": func(at float64, rng *rand.Rand) reading {
			return reading{with(withID), "", "m", isGauge, nil, at - float64(rng.IntN(2))/1000, at, rng.Float64()}
		},
		"a target that flaps": func(at float64, rng *rand.Rand) reading {
			return reading{with(received), "", "up", isGauge, nil, 0, at + float64(rng.IntN(50))/1000, float64(rng.IntN(2))}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(10) {
				r := newRig(t)
				w := &world{Rand: rand.New(rand.NewPCG(seed, 3)), shuffled: seed%2 == 0, repeatable: true}
				for at := 100.0; at < 1100; at += 10 {
					if w.IntN(10) > 0 { // Some are lost.
						w.readings = append(w.readings, point(at, w.Rand))
					}
				}
				w.deliver(r, w.readings, nil)
				require.Len(t, r.times(), 1, "seed %d", seed)
				require.False(t, r.warns(anySeries), "seed %d", seed)
			}
		})
	}
}

func TestAWarningCoversTheSendersSeriesAndNoOthers(t *testing.T) {
	r := newRig(t)
	for at := 5000.0; at <= 5030; at += 10 {
		for start := 1.0; start <= 2; start++ {
			r.send(
				reading{with(withID), "lib", "calls", isSum, nil, start, at + start, 1},
				reading{with(withID), "lib", "load", isGauge, nil, 0, at + start, 1},
				reading{with("service.name=api service.instance.id=sound"), "lib", "load", isGauge, nil, 0, at + start, 1},
			)
		}
	}
	r.each((*storetest.Shard).RetireAll)
	r.each((*storetest.Shard).Reopen)
	for selector, want := range map[string]bool{
		`calls_total`: true, `load`: true, `{job="api"}`: true, `load{instance=~"i|j"}`: true,
		`load{instance="sound"}`: false, `load{namespace="shop"}`: false, `other`: false,
	} {
		require.Equal(t, want, r.warns(selector), selector)
	}
	require.True(t, r.warnsBetween("load", 5_001_000, 5_001_000), "the first points were mixed too")
	require.False(t, r.warnsBetween("load", 0, 4_000_000))
	require.False(t, r.warnsBetween("load", 5_033_000, math.MaxInt64))
}

func TestASuspectsGaugesMayComeInOtherRequests(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		r := newRig(t)
		for i := range 4 {
			r.send(reading{with(withID), "", "calls", isSum, nil, float64(1 + i%2), float64(10 + i), 1})
		}
		r.send(reading{with(withID), "", "soon", isGauge, nil, 0, 20, 1})
		time.Sleep(presumeFor)
		r.send(reading{with(withID), "", "later", isGauge, nil, 0, 140, 1})
		require.True(t, r.warns("soon"))
		require.False(t, r.warns("later"))
	})
}

func TestTwoValuesForOneTimeAreRejectedAndSuspected(t *testing.T) {
	r := newRig(t)
	p, err := r.gateways[0].Write(t.Context(), Format{}, encode(t,
		reading{with(withID), "", "a.b", isGauge, nil, 0, 10, 1}, reading{with(withID), "", "a_b", isGauge, nil, 0, 10, 2}))
	require.NoError(t, err)
	require.Equal(t, 1, p.Rejected)
	require.True(t, r.warns("a_b"))
	require.Contains(t, r.gateways[0].Suspects().Notices()[0], `{job="api", instance="i"}`)
}

func TestABacklogOfAnUnknownProcessIsSuspected(t *testing.T) {
	for name, forget := range map[string]func(*rig) *rig{
		"a restore":    (*rig).restored,
		"a long pause": func(r *rig) *rig { r.each((*storetest.Shard).RetireAll); return r },
	} {
		r := newRig(t)
		send := func(start, at, value float64) {
			r.send(reading{with("service.name=api"), "", "m", isSum, nil, start, at, value})
		}
		send(1, 100, 1)
		send(1, 200, 2)
		r = forget(r)
		send(1, 120, 1)
		require.False(t, r.warns("m_total"), name)
		send(2, 150, 1e6)
		require.True(t, r.warns("m_total"), name)
	}
}

func TestAGatewayNamesASuspectForAWhile(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSuspects()
		s.add("", suspect.Sender{Job: "api\xff", Instance: strings.Repeat("i", 1000)}, 0)
		require.Equal(t, 1, testutil.CollectAndCount(s))
		require.Len(t, s.Notices(), 1)
		time.Sleep(suspectFor + time.Second)
		require.Zero(t, testutil.CollectAndCount(s))
		require.Empty(t, s.Notices())
	})
}

func TestTwinsWithOneStartAreSuspectedAtAnyInterval(t *testing.T) {
	for _, interval := range []float64{60, 600, 3600} {
		for _, apart := range []float64{20, interval / 3} {
			r := newRig(t)
			for at := interval; at < 8*interval; at += interval {
				r.send(reading{with(withID), "", "m", isSum, nil, 1, at, 9 * at})
				r.send(reading{with(withID), "", "m", isSum, nil, 1, at + apart, at})
			}
			require.True(t, r.warns("m_total"), "every %g s, %g s apart", interval, apart)
		}
	}
}
