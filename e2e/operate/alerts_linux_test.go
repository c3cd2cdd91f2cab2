package operate

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/oracle"
)

// monitor is a Prometheus outside the cluster, which evaluates the shipped alerts without their `for`.
type monitor struct {
	*rig.Cluster
	targets []targetGroup
	scrapes [][]promql.Series // the first is from before the cause
}

func watch(t *testing.T, o rig.Options) *monitor {
	rig.Parallel(t)
	m := &monitor{Cluster: rig.Start(t, o)}
	m.targets = discover(m.Client)
	m.forget()
	return m
}

// forget starts the monitor's history anew.
func (m *monitor) forget() { m.scrapes = [][]promql.Series{scrape(m.Client, m.targets, 0)} }

func (m *monitor) firing(alert string) bool { return len(m.evaluate(alert)) > 0 }

// evaluate takes a scrape, and evaluates an alert as if the first and the last three lay 90 s apart.
func (m *monitor) evaluate(alert string) promql.Matrix {
	m.scrapes = append(m.scrapes, scrape(m.Client, m.targets, 0))
	if len(m.scrapes) > 4 {
		m.scrapes = slices.Delete(m.scrapes, 1, 2)
	}
	now, places := rig.Now(1), map[string]int{}
	var history []promql.Series
	for i, all := range m.scrapes {
		for _, s := range all {
			place, known := places[s.Metric.String()]
			if !known {
				place, history = len(history), append(history, promql.Series{Metric: s.Metric})
				places[s.Metric.String()] = place
			}
			at := now - int64(len(m.scrapes)-1-i)*90*second
			history[place].Floats = append(history[place].Floats, promql.FPoint{T: at, F: s.Floats[0].F})
		}
	}
	rules := alertRules(m.T)
	rule := rules[slices.IndexFunc(rules, func(r rulefmt.Rule) bool { return r.Alert == alert })]
	answer, err := oracle.Query(history, rule.Expr, leaf.Grid{Start: now, N: 1}, minute)
	require.NoError(m.T, err)
	return answer.Matrix
}

// await repeats a cause, which may be nil, until each alert has fired.
func (m *monitor) await(cause func(), alerts ...string) {
	m.T.Helper()
	for _, alert := range alerts {
		rig.Until(m.T, alert+" fires", func() bool {
			if m.firing(alert) {
				return true
			} else if cause != nil {
				cause()
			}
			return false
		})
	}
}

func (m *monitor) sample(name string) promql.Series {
	now := rig.Now(1)
	return rig.Series(name, now, now, 1, func(int) float64 { return 1 })
}

func TestAlertsOfAnOutage(t *testing.T) {
	m := watch(t, rig.Options{})
	m.Write(m.sample("kept"))
	require.False(t, m.firing("TidemarkShardsShort"))
	m.Nodes[0].Signal(syscall.SIGKILL) // together, so that no view can change
	m.Nodes[1].Kill()
	m.await(nil, "TidemarkMemberDown", "TidemarkShardsShort")
	m.Nodes[2].Kill()
	m.await(func() {
		var both sync.WaitGroup
		both.Go(func() { m.TryWrite(m.sample("refused")) })
		m.Post("/api/v1/query", rig.Query{Expr: "kept", End: rig.Now(1)}.Exactly().Form())
		both.Wait()
	}, "TidemarkWritesRefused", "TidemarkQueriesRefused", "TidemarkQueriesSlow")
	m.Controllers[0].Kill()
	m.await(nil, "TidemarkNoLeader")
	require.False(t, m.firing("TidemarkNotScraped"))
	m.Gateways[0].Kill()
	m.await(nil, "TidemarkNotScraped")
}

func TestAMemberThatIsTakenOutIsDownUntilItIsDecommissioned(t *testing.T) {
	m := watch(t, rig.Options{Nodes: 4, Gateways: 2, Flags: map[string][]string{"controller": {"--rebuild-after", "5s"}}})
	for _, dead := range []*fleet.Process{m.Gateways[1], m.Nodes[3]} {
		dead.Kill()
		rig.Until(t, "it is taken out", func() bool { return len(m.Status().Missed) == 1 && len(discover(m.Client)) == len(m.targets) })
		m.AwaitHealthy()
		m.targets = discover(m.Client)
		require.True(t, m.firing("TidemarkMemberDown"))
		require.Contains(t, m.Run("status").Out, dead.ID+" was taken out")

		require.Zero(t, m.Run("decommission", dead.ID).Code)
		rig.Until(t, "it is not listed", func() bool { return len(discover(m.Client)) == len(m.targets)-1 })
		m.targets = discover(m.Client)
		require.False(t, m.firing("TidemarkMemberDown"))
	}
}

