package host

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/route"
)

// gateway is a route.Writer whose frames can be delayed for as long as a test likes.
type gateway struct {
	*route.Writer
	r *rig

	mu      sync.Mutex
	stalled bool
	frames  []func() // each sends one of its frames once more
}

func newGatewayRig(t *testing.T, nodes int) *rig { return newRig(t, nodes, 2, nil).forGateways() }

// newSteadyGatewayRig does not sync its logs, so that a stall of the machine's disk causes no failover. In one, a
// deletion may fail and a replica may lag.
func newSteadyGatewayRig(t *testing.T) *rig {
	return newRig(t, 3, 2, func(c *Config) { c.Sync = func(*os.File) error { return nil } }).forGateways()
}

func (r *rig) forGateways() *rig {
	r.control.edit(func(m *cluster.Map) { m.Layout = placement.Layout{Shards: 2, Spread: 1} })
	r.heal()
	return r
}

func (r *rig) gateway(timeout time.Duration) *gateway {
	g := &gateway{r: r}
	g.Writer = route.New(route.Config{Source: r.control, Pool: g, Timeout: timeout})
	r.tb.Cleanup(func() { _ = g.Close() })
	return g
}

func (g *gateway) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if req := slices.Clone(req); m != batch.PrepareMethod && m != batch.TicketMethod {
		g.frames = append(g.frames, func() {
			_, err := g.r.pool.Call(context.Background(), addr, m, req)
			require.NoError(g.r.tb, err)
		})
		if g.stalled {
			return func() {}
		}
	}
	return g.r.pool.Start(addr, m, req, offered, done)
}

// deliverLate sends every frame so far again.
func (g *gateway) deliverLate() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, send := range g.frames {
		send()
	}
}

// jobBody is the one series m{job="..."}.
type jobBody string

func (b jobBody) Labels(dst []labels.Label, _ uint32) ([]labels.Label, error) {
	return append(dst, labels.Label{Name: "__name__", Value: "m"}, labels.Label{Name: "job", Value: string(b)}), nil
}

func (jobBody) Metadata(uint32) (batch.Metadata, error) {
	return batch.Metadata{}, errors.ErrUnsupported
}

// againIfPaused sends a command as a client does when the gateway refuses it for having been paused, as a stall of the
// machine makes it seem. It returns any other outcome at once.
func againIfPaused(send func() error) error {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(100 * time.Millisecond) {
		err := send()
		if err == nil || !strings.Contains(err.Error(), route.ErrPaused.Error()) || time.Now().After(deadline) {
			return err
		}
	}
}

// write is for a write that nothing holds up. One that follows a pause counts as older than a deletion since then.
func (g *gateway) write(job string, t int64) error {
	return againIfPaused(func() error {
		err := g.writeOnce(job, t)
		if err != nil && strings.Contains(err.Error(), "took a deletion") && g.WasPaused() {
			return errors.Join(err, route.ErrPaused)
		}
		return err
	})
}

func (g *gateway) writeOnce(job string, t int64) error {
	req, err := g.Begin(context.Background(), 1000)
	if err != nil {
		return err
	}
	defer req.Release()
	req.Series(g.Hasher().Sum([]byte(job)), 0)
	req.Float(t, 1)
	if err == nil {
		err = req.Resolve(jobBody(job))
	}
	if err == nil {
		_, err = req.Commit()
	}
	return err
}

func ofMetric() batch.Deletion {
	m := labels.MustNewMatcher(labels.MatchEqual, "__name__", "m")
	return batch.Deletion{Selectors: [][]*labels.Matcher{{m}}, MinT: math.MinInt64, MaxT: math.MaxInt64}
}

func (g *gateway) delete(d batch.Deletion) error {
	return againIfPaused(func() error { return g.Delete(context.Background(), d) })
}

func (g *gateway) deleteAll() error { return g.delete(ofMetric()) }

// deleteInVain leaves a deletion's frames on their way. A try that meets a stall of the machine may end before it sends any.
func (g *gateway) deleteInVain() {
	g.mu.Lock()
	g.stalled = true
	g.mu.Unlock()
	g.r.eventually("the deletion has sent a frame", func() bool {
		require.ErrorContains(g.r.tb, g.Delete(context.Background(), ofMetric()), "send it again")
		g.mu.Lock()
		defer g.mu.Unlock()
		return len(g.frames) > 0
	})
}

