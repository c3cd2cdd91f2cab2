package ruler

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/register"
)

func TestAnEditOfItsNamesakesLeavesAnAlertAlone(t *testing.T) {
	const quiet = `{alert: Full, expr: load > 1, for: 30s, annotations: {of: load}}`
	const firing = `{alert: Full, expr: errors > 1, for: 30s, annotations: {of: errors}}`
	for name, edited := range map[string]string{
		"removed":            firing,
		"swapped":            firing + ", " + quiet,
		"added":              `{alert: Full, expr: spike > 1}, ` + quiet + ", " + firing,
		"removed and edited": `{alert: Full, expr: errors > 0, for: 30s, annotations: {of: errors}}`,
	} {
		t.Run(name, func(t *testing.T) {
			scenario(t, quiet+", "+firing, func(t *testing.T, g *gateway) {
				g.send("errors", 2, 0, time.Hour)
				time.Sleep(time.Minute)
				g.load(groupOf("g", edited))
				time.Sleep(2 * time.Minute)
				notices := g.notices("Full")
				require.GreaterOrEqual(t, len(notices), 5)
				for _, n := range notices {
					require.False(t, n.resolved())
					require.Equal(t, notices[0].StartsAt, n.StartsAt)
				}
				require.Len(t, g.samples(`ALERTS{alertname="Full", alertstate="firing", owner="docks"}`), 15)
			})
		})
	}
}

func TestALabelThatEqualsAnExternalOneCanComeAndGo(t *testing.T) {
	const plain, labelled = `{alert: High, expr: errors > 1}`, `{alert: High, expr: errors > 1, labels: {cluster: prod}}`
	for name, rules := range map[string][2]string{"removed": {labelled, plain}, "added": {plain, labelled}} {
		t.Run(name, func(t *testing.T) {
			scenario(t, rules[0], func(t *testing.T, g *gateway) {
				g.kill()
				g.externalLabels = map[string]string{"cluster": "prod"}
				g = g.start("a", 0, nil)
				g.send("errors", 2, 0, time.Hour)
				time.Sleep(time.Minute)
				g.load(groupOf("g", rules[1]))
				time.Sleep(2 * time.Minute)
				require.GreaterOrEqual(t, len(g.notices("High")), 6)
				require.False(t, g.hasResolved("High"))
			})
		})
	}
}

func TestANewIntervalHoldsUpNoReader(t *testing.T) {
	const file = `groups: [{name: slow%d, interval: %s, rules: [{record: limit, expr: vector(1)}]},
		{name: quick, interval: 2s, rules: [{alert: High, expr: errors > on () limit}]}]`
	for phase := range 4 {
		t.Run(strconv.Itoa(phase), func(t *testing.T) {
			scenario(t, "", func(t *testing.T, g *gateway) {
				g.load(fmt.Sprintf(file, phase, "4m"))
				rule, _ := g.rule("limit")
				time.Sleep(time.Until(time.UnixMilli(rule.Group.Grid.After(rule.Group.Since))) + 110*time.Second)
				g.load(fmt.Sprintf(file, phase, "100s"))
				for range 20 {
					time.Sleep(5 * time.Second)
					require.WithinDuration(t, time.Now(), time.UnixMilli(g.state("High").Done), 3*time.Second)
				}
			})
		})
	}
}

func TestASavedAlertIsHeldForAnHourAlsoInAnOutage(t *testing.T) {
	scenario(t, `{alert: Saved, expr: errors > 1}, {alert: Unsaved, expr: load > 1}`, func(t *testing.T, g *gateway) {
		g.send("errors", 2, 0, time.Hour)
		g.send("load", 2, 90*time.Second, time.Hour)
		time.Sleep(time.Minute)
		g.inflict(faults{registersDown: true}, 2*time.Minute)
		for name, held := range map[string]time.Duration{"Saved": validFor, "Unsaved": brieflyValidFor} {
			require.GreaterOrEqual(t, len(g.notices(name)), 3)
			for _, n := range g.notices(name) {
				require.WithinDuration(t, n.at.Add(held), n.EndsAt, time.Second)
			}
		}
	})
}

