package api

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/read/gateway/engine"
)

// whileListed runs answer where an operator can see and stop it.
func (s *Server) whileListed(ctx context.Context, r *http.Request, q running.Query, answer func(context.Context, *running.Entry) error) (err error) {
	q.Route, q.Client = strings.TrimPrefix(r.URL.Path, "/api/v1/"), r.RemoteAddr
	ctx, entry := s.cfg.Running.Begin(ctx, q)
	defer func() { entry.End(err) }()
	if err = answer(ctx, entry); err != nil && errors.Is(context.Cause(ctx), running.ErrStopped) {
		return running.ErrStopped
	}
	return err
}

func (s *Server) listedQuery(ctx context.Context, w http.ResponseWriter, p *params, req engine.Request) error {
	q := running.Query{Text: req.Query, Dashboard: req.Dashboard, Rule: req.Rule, Range: req.End - req.Start, Step: req.Step}
	return s.whileListed(ctx, p.r, q, func(ctx context.Context, entry *running.Entry) error {
		p.listed = entry
		return s.query(ctx, w, p, req)
	})
}

func (s *Server) listedLookup(h readHandler) readHandler {
	return func(ctx context.Context, w http.ResponseWriter, p *params) error {
		q := running.Query{Text: strings.Join(p.r.Form["match[]"], " or "), Dashboard: dashboardOf(p.r.Header)}
		return s.whileListed(ctx, p.r, q, func(ctx context.Context, _ *running.Entry) error { return h(ctx, w, p) })
	}
}

func (p *params) evaluated(t engine.Trace) {
	series, samples := t.Read()
	p.listed.Evaluated(t.Path, series, samples)
}
