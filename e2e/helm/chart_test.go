package helm

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
	core "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"

	"harborline.example/tidemark/e2e/rig"
)

const alerts = "../../deploy/prometheus/alerts.yml"

var everyValue = []string{"--values=testdata/every-value.yaml", "--set-file=monitoring.alerts=" + alerts}

func TestTheChartPassesLint(t *testing.T) {
	for _, flags := range [][]string{nil, everyValue} {
		out := helm(t, append([]string{"lint", "--strict", chart}, flags...)...)
		require.Zero(t, out.Code, out.Out+out.Err)
	}
}

func TestTheDefaultsAreSafe(t *testing.T) {
	r := render(t, chart)
	require.Len(t, r.sets, 3)
	for role, set := range r.sets {
		require.Equal(t, 1, r.budgets[role].Spec.MaxUnavailable.IntValue())
		require.Equal(t, set.Spec.Template.Labels, r.budgets[role].Spec.Selector.MatchLabels)
		require.NotContains(t, variables(r, role), "TIDEMARK_INIT_UNTIL")
	}
	for _, role := range []string{"controller", "node"} {
		spread := r.sets[role].Spec.Template.Spec.TopologySpreadConstraints[1]
		require.Equal(t, core.LabelTopologyZone, spread.TopologyKey)
		require.Equal(t, core.DoNotSchedule, spread.WhenUnsatisfiable)
	}

	again := render(t, chart)
	require.Equal(t, r.sets, again.sets, "a deployment that changes no value would restart pods")
	require.NotEqual(t, r.secret.Data, again.secret.Data)
	require.True(t, *r.secret.Immutable)
	require.Equal(t, r.secret, render(t, chartThatFinds(t, r.secret), "--is-upgrade").secret)
}

func TestValuesReachTheRolesThatKnowThem(t *testing.T) {
	r := render(t, chart, everyValue...)
	require.Subset(t, variables(r, "controller"), map[string]string{
		"TIDEMARK_BUCKET": "s3://metrics/tidemark", "TIDEMARK_LOCAL_RETENTION": "30d", "TIDEMARK_RETENTION": "400d", "TIDEMARK_NODES": "6",
		"TIDEMARK_INIT_UNTIL": "2027-01-31T15:04:05Z", "TIDEMARK_SHARDS": "2048", "TIDEMARK_AUTO_WIDEN": "false",
	})
	require.Subset(t, variables(r, "gateway"), map[string]string{
		"TIDEMARK_ALERTMANAGER_URL": "http://a:9093,http://b:9093", "TIDEMARK_EXTERNAL_URL": "https://metrics.example",
	})
	require.Equal(t, "aws", r.sets["node"].Spec.Template.Spec.Containers[0].EnvFrom[1].SecretRef.Name)
	for role := range r.sets {
		help := rig.Run(t, role, "--help").Out + rig.Run(t, "init", "--help").Out
		for name := range variables(r, role) {
			require.Contains(t, help, "($"+name+")", role)
		}
	}

	require.Contains(t, r.operator["PodMonitor"], "serverName: tidemark-gateway.metrics.svc")
	var file map[string]any
	var rule struct{ Spec map[string]any }
	require.NoError(t, yaml.Unmarshal([]byte(read(t, alerts)), &file))
	require.NoError(t, yaml.Unmarshal([]byte(r.operator["PrometheusRule"]), &rule))
	require.Equal(t, file, rule.Spec)
}

func TestBadValuesAreRefusedByName(t *testing.T) {
	for flags, want := range map[string]string{
		"--set=image=":                         "set image",
		"--set=retension=30d":                  "retension",
		"--set=node.replicas=2":                "replicas",
		"--set=bucket.url=file:///data/bucket": "url",
		"--set=monitoring.alerts=true.yml":     "--set-file",
		"--kube-version=1.34.2":                "zones=false",
		"--is-upgrade":                         "existingSecret",
	} {
		out := helm(t, append([]string{"template", "tidemark", chart}, strings.Fields(flags)...)...)
		require.NotZero(t, out.Code, flags)
		require.Contains(t, out.Err, want)
	}
	require.NotContains(t, variables(render(t, chart, "--kube-version=1.34.2", "--set=zones=false"), "node"), "TIDEMARK_ZONE")
}

func variables(r release, role string) map[string]string {
	all := map[string]string{}
	for _, v := range r.sets[role].Spec.Template.Spec.Containers[0].Env {
		all[v.Name] = v.Value
	}
	return all
}

func TestALargeNumberReachesItsVariableInDigits(t *testing.T) {
	values := rig.File(t, "values.yaml", "node: {env: {TIDEMARK_BUCKET_CACHE: 2147483648, GOMEMLIMIT: 1000000, GOGC: 0}}")
	require.Subset(t, variables(render(t, chart, "--values", values), "node"),
		map[string]string{"TIDEMARK_BUCKET_CACHE": "2147483648", "GOMEMLIMIT": "1000000", "GOGC": "0"})
}

// A key is blank once its value, or all its children, are commented out. Helm then removes its default.
func TestABlankKeyGivesTheDefaultOrIsRefusedByName(t *testing.T) {
	var defaults map[string]any
	require.NoError(t, yaml.Unmarshal([]byte(read(t, chart+"/values.yaml")), &defaults))
	blank := map[string]string{} // the key, by a file of values
	for key, value := range defaults {
		blank[key+":"] = key
		children, _ := value.(map[string]any)
		for child := range children {
			blank[key+": {"+child+": }"] = child
		}
	}
	const secret = "--set=existingSecret=mine" // A generated one differs each time.
	want := render(t, chart, secret)
	for values, key := range blank {
		out := helm(t, "template", "tidemark", chart, secret, "--values", rig.File(t, "values.yaml", values))
		if out.Code != 0 {
			assert.Contains(t, out.Err, "missing property '"+key+"'", values)
			continue
		}
		assert.True(t, equality.Semantic.DeepEqual(want.sets, decode(t, out.Out).sets), "%s gives other objects", values)
	}
}