func TestAGroupWithTooManyAlertsToSaveSaysSoAndHoldsUpNoReader(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.kill()
		g.stateBytes = register.MaxValueBytes
		g = g.start("b", 0, nil)
		const pods = 900
		noise := make([]byte, 15_000)
		random := rand.NewChaCha8([32]byte{})
		for range pods {
			_, _ = random.Read(noise)
			lset := labels.FromStrings("__name__", "load", "pod", base64.StdEncoding.EncodeToString(noise))
			_, err := g.store(promql.Series{Metric: lset, Floats: []promql.FPoint{{T: time.Now().UnixMilli()}}})
			require.NoError(t, err)
		}
		g.load(`groups: [{name: g, interval: 10s, rules: [{alert: Many, expr: load}, {alert: Few, expr: vector(1)}, {record: one, expr: vector(1)}]},
			{name: h, interval: 2s, rules: [{alert: Reader, expr: one}]}]`)
		time.Sleep(12 * time.Second)
		require.Len(t, g.state("Reader").Alerts, 1)
		require.Len(t, g.state("Few").Alerts, 1)
		require.Contains(t, g.state("Many").Error, "too many to save")
		sent := len(g.notices("Many"))
		require.Equal(t, pods, sent)
	})
}

func TestTheSeriesOfClearedAlertsEndWithTheNextResult(t *testing.T) {
	scenario(t, "", func(t *testing.T, g *gateway) {
		g.load(groupOf("g, limit: 1", `{alert: High, expr: load > 1}`))
		g.sendLoad("a", 2, 0, 2*time.Minute)
		g.sendLoad("a", 1, 2*time.Minute, time.Hour)
		g.sendLoad("b", 2, time.Minute, time.Hour)
		time.Sleep(110 * time.Second)
		require.Empty(t, g.state("High").Alerts)
		require.True(t, g.isLive(`ALERTS{pod="a"}`))
		time.Sleep(20 * time.Second)
		require.False(t, g.isLive(`{alertname="High", pod="a"}`))
		require.True(t, g.isLive(`ALERTS{pod="b"}`))
	})
}

func TestNamesakesThatAreEditedInPlaceKeepTheirAlerts(t *testing.T) {
	const rules = `{alert: Full, expr: 'load{pod="a"} > %[1]d', for: 30s, annotations: {%s}}, {alert: Full, expr: 'load{pod="b"} > %[1]d', for: 30s}`
	scenario(t, fmt.Sprintf(rules, 1, ""), func(t *testing.T, g *gateway) {
		g.sendLoad("a", 9, 0, time.Hour)
		g.sendLoad("b", 9, 0, time.Hour)
		time.Sleep(2 * time.Minute)
		g.load(groupOf("g", fmt.Sprintf(rules, 2, "runbook: a.md")))
		time.Sleep(time.Minute)
		require.NotEmpty(t, g.notices("Full"))
		require.False(t, g.hasResolved("Full"))
	})
}

func TestANewQueryOffsetDoesNotCountTowardsAFor(t *testing.T) {
	const rules = `{alert: Blip, expr: load > 1, for: 1m}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		g.sendLoad("a", 9, 0, 40*time.Second)
		g.sendLoad("a", 0, 40*time.Second, time.Hour)
		time.Sleep(20 * time.Second)
		require.Len(t, g.state("Blip").Alerts, 1)
		g.load(groupOf("g, query_offset: 1m", rules))
		time.Sleep(3 * time.Minute)
		require.Empty(t, g.notices("Blip"))
	})
}

func TestAQueryOffsetThatIsTakenBackDelaysNoAlert(t *testing.T) {
	const rules = `{alert: High, expr: load > 1}`
	scenario(t, rules, func(t *testing.T, g *gateway) {
		time.Sleep(20 * time.Second)
		g.load(groupOf("g, query_offset: 1m", rules))
		time.Sleep(5 * time.Second)
		g.load(groupOf("g", rules))
		g.sendLoad("a", 9, 0, time.Hour)
		time.Sleep(12 * time.Second)
		require.NotEmpty(t, g.notices("High"))
	})
}