// contents returns the times of a node's samples, by series.
func (r *rig) contents(i int, shards ...cluster.ShardID) map[string][]int64 {
	out := map[string][]int64{}
	for _, id := range shards {
		sh := r.held(i, id)
		found, err := sh.Select(nil, nil, math.MinInt64, math.MaxInt64)
		require.NoError(r.tb, err)
		for _, s := range found {
			var got store.Samples
			require.NoError(r.tb, sh.Load(s, math.MinInt64, math.MaxInt64, &got))
			out[sh.Labels(s).String()] = got.T
		}
	}
	return out
}

func (r *rig) requireOnAll(want map[string][]int64) {
	r.tb.Helper()
	r.heal() // A replica that a stall has put out of sync may lag.
	for i := range r.nodes {
		require.Equal(r.tb, want, r.contents(i, r.shards()...))
	}
}

func TestALateCopyOfAWriteBringsNoDeletedSampleBack(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	sender, operator := r.gateway(time.Minute), r.gateway(time.Minute)
	for round := range int64(2) {
		require.NoError(t, sender.write("a", 10*round))
		require.NoError(t, sender.write("a", 10*round+1))
		require.NoError(t, operator.deleteAll())
		sender.deliverLate()
		r.requireOnAll(map[string][]int64{})
	}
}

func TestADeletionThatFailedSparesWhatFollowsItsSecondRun(t *testing.T) {
	t.Parallel()
	for name, samples := range map[string]int64{"it finds samples": 2, "it finds none": 0} {
		t.Run(name, func(t *testing.T) {
			r := newGatewayRig(t, 3)
			cutOff, healthy := r.gateway(time.Second), r.gateway(time.Minute)
			for at := range samples {
				require.NoError(t, healthy.write("a", at))
			}
			cutOff.deleteInVain()
			require.NoError(t, healthy.deleteAll())
			require.NoError(t, healthy.write("a", 1))
			cutOff.deliverLate()
			r.requireOnAll(map[string][]int64{`{__name__="m", job="a"}`: {1}})
		})
	}
}

func TestARefFromBeforeARestoreNamesNoOtherSeries(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 1)
	r.kill(0)
	n, saved, views := r.nodes[0], t.TempDir(), slices.Clone(r.control.Map().Shards)
	require.NoError(t, os.CopyFS(saved, os.DirFS(n.dir)))
	r.start(0)
	g := r.gateway(time.Minute)
	require.NoError(t, g.write("staging", 1))

	r.kill(0)
	n.dir = saved
	r.control.edit(func(m *cluster.Map) { m.Shards = views })
	r.start(0)
	require.NoError(t, g.write("billing", 2))
	require.NoError(t, g.write("staging", 3))
	r.requireOnAll(map[string][]int64{`{__name__="m", job="billing"}`: {2}, `{__name__="m", job="staging"}`: {3}})
}

func TestADeletionThatFailedSparesWhatFollowsIt(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	cutOff, healthy := r.gateway(3*time.Second), r.gateway(time.Minute)
	require.NoError(t, healthy.write("a", 1))
	cutOff.deleteInVain()
	require.NoError(t, healthy.write("a", 2))
	cutOff.deliverLate()
	r.requireOnAll(map[string][]int64{`{__name__="m", job="a"}`: {1, 2}})
}

// heldAt is a gateway's pool that holds up the first call of a method.
type heldAt struct {
	*rpc.Pool
	method rpc.Method
	once   sync.Once
	do     func()
}

func (p *heldAt) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	if m == p.method {
		p.once.Do(p.do)
	}
	return p.Pool.Start(addr, m, req, offered, done)
}

// deleteBeside runs a deletion, and meanwhile do, just before its first call of a method.
func (r *rig) deleteBeside(m rpc.Method, do func()) error {
	w := route.New(route.Config{Source: r.control, Pool: &heldAt{Pool: r.pool, method: m, do: do}})
	defer w.Close()
	return w.Delete(context.Background(), ofMetric())
}

func TestADeletionThatIsHeldUpSparesWhatFollowsItsSecondRun(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	healthy := r.gateway(time.Minute)
	require.NoError(t, healthy.write("a", 1))
	require.ErrorContains(t, r.deleteBeside(batch.PrepareMethod, func() {
		time.Sleep(500 * time.Millisecond) // until its client gives up
		assert.NoError(t, healthy.deleteAll())
		assert.NoError(t, healthy.write("a", 2))
	}), "send it again")
	r.requireOnAll(map[string][]int64{`{__name__="m", job="a"}`: {2}})
}

