package api

import (
	"context"
	"net/http"

	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/read/shared/split"
)

// exemplars serves query_exemplars. As in Prometheus, only the query's selectors count, and not their offsets or ranges.
func (s *Server) exemplars(ctx context.Context, w http.ResponseWriter, p *params) error {
	l := engine.Lookup{Start: p.timeOr("start", -maxTime), End: p.timeOr("end", maxTime)}
	text := p.query()
	if p.err != nil {
		return p.err
	}
	if l.End < l.Start {
		return fault.Invalid("end timestamp must not be before start timestamp")
	}
	expr, err := split.Parse(s.parser, text)
	if err != nil {
		return err
	}
	l.Matchers = parser.ExtractSelectors(expr)
	q := running.Query{Text: text, Dashboard: dashboardOf(p.r.Header)}
	return s.whileListed(ctx, p.r, q, func(ctx context.Context, _ *running.Entry) error {
		found, err := s.cfg.Engine.Exemplars(ctx, l)
		if err != nil {
			return err
		}
		out := s.succeed(w, p.r)
		out.Exemplars(found)
		out.end()
		return nil
	})
}
