// Package helm tests the chart in deploy/helm without Kubernetes. It renders the chart, and runs the pods' commands as processes.
package helm

import (
	"cmp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
	apps "k8s.io/api/apps/v1"
	core "k8s.io/api/core/v1"
	policy "k8s.io/api/policy/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/runtime/serializer"

	"harborline.example/tidemark/e2e/rig"
)

const chart = "../../deploy/helm/tidemark"

func TestMain(m *testing.M) { rig.Main(m) }

// helm runs lint or template, with no cluster to reach, or skips the test if there is no helm.
func helm(t *testing.T, args ...string) rig.Output {
	t.Helper()
	if _, err := exec.LookPath("helm"); err != nil {
		t.Skip("helm is not on PATH")
	}
	var out, errs strings.Builder
	args = append([]string{args[0], "--namespace=metrics", "--kube-version=1.35.0", "--set=image=tidemark:test"}, args[1:]...)
	cmd := exec.CommandContext(t.Context(), "helm", args...)
	cmd.Env = []string{"HOME=" + t.TempDir()}
	cmd.Stdout = &out
	cmd.Stderr = &errs
	require.NoError(t, cmd.Start())
	_ = cmd.Wait() // the exit code tells
	return rig.Output{Code: cmd.ProcessState.ExitCode(), Out: out.String(), Err: errs.String()}
}

// release holds the objects of one rendering.
type release struct {
	sets     map[string]*apps.StatefulSet           // by role
	budgets  map[string]*policy.PodDisruptionBudget // by role
	services map[string]*core.Service               // by name
	secret   *core.Secret
	operator map[string]string // the text of the Prometheus Operator's objects, by kind
}

func render(t *testing.T, dir string, flags ...string) release {
	t.Helper()
	out := helm(t, append([]string{"template", "tidemark", dir}, flags...)...)
	require.Zero(t, out.Code, out.Err)
	return decode(t, out.Out)
}

// decode refuses unknown fields, repeated fields and wrong types, with the API server's own strict decoder.
func decode(t *testing.T, text string) release {
	t.Helper()
	scheme := runtime.NewScheme()
	require.NoError(t, cmp.Or(apps.AddToScheme(scheme), core.AddToScheme(scheme), policy.AddToScheme(scheme)))
	decoder := serializer.NewCodecFactory(scheme, serializer.EnableStrict).UniversalDeserializer()
	r := release{
		sets: map[string]*apps.StatefulSet{}, budgets: map[string]*policy.PodDisruptionBudget{},
		services: map[string]*core.Service{}, operator: map[string]string{},
	}
	for _, document := range regexp.MustCompile(`(?m)^---$`).Split(text, -1) {
		var head map[string]any
		require.NoError(t, yaml.Unmarshal([]byte(document), &head))
		if head == nil {
			continue
		}
		if head["apiVersion"] == "monitoring.coreos.com/v1" {
			r.operator[head["kind"].(string)] = document
			continue
		}
		object, _, err := decoder.Decode([]byte(document), nil, nil)
		require.NoError(t, err, document)
		switch o := object.(type) {
		case *apps.StatefulSet:
			r.sets[o.Spec.Template.Labels["role"]] = o
		case *policy.PodDisruptionBudget:
			r.budgets[o.Spec.Selector.MatchLabels["role"]] = o
		case *core.Service:
			r.services[o.Name] = o
		case *core.Secret:
			r.secret = o
		default:
			t.Fatalf("an unexpected object: %s", document)
		}
	}
	return r
}

// chartThatFinds returns a copy of the chart in which a Secret stands for the API server's answer to lookup.
func chartThatFinds(t *testing.T, stored *core.Secret) string {
	dir := filepath.Join(t.TempDir(), "tidemark")
	require.NoError(t, os.CopyFS(dir, os.DirFS(chart)))
	answer, err := runtime.DefaultUnstructuredConverter.ToUnstructured(stored)
	require.NoError(t, err)
	text, err := yaml.Marshal(answer)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(dir, "stored.yaml"), text, 0o600))

	const lookup = `lookup "v1" "Secret" .Release.Namespace .Release.Name`
	path := filepath.Join(dir, "templates", "secret.yaml")
	template := read(t, path)
	require.Contains(t, template, lookup)
	template = strings.Replace(template, lookup, `.Files.Get "stored.yaml" | fromYaml`, 1)
	require.NoError(t, os.WriteFile(path, []byte(template), 0o600))
	return dir
}

func read(t *testing.T, path string) string {
	text, err := os.ReadFile(path)
	require.NoError(t, err)
	return string(text)
}