func TestASlowDeletionGivesWayOnlyToOneThatMayShareItsSeries(t *testing.T) {
	t.Parallel()
	r := newSteadyGatewayRig(t)
	quick := r.gateway(time.Minute)
	overtakenBy := func(metric string) error {
		d := ofJob("a")
		d.Selectors[0] = append(d.Selectors[0], labels.MustNewMatcher(labels.MatchEqual, "__name__", metric))
		return r.deleteBeside(batch.PrepareMethod, func() {
			time.Sleep(500 * time.Millisecond) // so that the two do not count as having come together
			assert.NoError(t, quick.delete(d))
		})
	}
	require.NoError(t, quick.write("b", 1))
	require.ErrorContains(t, overtakenBy("m"), "send it again")
	r.requireOnAll(map[string][]int64{`{__name__="m", job="b"}`: {1}})
	// Its gateway is new, and has not heard of the earlier deletion either.
	require.NoError(t, againIfPaused(func() error { return overtakenBy("other") }))
	r.requireOnAll(map[string][]int64{})
}

func TestADeletionRemovesWhatNoReplicaHadWhenItPrepared(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	write := func() { assert.NoError(t, r.gateway(time.Minute).write("a", 1)) }
	require.NoError(t, againIfPaused(func() error { return r.deleteBeside(batch.TicketMethod, write) }))
	r.requireOnAll(map[string][]int64{})
}

func TestAWriteThatIsHeldUpBringsNoDeletedSampleBack(t *testing.T) {
	t.Parallel()
	for job, deleted := range map[string]bool{"a": true, "b": false} {
		r := newGatewayRig(t, 3)
		healthy := r.gateway(time.Minute)
		held := route.New(route.Config{Source: r.control, Timeout: time.Minute, Pool: &heldAt{Pool: r.pool, method: batch.WriteMethod, do: func() {
			time.Sleep(1500 * time.Millisecond) // until its sender gives up
			assert.NoError(t, healthy.write(job, 1))
			assert.NoError(t, healthy.deleteJob("a"))
		}}})
		defer held.Close()
		err := (&gateway{Writer: held}).writeOnce(job, 1)
		if deleted {
			require.ErrorContains(t, err, "took a deletion")
			r.requireOnAll(map[string][]int64{})
		} else {
			require.NoError(t, err)
		}
	}
}

// The sender gives up at once, and its hang-up never arrives.
func TestAWriteThatIsGivenUpUnnoticedPassesNoLaterDeletion(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	healthy := r.gateway(time.Minute)
	held := route.New(route.Config{Source: r.control, Pool: &heldAt{Pool: r.pool, method: batch.WriteMethod, do: func() {
		assert.NoError(t, healthy.write("a", 1))
		assert.Eventually(t, func() bool { return healthy.DeleteAfterNotice(t.Context(), ofJob("a")) == nil }, time.Minute, time.Millisecond)
	}}})
	defer held.Close()
	require.Error(t, (&gateway{Writer: held}).writeOnce("a", 1))
	r.requireOnAll(map[string][]int64{})
}

func ofJob(job string) batch.Deletion {
	m := labels.MustNewMatcher(labels.MatchEqual, "job", job)
	return batch.Deletion{Selectors: [][]*labels.Matcher{{m}}, MinT: math.MinInt64, MaxT: math.MaxInt64}
}

func (g *gateway) deleteJob(job string) error { return g.delete(ofJob(job)) }

// distant is a gateway's pool on whose way to the nodes something else always comes first.
type distant struct {
	*rpc.Pool
	first func()
}

func (p distant) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	p.first()
	return p.Pool.Start(addr, m, req, offered, done)
}

func TestDeletionsOfOtherSeriesHoldUpNoWrite(t *testing.T) {
	t.Parallel()
	r := newSteadyGatewayRig(t)
	operator := r.gateway(time.Minute)
	var inARow sync.Mutex // A gateway probes a slow link beside its write, and of two such deletions at once the earlier may fail.
	far := route.New(route.Config{Source: r.control, Pool: distant{r.pool, func() {
		inARow.Lock()
		defer inARow.Unlock()
		assert.NoError(t, operator.deleteJob("other"))
	}}})
	defer far.Close()
	for at := range int64(3) {
		require.NoError(t, (&gateway{Writer: far}).writeOnce("a", at))
	}
	r.requireOnAll(map[string][]int64{`{__name__="m", job="a"}`: {0, 1, 2}})
}

