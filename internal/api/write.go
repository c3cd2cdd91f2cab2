package api

import (
	"cmp"
	"context"
	"errors"
	"io"
	"net/http"
	"strconv"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/otlp"
	"harborline.example/tidemark/internal/write/remotewrite"
	"harborline.example/tidemark/internal/write/route"
)

const (
	plainText = "text/plain; charset=utf-8"
	otlpPath  = "/api/v1/otlp/v1/metrics"
	// otlpSuffix is what an exporter appends to its endpoint. It ends each of OTLP's paths, and no other.
	otlpSuffix = "/v1/metrics"
)

func (s *Server) mountWrites() {
	s.mountDeletion()
	s.receiver = remotewrite.New(s.cfg.Writer)
	s.otlp = otlp.NewReceiver(s.cfg.Writer)
	if s.cfg.Engine != nil {
		s.otlp.History = s.history
		s.otlp.Times = s.sampleTimes
	}
	if s.cfg.Registerer != nil {
		s.cfg.Registerer.MustRegister(s.otlp.Suspects())
	}
	// The first paths are Prometheus'. The others are Mimir's and Cortex', and a collector's.
	for _, path := range []string{"/api/v1/write", "/api/v1/push"} {
		s.MountForTenant("POST "+path, Write, s.measured("write", s.limited(s.remoteWrite)))
	}
	for _, path := range []string{otlpPath, "/otlp" + otlpSuffix, otlpSuffix} {
		s.MountForTenant("POST "+path, Write, s.measured("otlp", s.limited(s.otlpWrite)))
		s.mux.HandleFunc(path, refuseOTLPMethod)
	}
}

// PromoteBy must come before the Server serves, and it must have a Writer.
func (s *Server) PromoteBy(p otlp.Promotions) { s.otlp.Promotions = p }

func refuseOTLPMethod(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("Allow", http.MethodPost)
	w.Header().Set("Connection", "close") // It takes no token, so it must not keep a connection that writes need.
	sendOTLPFailure(w, r, failure{status: http.StatusMethodNotAllowed, message: "OTLP takes only POST"})
}

// Notices says what senders do wrong, for the cluster's status. The Server must have a Writer.
func (s *Server) Notices() []string { return s.otlp.Suspects().Notices() }

// limited has a write wait for its tenant's share before its body is read.
func (s *Server) limited(write func(http.ResponseWriter, *http.Request) int) func(http.ResponseWriter, *http.Request) int {
	if s.cfg.WriteLimit == nil {
		return write
	}
	return func(w http.ResponseWriter, r *http.Request) int {
		if scope, err := tenant.Of(r.Context()); err == nil { // Otherwise mayWrite refuses it.
			end := s.cfg.WriteLimit.Begin(r.Context(), scope, r.ContentLength)
			defer end()
		}
		return write(w, r)
	}
}

// arrivedKey has the time at which a write's headers had come.
type arrivedKey struct{}

// mayWrite comes before a body is read. The write must go on with the context that it returns.
func (s *Server) mayWrite(ctx context.Context) (context.Context, error) {
	return s.cfg.Writer.Admit(ctx, ctx.Value(arrivedKey{}).(time.Time), func(ctx context.Context) error {
		scope, err := tenant.Of(ctx)
		return cmp.Or(err, s.cfg.MayWrite(ctx), s.cfg.Writer.CheckShare(scope))
	})
}

// remoteBody is a route.Remote.
type remoteBody struct {
	io.Reader
	w http.ResponseWriter
}

func (b remoteBody) Interrupt() { b.SetReadDeadline(time.Now()) }

func (b remoteBody) SetReadDeadline(t time.Time) {
	_ = http.NewResponseController(b.w).SetReadDeadline(t) // It fails only if the connection is closed.
}

func (s *Server) remoteWrite(w http.ResponseWriter, r *http.Request) int {
	format, err := remotewrite.Negotiate(r.Header.Get("Content-Type"), r.Header.Get("Content-Encoding"))
	if err != nil {
		return s.sendWriteFailure(w, r, err)
	}
	var written route.Written
	ctx := r.Context()
	from, err := originOf(r)
	if err == nil {
		ctx, err = s.mayWrite(ctx)
	}
	if err == nil {
		from.Lease = s.leaseOf(r, from)
		written, err = s.receiver.WriteFrom(ctx, format, remoteBody{r.Body, w}, from)
	}
	if format.Version == remotewrite.V2 {
		w.Header().Set("X-Prometheus-Remote-Write-Samples-Written", strconv.Itoa(written.Floats))
		w.Header().Set("X-Prometheus-Remote-Write-Histograms-Written", strconv.Itoa(written.Histograms))
		w.Header().Set("X-Prometheus-Remote-Write-Exemplars-Written", strconv.Itoa(written.Exemplars))
	}
	if err != nil {
		return s.sendWriteFailure(w, r, err)
	}
	w.WriteHeader(http.StatusNoContent)
	return http.StatusNoContent
}

func (s *Server) sendWriteFailure(w http.ResponseWriter, r *http.Request, err error) int {
	refusal, ok := errors.AsType[*remotewrite.Unsupported](err)
	if !ok {
		f := s.writeFailure(r, err, http.StatusBadRequest) // vmagent would send the request again for ever after a 413
		return f.send(w, plainText, []byte(f.message+"\n"))
	}
	if refusal.Types != "" {
		w.Header().Set("Accept", refusal.Types)
	}
	if refusal.Encodings != "" {
		w.Header().Set("Accept-Encoding", refusal.Encodings)
	}
	return failure{status: http.StatusUnsupportedMediaType}.send(w, plainText, []byte(err.Error()+"\n"))
}

func (s *Server) otlpWrite(w http.ResponseWriter, r *http.Request) int {
	format, err := otlp.Negotiate(r.Header.Get("Content-Type"), r.Header.Get("Content-Encoding"))
	if err != nil {
		return sendOTLPFailure(w, r, failure{status: http.StatusUnsupportedMediaType, message: err.Error()})
	}
	var partial otlp.Partial
	ctx, err := s.mayWrite(r.Context())
	if err == nil {
		partial, err = s.otlp.Write(ctx, format, remoteBody{r.Body, w})
	}
	if err != nil {
		return sendOTLPFailure(w, r, s.writeFailure(r, err, http.StatusRequestEntityTooLarge))
	}
	if partial.Why != "" {
		s.writeLog.warn("write failed", "status", http.StatusOK, "from", r.RemoteAddr, "err", partial.Why)
	}
	w.Header().Set("Content-Type", format.ContentType())
	_, _ = w.Write(format.Success(partial))
	return http.StatusOK
}

// sendOTLPFailure answers in the encoding of the request, as OTLP asks of every error.
func sendOTLPFailure(w http.ResponseWriter, r *http.Request, f failure) int {
	format, _ := otlp.Negotiate(r.Header.Get("Content-Type"), "") // protobuf, if the type is neither
	return f.send(w, format.ContentType(), format.Failure(f.message))
}

// writeFailure answers 4xx only when a retry cannot help, since senders then drop
// the batch.
func (s *Server) writeFailure(r *http.Request, err error, overLimit int) failure {
	f := refusal("", err.Error())
	switch fault.KindOf(err) {
	case fault.KindInvalid:
		f = failure{status: http.StatusBadRequest, message: err.Error()}
	case fault.KindLimit:
		f = failure{status: overLimit, message: err.Error()}
	}
	s.writeLog.warn("write failed", "status", f.status, "from", r.RemoteAddr, "err", err)
	return f
}
