package gateway

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/singleflight"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/tenant"
)

const (
	// keptPerSeries is how long a count serves: a minute for 12 million series. That is several times what the nodes
	// spend on it, so however often it is asked for, a gateway takes a fraction of one core from them.
	keptPerSeries = 5 * time.Microsecond
	leastKept     = 10 * time.Millisecond
	countTimeout  = time.Minute
)

// cardinalityReader serves the count of live series. It reads one replica of each shard, as a query does.
type cardinalityReader struct {
	reader *gather.Gatherer
	now    func() time.Time
	counts singleflight.Group
	kept   sync.Map // cardinality.Report by tenant.Scope
}

func (c *cardinalityReader) mount(s *api.Server) {
	s.MountForTenant("GET /api/v1/status/tsdb", api.Read, jsonRoute(c.status))
}

func (c *cardinalityReader) status(_ http.ResponseWriter, r *http.Request) (any, error) {
	limit, err := numberOf(r, "limit", 1, cardinality.MaxLimit, 10)
	if err != nil {
		return nil, err
	}
	scope, err := tenant.Of(r.Context())
	if err != nil {
		return nil, err
	}
	rep, isKept := c.kept.Load(scope)
	if !isKept {
		rep, err, _ = c.counts.Do(string(scope), func() (any, error) { return c.count(context.WithoutCancel(r.Context()), scope) })
	}
	if err != nil {
		return nil, err
	}
	return map[string]any{"status": "success", "data": rep.(cardinality.Report).Top(limit)}, nil
}

func (c *cardinalityReader) count(ctx context.Context, scope tenant.Scope) (rep cardinality.Report, _ error) {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	if _, _, err := c.reader.Cluster(ctx); err != nil {
		return rep, err
	}
	req := shardapi.LookupRequest{Kind: shardapi.LookupCardinality, End: c.now().UnixMilli()}
	if scope != tenant.All {
		id, err := scope.One()
		if err != nil {
			return rep, err
		}
		req.Matchers = [][]*labels.Matcher{{id.Boundary()}}
	}
	replies, err := c.reader.Lookup(ctx, req, func(int) error { return nil }) // A tally's size is bounded.
	if err != nil {
		return rep, err
	}
	tallies := make([][]byte, len(replies))
	for i, reply := range replies {
		tallies[i] = reply.Tally
	}
	rep, err = cardinality.Merge(req.End, tallies)
	if keep := time.Duration(rep.Head.Series) * keptPerSeries; err == nil && keep >= leastKept {
		c.kept.Store(scope, rep)
		time.AfterFunc(keep, func() { c.kept.Delete(scope) })
	}
	return rep, err
}
