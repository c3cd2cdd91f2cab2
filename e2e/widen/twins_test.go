package widen

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/suite"
)

var (
	twinSeed  = flag.Uint64("seed", 1, "of the twins' senders and moves")
	twinMoves = flag.Int("moves", 4, "how often one of the twins moves")
)

// twins sends the same to two metrics, of which one moves. So every read must give the same for both, whatever the store makes
// of pairs, OTLP writers and deletions.
type twins struct {
	*rig.Cluster
	ctx       context.Context
	rng       *rand.Rand
	hasFaults bool
	compared  atomic.Int64
	deletes   atomic.Bool // one sender should, soon
}

func startTwins(c *rig.Cluster, senders []*sender, hasFaults bool) (tw *twins, stop func()) {
	ctx, cancel := context.WithCancelCause(c.T.Context())
	tw = &twins{Cluster: c, ctx: ctx, rng: suite.Rand(c.T), hasFaults: hasFaults}
	var running sync.WaitGroup
	for _, s := range senders {
		running.Go(func() {
			for ; pulse.Sleep(ctx, roundPause); s.round++ {
				if err := tw.round(s); err != nil {
					cancel(fmt.Errorf("at %s, in round %d of %s: %w", time.Now().Format(time.StampMilli), s.round, s.job, err))
				}
			}
		})
	}
	stop = func() {
		cancel(nil)
		running.Wait()
	}
	c.T.Cleanup(stop)
	return tw, stop
}

func (tw *twins) round(s *sender) error {
	var requests []request
	if s.now() < rig.Now(1) {
		requests = s.send(s)
	}
	if s.job != "otlp" && len(s.sent) > 0 { // A sender may repeat what is long stored.
		requests = append(requests, s.sent[s.IntN(len(s.sent))])
	}
	s.sent = append(s.sent, requests...)
	if tw.deletes.Swap(false) {
		requests = append(requests, s.deletion())
		s.sent = nil
	}
	for _, r := range requests {
		if _, err := tw.insist(r.send); err != nil {
			return err
		}
	}
	for range 2 {
		path, form := s.question()
		want, err := tw.ask(staying, path, form)
		if err != nil {
			return err
		}
		got, err := tw.ask(moving, path, form)
		if err != nil {
			return err
		}
		if got != want {
			return fmt.Errorf("%s %v: %s", path, form, firstDifference(got, want))
		}
		tw.compared.Add(1)
	}
	return nil
}

// insist repeats a request through any gateways, if there are faults to blame for its failure.
func (tw *twins) insist(send func(rig.Client) rig.Reply) (rig.Reply, error) {
	for {
		r := send(tw.At(tw.Gateways[tw.rng.IntN(len(tw.Gateways))].HTTP))
		if r.Code/100 == 2 {
			return r, nil
		}
		mayRetry := tw.hasFaults && (r.Code == 0 || r.Code == http.StatusServiceUnavailable)
		if !mayRetry || !pulse.Sleep(tw.ctx, roundPause) {
			return r, fmt.Errorf("HTTP %d: %s", r.Code, r.Body)
		}
	}
}

// ask returns an answer's data without the metric's name.
func (tw *twins) ask(metric, path string, form url.Values) (string, error) {
	query := strings.NewReplacer("METRIC", metric, "PREFIX", metric[:4]).Replace(form.Encode())
	r, err := tw.insist(func(c rig.Client) rig.Reply { return c.Get(path + "?" + query) })
	if err != nil {
		return "", fmt.Errorf("%s?%s: %w", path, query, err)
	}
	var body struct {
		Data     json.RawMessage
		Warnings []string
	}
	err = json.Unmarshal([]byte(r.Body), &body)
	return strings.ReplaceAll(fmt.Sprintf("%s %q", body.Data, slices.Sorted(slices.Values(body.Warnings))), metric, "METRIC"), err
}

func firstDifference(got, want string) string {
	i := 0
	for i < min(len(got), len(want)) && got[i] == want[i] {
		i++
	}
	series := max(strings.LastIndex(got[:i], `"__name__"`), 0)
	around := func(s string) string { return s[max(i-150, 0):min(i+150, len(s))] }
	return fmt.Sprintf("after %.200s\nthe metric that moves has %s\nthe one that stays has    %s", got[series:], around(got), around(want))
}