func TestAlertsOfSenders(t *testing.T) {
	m := watch(t, rig.Options{Flags: map[string][]string{"node": {"--memory", "48MiB"}}})
	m.await(func() {
		ahead := rig.Now(1) + hour
		require.Equal(t, http.StatusBadRequest, m.TryWrite(rig.Series("ahead", ahead, ahead, 1, func(int) float64 { return 1 })).Code)
	}, "TidemarkSamplesRejected")
	sent := 0
	m.await(func() {
		var series []promql.Series
		for range 5000 {
			sent, series = sent+1, append(series, m.sample(fmt.Sprintf(`noisy{id="%d"}`, sent)))
		}
		m.TryWrite(series...)
	}, "TidemarkSeriesNearLimit", "TidemarkSeriesRefused")
}

func TestAlertsOfABucketThatTakesNothing(t *testing.T) {
	flags := map[string][]string{"controller": {"--bucket", "file://" + rig.File(t, "no-folder", "")}, "node": {"--test-checkpoint-every", "1s"}}
	watch(t, rig.Options{Nodes: 1, Flags: flags}).await(nil, "TidemarkBucketFailing", "TidemarkBucketBehind")
}

func TestAlertsOfRules(t *testing.T) {
	m := watch(t, withDeadAlertmanager(t))
	m.Write(m.sample(`m{i="1"}`), m.sample(`m{i="2"}`))
	const file = "groups: [{name: g, interval: 1s, limit: 1, rules: [{record: many, expr: m}, {alert: Always, expr: vector(1)}]}]"
	require.Zero(t, m.Run("rules", "load", rig.File(t, "rules.yml", file)).Code)
	m.await(nil, "TidemarkRulesFailing", "TidemarkAlertsNotSent")
	for _, node := range m.Nodes {
		node.Kill()
	}
	m.await(nil, "TidemarkRulesBehind")
}

func TestAlertOfARuleThatIsOverADayBehind(t *testing.T) {
	m := watch(t, rig.Options{})
	load := func(timing string) {
		file := "groups: [{name: g, " + timing + ", rules: [{record: one, expr: vector(1)}]}]"
		require.Zero(t, m.Run("rules", "load", rig.File(t, "rules.yml", file)).Code)
	}
	load("interval: 1s, query_offset: 2d")
	rig.Until(t, "the rule has run", func() bool {
		return len(m.Ask(rig.Query{Expr: "count_over_time(one[1m] offset 2d) > 1", End: rig.Now(1)}).Values()) > 0
	})
	require.False(t, m.firing("TidemarkRuleEvaluationsMissed"))
	load("interval: 1h") // It now owes two days, and makes up one.
	m.await(nil, "TidemarkRuleEvaluationsMissed")
}

func TestAlertsOfTooLittleRoom(t *testing.T) {
	m := watch(t, rig.Options{Nodes: 4, Flags: map[string][]string{"node": {"--memory", "48MiB"}, "controller": {"--rebuild-after", "5s"}}})
	require.False(t, m.firing("TidemarkNoRoomForALoss"))
	// Four nodes have about 70% of their series limit each, so three would have 93%.
	// The limit follows the series' bytes, so it is known only once many have come.
	for written := 0; ; {
		perMetric := int(m.At(m.Nodes[0].HTTP).Metric("tidemark_series_limit")) * 93 / 100 / 30
		if perMetric <= written {
			break
		}
		for metric := range 30 {
			var series []promql.Series
			for id := written; id < perMetric; id++ {
				series = append(series, m.sample(fmt.Sprintf(`m%d{id="%d"}`, metric, id)))
			}
			m.Write(series...)
		}
		written = perMetric
		rig.Until(t, "the node has measured its series", func() bool {
			node := m.At(m.Nodes[0].HTTP)
			return node.Metric("tidemark_series_counted") == node.Metric("tidemark_store_live_series")
		})
	}
	m.await(nil, "TidemarkNoRoomForALoss")
	require.False(t, m.firing("TidemarkNoRoomToRepair"))
	require.Contains(t, m.Run("status").Out, "could not be rebuilt: add nodes with")

	m.Nodes[0].Kill()
	m.await(nil, "TidemarkNoRoomToRepair")
	require.Contains(t, m.Run("status").Out, "No node has room for")
	m.Write(m.sample("afterwards"))
}

