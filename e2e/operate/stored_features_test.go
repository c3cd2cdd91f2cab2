package operate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/rules/ruleapi"
	"harborline.example/tidemark/internal/tenant/usage"
)

// A storedFeature is one kind of thing that a fixture holds. It is written at fixtureTail, for the checkpoints and the bucket, and
// again at fixtureEnd, for the logs. Its check must change nothing, and pass on any later date.
//
// A fixture lists the features that it has. Once it is released their meaning is fixed, so anything new needs a new name.
type storedFeature struct {
	name         string
	write, check func(c rig.Client, at int64, facts fixtureFacts)
	inBackup     bool
}

func storedFeatures() []storedFeature {
	return []storedFeature{
		{"widened", writeWidened, checkWidened, true},
		{"tenants", writeTenant, checkTenant, true},
		{"quotas", writeQuota, checkQuota, true},
		{"rules", writeRules, checkRules, true},
		{"alerts", noteAlerts, checkAlerts, false},
		{"exemplars", writeExemplar, checkExemplar, false},
		{"suspects", writeTwins, checkTwins, false},
		{"deltas", writeDeltas, checkDeltas, true},
		{"bans", writeBan, checkBan, false},
		{"remote", changeRemote, checkRemote, true},
	}
}

func (f fixtureFacts) writeFeatures(c rig.Client, at int64) {
	for _, feature := range storedFeatures() {
		feature.write(c, at, f)
	}
}

func (f fixtureFacts) checkFeatures(c rig.Client) {
	known := storedFeatures()
	for _, name := range f.Features {
		i := slices.IndexFunc(known, func(feature storedFeature) bool { return feature.name == name })
		require.GreaterOrEqual(c.T, i, 0, "nothing checks the fixture's %s", name)
		if f.from == fromBackup && !known[i].inBackup {
			continue
		}
		for _, at := range f.times() {
			known[i].check(c, at, f)
		}
	}
}

// nameAt tells apart what is written at the two times.
func nameAt(name string, at int64) string { return fmt.Sprint(name, "_", at) }

func renamed(all []promql.Series, rename func(string) string) []promql.Series {
	for i, s := range all {
		all[i].Metric = labels.NewBuilder(s.Metric).Set("__name__", rename(s.Metric.Get("__name__"))).Labels()
	}
	return all
}

// requireStored requires that a selector has exactly these samples, which are at least 15 s apart.
func requireStored(c rig.Client, selector string, start, end int64, want ...promql.Series) {
	c.Acked = new(rig.Record)
	c.Acked.Add(want...)
	require.Positive(c.T, checkSamples(c, selector, start, end, 15*second), selector)
}

func wideSeries(end int64) []promql.Series {
	return renamed(requests(end-minute, end)[:20], func(string) string { return "wide" })
}

// moveWide must come before any old sample. A move logs thousands of entries if its shards' history spans years.
func moveWide(c rig.Client, facts fixtureFacts) {
	c.Write(wideSeries(facts.MadeAt)...)
	widen(c, "wide", "--shards", "3")
}

func writeWidened(c rig.Client, at int64, _ fixtureFacts) { c.Write(wideSeries(at)...) }

func checkWidened(c rig.Client, at int64, facts fixtureFacts) {
	for _, end := range []int64{at, facts.MadeAt} {
		for _, selector := range []string{"wide", `wide{job="j0",instance="i3",pod="p3"}`} {
			requireStored(c, selector, end-minute, end, wideSeries(end)...)
		}
	}
	require.Equal(c.T, facts.from != fromBackup, len(c.Status().Widened) == 1)
}

// shopOf returns the client of a tenant that has features of its own.
func shopOf(c rig.Client, at int64) rig.Client { return c.Of(nameAt("shop", at)) }

// shopSeries has the name of one of the default tenant's.
func shopSeries(at int64) promql.Series { return rig.Series("thirds", at-minute, at, 15*second, one) }

func writeTenant(c rig.Client, at int64, _ fixtureFacts) { shopOf(c, at).Write(shopSeries(at)) }

func checkTenant(c rig.Client, at int64, _ fixtureFacts) {
	requireStored(shopOf(c, at), "thirds", fixtureStart, fixtureEnd, shopSeries(at))
}

func writeQuota(c rig.Client, at int64, _ fixtureFacts) {
	succeed(c, "tenants", "set", nameAt("shop", at), "--series", "1000", "--samples-per-second", "2000000", "--retention", "200y")
}

