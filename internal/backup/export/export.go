// Package export is a gateway's side of a backup. It divides all the data into parts, and serves each part in pages of
// bounded size. It keeps no state between requests, so any gateway can serve the next page.
//
// A page is read as a query is, from one replica under its lease, so it holds every sample in its span of time that
// was acknowledged before it was asked for. A part is a shard. Nothing is assumed about which series a shard holds,
// only that a stored sample stays in its shard until its metric is widened, which moves.go deals with. A page has every replica's stream, whether or not queries show it.
package export

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/memory"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/tenant/limit"
)

const (
	// Path answers with a Description, and Path/N?cluster=C&cursor=K with a page of part N.
	// A client that reads widened metrics again adds follows=true, and asks for those as the part ByName with metric=M.
	Path = "/api/v1/admin/backup"
	// ByName is the part that has one metric, wherever it lies.
	ByName = "metric"
	// NextHeader is on every page. It holds the cursor of the next one, or Done.
	NextHeader = "Tidemark-Next"
	// Done is the cursor after a part's last page. The cursor of its first is empty.
	Done = "done"
	// Pages is how many pages a gateway reads at once.
	Pages = 4

	maxPageBytes = 64 << 20
	// sampleBytes is about what a node counts for a float.
	sampleBytes = 26
	// earliest is before any sample that a gateway accepts, and far enough from MinInt64 to subtract.
	earliest = math.MinInt64 / 4
)

// Description says what there is to back up.
type Description struct {
	Cluster string    `json:"cluster"` // for the pages' requests; see ID
	Parts   int       `json:"parts"`
	Floor   int64     `json:"floor"` // samples before it are past retention
	Time    time.Time `json:"time"`
	// Listed says that no histogram is native.MostlyPadding unless its sender made it so. 0.2.0 leaves it out.
	Listed bool `json:"listed"`
	// Streams is always true. The commands of 0.5.0 load nothing without it.
	Streams bool `json:"streams"`
	// Level is the cluster's. 0.4.0 and earlier leave it out.
	Level level.Level `json:"level"`
	// ReplicaLabels is each --replica-label that the gateways follow.
	ReplicaLabels batch.ExtraReplicaLabels `json:"replica_labels,omitempty"`
	// Generations counts the moves of each widened metric.
	Generations map[string]uint64 `json:"generations,omitempty"`
	// Tenants are those of the request.
	Tenants Tenants `json:"tenants"`
	// Quotas are only for a request of all tenants.
	Quotas map[tenant.ID]limit.Settings `json:"quotas,omitempty"`
}

// Reader is the part of gather.Gatherer that a Server uses.
type Reader interface {
	Cluster(context.Context) (*cluster.Map, *plan.Plan, error)
	SamplesOn(context.Context, *cluster.Map, shardapi.SamplesRequest, func(int) error) (gather.Raw, error)
	Samples(context.Context, shardapi.SamplesRequest, func(int) error) (gather.Raw, error)
	Lookup(context.Context, shardapi.LookupRequest, func(int) error) ([]*shardapi.LookupResponse, error)
}

// Config is what a Server needs.
type Config struct {
	Map    func() *cluster.Map // nil until known
	Reader Reader
	Memory int64          // for all pages together
	Budget *memory.Budget // the process'; it may be nil
	Now    func() time.Time
	Quotas func(context.Context) (map[tenant.ID]limit.Settings, error) // may be nil
	// ReplicaLabels is this gateway's --replica-label.
	ReplicaLabels []string
}

// Server serves the routes.
type Server struct {
	cfg       Config
	pageBytes int64
	pages     *memory.Pool
	encoders  chan *frame.Encoder // holding one is the right to read a page
	// checkedFor is the last Description.Cluster for which the shards were asked for their grids.
	checkedFor atomic.Pointer[string]
}