func TestTheAlertOfAFullBudget(t *testing.T) {
	m := watch(t, rig.Options{Flags: map[string][]string{"node": {"--memory", "48MiB"}}})
	end := rig.Now(second)
	for i := range 30 {
		var series []promql.Series
		for j := range 100 {
			series = append(series, rig.Series(fmt.Sprintf(`large{id="%d-%d"}`, i, j), end-30*minute, end, 15*second, func(k int) float64 { return float64(k) }))
		}
		m.Write(series...)
	}
	m.await(func() {
		for i := range 16 {
			m.Ask(rig.Query{Expr: fmt.Sprintf(`rate(large[%dm])`, i+1), Start: end - 10*minute, End: end - 10*minute + second, Step: second / 2})
		}
	}, "TidemarkBudgetFull")
}

func TestAlertsOfAMembersFiles(t *testing.T) {
	tokens := filepath.Join(t.TempDir(), "tokens")
	require.NoError(t, os.WriteFile(tokens, []byte("read secret\n"), 0o600))
	m := watch(t, rig.Options{Flags: map[string][]string{"controller": {"--token-file", tokens}}})
	m.Token = "secret"
	require.NoError(t, os.WriteFile(tokens, []byte("nonsense\n"), 0o600))
	m.await(nil, "TidemarkCredentialsBroken")

	free := m.FillDisks(m.Nodes[0])
	m.await(func() { m.Write(m.sample("unsaved")) }, "TidemarkDiskErrors")
	free()

	require.False(t, m.firing("TidemarkPlanBehind"))
	stranger := m.Nodes[1]
	stranger.Kill()
	stranger.Env = append(stranger.Env, "TIDEMARK_SECRET=a secret that no other member has")
	require.NoError(t, stranger.Start())
	rig.Until(t, "it has tried for a while", func() bool { return strings.Contains(stranger.Log(), "secret") })
	m.await(nil, "TidemarkPlanBehind")
}

// The counter is 1 before and after each restart but the first, so it never increases.
func TestTheAlertOfDamageThatIsFoundAtAStart(t *testing.T) {
	m := watch(t, rig.Options{Shards: 1, Spread: 1, Flags: map[string][]string{"node": {"--test-checkpoint-every", "1s"}}})
	node, end := m.Nodes[0], rig.Now(second)
	checkpoint := filepath.Join(node.Dir, "shards", "0000", "checkpoint")
	require.False(t, m.firing("TidemarkDamagedData"))
	for i := range 2 {
		m.Write(rig.Series(fmt.Sprint("stored", i), end-hour, end, second, func(i int) float64 { return float64(i) }))
		rig.Until(t, "it has a checkpoint", func() bool { _, err := os.Stat(checkpoint); return err == nil })
		node.Kill()
		require.NoError(t, os.Truncate(checkpoint, 20))
		m.Restart(node)
		m.forget()
		m.await(nil, "TidemarkDamagedData")
	}
}

func TestAlertOfATenantAboveItsQuota(t *testing.T) {
	m := watch(t, rig.Options{Nodes: 1, Gateways: 2})
	setQuota(m.Client, "shop", "--series", "2")
	m.Of("shop").Write(m.sample("a"), m.sample("b"), m.sample("c"))
	m.await(nil, "TidemarkTenantAboveQuota")
	setQuota(m.Client, "shop", "--series", "3")
	require.False(t, m.firing("TidemarkTenantAboveQuota"))
}

// A pod that cannot be scheduled has no address, so a monitor of pods loses its target.
func TestAMemberThatIsNoTargetIsNamedAsDown(t *testing.T) {
	m := watch(t, rig.Options{Controllers: 3, Gateways: 2, Flags: map[string][]string{"controller": {"--rebuild-after", "5s"}}})
	lost := map[string]string{m.Controllers[2].ID: "controller", m.Gateways[1].ID: "gateway"}
	m.targets = slices.DeleteFunc(m.targets, func(g targetGroup) bool { return lost[g.Labels["instance"]] != "" })
	m.Controllers[2].Kill()
	m.Gateways[1].Kill()
	rig.Until(t, "the gateway is taken out", func() bool { return len(m.Status().Missed) == 1 })
	rig.Until(t, "the alert names both, and no other", func() bool {
		named := map[string]string{}
		for _, s := range m.evaluate("TidemarkMemberDown") {
			named[s.Metric.Get("instance")] = s.Metric.Get("member_role")
		}
		return maps.Equal(named, lost)
	})
}
