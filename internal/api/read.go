package api

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"runtime"
	"runtime/debug"
	"time"

	"harborline.example/tidemark/internal/read/gateway/outlet"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/sched"
)

// prometheusVersion is the release whose PromQL and API we implement. Clients
// choose features by it.
const prometheusVersion = "3.16.0"

// readHandler sends a reply, or returns an error before it has sent anything.
type readHandler func(ctx context.Context, w http.ResponseWriter, p *params) error

func (s *Server) mountReads() {
	for name, h := range map[string]readHandler{
		"query":               s.instant,
		"query_range":         s.ranged,
		"explain":             s.explain,
		"format_query":        s.format,
		"series":              s.listedLookup(s.series),
		"labels":              s.listedLookup(s.labelNames),
		"label/{name}/values": s.listedLookup(s.labelValues),
		"metadata":            s.metadata,
		// Tidemark stores no exemplars, scrapes nothing and evaluates no rules.
		"query_exemplars": s.constant(json.RawMessage(`[]`)),
		"rules":           s.constant(json.RawMessage(`{"groups":[]}`)),
		"alerts":          s.constant(json.RawMessage(`{"alerts":[]}`)),
		"alertmanagers":   s.constant(json.RawMessage(`{"activeAlertmanagers":[],"droppedAlertmanagers":[]}`)),
		"targets":         s.constant(json.RawMessage(`{"activeTargets":[],"droppedTargets":[]}`)),
		// A features member would make Grafana take us for Mimir.
		"status/buildinfo": s.constant(map[string]string{
			"application": "Tidemark", "tidemarkVersion": s.cfg.Version, "version": prometheusVersion,
			"revision": s.cfg.Revision, "branch": "", "buildUser": "", "buildDate": "", "goVersion": runtime.Version(),
		}),
	} {
		isQuery := name == "query" || name == "query_range"
		handler := s.measured(name, s.leavingFiles(isQuery, func(w http.ResponseWriter, r *http.Request) int { return s.serveRead(h, isQuery, w, r) }))
		s.Mount("GET /api/v1/"+name, Read, handler)
		s.Mount("POST /api/v1/"+name, Read, handler)
	}
}

func (s *Server) serveRead(h readHandler, isQuery bool, w http.ResponseWriter, r *http.Request) (status int) {
	ctx, client := outlet.Begin(timing.Start(r.Context()), func() { _ = http.NewResponseController(w).SetWriteDeadline(time.Now()) })
	defer client.End()
	r = r.WithContext(ctx)
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		s.slowLog.warn("a read panicked", "path", r.URL.Path, "cause", cause, "stack", string(debug.Stack()))
		if w.Header().Get("Content-Type") != "" { // The reply has begun.
			panic(http.ErrAbortHandler)
		}
		status = sendFailure(w, classify(fmt.Errorf("unexpected error: %v", cause)))
	}()
	p := readParams(w, r)
	timeout := p.timeout()
	if isQuery && timeout > maxTimeout {
		var stop context.CancelFunc
		ctx, stop = sched.WithMaxTimeout(ctx)
		defer stop()
	} else {
		timeout = min(timeout, maxTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := p.err
	if err == nil {
		err = h(ctx, w, p)
	}
	if err != nil {
		return sendFailure(w, classify(err))
	}
	return http.StatusOK
}

// orTimeout names the cause of a query's end under sched.WithMaxTimeout.
func orTimeout(ctx context.Context, err error) error {
	if errors.Is(err, context.Canceled) && errors.Is(context.Cause(ctx), context.DeadlineExceeded) {
		return context.DeadlineExceeded
	}
	return err
}

func (s *Server) constant(data any) readHandler {
	return func(_ context.Context, w http.ResponseWriter, p *params) error { return s.sendData(w, p.r, data) }
}
