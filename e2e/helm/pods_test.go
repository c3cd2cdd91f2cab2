package helm

import (
	"fmt"
	"maps"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	core "k8s.io/api/core/v1"

	"harborline.example/tidemark/e2e/rig"
	"harborline.example/tidemark/internal/bench/fleet"
)

// kubelet runs a release's pods as processes. It changes only what one machine must: a pod's ports become free ones on
// loopback, and its mounts become folders.
type kubelet struct {
	t         *testing.T
	dir       string
	client    rig.Client
	ports     fleet.Ports
	addresses map[string]string            // by POD.SERVICE:PORT
	secrets   map[string]map[string][]byte // by name
	pods      map[string]*pod              // by name
}

type pod struct {
	*fleet.Process
	role    string
	ordinal int
	probe   *core.HTTPGetAction
}

func newKubelet(t *testing.T) *kubelet {
	k := &kubelet{
		t: t, dir: t.TempDir(), client: rig.NewClient(t, ""),
		addresses: map[string]string{}, secrets: map[string]map[string][]byte{}, pods: map[string]*pod{},
	}
	t.Cleanup(func() {
		k.killAll()
		k.ports.Release()
		if !t.Failed() {
			return
		}
		for name, p := range k.pods {
			log := p.Log()
			t.Logf("the end of the log of %s:\n%s", name, log[max(len(log)-2000, 0):])
		}
	})
	return k
}

// apply stores a release's Secret, and gives its pods their addresses.
func (k *kubelet) apply(r release) {
	if r.secret != nil {
		k.secrets[r.secret.Name] = r.secret.Data
	}
	for _, set := range r.sets {
		require.True(k.t, r.services[set.Spec.ServiceName].Spec.PublishNotReadyAddresses)
		for ordinal := range int(*set.Spec.Replicas) {
			for _, port := range set.Spec.Template.Spec.Containers[0].Ports {
				name := fmt.Sprintf("%s-%d.%s:%d", set.Name, ordinal, set.Spec.ServiceName, port.ContainerPort)
				if k.addresses[name] != "" {
					continue
				}
				address, err := k.ports.Next(1)
				require.NoError(k.t, err)
				k.addresses[name] = address
			}
		}
	}
}

func (k *kubelet) startAll(r release) {
	k.apply(r)
	for role, set := range r.sets {
		for ordinal := range int(*set.Spec.Replicas) {
			p := k.start(r, role, ordinal)
			if set.Spec.PodManagementPolicy == "OrderedReady" {
				k.awaitReady(p)
			}
		}
	}
}

func (k *kubelet) start(r release, role string, ordinal int) *pod {
	set := r.sets[role]
	container := set.Spec.Template.Spec.Containers[0]
	name := fmt.Sprintf("%s-%d", set.Name, ordinal)
	host := name + "." + set.Spec.ServiceName
	p := &pod{role: role, ordinal: ordinal, probe: container.ReadinessProbe.HTTPGet, Process: &fleet.Process{
		ID: name, LogPath: filepath.Join(k.dir, name+".log"),
		Args: slices.Concat([]string{rig.Program()}, container.Args, []string{"--supervised", "--memory=1GiB"}),
	}}

	var renames []string
	for _, mount := range container.VolumeMounts {
		renames = append(renames, mount.MountPath+"/", k.volume(set.Spec.Template.Spec, name, mount.Name)+"/")
	}
	for inside, outside := range k.addresses {
		renames = append(renames, inside, outside)
	}
	for _, port := range container.Ports {
		outside := k.addresses[fmt.Sprintf("%s:%d", host, port.ContainerPort)]
		renames = append(renames, fmt.Sprint("0.0.0.0:", port.ContainerPort), outside, fmt.Sprint("127.0.0.1:", port.ContainerPort), outside)
		if port.Name == p.probe.Port.StrVal {
			p.HTTP = outside
		}
	}
	p.Env = []string{"TIDEMARK_URL=http://" + p.HTTP} // stands for the commands' default
	for variable, value := range k.environment(container, name, zoneOf(ordinal)) {
		p.Env = append(p.Env, variable+"="+strings.NewReplacer(renames...).Replace(value))
	}
	require.NoError(k.t, p.Start())
	k.pods[name] = p
	return p
}

func zoneOf(ordinal int) string { return fmt.Sprint("zone-", ordinal%3) }

