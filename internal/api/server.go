// Package api is Tidemark's HTTP surface: Prometheus' query API, remote write and
// OTLP, and the health, metrics and profiling routes of every role.
//
// Every route has a Scope and an audience, checked before its handler runs. Errors of package
// fault become status codes here, and every 503 carries a retry hint both in
// Retry-After and in its text. docs/api.md is the reference.
package api

import (
	"cmp"
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/metadata"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/exemplar"
	"harborline.example/tidemark/internal/inspect/running"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/read/gateway/engine"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/write/otlp"
	"harborline.example/tidemark/internal/write/remotewrite"
	"harborline.example/tidemark/internal/write/route"
)

const (
	defaultSlowQuery = time.Second
	readyTimeout     = 3 * time.Second
	// dataSourcePrefix is where the data sources of Mimir, Cortex and VictoriaMetrics have reads and the rules' configuration. A proxy
	// may open all of it to readers, so no route that writes or deletes samples is there.
	dataSourcePrefix = "/prometheus"
)

// Engine answers reads; *engine.Engine is one. Look-ups return sorted lists of up
// to one item more than the limit.
type Engine interface {
	Query(context.Context, engine.Request) (*engine.Result, error)
	Explain(context.Context, engine.Request) (*engine.Explanation, error)
	Series(context.Context, engine.Lookup) ([]labels.Labels, error)
	LabelNames(context.Context, engine.Lookup) ([]string, error)
	LabelValues(ctx context.Context, name string, l engine.Lookup) ([]string, error)
	Metadata(ctx context.Context, metric string) (map[string][]metadata.Metadata, error)
	Exemplars(context.Context, engine.Lookup) ([]exemplar.Series, error)
	LookupWarnings(engine.Lookup) []string
	Stream(context.Context, engine.Stream) error
	Account() (charge func(bytes int) error, release func())
}

// Config says what a Server serves. With neither Writer nor Engine it has only the
// health, metrics and profiling routes, as a node or a controller needs.
type Config struct {
	Writer *route.Writer // needs an Engine too, to take writes from pairs
	Engine Engine
	Syntax parser.Options // as the Engine has it
	// Retention returns how long the samples of a request's tenants are kept, or 0 if that is not known. It may be nil.
	Retention func(context.Context) time.Duration
	// MayWrite refuses the writes of a tenant that is over its rate, before their bodies are read. It may be nil.
	MayWrite func(context.Context) error
	// WriteLimit holds back a tenant whose writes take the cores from others. It may be nil.
	WriteLimit *sched.WriteLimit
	// ConfirmLease is route.Lease.Confirm for the lease of a load. It may be nil.
	ConfirmLease func(ctx context.Context, holder string) error
	// Running is where queries are listed while they run. By default nobody can see it.
	Running *running.Table
	// Ready decides /-/ready. If it is nil, that always passes.
	Ready func(context.Context) error
	// Grants returns what a token opens. If it is nil, every route is open.
	Grants func(token string) []Grant
	// DefaultTenant returns the name of the default tenant, or "" while that is not known. By default it never is.
	DefaultTenant func(context.Context) (string, error)
	// Version and Revision are Tidemark's own, for the build information.
	Version, Revision string
	// SlowQuery is the duration from which a query is logged; 1 s by default.
	SlowQuery time.Duration
	// OpenFiles is the process' limit, of which reads leave a quarter to writes and to the cluster. 0 is none.
	OpenFiles int64
	// Memory is the process' --memory, and Budget says how much of that is free. They may be 0 and nil.
	Memory int64
	Budget *memory.Budget
	// Now is the time of a federation, and of an instant query that names none. If CheckNow is set and fails, those are refused.
	Now        func() time.Time
	CheckNow   func() error
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// Gatherer is served at /metrics. By default it is Registerer, if that is one.
	Gatherer prometheus.Gatherer
}

// Server is an http.Handler.
type Server struct {
	cfg      Config
	mux      *http.ServeMux
	guard    *guard
	memory   requestMemory
	parser   parser.Parser
	receiver *remotewrite.Receiver
	otlp     *otlp.Receiver

	replies       sync.Pool
	federateTools sync.Pool
	connections   atomic.Int64

	requests  *prometheus.CounterVec
	durations *prometheus.HistogramVec
	slowLog   sampledLog
	writeLog  sampledLog
}

// New returns a Server with all the routes that cfg allows.
func New(cfg Config) *Server {
	cfg.Logger = cmp.Or(cfg.Logger, slog.New(slog.DiscardHandler))
	cfg.SlowQuery = cmp.Or(cfg.SlowQuery, defaultSlowQuery)
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	if cfg.CheckNow == nil {
		cfg.CheckNow = func() error { return nil }
	}
	if cfg.MayWrite == nil {
		cfg.MayWrite = func(context.Context) error { return nil }
	}
	if cfg.DefaultTenant == nil {
		cfg.DefaultTenant = func(context.Context) (string, error) { return "", nil }
	}
	cfg.Running = cmp.Or(cfg.Running, running.NewTable("", time.Now))
	if cfg.Gatherer == nil {
		cfg.Gatherer, _ = cfg.Registerer.(prometheus.Gatherer)
	}
	s := &Server{
		cfg: cfg, mux: http.NewServeMux(), guard: &guard{grants: cfg.Grants, defaultTenant: cfg.DefaultTenant}, parser: parser.NewParser(cfg.Syntax),
		slowLog: newSampledLog(cfg.Logger), writeLog: newSampledLog(cfg.Logger),
		requests: promauto.With(cfg.Registerer).NewCounterVec(prometheus.CounterOpts{
			Name: "tidemark_http_requests_total", Help: "Reads and writes answered.",
		}, []string{"handler", "code"}),
		durations: promauto.With(cfg.Registerer).NewHistogramVec(prometheus.HistogramOpts{
			Name: "tidemark_http_request_seconds", Help: "Time to answer reads and writes.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 18),
		}, []string{"handler"}),
	}
	s.memory = newRequestMemory(cfg.Budget, cfg.Memory)
	s.replies.New = newReply
	s.federateTools.New = newFederateTools
	s.mountOperations()
	if cfg.Engine != nil {
		s.mountReads()
	}
	if cfg.Writer != nil {
		s.mountWrites()
	}
	return s
}

