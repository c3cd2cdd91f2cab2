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
	Suspects suspect.List
}

// Samples fetches raw samples from the shards in req. charge is as in Query.
func (g *Gatherer) Samples(ctx context.Context, req shardapi.SamplesRequest, charge func(bytes int) error) (Raw, error) {
	raw := Raw{Applied: math.MaxUint64, Floor: math.MinInt64}
	err := g.single(ctx, shardapi.SamplesMethod, req.Shards, single{
		charge: func(bytes int) error { return charge(4 * bytes) }, // decoded, and then again as the engine's points
		request: func(shards []cluster.ShardID) []byte {
			req.Shards = shards
			return req.Append(nil)
		},
		reply: func(b []byte) (answer, error) {
			var resp shardapi.SamplesResponse
			err := resp.Decode(b)
			return answer{attests: resp.Shards, accept: func() error {
				raw.Series = append(raw.Series, resp.Series...)
				raw.Applied = min(raw.Applied, resp.PlanVersion)
				raw.Suspects = raw.Suspects.With(resp.Suspects...)
				for _, a := range resp.Shards {
					if a.Status == shardapi.OK {
						raw.Floor = max(raw.Floor, a.Floor)
					}
				}
				return nil
			}}, err
		},
	})
	return raw, err
}

// Lookup returns replies that together speak for each of the shards in req exactly once. charge is as in Query.
func (g *Gatherer) Lookup(ctx context.Context, req shardapi.LookupRequest, charge func(bytes int) error) ([]*shardapi.LookupResponse, error) {
	var replies []*shardapi.LookupResponse
	err := g.single(ctx, shardapi.LookupMethod, req.Shards, single{
		charge: func(bytes int) error { return charge(2 * bytes) },
		request: func(shards []cluster.ShardID) []byte {
			req.Shards = shards
			return req.Append(nil)
		},
		reply: func(b []byte) (answer, error) {
			resp := new(shardapi.LookupResponse)
			err := resp.Decode(b)
			return answer{attests: resp.Shards, accept: func() error {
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
}

// shardsWorthAFrame take a node longer to open, one after the other, than a frame costs.
const shardsWorthAFrame = 128

func (g *Gatherer) single(ctx context.Context, m rpc.Method, shards []cluster.ShardID, proto single) error {
	j := newJob(0, shards)
	j.spread = len(shards) >= shardsWorthAFrame*g.currentRoutes().nodes
	r := readRound{g: g, method: m, proto: proto, seed: xxhash.Sum64(proto.request(nil)), jobs: []*job{j}}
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
