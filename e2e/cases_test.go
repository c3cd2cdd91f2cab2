package e2e

import (
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster/controlapi"
)

// tale plays a fault that users of other systems have reported. Its times are seconds from zero.
type tale struct {
	*rig.Cluster
	zero int64
}

// tell plays a tale twice: hours ago, where a summary has a fixed window, and just now, where it is live.
func tell(t *testing.T, c *rig.Cluster, name string, play func(tale, string)) {
	for when, ago := range map[string]int64{"past": 3 * hour, "live": 4 * minute} {
		beside(t, c, name+"/"+when, func(_ *testing.T, c *rig.Cluster) {
			play(tale{c, rig.Now(minute) - ago}, strings.ToLower(name)+"_"+when)
		})
	}
}

// values makes a series with one value every 15 s from zero. A _ is no sample.
func (s tale) values(name, list string) promql.Series {
	series := promql.Series{Metric: rig.Labels(name)}
	for i, text := range strings.Fields(list) {
		if v, err := strconv.ParseFloat(text, 64); err == nil {
			series.Floats = append(series.Floats, promql.FPoint{T: s.zero + int64(i)*scrape, F: v})
		}
	}
	return series
}

// line makes the samples from one time to another of a series that is first at zero, and grows by slope every 15 s.
func (s tale) line(name string, first, slope float64, from, to int64) promql.Series {
	return rig.Series(name, s.zero+from*second, s.zero+to*second, scrape, func(i int) float64 { return first + slope*float64(from/15+int64(i)) })
}

// over asks for the steps from one time to another. A single step is an instant query.
func (s tale) over(expr string, from, to, step int64) rig.Query {
	return rig.Query{Expr: expr, Start: s.zero + from*second, End: s.zero + to*second, Step: step * second}
}

func (s tale) at(expr string, at int64) rig.Query { return s.over(expr, at, at, 0) }

func (s tale) is(a rig.Answer, values ...float64) {
	s.T.Helper()
	require.Len(s.T, a.Values(), len(values))
	require.InDeltaSlice(s.T, values, a.Values(), 1e-9)
}

// want requires the values at once on both paths.
func (s tale) want(q rig.Query, values ...float64) {
	s.T.Helper()
	s.is(s.On(summary, q), values...)
	s.is(s.On(exact, q.Exactly()), values...)
}

// wantAgain is want after a fault, which a summary may need time to get over.
func (s tale) wantAgain(q rig.Query, values ...float64) {
	s.T.Helper()
	s.is(s.On(exact, q.Exactly()), values...)
	s.is(s.Await(summary, q), values...)
}

// warm pins a summary that holds the first four minutes, before any sample is written.
func (s tale) warm(expr string) { s.Pin(s.over(expr, 0, 240, 15)) }