func (tw *twins) requireProgress() {
	tw.T.Helper()
	wanted := tw.compared.Load() + 80
	rig.Until(tw.T, "the load goes on", func() bool { return tw.ctx.Err() != nil || tw.compared.Load() >= wanted })
	require.NoError(tw.T, context.Cause(tw.ctx))
}

// move repeats moves until one switches. meanwhile runs just after the first has begun.
func (tw *twins) move(shards int, meanwhile func()) {
	tw.T.Helper()
	before := gridOf(tw.Cluster, moving).Generation
	begin := func() bool {
		return tw.Post("/api/v1/admin/widen", url.Values{"metric": {moving}, "shards": {strconv.Itoa(shards)}}).Code == http.StatusOK
	}
	rig.Until(tw.T, "a move begins", begin)
	meanwhile()
	rig.Until(tw.T, "the metric has moved", func() bool {
		if gridOf(tw.Cluster, moving).Generation > before {
			return true
		}
		begin()
		return false
	})
}

func TestAMetricThatMovesAnswersLikeItsTwin(t *testing.T) {
	t.Parallel()
	t.Run("with hints", func(t *testing.T) {
		suite.Large(t)
		rig.Parallel(t)
		testTwins(rig.Start(t, rig.Options{Nodes: placement.HintNodes, Gateways: 2, Shards: 64}), false)
	})
	t.Run("with faults", func(t *testing.T) {
		rig.Parallel(t)
		flags := map[string][]string{"node": {"--test-checkpoint-every", "3s"}}
		testTwins(rig.Start(t, rig.Options{Nodes: 4, Gateways: 2, Shards: 32, Spread: 4, Flags: flags}), true)
	})
}

func testTwins(c *rig.Cluster, hasFaults bool) {
	tw, _ := startTwins(c, newSenders(*twinSeed), hasFaults)
	rng := rand.New(rand.NewPCG(*twinSeed, 0))
	for i := range *twinMoves {
		tw.requireProgress()
		tw.move(7+rng.IntN(9), func() {
			pulse.Sleep(tw.ctx, time.Duration(rng.IntN(300))*time.Millisecond)
			tw.deletes.Store(i%3 == 1)
			if hasFaults {
				tw.strike(rng)
			}
		})
		tw.deletes.Store(true)
	}
	tw.requireProgress()
	if !hasFaults {
		require.Positive(c.T, c.Metric("tidemark_gather_hinted_reads_total"))
	}
}

// allSamples returns what queries show of a metric, and then every replica's samples.
func allSamples(c rig.Client, metric string) (all string) {
	for _, everyReplica := range []bool{false, true} {
		r := c.Post("/api/v1/query", rig.Query{Expr: metric + `{job!=""}[2d]`, End: rig.Now(1), EveryReplica: everyReplica}.Form())
		all += string(rig.Decode[struct{ Data json.RawMessage }](c.T, r).Data)
	}
	require.Contains(c.T, all, "pair-0")
	return strings.ReplaceAll(all, metric, "METRIC")
}

func requireSame(t *testing.T, got, want string) {
	t.Helper()
	if got != want {
		t.Fatal(firstDifference(got, want))
	}
}

// keepMoving asks for one move after another, until the function that it returns is called.
func keepMoving(c *rig.Cluster, metrics ...string) (stop func()) {
	ctx, cancel := context.WithCancel(c.T.Context())
	var asking sync.WaitGroup
	asking.Go(func() {
		for begun := 0; pulse.Sleep(ctx, roundPause); {
			if c.Post("/api/v1/admin/widen", url.Values{"metric": {metrics[begun%len(metrics)]}, "shards": {"5"}}).Code == http.StatusOK {
				begun++
			}
		}
	})
	stop = func() {
		cancel()
		asking.Wait()
	}
	c.T.Cleanup(stop)
	return stop
}