func TestAWriteThatADeletionBarsFailsNoOtherInItsRound(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	g := r.gateway(time.Minute)
	begin := func(job string) *route.Request {
		req, err := g.Begin(t.Context(), 1000)
		require.NoError(t, err)
		t.Cleanup(req.Release)
		req.Series(g.Hasher().Sum([]byte(job)), 0)
		req.Float(1, 1)
		require.NoError(t, req.Resolve(jobBody(job)))
		return req
	}
	slow, want := begin("a"), map[string][]int64{}
	others := make([]*route.Request, 20)
	for i := range others {
		others[i], want[fmt.Sprintf(`{__name__="m", job="b%d"}`, i)] = begin(fmt.Sprint("b", i)), []int64{1}
	}
	time.Sleep(1500 * time.Millisecond) // until a sender may have given up
	require.NoError(t, r.gateway(time.Minute).deleteJob("a"))
	var commits sync.WaitGroup
	for _, req := range slices.Insert(others, len(others)/2, slow) {
		commits.Go(func() {
			_, err := req.Commit()
			if req == slow {
				assert.ErrorContains(t, err, "took a deletion")
			} else {
				assert.NoError(t, err)
			}
		})
	}
	commits.Wait()
	r.requireOnAll(want)
}

func TestAWaitingWritePassesTheDeletionsThatItsShardHasForgotten(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	operator := r.gateway(time.Minute)
	for i := range 3 { // more than a shard remembers
		require.NoError(t, operator.deleteJob(strings.Repeat("x", 5000)+fmt.Sprint(i)))
	}
	begin := func(job string) *route.Request {
		g := r.gateway(time.Minute)
		req, err := g.Begin(t.Context(), 1000)
		require.NoError(t, err)
		t.Cleanup(req.Release)
		req.Series(g.Hasher().Sum([]byte(job)), 0)
		req.Float(1, 1)
		require.NoError(t, req.Resolve(jobBody(job)))
		return req
	}
	selected, other := begin("a"), begin("b")
	time.Sleep(1500 * time.Millisecond) // until a sender may have given up
	require.NoError(t, operator.deleteJob("a"))
	_, err := selected.Commit()
	require.ErrorContains(t, err, "took a deletion")
	_, err = other.Commit()
	require.NoError(t, err)
	r.requireOnAll(map[string][]int64{`{__name__="m", job="b"}`: {1}})
}

func TestAWaitingWritePassesAnEarlierDeletionOfItsSeriesAndALaterOneOfOthers(t *testing.T) {
	t.Parallel()
	r := newSteadyGatewayRig(t)
	operator := r.gateway(time.Minute)
	require.NoError(t, operator.deleteJob("a"))
	held := route.New(route.Config{Source: r.control, Timeout: time.Minute, Pool: &heldAt{Pool: r.pool, method: batch.WriteMethod, do: func() {
		time.Sleep(1500 * time.Millisecond) // until a sender may have given up
		assert.NoError(t, operator.deleteJob("other"))
	}}})
	defer held.Close()
	require.NoError(t, (&gateway{Writer: held}).writeOnce("a", 1))
	r.requireOnAll(map[string][]int64{`{__name__="m", job="a"}`: {1}})
}

// A slow reply makes an earlier deletion look like a later one, so a gateway must not be fenced by its own.
func TestADeletionIsNotOvertakenByItsGatewaysLast(t *testing.T) {
	t.Parallel()
	r := newGatewayRig(t, 3)
	pool := &slowReplies{Pool: r.pool}
	operator := &gateway{Writer: route.New(route.Config{Source: r.control, Pool: pool})}
	defer operator.Close()
	require.NoError(t, operator.deleteJob("a"))
	pool.delay.Store(int64(time.Second))
	require.NoError(t, operator.deleteJob("b"))
}

// slowReplies is a gateway's pool whose replies take a while to arrive.
type slowReplies struct {
	*rpc.Pool
	delay atomic.Int64
}

func (p *slowReplies) Start(addr string, m rpc.Method, req []byte, offered func(rpc.Offer), done func([]byte, error)) (cancel func()) {
	return p.Pool.Start(addr, m, req, offered, func(reply []byte, err error) {
		reply = slices.Clone(reply)
		time.AfterFunc(time.Duration(p.delay.Load()), func() { done(reply, err) })
	})
}