// ServeHTTP implements http.Handler.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if s.usesOver(4) {
		if _, route := s.mux.Handler(r); route == "" {
			w.Header().Set("Connection", "close")
		}
	}
	s.mux.ServeHTTP(w, r)
}

// HTTPServer returns a server for s whose timeouts shed stalled clients.
func (s *Server) HTTPServer() *http.Server {
	return &http.Server{
		Handler:           s,
		ConnContext:       intake.With,
		ConnState:         s.countConnection,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       time.Minute,
		WriteTimeout:      2 * maxTimeout,
		// Longer than senders keep a connection, so that they close it first.
		IdleTimeout: 6 * time.Minute,
		ErrorLog:    slog.NewLogLogger(s.cfg.Logger.Handler(), slog.LevelWarn),
	}
}

// Mount adds a route, with a pattern of http.ServeMux. One that changes state must
// not accept GET, since only other methods are guarded against cross-site requests.
//
// The route is about the whole cluster. No tenant's token opens it, and its requests have no tenant.Scope.
func (s *Server) Mount(pattern string, scope Scope, h http.Handler) {
	s.mount(pattern, scope, wholeCluster, h)
}

// MountForTenant adds a route that tenants may use. Its handler must keep to tenant.Of its context.
func (s *Server) MountForTenant(pattern string, scope Scope, h http.Handler) {
	s.mount(pattern, scope, anyTenant, h)
}

// MountAboutTenant is MountForTenant for a route that no tenant's token opens.
func (s *Server) MountAboutTenant(pattern string, scope Scope, h http.Handler) {
	s.mount(pattern, scope, operatorForTenant, h)
}

func (s *Server) mount(pattern string, scope Scope, serves audience, h http.Handler) {
	s.cfg.Logger.Debug("serving a route", "pattern", pattern)
	upload, isUpload := h.(Upload)
	if isUpload {
		h = upload.Handler
	}
	hasForm := scope >= Rules && !isUpload
	h = s.logged(pattern, scope, h)
	guarded := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("X-Content-Type-Options", "nosniff")
		closes := s.usesOver(4) && w.Header().Get("Connection") == "" // A process that is stopping has said so already.
		if closes {
			w.Header().Set("Connection", "close")
		}
		if scope == Write { // The guard may wait for the default tenant's name.
			r = r.WithContext(context.WithValue(r.Context(), arrivedKey{}, time.Now()))
		}
		r, refused := s.guard.admit(r, scope, serves)
		if refused != nil {
			deny(w, r, *refused)
			return
		}
		if closes && scope == Write {
			w.Header().Del("Connection")
		}
		if hasForm {
			if err := s.readCommandForm(w, r, serves); err != nil {
				SendError(w, err)
				return
			}
		} else if scope != Read { // Only forms and headers have no account of their own.
			intake.From(r.Context()).Pause()
		}
		if scope != Write && serves == anyTenant { // Writes have their own pools, and an operator must see why the process is full.
			if err := s.memory.admit(r.Context()); err != nil {
				SendError(w, err)
				return
			}
		}
		h.ServeHTTP(w, r)
	})
	s.mux.Handle(pattern, guarded)
	if method, path, _ := strings.Cut(pattern, " "); serves == anyTenant && (scope == Read || strings.HasPrefix(path, "/config/")) {
		s.mux.Handle(method+" "+dataSourcePrefix+path, http.StripPrefix(dataSourcePrefix, guarded))
	}
}

// measured counts and times a handler that returns the status it sent.
func (s *Server) measured(name string, h func(http.ResponseWriter, *http.Request) int) http.Handler {
	duration := s.durations.WithLabelValues(name)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		start := time.Now()
		status := h(w, r)
		duration.Observe(time.Since(start).Seconds())
		s.requests.WithLabelValues(name, strconv.Itoa(status)).Inc()
		if status == statusBrokenOff {
			panic(http.ErrAbortHandler) // The connection closes without the end of the body.
		}
	})
}

func (s *Server) mountOperations() {
	s.Mount("GET /-/healthy", Public, http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(w, "Tidemark is healthy.\n")
	}))
	s.Mount("GET /-/ready", Public, http.HandlerFunc(s.serveReady))
	if s.cfg.Gatherer != nil {
		s.Mount("GET /metrics", Read, promhttp.HandlerFor(s.cfg.Gatherer, promhttp.HandlerOpts{}))
	}
	// The command line is left out, as it may hold secrets.
	profiles := map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace, "block": profileBlocking, "mutex": profileMutexes}
	for name, h := range profiles {
		s.Mount("GET /debug/pprof/"+name, Admin, h)
	}
}

func (s *Server) serveReady(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), readyTimeout)
	defer cancel()
	var err error
	if s.cfg.Ready != nil {
		err = s.cfg.Ready(ctx)
	}
	if err != nil {
		w.Header().Set("Retry-After", retryAfter)
		http.Error(w, "Tidemark is not ready: "+err.Error(), http.StatusServiceUnavailable)
		return
	}
	_, _ = io.WriteString(w, "Tidemark is ready.\n")
}
