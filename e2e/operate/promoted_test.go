package operate

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/tenant/usage"
)

// promote gives the command, and returns the time of the first point that it holds for.
func promote(c rig.Client, args ...string) int64 {
	c.T.Helper()
	var set usage.Set
	require.NoError(c.T, json.Unmarshal([]byte(succeed(c, append([]string{"tenants", "set", "--json"}, args...)...)), &set))
	return set.Promoted.From
}

// exportPod sends a gauge of 1 and a histogram, whose points have a zone of their own.
func exportPod(c rig.Client, at int64) {
	c.T.Helper()
	var attributes []string
	for _, a := range [][2]string{{"service.name", "api"}, {"service.instance.id", "i"}, {"k8s.namespace.name", "shop"}, {"zone", "a"}, {"os.type", "linux"}} {
		attributes = append(attributes, fmt.Sprintf(`{"key":%q,"value":{"stringValue":%q}}`, a[0], a[1]))
	}
	body := fmt.Sprintf(`{"resourceMetrics":[{"resource":{"attributes":[%[1]s]},"scopeMetrics":[{"metrics":[
		{"name":"load","gauge":{"dataPoints":[{"timeUnixNano":"%[2]d000000","asInt":"1"}]}},
		{"name":"wait","unit":"s","histogram":{"aggregationTemporality":2,"dataPoints":[{"timeUnixNano":"%[2]d000000","count":"1","sum":1,
			"explicitBounds":[2],"bucketCounts":["1","0"],"attributes":[{"key":"zone","value":{"stringValue":"own"}}]}]}}]}]}]}`,
		strings.Join(attributes, ","), at)
	rig.Until(c.T, "an export is taken whole", func() bool {
		reply := c.Send(http.MethodPost, "/api/v1/otlp/v1/metrics", body, "Content-Type", "application/json")
		return reply.Code == http.StatusOK && !strings.Contains(reply.Body, "rejected")
	})
}

func seriesAt(c rig.Client, selector string, at int64) (all []map[string]string) {
	c.T.Helper()
	var reply rig.Reply
	rig.Until(c.T, selector+" is answered", func() bool {
		reply = c.Post("/api/v1/query", url.Values{"query": {selector}, "time": {fmt.Sprintf("%d.%03d", at/second, at%second)}})
		return reply.Code == http.StatusOK
	})
	var answer struct {
		Data struct {
			Result []struct{ Metric map[string]string }
		}
	}
	require.NoError(c.T, json.Unmarshal([]byte(reply.Body), &answer))
	for _, series := range answer.Data.Result {
		all = append(all, series.Metric)
	}
	return all
}

func TestPromotedAttributesNameSeriesAsInPrometheus(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1})
	for name, setting := range map[string]struct {
		config string
		flags  []string
	}{
		"some": {"promote_resource_attributes: [k8s.namespace.name, zone, absent]", []string{"--promote-resource-attributes", "k8s.namespace.name, zone,absent"}},
		"all": {
			"promote_all_resource_attributes: true, ignore_resource_attributes: [os.type]",
			[]string{"--promote-all-resource-attributes", "--ignore-resource-attributes", "os.type"},
		},
	} {
		prometheus := rig.Prometheus(t, "otlp: {"+setting.config+"}", "--web.enable-otlp-receiver")
		at := promote(c.Client, append(setting.flags, name)...)
		exportPod(prometheus, at)
		exportPod(c.Of(name), at)
		want := seriesAt(prometheus, `{job="api"}`, at)
		require.Len(t, want, 6)
		require.ElementsMatch(t, want, seriesAt(c.Of(name), `{job="api"}`, at))
	}
}

func TestAllGatewaysPromoteAlikeAndASenderCountsOnce(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	shop := c.Of("shop")
	paused := shop.At(c.Gateways[1].HTTP)
	first := rig.Now(1)
	exportPod(paused, first)

	c.Gateways[1].Signal(syscall.SIGSTOP)
	from := promote(c.Client, "--default", "--promote-resource-attributes", "zone")
	c.Gateways[1].Signal(syscall.SIGCONT)
	for _, at := range []int64{from, from - 1, from + second} {
		exportPod(paused, at)
		exportPod(shop, at)
	}
	plain := map[string]string{"__name__": "load", "job": "api", "instance": "i"}
	promoted := map[string]string{"__name__": "load", "job": "api", "instance": "i", "zone": "a"}
	for at, want := range map[int64]map[string]string{first: plain, from - 1: plain, from: promoted, from + minute: promoted} {
		require.Equal(t, []map[string]string{want}, seriesAt(shop, "load", at))
	}
	require.Contains(t, succeed(c.Client, "tenants"), "Promoted resource attributes by default")

	from = promote(c.Client, "shop", "--promote-resource-attributes=")
	c.Restart(c.Gateways...)
	exportPod(paused, from+second)
	exportPod(c.Of("bank"), from+second)
	require.Equal(t, []map[string]string{plain}, seriesAt(shop, "load", from+second))
	require.Equal(t, []map[string]string{promoted}, seriesAt(c.Of("bank"), "load", from+second))

	requireUsageError(c.Client, "not both", "tenants", "set", "shop", "--promote-resource-attributes=a", "--promote-all-resource-attributes")
	requireUsageError(c.Client, "only if all others", "tenants", "set", "shop", "--ignore-resource-attributes=a")
	requireUsageError(c.Client, "cannot become a label", "tenants", "set", "shop", "--promote-resource-attributes=*")
}

func TestABackupHasThePromotedAttributesWithTheirTimes(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Nodes: 1})
	shop := c.Of("shop")
	shop.Write(sampleOf("m", rig.Now(1)-minute, 1))
	from := promote(c.Client, "shop", "--promote-resource-attributes", "zone")

	restored := restoredElsewhere(t, shop)
	require.Equal(t, from, lineOfTenant(restored).Promoted.From)
	exportPod(restored, from)
	require.Len(t, seriesAt(restored, `load{zone="a"}`, from), 1)
}
