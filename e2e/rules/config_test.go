package rules

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/e2e/rig"
)

const (
	config    = "/config/v1/rules"
	oneRecord = "groups: [{name: g, interval: 1s, rules: [{record: one, expr: vector(1)}]}]"
	manifest  = `
apiVersion: monitoring.coreos.com/v1
kind: PrometheusRule
metadata: {name: docks}
spec:
  groups:
    - name: a/b
      interval: 1s
      rules:
        - alert: Always
          expr: |
            vector(1)
`
)

func TestABadFileChangesNothing(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	load(c.Client, "docks", manifest)
	before := c.Get(config).Body

	const bad = "groups:\n- name: g\n  rules:\n  - record: r\n    expr: sum(\n"
	out := c.Run("rules", "load", rig.File(t, "good.yml", oneRecord), rig.File(t, "docks.yml", bad))
	require.Equal(t, 2, out.Code)
	require.Contains(t, out.Err, "docks.yml: line 5")
	reply := c.Send(http.MethodPut, config+"/docks", bad)
	require.Equal(t, http.StatusBadRequest, reply.Code)
	require.Contains(t, reply.Body, "line 5")
	require.Contains(t, c.Run("rules", "load", rig.File(t, "x.yml", oneRecord), rig.File(t, "x.yaml", oneRecord)).Err, "rename one")
	require.Contains(t, c.Run("rules", "delete", "other").Err, "no rule groups found")
	require.Equal(t, before, c.Get(config).Body)
}

func TestAnotherTeamsFileOfTheSameNameReplacesNothing(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	ours, theirs := rig.File(t, "prometheusrule.yaml", manifest), rig.File(t, "prometheusrule.yaml", oneRecord)
	require.Contains(t, c.Run("rules", "load", "--replace", ours, theirs).Err, "rename one")
	run(c.Client, "rules", "load", ours)
	run(c.Client, "rules", "load", ours)
	before := c.Get(config).Body

	out := c.Run("rules", "load", rig.File(t, "good.yml", oneRecord), theirs)
	require.Equal(t, 2, out.Code)
	require.Contains(t, out.Err, `such as "a/b"; rename the file, or give --replace`)
	require.Equal(t, http.StatusBadRequest, c.Send(http.MethodPut, config+"/prometheusrule?replace=false", oneRecord).Code)
	require.Equal(t, before, c.Get(config).Body)

	run(c.Client, "rules", "load", "--replace", theirs)
	require.Contains(t, c.Get(config).Body, "record: one")
	require.Equal(t, http.StatusAccepted, c.Send(http.MethodPut, config+"/prometheusrule", manifest).Code)
	require.Equal(t, before, c.Get(config).Body)
}

func TestGroupsAreEditedAsInCortex(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{Gateways: 2})
	other := c.At(c.Gateways[1].HTTP)
	const group, path = "{name: a/b, interval: 1s, rules: [{record: one, expr: vector(1)}]}", config + "/my%2Fteam"
	require.YAMLEq(t, "{}", c.Get(config).Body)
	require.Equal(t, http.StatusAccepted, c.Send(http.MethodPost, path, group).Code)
	require.YAMLEq(t, group, other.Get(path+"/a%2Fb").Body)
	require.YAMLEq(t, "my/team: ["+group+"]", other.Get("/prometheus"+path).Body)
	require.Equal(t, http.StatusAccepted, other.Send(http.MethodPost, path, "{name: empty, rules: []}").Code)
	awaitSample(c.Client, "one")

	require.Equal(t, http.StatusAccepted, c.Send(http.MethodDelete, path+"/a%2Fb", "").Code)
	require.Equal(t, http.StatusNotFound, other.Get(path+"/a%2Fb").Code)
	require.YAMLEq(t, "my/team: [{name: empty, rules: []}]", other.Get(config).Body)
	rig.Until(t, "the series is stale", func() bool { return len(c.Ask(rig.Query{Expr: "absent(one)"}).Matrix) == 1 })
	run(other, "rules", "delete", "my/team")
	require.Equal(t, http.StatusNotFound, c.Get(path).Code)
}

func TestRulesArePartOfABackup(t *testing.T) {
	rig.Parallel(t)
	from, to, dir := rig.Start(t, rig.Options{}).Client, rig.Start(t, rig.Options{}).Client, t.TempDir()
	load(from, "docks", manifest)
	load(from, "edited", manifest)
	require.Contains(t, run(from, "backup", dir), "2 namespaces of rules")

	load(to, "edited", oneRecord)
	require.Contains(t, run(to, "restore", dir), "Loaded 1 namespaces of rules, and left 1 alone")
	require.Equal(t, from.Get(config+"/docks").Body, to.Get(config+"/docks").Body)
	require.Contains(t, to.Get(config+"/edited").Body, "record: one")
	rig.Until(t, "the restored alert fires", func() bool { return len(alertsOf(to)) == 1 })

	require.NoError(t, os.Remove(filepath.Join(dir, "rules")))
	require.Contains(t, to.Run("restore", "--check", dir).Err, "rules are damaged or missing")
}

func TestAnEmptyFileHasNoRules(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	for _, empty := range []string{"", "# none yet\n"} {
		load(c.Client, "docks", oneRecord)
		require.Equal(t, http.StatusBadRequest, c.Send(http.MethodPut, config+"/docks", "").Code)
		require.Equal(t, http.StatusOK, c.Get(config+"/docks").Code)
		file := rig.File(t, "docks.yml", empty)
		require.Contains(t, c.Run("rules", "load", file).Err, "--replace")
		run(c.Client, "rules", "load", "--replace", file)
		require.YAMLEq(t, "{}", c.Get(config).Body)
	}
}

func TestARuleKeepsALabelThatWouldNameAReplica(t *testing.T) {
	rig.Parallel(t)
	c := rig.Start(t, rig.Options{})
	load(c.Client, "docks", `groups: [{name: g, interval: 1s, rules: [
  {record: r, expr: vector(1), labels: {prometheus_replica: a}}, {record: r, expr: vector(2), labels: {prometheus_replica: b}}]}]`)
	require.EqualValues(t, 1, awaitSample(c.Client, `r{prometheus_replica="a"}`)[0].F)
	require.EqualValues(t, 2, awaitSample(c.Client, `r{prometheus_replica="b"}`)[0].F)
}