func TestReportedFaults(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})

	tell(t, c, "AReloadRestartsNothing", func(s tale, m string) {
		expr := "sum(increase(" + m + "[1m]))"
		s.warm(expr)
		s.Write(s.line(m+`{pod="a"}`, 0, 10, 0, 90))
		before := s.On(summary, s.at(expr, 90))
		version := s.Steer("pin", s.at("sum("+m+"_unrelated)", 90))
		s.Write(s.line(m+`{pod="a"}`, 0, 10, 105, 150))
		s.want(s.over(expr, 105, 150, 15), 40, 40, 40, 40)
		rig.Until(s.T, "the new plan is used", func() bool { return s.On(summary, s.at(expr, 0)).PlanVersion >= version })
		require.Equal(s.T, before.Leaves[0].Summary, s.On(summary, s.at(expr, 90)).Leaves[0].Summary)
	})
	beside(t, c, "ANewSummaryHasAPast", func(_ *testing.T, c *rig.Cluster) {
		s := tale{c, rig.Now(minute) - hour}
		q := s.over("sum(sum_over_time(past[1h]))", 3600, 3600, 15)
		s.Write(s.line("past", 1, 0, 0, 3300))
		s.Pin(s.over(q.Expr, 3300, 3600, 15))
		s.Write(s.line("past", 1, 0, 3315, 3600))
		s.want(q, 240)
	})
	tell(t, c, "DisorderIsNoReset", func(s tale, m string) {
		increase, resets := "increase("+m+"[1m])", "resets("+m+"[1m])"
		s.warm(increase)
		s.warm(resets)
		for _, list := range []string{"_ 10", "_ _ _ 30", "_ _ 20", "_ _ _ _ 40"} {
			s.Write(s.values(m, list))
			s.On(summary, s.at(increase, 60))
		}
		s.want(s.at(increase, 60), 40)
		s.want(s.at(resets, 60), 0)
	})
	tell(t, c, "DelayedSamplesLeaveNoGap", func(s tale, m string) {
		q := s.over("sum(increase("+m+"[1m]))", 60, 180, 60)
		s.warm(q.Expr)
		s.Write(s.line(m, 0, 1, 0, 60), s.line(m, 0, 1, 135, 165))
		s.On(summary, q)
		s.Write(s.line(m, 0, 1, 75, 120))
		s.Write(s.line(m, 0, 1, 180, 180))
		s.want(q, 4, 4, 4)
	})
	tell(t, c, "ReplicasAndRetriesCountOnce", func(s tale, m string) {
		wants := map[string]float64{"sum(" + m + ")": 13, "count(" + m + ")": 2, "sum(sum_over_time(" + m + "[1m]))": 22}
		for expr := range wants {
			s.warm(expr)
		}
		for range 2 {
			s.Write(s.values(m+`{i="1"}`, "1 _ 9"), s.values(m+`{i="2"}`, "4 4 4"))
		}
		for expr, v := range wants {
			s.want(s.at(expr, 30), v)
		}
	})
	tell(t, c, "ALateBucketLeavesNoSpike", func(s tale, m string) {
		q := s.at("histogram_quantile(0.9, sum by (le) (rate("+m+"_bucket[1m])))", 60)
		s.warm(q.Expr)
		s.Write(s.line(m+`_bucket{le="1"}`, 0, 10, 0, 60), s.line(m+`_bucket{le="2"}`, 0, 20, 0, 45), s.line(m+`_bucket{le="+Inf"}`, 0, 20, 0, 60))
		s.On(summary, q)
		s.Write(s.line(m+`_bucket{le="2"}`, 0, 20, 60, 60))
		s.want(q, 1.8)
	})
	tell(t, c, "NoValidResultIsNotNoData", func(s tale, m string) {
		q := s.at("sum("+m+")", 0)
		s.warm(q.Expr)
		for i := range 40 { // floats on all of the metric's shards
			s.Write(s.values(fmt.Sprintf(`%s{i="%d"}`, m, i), "1"))
		}
		s.Write(promql.Series{Metric: rig.Labels(m), Histograms: []promql.HPoint{{T: s.zero, H: &histogram.FloatHistogram{Count: 1, ZeroCount: 1}}}})
		for _, a := range []rig.Answer{s.On(summary, q), s.On(exact, q.Exactly())} {
			require.Empty(s.T, a.Matrix)
			require.Len(s.T, a.Warnings, 1)
		}
	})
	tell(t, c, "StepsAreNotMovedToAnotherGrid", func(s tale, m string) {
		aligned, shifted := s.over("sum("+m+")", 0, 120, 60), s.over("sum("+m+")", 20, 140, 60)
		s.Write(s.line(m, 0, 1, 0, 180))
		s.Pin(aligned)
		s.want(aligned, 0, 4, 8)
		require.Equal(s.T, []float64{1, 5, 9}, s.On(exact, shifted).Values())
		s.Pin(shifted)
		s.want(shifted, 1, 5, 9)
	})
	tell(t, c, "OtherQueriesStillWork", func(s tale, m string) {
		sum := s.at("sum(rate("+m+"[1m]))", 60)
		s.warm(sum.Expr)
		s.Write(s.line(m+`{pod="a"}`, 0, 15, 0, 60), s.line(m+`{pod="b"}`, 0, 45, 0, 60))
		s.want(sum, 4)
		s.is(s.On(exact, s.at("avg(rate("+m+"[1m]))", 60)), 2)
		s.is(s.On(exact, s.at("rate("+m+`{pod="b"}[1m])`, 60)), 3)
	})
	beside(t, c, "AggregatesDoNotTrail", func(_ *testing.T, c *rig.Cluster) {
		c.Pin(rig.Query{Expr: "sum(rate(fresh[1m]))"})
		s := tale{c, rig.Now(1) - minute}
		s.Write(s.line(`fresh{pod="a"}`, 0, 15, 0, 60), s.line(`fresh{pod="b"}`, 0, 45, 0, 60))
		s.want(s.at("sum(rate(fresh[1m]))", 60), 4)
	})
	tell(t, c, "OneBadSampleCostsOnlyItself", func(s tale, m string) {
		q := s.at("sum("+m+")", 30)
		s.warm(q.Expr)
		first, good := s.values(m+`{i="1"}`, "_ _ 9"), s.values(m+`{i="2"}`, "_ _ 4")
		s.Write(first)
		r := s.TryWrite(s.values(m+`{i="1"}`, "_ _ 7"), good)
		require.Equal(s.T, http.StatusBadRequest, r.Code)
		require.Contains(s.T, r.Body, m)
		s.Acked.Add(good)
		s.want(q, 13)
		require.Equal(s.T, http.StatusNoContent, s.TryWrite(first, good).Code)
		s.want(q, 13)
	})
}

