package api

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/shared/fan"
)

const truncated = "results truncated due to limit"

func (s *Server) instant(ctx context.Context, w http.ResponseWriter, p *params) error {
	if p.get("time") == "" {
		p.fail(s.cfg.CheckNow())
	}
	return s.listedQuery(ctx, w, p, p.instantRequest(s.cfg.Now()))
}

func (s *Server) ranged(ctx context.Context, w http.ResponseWriter, p *params) error {
	return s.listedQuery(ctx, w, p, p.rangeRequest())
}

func (p *params) instantRequest(now time.Time) engine.Request {
	t := p.timeOr("time", now.UnixMilli())
	return p.request(t, t, 0)
}

func (p *params) rangeRequest() engine.Request {
	start := p.time("start")
	end := p.time("end")
	if end < start {
		p.check("end", errors.New("end timestamp must not be before start time"))
	}
	step, err := parseDuration(p.get("step"))
	switch {
	case err != nil:
		p.check("step", err)
	case step <= 0:
		p.check("step", errors.New("zero or negative query resolution step widths are not accepted. Try a positive integer"))
	case (end-start)/max(1, step.Milliseconds()) > engine.MaxPoints:
		p.fail(fault.Invalid("exceeded maximum resolution of 11,000 points per timeseries. Try decreasing the query resolution (?step=XX)"))
	case step < time.Millisecond:
		p.check("step", errors.New("the smallest step is one millisecond"))
	}
	return p.request(start, end, step.Milliseconds())
}

func (p *params) request(start, end, step int64) engine.Request {
	if start <= -maxTime || end >= maxTime {
		p.fail(fault.Invalid("the query's time is out of range"))
	}
	return engine.Request{
		Query: p.query(), Start: start, End: end, Step: step,
		Lookback: p.lookback(), Exact: p.flag("exact"), EveryReplica: p.everyReplica(),
		Streamed: true, Dashboard: dashboardOf(p.r.Header), Rule: isRule(p.r.Header), OfClient: isRule(p.r.Header),
	}
}

// dashboardOf returns Grafana's name for the dashboard that asks, as short and
// valid text.
func dashboardOf(h http.Header) string {
	name := cmp.Or(h.Get("X-Dashboard-Title"), h.Get("X-Dashboard-Uid"))
	if plain, err := url.PathUnescape(name); err == nil {
		name = plain
	}
	return strings.Clone(strings.ToValidUTF8(name[:min(len(name), 120)], "")) // It outlives the request.
}

func (s *Server) query(ctx context.Context, w http.ResponseWriter, p *params, req engine.Request) error {
	limit := p.limit()
	if p.err != nil {
		return p.err
	}
	start := time.Now()
	req.TakesView, req.Crowded, req.LastFiles = limit == 0, s.crowded(), s.lastFiles()
	_ = http.NewResponseController(w).SetWriteDeadline(time.Time{}) // It is for the reply, however long the query takes.
	res, err := s.cfg.Engine.Query(ctx, req)
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * maxTimeout))
	err = orTimeout(ctx, err)
	watch := timing.Of(ctx)
	watch.Lap(timing.Evaluate)
	if took := time.Since(start); took >= s.cfg.SlowQuery {
		s.logSlow(req, res, err, took, watch.Breakdown())
	}
	if err != nil {
		return blameQuery(err)
	}
	p.evaluated(res.Trace)
	trace, err := traceJSON(res.Trace)
	if err != nil {
		return err
	}
	setTraceHeaders(w.Header(), res.Trace)

	value, warnings := res.Value, res.Warnings
	if v, cut := truncateValue(value, limit); cut {
		value, warnings = v, append(slices.Clip(warnings), truncated)
	}
	out := s.succeed(w, p.r)
	work := &fan.Serial{Class: res.Class}
	defer work.Rest()
	out.points = true
	out.work = work
	out.watch = watch
	out.Raw(`{"resultType":"` + string(value.Type()) + `","result":`)
	out.Value(value)
	// Only on request: given stats, Grafana forgets the result type of the first series.
	if p.get("stats") != "" {
		out.Raw(`,"stats":{"tidemark":` + trace + `}`)
	}
	out.Raw("}")
	out.notes("warnings", warnings)
	out.notes("infos", res.Infos)
	out.Raw(`,"tidemark":` + trace)
	out.end()
	return nil
}

func blameQuery(err error) error {
	if fault.KindOf(err) == fault.KindInvalid {
		return invalid("query", err)
	}
	return err
}

func traceJSON(t engine.Trace) (string, error) {
	if t.Leaves == nil {
		t.Leaves = []engine.LeafTrace{}
	}
	data, err := json.Marshal(t)
	return string(data), err
}

func setTraceHeaders(h http.Header, t engine.Trace) {
	h.Set("Tidemark-Plan-Version", strconv.FormatUint(t.PlanVersion, 10))
	h.Set("Tidemark-Path", t.Path)
	if t.ErrorBound > 0 {
		h.Set("Tidemark-Error-Bound", strconv.FormatFloat(t.ErrorBound, 'f', -1, 64))
	}
}

func truncateValue(value parser.Value, limit int) (parser.Value, bool) {
	switch v := value.(type) {
	case promql.Matrix:
		return truncate(v, limit)
	case promql.Vector:
		return truncate(v, limit)
	}
	return value, false
}

func truncate[S ~[]T, T any](list S, limit int) (S, bool) {
	if limit > 0 && len(list) > limit {
		return list[:limit], true
	}
	return list, false
}

func (s *Server) logSlow(req engine.Request, res *engine.Result, err error, took time.Duration, b timing.Breakdown) {
	args := []any{
		"query", fmt.Sprintf("%.2000s", req.Query), "took", took.Round(time.Millisecond),
		"start_ms", req.Start, "end_ms", req.End, "step_ms", req.Step, "dashboard", req.Dashboard, "timing", b.Header(),
	}
	if err != nil {
		args = append(args, "err", err)
	} else {
		series, samples := res.Trace.Read()
		args = append(args, "path", res.Trace.Path, "plan_version", res.Trace.PlanVersion, "series", series, "samples", samples)
	}
	s.slowLog.warn("slow query", args...)
}

// eitherRequest takes the parameters of a range query if there is a step, and
// otherwise those of an instant query.
func (p *params) eitherRequest(now time.Time) engine.Request {
	if p.get("step") != "" {
		return p.rangeRequest()
	}
	return p.instantRequest(now)
}

// ReadQuery returns the range or instant query in r. It is for mounted handlers.
func ReadQuery(w http.ResponseWriter, r *http.Request, now time.Time) (engine.Request, error) {
	p := readParams(w, r)
	req := p.eitherRequest(now)
	return req, p.err
}

func (s *Server) explain(ctx context.Context, w http.ResponseWriter, p *params) error {
	req := p.eitherRequest(s.cfg.Now())
	if p.err != nil {
		return p.err
	}
	e, err := s.cfg.Engine.Explain(ctx, req)
	if err != nil {
		return blameQuery(err)
	}
	setTraceHeaders(w.Header(), engine.Trace{PlanVersion: e.PlanVersion, Path: e.Path})
	return s.sendData(w, p.r, e)
}