func checkQuota(c rig.Client, at int64, _ fixtureFacts) {
	rig.Until(c.T, "the tenant has its quota", func() bool { // A gateway reads them once a second.
		q := rig.Decode[usage.List](c.T, shopOf(c, at).Get("/api/v1/tenants")).Tenants[0].Quota
		return [3]int64{q.Series, q.SamplesPerSecond, q.Retention} == [3]int64{1000, 2_000_000, 200 * 365 * 24 * hour}
	})
}

// A cluster that opens the fixture makes up a day of these evaluations.
const storedRules = `groups: [{name: kept, interval: 10s, rules: [
  {record: recorded_%[1]d, expr: vector(7)},
  {alert: firing_%[1]d, expr: vector(1), annotations: {summary: "is {{ $value }}"}},
  {alert: pending_%[1]d, expr: vector(1), for: 200y}]}]`

// ruleOwner is the default tenant at one time, and a named one at the other.
func ruleOwner(c rig.Client, at int64) rig.Client {
	if at == fixtureTail {
		return shopOf(c, at)
	}
	return c
}

func recordedValues(c rig.Client, at int64) []float64 {
	return ruleOwner(c, at).Ask(rig.Query{Expr: "max_over_time(" + nameAt("recorded", at) + "[50y])", Exact: true}).Values()
}

func writeRules(c rig.Client, at int64, _ fixtureFacts) {
	r := ruleOwner(c, at).Send(http.MethodPut, "/config/v1/rules/stored", fmt.Sprintf(storedRules, at))
	require.Equal(c.T, http.StatusAccepted, r.Code, r.Body)
	rig.Until(c.T, "the rule has recorded a sample", func() bool { return len(recordedValues(c, at)) > 0 })
}

func checkRules(c rig.Client, at int64, _ fixtureFacts) {
	var r rig.Reply
	rig.Until(c.T, "the gateway has read the rules", func() bool {
		r = ruleOwner(c, at).Get("/config/v1/rules/stored")
		return r.Code == http.StatusOK
	})
	for _, part := range []string{"interval: 10s", nameAt("recorded", at), nameAt("firing", at), "is {{ $value }}", "for: 200y"} {
		require.Contains(c.T, r.Body, part)
	}
	require.Equal(c.T, []float64{7}, recordedValues(c, at))
}

// awaitAlerts returns the two alerts of storedRules by their names.
func awaitAlerts(c rig.Client, at int64) map[string]ruleapi.Alert {
	var reply struct {
		Data struct{ Alerts []ruleapi.Alert }
	}
	rig.Until(c.T, "both alerts are active", func() bool {
		err := json.Unmarshal([]byte(ruleOwner(c, at).Get("/api/v1/alerts").Body), &reply)
		return err == nil && len(reply.Data.Alerts) == 2
	})
	byName := map[string]ruleapi.Alert{}
	for _, a := range reply.Data.Alerts {
		byName[a.Labels.Get("alertname")] = a
	}
	return byName
}

func noteAlerts(c rig.Client, at int64, facts fixtureFacts) {
	for name, a := range awaitAlerts(c, at) {
		facts.ActiveSince[name] = a.ActiveAt
	}
}

func checkAlerts(c rig.Client, at int64, facts fixtureFacts) {
	alerts := awaitAlerts(c, at)
	for _, state := range []string{"firing", "pending"} {
		name := nameAt(state, at)
		require.Equal(c.T, state, alerts[name].State)
		require.WithinDuration(c.T, facts.ActiveSince[name], alerts[name].ActiveAt, 0)
	}
	require.Equal(c.T, "is 1", alerts[nameAt("firing", at)].Annotations.Get("summary"))
}

// pushMetric sends one OTLP metric, given as JSON.
func pushMetric(c rig.Client, format string, args ...any) {
	const request = `{"resourceMetrics":[{"resource":{"attributes":[{"key":"service.name","value":{"stringValue":"app"}},
		{"key":"service.instance.id","value":{"stringValue":"one"}}]},"scopeMetrics":[{"metrics":[%s]}]}]}`
	r := c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", fmt.Sprintf(request, fmt.Sprintf(format, args...)), "Content-Type", "application/json")
	require.Equal(c.T, http.StatusOK, r.Code, r.Body)
}

func writeExemplar(c rig.Client, at int64, _ fixtureFacts) {
	pushMetric(shopOf(c, at), `{"name":"traced","gauge":{"dataPoints":[{"timeUnixNano":"%d","asDouble":1,
		"exemplars":[{"timeUnixNano":"%[1]d","asDouble":2.5,"filteredAttributes":[{"key":"user","value":{"stringValue":"u1"}}]}]}]}}`, at*1e6)
}

