package cli

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/alecthomas/kong"
	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/gateway/timing"
)

// duration is a flag in PromQL's notation, which has days and weeks.
type duration = model.Duration

// queryArgs is a query and the times to ask it for.
type queryArgs struct {
	Query string   `arg:"" help:"PromQL."`
	Range duration `placeholder:"1h" help:"Make it a range query over this much time, aligned to the step as Grafana does it."`
	Step  duration `default:"15s" help:"The step of a range query."`
	Time  instant  `help:"The instant, or the end of the range: RFC 3339, Unix seconds, or a local time as tables print it. The default is now."`
}

// Validate refuses a --step that would be ignored: `plan pin` would pin an instant where a graph was meant.
func (q queryArgs) Validate(k *kong.Context) error {
	if q.Range == 0 && flagGiven(k, "step") {
		return errors.New("--step needs --range")
	}
	return nil
}

func (q queryArgs) form() url.Values {
	form, end := url.Values{"query": {q.Query}}, q.Time.at
	if !q.Time.given {
		end = time.Now()
	}
	seconds := func(ms int64) []string { return []string{strconv.FormatFloat(float64(ms)/1000, 'f', 3, 64)} }
	if q.Range == 0 {
		form["time"] = seconds(end.UnixMilli())
		return form
	}
	step := time.Duration(q.Step).Milliseconds()
	floor := func(t time.Time) int64 { return t.UnixMilli() / max(step, 1) * step }
	form["start"], form["end"], form["step"] = seconds(floor(end.Add(-time.Duration(q.Range)))), seconds(floor(end)), seconds(step)
	return form
}

type queryCmd struct {
	remote
	queryArgs
	Exact bool `help:"Bypass summaries, sketches and caches."`
	Dedup bool `default:"true" help:"Show one sample of each scrape of a Prometheus pair. With --dedup=false, show each replica under __replica__."`
}

func (cmd queryCmd) Run(c console) error {
	form := cmd.form()
	path := "/api/v1/query"
	if cmd.Range != 0 {
		path += "_range"
	}
	form.Set("exact", strconv.FormatBool(cmd.Exact))
	form.Set("dedup", strconv.FormatBool(cmd.Dedup))
	var reply struct {
		Data            queryData
		Warnings, Infos []string
		Tidemark        engine.Trace
	}
	var spent timing.Breakdown
	cmd.onHeader = func(h http.Header) { spent = timing.ParseHeader(h.Get("Server-Timing")) }
	return cmd.show(c, http.MethodPost, path, form, &reply, func(s *sheet) {
		printValue(s, reply.Data.value)
		for _, note := range append(reply.Warnings, reply.Infos...) {
			fmt.Fprintln(c.err, printable(note))
		}
		if reply.Tidemark.Path != "" { // --url may name a Prometheus, to compare
			s.line("")
			s.line("path %s, plan version %d", reply.Tidemark.Path, reply.Tidemark.PlanVersion)
			s.line("%s", timingText(spent))
		}
	})
}

func timingText(b timing.Breakdown) string {
	var stages []string
	for stage, d := range b.Spent {
		if d >= 50*time.Microsecond {
			stages = append(stages, fmt.Sprintf("%s %.1f", timing.Stage(stage), d.Seconds()*1000))
		}
	}
	text := fmt.Sprintf("took %.1f ms: %s", b.Total().Seconds()*1000, strings.Join(stages, ", "))
	if b.Node != "" {
		text += "; the slowest node was " + b.Node
	}
	return text
}

// queryData is the data member of an answer.
type queryData struct{ value model.Value }

func (d *queryData) UnmarshalJSON(b []byte) error {
	var data struct {
		ResultType model.ValueType
		Result     json.RawMessage
	}
	if err := json.Unmarshal(b, &data); err != nil {
		return err
	}
	d.value = map[model.ValueType]model.Value{
		model.ValScalar: &model.Scalar{}, model.ValString: &model.String{}, model.ValVector: &model.Vector{}, model.ValMatrix: &model.Matrix{},
	}[data.ResultType]
	return json.Unmarshal(data.Result, d.value)
}

func printValue(s *sheet, value model.Value) {
	switch v := value.(type) {
	case *model.Scalar:
		s.row(v.Value)
	case *model.String:
		s.row(v.Value)
	case *model.Vector:
		s.row("SERIES", "VALUE")
		for _, sample := range *v {
			if sample.Histogram != nil {
				s.row(sample.Metric, sample.Histogram)
			} else {
				s.row(sample.Metric, sample.Value)
			}
		}
	case *model.Matrix:
		s.row("SERIES", "TIME", "VALUE")
		for _, series := range *v {
			for _, p := range series.Values {
				s.row(series.Metric, timeText(int64(p.Timestamp)), p.Value)
			}
			for _, p := range series.Histograms {
				s.row(series.Metric, timeText(int64(p.Timestamp)), p.Histogram)
			}
		}
	}
}

type explainCmd struct {
	remote
	queryArgs
}

func (cmd explainCmd) Run(c console) error {
	var reply struct{ Data engine.Explanation }
	return cmd.show(c, http.MethodPost, "/api/v1/explain", cmd.form(), &reply, func(s *sheet) {
		s.line("Path %s under plan version %d", reply.Data.Path, reply.Data.PlanVersion)
		for _, l := range reply.Data.Leaves {
			s.line("")
			s.line("%s", l.Expr)
			s.row("  path", fmt.Sprintf("%s, on %d shards", l.Path, l.Shards))
			if l.Summary != 0 {
				s.row("  summary", fmt.Sprintf("%d: %s", l.Summary, l.SummaryExpr))
			}
			if l.Coverage != nil {
				s.row("  covers", timeText(l.Coverage.From)+" to "+timeText(min(l.Coverage.To, time.Now().UnixMilli())))
			}
			if l.Reason != "" {
				s.row("  why", l.Reason)
				s.row("  misses", l.Misses)
			}
			if l.Next != "" {
				s.row("  next", l.Next)
			}
		}
	})
}
