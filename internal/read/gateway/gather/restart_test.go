package gather_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// readWithin reads sum(a) and sum(b), and returns what is charged in the end.
func readWithin(t *testing.T, f *fleet, capacity int) (charged int) {
	q := gather.Query{Capacity: capacity, Charge: func(bytes int) error {
		charged += bytes
		if charged > capacity {
			return fault.Limit("too large")
		}
		return nil
	}}
	for _, metric := range []string{"a", "b"} {
		l, g := sumOf(metric), leaf.Instant(1000)
		q.Reads = append(q.Reads, gather.Read{Leaf: l, Grid: g, Cover: g, Candidates: f.p.Candidates(l, g, 1000)})
	}
	answers, _, err := f.Leaves(t.Context(), f.Map(), f.p, q)
	require.NoError(t, err)
	for _, a := range answers {
		require.Nil(t, a.Summary)
		require.EqualValues(t, whole, a.Result.Matrix[0].Floats[0].F)
	}
	return charged
}

func coldShard(shard cluster.ShardID, summary plan.ID) shardapi.Status {
	if shard == 0 && summary != 0 {
		return shardapi.NoSummary
	}
	return shardapi.OK
}

func TestALeafThatStartsAgainIsChargedOnce(t *testing.T) {
	for name, b := range map[string]behaviour{"a shard lacks the summary": {status: coldShard}, "the read rule is broken": {behind: 1}} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 3, func(t *testing.T, f *fleet) {
				exact := readWithin(t, f, 1<<30)
				f.summarize(t, "a")
				f.all(b)
				require.LessOrEqual(t, readWithin(t, f, 1<<30), exact+exact/10)
			})
		})
	}
}

// bulky is a fleet whose replies take a megabyte for each shard and leaf. Those with a summary from n2 are slow to arrive.
type bulky struct{ *fleet }

func (b bulky) Start(addr string, m rpc.Method, frame []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	var req shardapi.Request
	if err := req.Decode(frame); err != nil || len(req.Reads) == 0 {
		return b.fleet.Start(addr, m, frame, nil, done)
	}
	size, transfer := 0, time.Second
	for _, rd := range req.Reads {
		size += len(rd.Shards) << 20
		if rd.Summary != 0 && addr == "n2" {
			transfer = 4 * time.Second
		}
	}
	arrive := time.AfterFunc(time.Hour, func() { b.fleet.Start(addr, m, frame, nil, done) })
	offered(rpc.Offer{Size: size, Fetch: func(sched.Rank) { arrive.Reset(transfer) }})
	return func() { arrive.Stop() }
}

func TestRepliesOnTheirWayFromAGivenUpSummaryTakeNoRoom(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		f.summarize(t, "b")
		f.all(behaviour{status: coldShard})
		f.Gatherer = gather.New(gather.Config{Source: f, Pool: bulky{f}})
		readWithin(t, f, (2*shards+1)<<20)
	})
}
