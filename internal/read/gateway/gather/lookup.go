package gather

import (
	"cmp"
	"context"
	"math"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/suspect"
)

// Raw is the samples of a selector over all its shards.
type Raw struct {
	Series   []shardapi.Series // in no order
	Applied  uint64            // the oldest plan version among the replies
	Floor    int64             // the highest retention floor
	Floors   Floors
	Suspects suspect.List
	// Doubts and Sources are as in shardapi.SamplesResponse.
	Doubts, Sources []shardapi.Series
	Shards          int // that were asked
}

// Samples fetches the raw samples of a selector, wherever they are. The caller has waited for Cluster. charge is as in Query.
func (g *Gatherer) Samples(ctx context.Context, req shardapi.SamplesRequest, charge func(bytes int) error) (raw Raw, err error) {
	err = g.followMoves(g.knownMap(), charge, func(m *cluster.Map, charge func(int) error) (err error) {
		raw, err = g.SamplesOn(ctx, m, req, charge)
		return err
	})
	return raw, err
}

// SamplesOn is Samples under a map from Cluster, so it may fail with ErrMoved. If req names shards, it asks only those.
func (g *Gatherer) SamplesOn(ctx context.Context, m *cluster.Map, req shardapi.SamplesRequest, charge func(bytes int) error) (Raw, error) {
	route := m.Directory().Route(req.Matchers)
	if req.Shards != nil {
		route.Shards = req.Shards
	}
	raw := Raw{Applied: math.MaxUint64, Floor: math.MinInt64, Shards: len(route.Shards)}
	err := g.single(ctx, shardapi.SamplesMethod, route.Shards, single{
		directory: m.Directory(),
		charge:    func(bytes int) error { return charge(4 * bytes) }, // decoded, and then again as the engine's points
		request: func(shards []cluster.ShardID) []byte {
			req.Shards = shards
			req.Pins = shardapi.PinsFor(route.Grids, shards)
			return req.Append(nil)
		},
		reply: func(b []byte) (answer, error) {
			var resp shardapi.SamplesResponse
			err := resp.Decode(b)
			return answer{attests: resp.Shards, grids: resp.Grids, accept: func() error {
				raw.Series = append(raw.Series, resp.Series...)
				raw.Doubts = append(raw.Doubts, resp.Doubts...)
				raw.Sources = append(raw.Sources, resp.Sources...)
				raw.Applied = min(raw.Applied, resp.PlanVersion)
				raw.Suspects = raw.Suspects.With(resp.Suspects...)
				for _, a := range resp.Shards {
					if a.Status == shardapi.OK {
						raw.Floor = max(raw.Floor, a.Floor)
						raw.Floors = raw.Floors.With(floorsOf(a.Floor))
					}
				}
				return nil
			}}, err
		},
	})
	return raw, err
}

// Lookup returns replies that together speak exactly once for each shard that req concerns. charge is as in Query.
func (g *Gatherer) Lookup(ctx context.Context, req shardapi.LookupRequest, charge func(bytes int) error) (replies []*shardapi.LookupResponse, err error) {
	err = g.followMoves(g.knownMap(), charge, func(m *cluster.Map, charge func(int) error) (err error) {
		replies, err = g.LookupOn(ctx, m, req, charge)
		return err
	})
	return replies, err
}

// RouteOfLookup returns where a look-up goes under a map. Metadata stays where the layout puts it.
func RouteOfLookup(m *cluster.Map, req *shardapi.LookupRequest) cluster.Route {
	switch {
	case req.Kind == shardapi.LookupMetadata && req.Name != "":
		return cluster.Route{Shards: []cluster.ShardID{m.HomeOf(req.Name)}}
	case req.Kind == shardapi.LookupMetadata:
		return cluster.Route{Shards: m.ShardsFor(nil)}
	case len(req.Matchers) == 0:
		return m.Directory().Route(nil)
	}
	return m.Directory().RouteAll(req.Matchers)
}

// LookupOn is to Lookup as SamplesOn is to Samples.
func (g *Gatherer) LookupOn(ctx context.Context, m *cluster.Map, req shardapi.LookupRequest, charge func(bytes int) error) ([]*shardapi.LookupResponse, error) {
	route := RouteOfLookup(m, &req)
	if req.Shards != nil {
		route.Shards = req.Shards
	}
	var replies []*shardapi.LookupResponse
	err := g.single(ctx, shardapi.LookupMethod, route.Shards, single{
		directory: m.Directory(),
		charge:    func(bytes int) error { return charge(2 * bytes) },
		request: func(shards []cluster.ShardID) []byte {
			req.Shards = shards
			req.Pins = shardapi.PinsFor(route.Grids, shards)
			return req.Append(nil)
		},
		reply: func(b []byte) (answer, error) {
			resp := new(shardapi.LookupResponse)
			err := resp.Decode(b)
			return answer{attests: resp.Shards, grids: resp.Grids, accept: func() error {
				replies = append(replies, resp)
				return nil
			}}, err
		},
	})
	return replies, err
}

// single is the protocol of a read that is alone in its frames and has no summary.
type single struct {
	request func(shards []cluster.ShardID) []byte
	reply   func(b []byte) (answer, error)
	charge  func(bytes int) error // for so many bytes of replies

	directory cluster.Directory // that has routed it
}

// shardsWorthAFrame take a node longer to open, one after the other, than a frame costs.
const shardsWorthAFrame = 128

func (g *Gatherer) single(ctx context.Context, m rpc.Method, shards []cluster.ShardID, proto single) error {
	j := newJob(0, shards)
	j.spread = len(shards) >= shardsWorthAFrame*g.currentRoutes().nodes
	r := readRound{g: g, method: m, proto: proto, class: sched.Fresh, seed: xxhash.Sum64(proto.request(nil)), jobs: []*job{j}, directory: proto.directory}
	r.offers.transfer = g.link.Begin(sched.Fresh)
	r.offers.charge, r.offers.capacity = proto.charge, math.MaxInt // Each is fetched as soon as it is known to fit.
	return r.run(ctx)
}

func (s single) encode(items []item) []byte { return s.request(items[0].ids()) }

func (s single) decode(reply []byte, _ []item) ([]answer, error) {
	a, err := s.reply(reply)
	keep := a.accept
	a.accept = func() error { return cmp.Or(keep(), s.charge(len(reply))) }
	return []answer{a}, err
}

func (single) giveUp(*job, cluster.ShardID, outcome) *job { return nil }
