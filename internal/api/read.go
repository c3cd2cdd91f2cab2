package api

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"runtime/debug"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/memory/outlet"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/sched"
)

// readHandler sends a reply, or returns an error before it has sent anything, or errBrokenOff.
type readHandler func(ctx context.Context, w http.ResponseWriter, p *params) error

func (s *Server) mountReads() {
	for name, h := range map[string]readHandler{
		"query":               s.instant,
		"query_range":         s.ranged,
		"explain":             s.explain,
		"format_query":        s.format,
		"parse_query":         s.parse,
		"series":              s.listedLookup(s.series),
		"labels":              s.listedLookup(s.labelNames),
		"label/{name}/values": s.listedLookup(s.labelValues),
		"metadata":            s.metadata,
		"query_exemplars":     s.exemplars,
	} {
		s.mountRead(name, h)
	}
	s.mountStatus()
	s.MountForTenant("POST "+remoteReadPath, Read, s.reader("read", streamRoute, s.remoteRead))
	federate := s.reader("federate", streamRoute, s.federate)
	s.MountForTenant("GET /federate", Read, federate)
	s.MountForTenant("POST /federate", Read, federate)
}

// A routeKind decides how long a read may take.
type routeKind int

const (
	lookupRoute routeKind = iota // up to maxTimeout
	queryRoute                   // longer if it has lost its summary
	streamRoute                  // as long as it makes progress
)

func (s *Server) reader(name string, kind routeKind, h readHandler) http.Handler {
	return s.measured(name, s.leavingFiles(kind == queryRoute, func(w http.ResponseWriter, r *http.Request) int { return s.serveRead(h, kind, w, r) }))
}

func (s *Server) mountRead(name string, h readHandler) {
	kind := lookupRoute
	if name == "query" || name == "query_range" {
		kind = queryRoute
	}
	handler := s.reader(name, kind, h)
	s.MountForTenant("GET /api/v1/"+name, Read, handler)
	s.MountForTenant("POST /api/v1/"+name, Read, handler)
}

// MountList adds a read under /api/v1/, whose data goes in Prometheus' envelope.
func (s *Server) MountList(name string, list func(context.Context, url.Values) (data any, _ error)) {
	s.mountRead(name, func(ctx context.Context, w http.ResponseWriter, p *params) error {
		data, err := list(ctx, p.r.Form)
		if err != nil {
			return err
		}
		return s.sendData(w, p.r, data)
	})
}

// Selectors returns the match[] parameters of a form, within the limits of a look-up.
func (s *Server) Selectors(form url.Values) ([][]*labels.Matcher, error) {
	l, err := s.lookup(&params{r: &http.Request{Form: form}})
	if err != nil {
		return nil, invalid("match[]", err)
	}
	return l.Matchers, nil
}

func (s *Server) serveRead(h readHandler, kind routeKind, w http.ResponseWriter, r *http.Request) (status int) {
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
	p.fail(s.memory.holdForm(p, memoryWait))
	timeout := p.timeout()
	if kind == queryRoute && timeout > maxTimeout {
		var stop context.CancelFunc
		ctx, stop = sched.WithMaxTimeout(ctx)
		defer stop()
	} else if kind == lookupRoute {
		timeout = min(timeout, maxTimeout)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	err := p.err
	if err == nil {
		err = h(ctx, w, p)
	}
	if errors.Is(err, errBrokenOff) {
		s.slowLog.warn("a read was broken off", "path", r.URL.Path, "err", err)
		return statusBrokenOff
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