// volume returns the folder of a pod's claim, named as Kubernetes names it, or one with a Secret's files.
func (k *kubelet) volume(spec core.PodSpec, podName, name string) string {
	i := slices.IndexFunc(spec.Volumes, func(v core.Volume) bool { return v.Name == name })
	if i < 0 {
		return filepath.Join(k.dir, "claims", name+"-"+podName)
	}
	dir := k.t.TempDir()
	for key, data := range k.secret(spec.Volumes[i].Secret.SecretName) {
		require.NoError(k.t, os.WriteFile(filepath.Join(dir, key), data, 0o600))
	}
	return dir
}

func (k *kubelet) secret(name string) map[string][]byte {
	require.Contains(k.t, slices.Collect(maps.Keys(k.secrets)), name)
	return k.secrets[name]
}

func (k *kubelet) environment(container core.Container, podName, zone string) map[string]string {
	env := map[string]string{}
	for _, from := range container.EnvFrom {
		for key, data := range k.secret(from.SecretRef.Name) {
			env[key] = string(data)
		}
	}
	fields := map[string]string{"metadata.name": podName, "metadata.labels['topology.kubernetes.io/zone']": zone}
	for _, v := range container.Env {
		value := v.Value
		switch {
		case v.ValueFrom == nil:
			for earlier, its := range env {
				value = strings.ReplaceAll(value, "$("+earlier+")", its)
			}
		case v.ValueFrom.FieldRef != nil:
			value = fields[v.ValueFrom.FieldRef.FieldPath]
		default:
			value = string(k.secret(v.ValueFrom.SecretKeyRef.Name)[v.ValueFrom.SecretKeyRef.Key])
		}
		env[v.Name] = value
	}
	return env
}

// at returns a client of a pod, with the token under a key of the Secret.
func (k *kubelet) at(name, key string) rig.Client {
	p := k.pods[name]
	c := k.client
	c.URL = "http://" + p.HTTP
	if p.probe.Scheme == core.URISchemeHTTPS {
		c.URL = "https://" + p.HTTP
	}
	c.Token = string(k.secret("tidemark")[key])
	return c
}

func (k *kubelet) awaitReady(p *pod) {
	rig.Until(k.t, p.ID+" is ready", func() bool { return p.Exited() || k.at(p.ID, "").Get(p.probe.Path).Code == http.StatusOK })
	require.False(k.t, p.Exited(), "%s has ended", p.ID)
}

func (k *kubelet) awaitWhole() {
	for _, p := range k.pods {
		k.awaitReady(p)
	}
	k.execUntilItPasses("status")
}

// exec is `kubectl exec tidemark-gateway-0 -- /tidemark ARGS...`.
func (k *kubelet) exec(args ...string) (string, error) {
	cmd := exec.CommandContext(k.t.Context(), rig.Program(), args...)
	cmd.Env = append(fleet.Environ(), k.pods[firstGateway].Env...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

// execUntilItPasses outlasts an election, which a loaded machine can cause at any time.
func (k *kubelet) execUntilItPasses(args ...string) (out string) {
	rig.Until(k.t, args[0]+" passes", func() bool {
		var err error
		if out, err = k.exec(args...); err != nil {
			k.t.Log(out)
		}
		return err == nil
	})
	return out
}

// roll replaces each role's pods from the highest number down, as a StatefulSet does. The three roles roll at once.
func (k *kubelet) roll(r release) {
	k.apply(r)
	for step := 1; ; step++ {
		var old []*pod
		for _, p := range k.pods {
			if p.ordinal == int(*r.sets[p.role].Spec.Replicas)-step {
				p.Signal(syscall.SIGTERM)
				old = append(old, p)
			}
		}
		if len(old) == 0 {
			return
		}
		waiting := slices.Clone(old)
		rig.Until(k.t, "the old pods have stopped", func() bool {
			waiting = slices.DeleteFunc(waiting, func(p *pod) bool {
				if !p.Exited() {
					return false
				}
				k.start(r, p.role, p.ordinal)
				return true
			})
			return len(waiting) == 0
		})
		for _, p := range old {
			k.awaitReady(k.pods[p.ID])
		}
	}
}

func (k *kubelet) killAll() {
	for _, p := range k.pods {
		p.Kill()
	}
}