func checkExemplar(c rig.Client, at int64, _ fixtureFacts) {
	r := shopOf(c, at).Post("/api/v1/query_exemplars", url.Values{"query": {"traced"}, "start": {"0"}})
	require.Contains(c.T, r.Body, fmt.Sprintf(`"exemplars":[{"labels":{"user":"u1"},"value":"2.5","timestamp":%d}]`, at/second))
}

// writeTwins has two processes take turns in one series.
func writeTwins(c rig.Client, at int64, _ fixtureFacts) {
	for i := range int64(6) {
		pushMetric(shopOf(c, at), `{"name":"twins","sum":{"aggregationTemporality":2,"isMonotonic":true,
			"dataPoints":[{"startTimeUnixNano":"%d","timeUnixNano":"%d","asInt":"%d"}]}}`, (at-hour+i%2*minute)*1e6, (at-(5-i)*15*second)*1e6, i+i%2*100)
	}
}

func checkTwins(c rig.Client, at int64, _ fixtureFacts) {
	a := shopOf(c, at).Ask(rig.Query{Expr: "sum(count_over_time(twins_total[5m]))", End: at})
	require.Equal(c.T, []float64{6}, a.Values())
	require.Len(c.T, a.Warnings, 1)
	require.Contains(c.T, a.Warnings[0], `job="app"`)
}

// writeDeltas ends with two writers in one millisecond.
func writeDeltas(c rig.Client, at int64, _ fixtureFacts) {
	for _, p := range [][3]int64{{at - 2*minute, at - minute, 5}, {at - minute, at, 3}, {at - second, at, 3}} {
		pushMetric(shopOf(c, at), `{"name":"orders","sum":{"aggregationTemporality":1,"isMonotonic":true,
			"dataPoints":[{"startTimeUnixNano":"%d","timeUnixNano":"%d","asInt":"%d"}]}}`, p[0]*1e6, p[1]*1e6, p[2])
	}
}

func checkDeltas(c rig.Client, at int64, _ fixtureFacts) {
	require.Equal(c.T, []float64{11}, shopOf(c, at).Ask(rig.Query{Expr: "sum(increase(orders_total[5m]))", End: at}).Values())
}

func writeBan(c rig.Client, at int64, _ fixtureFacts) {
	c.Steer("forbid", rig.Query{Expr: "sum(" + nameAt("banned", at) + ")"})
}

func checkBan(c rig.Client, at int64, facts fixtureFacts) {
	if facts.from == fromFolders {
		require.Contains(c.T, fmt.Sprint(c.Plan().Forbidden), nameAt("banned", at))
	}
}

const (
	// Under localRetention, only the samples from remoteStart to remoteEnd leave the nodes. They are of 1971.
	localRetention         = "50y"
	remoteStart, remoteEnd = 400 * 24 * hour, remoteStart + 30*minute
)

func remoteSeries() []promql.Series {
	return renamed(variety(remoteStart, remoteEnd), func(name string) string { return "old_" + name })
}

// remoteChange returns the series that changeRemote alters, and the time of its late sample.
func remoteChange(at int64) (series string, late int64) {
	if at == fixtureTail {
		return `old_requests_total{job="j0",pod="p0"}`, remoteStart + 10*minute + 7
	}
	return "old_thirds", remoteStart + 20*minute + 7
}

// changeRemote deletes two minutes from a remote file, and writes a late sample into the gap.
func changeRemote(c rig.Client, at int64, _ fixtureFacts) {
	series, late := remoteChange(at)
	form := url.Values{"match[]": {series}, "start": {fmt.Sprint((late - minute) / second)}, "end": {fmt.Sprint((late + minute) / second)}}
	r := c.Post("/api/v1/admin/tsdb/delete_series", form)
	require.Equal(c.T, http.StatusNoContent, r.Code, r.Body)
	c.Write(rig.Series(series, late, late, 1, one))
}

func checkRemote(c rig.Client, at int64, _ fixtureFacts) {
	series, late := remoteChange(at)
	want := append(remoteSeries(), rig.Series(series, late, late, 1, one))
	changed := &want[slices.IndexFunc(want, func(s promql.Series) bool { return labels.Equal(s.Metric, rig.Labels(series)) })]
	middle := late / second * second
	changed.Floats = slices.DeleteFunc(changed.Floats, func(p promql.FPoint) bool { return middle-minute <= p.T && p.T <= middle+minute })
	for _, selector := range []string{series, "old_odd", `old_requests_total{job="j1"}`, "old_latency", "old_queue", "old_custom"} {
		requireStored(c, selector, remoteStart, remoteEnd, want...)
	}
}
