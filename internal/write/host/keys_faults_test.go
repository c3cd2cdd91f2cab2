package host

import (
	"bytes"
	"context"
	"math"
	"math/rand/v2"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/golang/snappy"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/prompb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/suite"
	"harborline.example/tidemark/internal/write/remotewrite"
	"harborline.example/tidemark/internal/write/route"
)

// alwaysPhased has the nodes gather every frame, as they do under steady load.
type alwaysPhased struct{ *rpc.Pool }

func (p alwaysPhased) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) func() {
	if m == batch.WriteMethod {
		m = batch.PhasedMethod
	}
	return p.Pool.Start(addr, m, req, offered, done)
}

// keyedLoad is senders that go round robin over gateways. Each sample's value is the number of its series.
type keyedLoad struct {
	gateways []*remotewrite.Receiver
	writes   atomic.Int64 // that were acknowledged

	mu    sync.Mutex
	acked map[int][]int64 // by series
}

// send writes a window of a sender's series, which moves on so that series keep coming.
func (l *keyedLoad) send(ctx context.Context, t *testing.T, sender int, r *rand.Rand) {
	for at := int64(1); ctx.Err() == nil; at++ {
		var req prompb.WriteRequest
		var numbers []int
		for _, i := range r.Perm(40)[:30] {
			n := sender<<20 + int(at)/4 + i
			lset := labels.FromStrings("__name__", "m", "instance", strconv.Itoa(n%16), "job", strconv.Itoa(n%3), "n", strconv.Itoa(n))
			req.Timeseries = append(req.Timeseries, prompb.TimeSeries{Labels: prompb.FromLabels(lset, nil), Samples: []prompb.Sample{{Timestamp: at, Value: float64(n)}}})
			numbers = append(numbers, n)
		}
		raw, _ := req.Marshal()
		_, err := l.gateways[int(at)%len(l.gateways)].Write(ctx, remotewrite.V1, bytes.NewReader(snappy.Encode(nil, raw)))
		if err != nil {
			assert.NotEqual(t, fault.KindInvalid, fault.KindOf(err), err)
			continue
		}
		l.mu.Lock()
		for _, n := range numbers {
			l.acked[n] = append(l.acked[n], at)
		}
		l.mu.Unlock()
		l.writes.Add(1)
	}
}

// timesOn returns the times of each series on a node, and fails if one has another's sample. It returns nil if the node does not answer.
func timesOn(t *testing.T, h *Host, shards []cluster.ShardID) map[int][]int64 {
	times := map[int][]int64{}
	for _, id := range shards {
		sh, ticket, ok := h.BeginRead(id)
		if !ok {
			return nil
		}
		all, err := sh.Select(nil, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")}, 0, math.MaxInt64)
		for i := 0; i < len(all) && err == nil; i++ {
			var got store.Samples
			err = sh.Load(all[i], 0, math.MaxInt64, &got)
			n, _ := strconv.Atoi(all[i].Labels().Get("n"))
			for _, v := range got.V {
				require.EqualValues(t, n, v)
			}
			times[n] = got.T
		}
		if !h.EndRead(id, ticket) || err != nil {
			return nil
		}
	}
	return times
}

// Each kill makes another primary recall its keys, and each start replays packed entries that gateways have shared.
func TestKeyedWritesReachTheirOwnSeriesOnEveryCopyThroughKills(t *testing.T) {
	r := newRig(t, 3, 8, nil)
	r.control.edit(func(m *cluster.Map) {
		useKeys(m)
		m.Layout = placement.Layout{Shards: 8, Spread: 8, BySource: true, Bundled: true}
		for _, id := range []cluster.ID{"g0", "g1", "g2"} {
			m.Members[id] = cluster.Member{ID: id, Role: cluster.Gateway, State: cluster.Up}
		}
	})
	r.write()
	load := keyedLoad{acked: map[int][]int64{}}
	for range 3 {
		w := route.New(route.Config{Source: r.control, Pool: alwaysPhased{r.pool}})
		t.Cleanup(func() { _ = w.Close() })
		load.gateways = append(load.gateways, remotewrite.New(w))
	}
	ctx, stop := context.WithCancel(t.Context())
	var senders sync.WaitGroup
	defer senders.Wait()
	defer stop()
	for sender := range 6 {
		random := rand.New(rand.NewPCG(suite.Seed(t), uint64(sender)))
		senders.Go(func() { load.send(ctx, t, sender, random) })
	}
	goOn := func() {
		target := load.writes.Load() + 60
		r.eventually("writes go on", func() bool { return load.writes.Load() >= target })
	}
	for i := range r.nodes {
		goOn()
		r.kill(i)
		if i == 0 { // The others come back before they are dropped.
			goOn()
		}
		r.start(i)
		r.eventually("the node is back", func() bool { return r.readAll(i) })
	}
	goOn()
	stop()
	senders.Wait()

	for i := range r.nodes {
		var times map[int][]int64
		r.eventually("the node answers", func() bool {
			times = timesOn(t, r.host(i), r.shards())
			return times != nil
		})
		for n, acked := range load.acked {
			require.Subset(t, times[n], acked, "series %d on n%d", n, i)
		}
	}
}
