package api

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/page"
)

// history is the otlp.History of the Server's engine. A write waits for it, so it has the priority of a rule.
func (s *Server) history(ctx context.Context, selector []*labels.Matcher, mint, maxt int64) (promql.Matrix, error) {
	query := fmt.Sprintf("%s[%dms]", &parser.VectorSelector{LabelMatchers: selector}, maxt-mint)
	res, err := s.cfg.Engine.Query(ctx, engine.Request{Query: pattern.Escape(query), Start: maxt, End: maxt, Exact: true, Rule: true})
	if err != nil {
		return nil, err
	}
	series, _ := res.Value.(promql.Matrix)
	return series, nil
}

// sampleTimes is the otlp.Times of the Server's engine. No query shows a stale marker, so it reads as remote read does.
func (s *Server) sampleTimes(ctx context.Context, selector []*labels.Matcher, mint, maxt int64, visit func(labels.Labels, []int64)) error {
	send := func(all []page.Series) error {
		for _, series := range all {
			var stored prompb.TimeSeries
			if err := stored.Unmarshal(series.Data); err != nil {
				return err
			}
			var times []int64
			for _, sample := range stored.Samples {
				times = append(times, sample.Timestamp)
			}
			for _, h := range stored.Histograms {
				times = append(times, h.Timestamp)
			}
			slices.Sort(times)
			visit(series.Labels, times)
		}
		return nil
	}
	lookup := engine.Lookup{Matchers: [][]*labels.Matcher{selector}, Start: mint, End: maxt}
	return s.cfg.Engine.Stream(engine.Unnoted(ctx), engine.Stream{Lookup: lookup, Form: page.Samples, Send: send})
}
