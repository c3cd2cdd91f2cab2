package api

import (
	"context"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/gateway/engine"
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
