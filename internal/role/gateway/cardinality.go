package gateway

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"golang.org/x/sync/singleflight"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/inspect/cardinality"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

const (
	// keptPerSeries is how long a count serves: a minute for 12 million series. That is several times what the nodes
	// spend on it, so however often it is asked for, a gateway takes a fraction of one core from them.
	keptPerSeries = 5 * time.Microsecond
	countTimeout  = time.Minute
)

// cardinalityReader serves the count of live series. It reads one replica of each shard, as a query does.
type cardinalityReader struct {
	reader *gather.Gatherer
	counts singleflight.Group
	last   atomic.Pointer[keptReport]
}

type keptReport struct {
	cardinality.Report
	until time.Time
}

func (c *cardinalityReader) mount(s *api.Server) {
	s.Mount("GET /api/v1/status/tsdb", api.Read, jsonRoute(c.status))
}

func (c *cardinalityReader) status(_ http.ResponseWriter, r *http.Request) (any, error) {
	limit, err := numberOf(r, "limit", 1, cardinality.MaxLimit, 10)
	if err != nil {
		return nil, err
	}
	if last := c.last.Load(); last == nil || time.Now().After(last.until) {
		if _, err, _ := c.counts.Do("", func() (any, error) { return nil, c.count(context.WithoutCancel(r.Context())) }); err != nil {
			return nil, err
		}
	}
	return map[string]any{"status": "success", "data": c.last.Load().Top(limit)}, nil
}

func (c *cardinalityReader) count(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, countTimeout)
	defer cancel()
	if _, _, err := c.reader.Cluster(ctx); err != nil {
		return err
	}
	req := shardapi.LookupRequest{Kind: shardapi.LookupCardinality, End: time.Now().UnixMilli()}
	replies, err := c.reader.Lookup(ctx, req, func(int) error { return nil }) // A tally's size is bounded.
	if err != nil {
		return err
	}
	tallies := make([][]byte, len(replies))
	for i, reply := range replies {
		tallies[i] = reply.Tally
	}
	rep, err := cardinality.Merge(req.End, tallies)
	if err == nil {
		c.last.Store(&keptReport{rep, time.Now().Add(time.Duration(rep.Head.Series) * keptPerSeries)})
	}
	return err
}