func TestAMetricIsBackedUpAndRestoredWhileItMoves(t *testing.T) {
	suite.Large(t)
	rig.Parallel(t)
	options := rig.Options{Gateways: 2, Shards: 16, Spread: 2}
	c, restored := rig.Start(t, options), rig.Start(t, options)
	tw, stop := startTwins(c, newSenders(*twinSeed), false)
	for range 10 {
		tw.requireProgress()
	}
	stop()
	restored.Write(rig.Series(moving, rig.Now(1), rig.Now(1), 1, func(int) float64 { return 1 })) // A metric moves only if it has a series.
	keepMoving(c, moving)
	keepMoving(restored, moving)
	for gridOf(c, moving).Generation <= uint64(*twinMoves) {
		dir := filepath.Join(t.TempDir(), "backup")
		out := c.Run("backup", dir)
		require.Zero(t, out.Code, out.Err)
		out = restored.Run("restore", dir)
		require.Zero(t, out.Code, out.Err)
		requireSame(t, allSamples(restored.Client, moving), allSamples(c.Client, staying))
		rig.Until(t, "the restored series are deleted", func() bool {
			return restored.Post("/api/v1/admin/tsdb/delete_series", url.Values{"match[]": {moving + `{job!=""}`}}).Code == http.StatusNoContent
		})
	}
}

func TestTwinsOfAnEarlierReleaseStayAlike(t *testing.T) {
	if *previous == "" {
		t.Skip("needs -previous")
	}
	rig.Parallel(t)
	c, senders := rig.Start(t, rig.Options{Program: *previous, Gateways: 2, Shards: 32, Spread: 4}), newSenders(*twinSeed)
	var sending sync.WaitGroup
	for _, s := range senders {
		sending.Go(func() { // That release holds up a standby's writes, and refuses some.
			for began := time.Now(); s.round < 150 && time.Since(began) < 10*time.Second; s.round++ {
				for _, r := range s.send(s) {
					r.send(c.Client)
				}
			}
		})
	}
	sending.Wait()
	upgrade(c)
	before := allSamples(c.Client, moving)
	rig.Until(t, "the metric moves", func() bool { return c.Run("widen", moving, "--shards", "7").Code == 0 })
	requireSame(t, allSamples(c.Client, moving), before)

	// That release gave an OTLP process a label that depends on the metric's name.
	senders = slices.DeleteFunc(senders, func(s *sender) bool { return s.job == "otlp" })
	tw, _ := startTwins(c, senders, false)
	for range *twinMoves {
		tw.requireProgress()
		tw.move(9, func() {})
	}
	tw.requireProgress()
}

func TestRulesMissNoEvaluationWhileTheirMetricsMove(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2, Shards: 16, Spread: 2})
	now := rig.Now(rig.Second)
	for pod := range 8 {
		c.Write(rig.Series(fmt.Sprintf(`%s{pod="p%d"}`, moving, pod), now-rig.Minute, now+9*rig.Minute, rig.Second, func(int) float64 { return 1 }))
	}
	out := c.Run("rules", "load", rig.File(t, "moves.yml", fmt.Sprintf(`groups: [{name: g, interval: 1s, rules: [
  {record: copied, expr: %s}, {record: total, expr: sum(copied)}, {alert: Always, expr: copied == 1}]}]`, moving)))
	require.Zero(t, out.Code, out.Err)
	rig.Until(t, "the rules run", func() bool { return len(c.Ask(rig.Query{Expr: "ALERTS"}).Values()) == 8 })
	metrics, began := []string{moving, "copied", "ALERTS", "ALERTS_FOR_STATE"}, rig.Now(1)
	stop := keepMoving(c, metrics...)
	rig.Until(t, "all have moved", func() bool { return len(c.Status().Widened) == len(metrics) })
	stop()

	seconds := (rig.Now(1)-began)/rig.Second + 1
	end := began + seconds*rig.Second
	rig.Until(t, "the rules have passed the moves", func() bool {
		return len(c.Ask(rig.Query{Expr: fmt.Sprintf("timestamp(ALERTS) > %d", end/rig.Second+1)}).Values()) == 8
	})
	for expr, each := range map[string]int64{"sum_over_time(total[%ds])": 8, "count_over_time(ALERTS[%ds])": 8, "changes(ALERTS_FOR_STATE[%ds])": 0} {
		q := rig.Query{Expr: "sum(" + fmt.Sprintf(expr, seconds) + ")", End: end}
		require.Equal(t, []float64{float64(each * seconds)}, c.Ask(q).Values(), q.Expr)
	}
}

// strike restarts a node, or leaves a gateway with an old map.
func (tw *twins) strike(rng *rand.Rand) {
	if rng.IntN(3) > 0 {
		tw.Restart(tw.Nodes[rng.IntN(len(tw.Nodes))])
		return
	}
	tw.Gateways[1].Signal(syscall.SIGSTOP)
	pulse.Sleep(tw.ctx, 2*time.Second)
	tw.Gateways[1].Signal(syscall.SIGCONT)
}
