package engine_test

import (
	"bytes"
	"compress/gzip"
	"io"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/api/pointzip"
	"harborline.example/tidemark/internal/api/promjson"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/oracle"
)

func (c *crossing) judge(req engine.Request, replies []reply, want *promql.Result) {
	variants := c.variants(req)
	for _, r := range replies {
		c.seen["answers"]++
		if fault.KindOf(r.err) == fault.KindRefused {
			c.seen["refused"]++
			continue
		}
		if r.err == nil {
			r.res.Warnings, r.res.Infos = slices.DeleteFunc(slices.Concat(r.res.Warnings, r.res.Infos), func(note string) bool {
				return (c.floor > math.MinInt64 && strings.Contains(note, "past retention")) || (r.res.Trace.ErrorBound > 0 && strings.HasPrefix(note, "approximate"))
			}), nil
		}
		if r.err == nil && c.deltas {
			r.res.Warnings = nil
		}
		if r.err == nil && r.res.Trace.ErrorBound > 0 {
			c.seen["sketch"]++
			bound := oracle.Tolerance{Relative: r.res.Trace.ErrorBound, Absolute: 1e-9}
			require.NoError(c.tb, oracle.Diff(answerOf(r.res.Value, r.res.Warnings), answerOf(want.Value, oracle.Texts(want.Warnings, req.Query)), bound), "%+v", req)
			continue
		}
		if err := differs(req.Query, r.res, r.err, want); err != nil {
			if c.agreesInStages(req, r, want) {
				c.seen["judged in stages"]++
				continue
			}
			c.seen["unstable"]++
			if closeInTime(req, r.res, want) || unstable(req, r, want, variants) {
				c.tb.Logf("unstable: %s: %.200q", req.Query, err)
				continue
			}
			var trace engine.Trace
			if r.res != nil {
				trace = r.res.Trace
			}
			c.tb.Fatalf("%s, %s, at %d: %+v\n%.1500s\n%+v", c.name, r.path, c.now.Load(), req, err.Error(), trace)
		}
		if r.err != nil {
			c.seen["error"]++
			continue
		}
		c.seen[r.path+" "+r.res.Trace.Path]++
		if v, ok := r.res.Value.(promql.Vector); ok && strings.HasPrefix(req.Query, "sort") {
			inOrder := func(a, b promql.Sample) bool { return oracle.Tolerance{Relative: 1e-9, Absolute: 1e-9}.Same(a.F, b.F) }
			require.True(c.tb, slices.EqualFunc(v, want.Value.(promql.Vector), inOrder), "order of %+v", req)
		}
	}
	if res := replies[0].res; res != nil {
		c.checkZip(res.Value)
	}
}

// variants yields Prometheus' answers over the series in other orders, every second one with the last bits of their values changed.
// It computes each only once.
func (c *crossing) variants(req engine.Request) iter.Seq2[int, *promql.Result] {
	var known []*promql.Result
	return func(yield func(int, *promql.Result) bool) {
		for try := range 1000 {
			if try == len(known) {
				series := slices.Clone(c.series)
				rand.New(rand.NewPCG(uint64(try), 3)).Shuffle(len(series), func(i, j int) { series[i], series[j] = series[j], series[i] })
				for i := 0; i < len(series) && try%2 == 1; i++ {
					series[i] = nudged(*series[i], uint64(try))
				}
				known = append(known, c.prometheus(series, req))
			}
			if !yield(try, known[try]) {
				return
			}
		}
	}
}

// unstable reports whether a reply differs only as Prometheus' own variants do, as when ranks tie or a sum is compared with
// another. Such a query has no one right answer. An annotation that comes and goes is no excuse for a difference in value,
// nor for one in another annotation.
func unstable(req engine.Request, r reply, want *promql.Result, variants iter.Seq2[int, *promql.Result]) bool {
	if differsInValue(r.res, r.err, want) {
		for try, v := range variants {
			if try == 24 || differsInValue(&engine.Result{Value: want.Value}, want.Err, v) {
				return try < 24
			}
		}
	}
	extra := slices.DeleteFunc(slices.Clone(r.res.Warnings), func(note string) bool { return strings.HasSuffix(note, "annotations omitted") })
	var lacking []string
	if len(extra) == len(r.res.Warnings) { // Otherwise the API lists any ten.
		lacking = slices.DeleteFunc(oracle.Texts(want.Warnings, req.Query), func(note string) bool { return slices.Contains(extra, note) })
	}
	explains := func(v *promql.Result) bool {
		raised := oracle.Texts(v.Warnings, req.Query)
		if v.Err == nil {
			extra = slices.DeleteFunc(extra, func(note string) bool { return slices.Contains(raised, note) })
			lacking = slices.DeleteFunc(lacking, func(note string) bool { return !slices.Contains(raised, note) })
		}
		return len(extra)+len(lacking) == 0
	}
	explains(want)
	for _, v := range variants {
		if explains(v) {
			return true
		}
	}
	return false
}

// closeInTime allows for the digits that are lost where a query subtracts timestamps, which no nudge of values shows.
func closeInTime(req engine.Request, got *engine.Result, want *promql.Result) bool {
	return (strings.Contains(req.Query, "timestamp(") || strings.Contains(req.Query, "time()")) && got != nil && want.Err == nil && differsInValue(got, nil, want) &&
		oracle.Diff(answerOf(got.Value, nil), answerOf(want.Value, nil), oracle.Tolerance{Relative: 1e-6, Absolute: 1e-6}) == nil
}

func differsInValue(got *engine.Result, err error, want *promql.Result) bool {
	if got != nil {
		got = &engine.Result{Value: got.Value}
	}
	return differs("", got, err, &promql.Result{Value: want.Value, Err: want.Err}) != nil
}

func (c *crossing) prometheus(series []*promql.Series, req engine.Request) *promql.Result {
	if c.deltas {
		return executeWithDeltas(stock(c.syntax), oracle.Queryable(series), req)
	}
	return execute(stock(parser.Options{}), oracle.Queryable(series), req)
}

// nudged changes the last bits of a series' values. Equal values stay equal, and 0 and 1 stay as they are.
func nudged(s promql.Series, salt uint64) *promql.Series {
	nudge := func(v float64) float64 {
		if v == 1 || math.IsNaN(v) {
			return v
		}
		return v * (1 + 2e-15*(rand.New(rand.NewPCG(math.Float64bits(v), salt)).Float64()-0.5))
	}
	s.Floats, s.Histograms = slices.Clone(s.Floats), slices.Clone(s.Histograms)
	for i, p := range s.Floats {
		s.Floats[i].F = nudge(p.F)
	}
	for i, p := range s.Histograms {
		s.Histograms[i].H = p.H.Copy().Mul(nudge(p.H.Count) / p.H.Count)
	}
	return &s
}

// checkZip encodes and compresses a result in parts, as the API does, and reads it back.
func (c *crossing) checkZip(v parser.Value) {
	var whole promjson.Encoder
	var stream pointzip.Stream
	zipped := stream.Begin(nil)
	parts := promjson.Encoder{SpillAt: 8 << 10, Spill: func(text []byte) {
		stream.Add(text)
		zipped = c.zipper.Append(zipped, text)
	}}
	whole.Value(v)
	parts.Value(v)
	parts.Spill(parts.Buf)
	in, err := gzip.NewReader(bytes.NewReader(stream.End(zipped)))
	must(c.tb, err)
	text, err := io.ReadAll(in)
	must(c.tb, err)
	require.Equal(c.tb, whole.Buf, text)
}