// Mount adds the routes to s.
func Mount(s *api.Server, cfg Config) {
	e := &Server{cfg: cfg, pageBytes: min(cfg.Memory/Pages/2, maxPageBytes), encoders: make(chan *frame.Encoder, Pages)}
	e.pages = cfg.Budget.Pool("backups", memory.Limits{Most: cfg.Memory, Sure: 2 * e.pageBytes})
	for range Pages {
		e.encoders <- frame.NewEncoder()
	}
	s.MountForTenant("GET "+Path, api.Admin, e.route(e.describe))
	s.MountForTenant("GET "+Path+"/{part}", api.Admin, e.route(e.page))
}

func (s *Server) route(answer func(http.Header, *http.Request, *cluster.Map) ([]byte, error)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		m := s.cfg.Map()
		if m == nil {
			api.SendError(w, fault.Refused("this gateway has not joined the cluster yet"))
			return
		}
		body, err := answer(w.Header(), r, m)
		if err != nil {
			api.SendError(w, err)
			return
		}
		w.Header().Set("Content-Length", strconv.Itoa(len(body))) // so that a cut reply cannot pass for a whole one
		w.Header().Set("Cache-Control", "no-store")
		_, _ = w.Write(body) // the client has gone
	}
}

func (s *Server) describe(h http.Header, r *http.Request, _ *cluster.Map) (_ []byte, err error) {
	var m *cluster.Map
	if r.FormValue("follows") != "" {
		m, err = s.currentMap(r.Context())
	} else {
		m, _, err = s.cfg.Reader.Cluster(r.Context())
	}
	if err != nil {
		return nil, err
	}
	scope, err := tenant.Of(r.Context())
	if err != nil {
		return nil, err
	}
	var quotas map[tenant.ID]limit.Settings
	if scope == tenant.All && s.cfg.Quotas != nil {
		if quotas, err = s.cfg.Quotas(r.Context()); err != nil {
			return nil, err
		}
	}
	h.Set("Content-Type", "application/json")
	return json.Marshal(Description{
		Cluster: stampedID(m), Parts: len(m.Shards), Floor: m.Floor, Time: s.cfg.Now().UTC(), Listed: true, Streams: true, Generations: generationsOf(m, scope),
		Tenants: Tenants{Scope: scope, Default: m.Tenant()}, Quotas: quotas, ReplicaLabels: m.ReplicaLabels(s.cfg.ReplicaLabels), Level: m.Level(),
	})
}

// A fetcher reads samples of one part.
type fetcher func(context.Context, shardapi.SamplesRequest) (gather.Raw, error)

func (s *Server) fetcherOfShard(shard []cluster.ShardID, described string, follows bool) fetcher {
	return func(ctx context.Context, req shardapi.SamplesRequest) (gather.Raw, error) {
		req.Shards = shard
		for {
			m, err := s.mapForPage(ctx, described, follows)
			if err != nil {
				return gather.Raw{}, err
			}
			if raw, err := s.cfg.Reader.SamplesOn(ctx, m, req, unlimited); !errors.Is(err, gather.ErrMoved) {
				return raw, err
			}
		}
	}
}

func (s *Server) fetchAnywhere(ctx context.Context, req shardapi.SamplesRequest) (gather.Raw, error) {
	charged := int64(0)
	return s.cfg.Reader.Samples(ctx, req, func(bytes int) error { // MaxBytes bounds each node, but not their sum.
		charged += int64(bytes)
		if req.MaxBytes > 0 && charged > 2*req.MaxBytes {
			return errPageFull
		}
		return nil
	})
}

// selecting returns a fetcher of the streams that the request's tenants have for a selector, under the names of a backup.
func (fetch fetcher) selecting(ms []*labels.Matcher) fetcher {
	return func(ctx context.Context, req shardapi.SamplesRequest) (all gather.Raw, _ error) {
		naming, selectors, err := storedSelectors(ctx, append(ms, batch.EveryStream()))
		if err != nil {
			return all, err
		}
		var bytes int64
		appendShown := func(dst, stored []shardapi.Series) []shardapi.Series {
			for _, s := range stored {
				s.Labels = naming.Show(s.Labels)
				bytes += sizeOf(s)
				dst = append(dst, s)
			}
			return dst
		}
		for _, req.Matchers = range selectors {
			if req.MaxBytes > 0 && bytes > req.MaxBytes {
				return all, errPageFull
			}
			raw, err := fetch(ctx, req)
			if err != nil {
				return all, err
			}
			all.Series = appendShown(all.Series, raw.Series)
			all.Doubts = appendShown(all.Doubts, raw.Doubts)
			all.Sources = appendShown(all.Sources, raw.Sources)
		}
		return all, nil
	}
}