// holder returns the line of the only shard that holds a series, in a cluster with one series.
func holder(c *rig.Cluster) (line controlapi.ShardStatus) {
	rig.Until(c.T, "the series is counted", func() bool {
		for _, line = range c.Status().Shards {
			if line.Series > 0 {
				return true
			}
		}
		return false
	})
	return line
}

// TestReportedFaultsOfRestarts holds the cases that stop nodes, which take turns on one cluster.
func TestReportedFaultsOfRestarts(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	run := func(name string, ago int64, play func(tale)) {
		t.Run(name, func(t *testing.T) { play(tale{c.For(t), rig.Now(minute) - ago}) })
	}
	run("AFailoverIsNoReset", 4*minute, func(s tale) {
		q := s.over("sum(increase(failover[1m]))", 105, 150, 15)
		s.warm(q.Expr)
		s.Write(s.line("failover", 0, 10, 0, 45))
		warm := holder(s.Cluster).Warm
		first, later := s.Member(string(warm[0])), s.Member(string(warm[1]))
		s.Restart(later) // its summary starts now
		s.Write(s.line("failover", 0, 10, 60, 90))
		first.Kill()
		s.Write(s.line("failover", 0, 10, 105, 150))
		s.wantAgain(q, 40, 40, 40, 40)
		s.Restart(first)
	})
	run("ARestartMovesNoTotal", 4*minute, func(s tale) {
		increase, total := s.at("sum(increase(steady[1m]))", 120), s.at("sum(steady)", 120)
		s.warm(increase.Expr)
		s.warm(total.Expr)
		s.Write(s.line("steady", 100, 0, 0, 60))
		s.Restart(s.Nodes...)
		s.Write(s.line("steady", 100, 0, 75, 120))
		s.wantAgain(increase, 0)
		s.wantAgain(total, 100)
	})
	run("AnAcknowledgedWriteIsOnDisk", 3*hour, func(s tale) {
		q := s.at("sum(durable)", 0)
		s.warm(q.Expr)
		s.Write(s.values("durable", "1"))
		s.Gateways[0].Kill()
		s.Restart(s.All()...)
		s.wantAgain(q, 1)
	})
	run("AReplicaThatMissedWritesDoesNotAnswer", 3*hour, func(s tale) {
		q := s.at("sum(sum_over_time(missed[1h]))", 3600)
		s.Pin(q)
		s.Write(s.line("missed", 1, 0, 0, 585))
		s.Nodes[0].Kill()
		s.Write(s.line("missed", 1, 0, 600, 2400))
		require.NoError(s.T, s.Nodes[0].Start())
		s.Write(s.line("missed", 1, 0, 2415, 3600))
		s.Nodes[1].Kill()
		s.wantAgain(q, 240)
		s.Restart(s.Nodes[1])
	})
}

func TestReportedFaultOfGapsInTheCache(t *testing.T) {
	rig.Parallel(t)
	s := tale{rig.Start(t, rig.Options{Nodes: 6, Shards: 8}), rig.Now(minute) - 4*minute}
	q, b := s.over("sum(g)", 0, 120, 15), s.line(`g{i="b"}`, 4, 0, 0, 120)
	s.Write(b)
	shard := holder(s.Cluster)
	for i := range 9 {
		s.Write(s.line(fmt.Sprintf(`g{i="%d"}`, i), 1, 0, 0, 120))
	}
	s.Pin(q)
	s.want(q, 13, 13, 13, 13, 13, 13, 13, 13, 13)

	var down []*fleet.Process
	for _, id := range shard.Replicas {
		down = append(down, s.Member(string(id)))
		down[len(down)-1].Signal(syscall.SIGKILL)
	}
	for _, p := range down {
		p.ExitCode()
	}
	replies := make(chan rig.Reply)
	go func() { replies <- s.Ask(q).Reply }()
	go func() { replies <- s.Ask(q.Exactly()).Reply }()
	go func() { replies <- s.TryWrite(b) }() // a passing fault gets 5xx, which senders retry
	for range 3 {
		r := <-replies
		require.Equal(t, http.StatusServiceUnavailable, r.Code, r.Body)
		require.NotEmpty(t, r.Header.Get("Retry-After"))
		require.Regexp(t, "(?i)shard.*retry", r.Body)
	}
	s.Restart(down...)
	s.wantAgain(q, 13, 13, 13, 13, 13, 13, 13, 13, 13)
}