var errPageFull = fault.Limit("the samples do not fit in a page")

// storedSelectors returns a selector for each of the request's tenants, and the scope whose names a backup of them has.
func storedSelectors(ctx context.Context, ms []*labels.Matcher) (naming tenant.Scope, selectors [][]*labels.Matcher, _ error) {
	scope, err := tenant.Of(ctx)
	if err != nil {
		return scope, nil, err
	}
	if !scope.IsSeveral() {
		selectors, err = scope.Select(ms)
		return scope, selectors, err
	}
	for _, id := range scope.IDs() {
		selectors = append(selectors, append(slices.Clip(ms), id.Boundary()))
	}
	return scope.OfBackup(), selectors, nil
}

// partOf returns the part that a request names. One by name has no shard.
func (s *Server) partOf(r *http.Request, m *cluster.Map) (shard []cluster.ShardID, _ fetcher, _ error) {
	if metric := r.FormValue("metric"); r.PathValue("part") == ByName && metric != "" {
		return nil, fetcher(s.fetchAnywhere).selecting(cluster.Whole(metric)), nil
	}
	part, err := strconv.Atoi(r.PathValue("part"))
	if err != nil || part < 0 || part >= len(m.Shards) {
		return nil, nil, fault.Invalid("there are parts 0 to %d", len(m.Shards)-1)
	}
	shard = []cluster.ShardID{cluster.ShardID(part)}
	return shard, s.fetcherOfShard(shard, r.FormValue("cluster"), r.FormValue("follows") != "").selecting(nil), nil
}

func (s *Server) page(h http.Header, r *http.Request, m *cluster.Map) ([]byte, error) {
	shard, fetch, err := s.partOf(r, m)
	if err != nil {
		return nil, err
	}
	if (Description{Cluster: r.FormValue("cluster")}).ID() != m.Cluster {
		return nil, fault.Invalid("this gateway belongs to cluster %s, which is not the one being backed up", m.Cluster)
	}
	at, first := span{start: max(m.Floor, earliest), width: -2 * earliest}, r.FormValue("cursor") == ""
	if !first {
		if _, err := fmt.Sscanf(r.FormValue("cursor"), cursorForm, &at.start, &at.width, &at.share.First, &at.share.Count); err != nil || !at.valid() {
			return nil, fault.Invalid("the cursor is not one that a page gave")
		}
	}
	// splitRepairs needs a series' streams in one page. An instant is divided in one way to its end, whatever the level is by then.
	at.share.BySeries = m.Level() >= level.Repaired
	if at.share.Count > 0 {
		at.share.BySeries = strings.HasSuffix(r.FormValue("cursor"), bySeriesMark)
	}
	var enc *frame.Encoder
	select {
	case enc = <-s.encoders:
		defer func() { enc.Finish(); s.encoders <- enc }()
	case <-r.Context().Done():
		return nil, r.Context().Err()
	}
	if err := s.pages.Acquire(r.Context(), 2*s.pageBytes); err != nil { // as it comes from the nodes, and encoded
		return nil, err
	}
	defer s.pages.Release(2 * s.pageBytes)
	if first && shard != nil {
		if err := s.metadata(r.Context(), shard, enc); err != nil {
			return nil, err
		}
	}
	next, err := s.samples(r.Context(), fetch, at, enc)
	if err != nil {
		return nil, err
	}
	h.Set("Content-Type", "application/octet-stream")
	h.Set(NextHeader, next)
	return enc.Finish(), nil
}

// span is width milliseconds from start. One instant that is too much for a page is divided into shares of its series.
type span struct {
	start, width int64
	share        shardapi.Share
}

const cursorForm, bySeriesMark = "%d,%d,%d,%d", ",s"

func (s span) cursor() string {
	cursor := fmt.Sprintf(cursorForm, s.start, s.width, s.share.First, s.share.Count)
	if s.share.BySeries {
		cursor += bySeriesMark
	}
	return cursor
}

func (s span) valid() bool {
	shareFits := s.width == 1 && s.share.First < shardapi.Shares && 0 < s.share.Count && s.share.Count <= shardapi.Shares-s.share.First
	return earliest <= s.start && s.start <= -earliest && 0 < s.width && s.width <= -2*earliest && (s.share == shardapi.Share{} || shareFits)
}

// narrower returns the first quarter of s, unless it cannot be divided.
func (s span) narrower() (span, bool) {
	switch {
	case s.width > 1:
		s.width = max(s.width/4, 1)
	case s.share.Count != 1:
		s.share.Count = max(cmp.Or(s.share.Count, shardapi.Shares)/4, 1)
	default:
		return s, false
	}
	return s, true
}

// next returns what follows s, and as much of it times growth.
func (s span) next(growth int64) span {
	if first := s.share.First + s.share.Count; s.share.Count > 0 && first < shardapi.Shares {
		s.share.First = first
		s.share.Count = min(uint64(growth)*s.share.Count, shardapi.Shares-first)
		return s
	}
	return span{start: s.start + s.width, width: growth * min(s.width, -2*earliest/growth)}
}

// unlimited is for replies whose size the node has bounded.
func unlimited(int) error { return nil }

func (s *Server) metadata(ctx context.Context, shard []cluster.ShardID, enc *frame.Encoder) error {
	scope, stored, err := storedSelectors(ctx, nil)
	if err != nil {
		return err
	}
	for selector := range slices.Chunk(stored, 1) {
		replies, err := s.cfg.Reader.Lookup(ctx, shardapi.LookupRequest{Kind: shardapi.LookupMetadata, Matchers: selector, Shards: shard}, unlimited)
		if err != nil {
			return err
		}
		for _, reply := range replies {
			for _, m := range reply.Metadata {
				enc.Describe(frame.Metadata{Metric: scope.ShowMetric(m.Metric), Type: m.Type, Unit: m.Unit, Help: m.Help})
			}
		}
	}
	return nil
}

// samples encodes as much of the span as fits in a page, and returns the next cursor.
func (s *Server) samples(ctx context.Context, fetch fetcher, at span, enc *frame.Encoder) (string, error) {
	// A span that reaches the horizon is the last, and has no end, so that a slow clock here loses nothing.
	horizon := max(s.cfg.Now().UnixMilli(), at.start) + time.Hour.Milliseconds()
	// Repeat is the class that an overloaded node sheds first.
	req := shardapi.SamplesRequest{Class: sched.Fresh, Start: at.start, MaxBytes: s.pageBytes, Notes: true}
	for {
		req.End = at.start + at.width - 1
		req.Share = at.share
		if req.End >= horizon && at.share.Count == 0 {
			req.End = math.MaxInt64
			at.width = horizon - at.start
		}
		narrower, divisible := at.narrower()
		if !divisible {
			req.MaxBytes = 0 // only the node's own limit holds
		}
		raw, err := fetch(ctx, req)
		if fault.KindOf(err) == fault.KindLimit && divisible {
			at = narrower
			continue
		} else if err != nil {
			return "", err
		}
		bytes := encode(raw, enc)
		if req.End == math.MaxInt64 {
			return Done, nil
		} else if bytes < s.pageBytes/3 {
			return at.next(2).cursor(), nil
		}
		return at.next(1).cursor(), nil
	}
}

func sizeOf(s shardapi.Series) int64 {
	bytes := int64(len(s.T)*sampleBytes) + int64(s.Labels.ByteSize())
	for _, h := range s.H {
		if h != nil {
			bytes += 2 * int64(h.Size())
		}
	}
	return bytes
}
