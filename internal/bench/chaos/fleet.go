package chaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/bench/client"
	plain "harborline.example/tidemark/internal/bench/fleet"
)

const (
	controller = "controller"
	node       = "node"
	gateway    = "gateway"

	zones = 3
)

// member is a name, a data folder and two addresses, which processes hold one after another.
type member struct {
	id, role, zone, dir string
	cluster, http       *proxy
	client              *client.Client
	current             atomic.Pointer[process]
	leaving             atomic.Bool // so a process that says it has been decommissioned may end
}

type process struct {
	cmd      *exec.Cmd
	expected atomic.Bool // its end is no finding
	ended    chan struct{}
}

func (m *member) url() string { return "http://" + m.http.address() }

func (m *member) pid() int { return m.current.Load().cmd.Process.Pid }

func (m *member) metric(ctx context.Context, name string) (float64, error) {
	page, err := m.client.Metrics(ctx)
	if err != nil {
		return 0, fmt.Errorf("the metrics of %s: %w", m.id, err)
	}
	return page.Sum(name)
}

func (m *member) running() bool {
	p := m.current.Load()
	if p == nil {
		return false
	}
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

func (m *member) signal(s syscall.Signal) {
	_ = m.current.Load().cmd.Process.Signal(s) // fails only if it has ended
}

// stop sends all the members a signal, and waits for their processes to end.
func stop(s syscall.Signal, members ...*member) {
	members = slices.DeleteFunc(slices.Clone(members), func(m *member) bool { return !m.running() })
	for _, m := range members {
		m.current.Load().expected.Store(true)
		m.signal(s)
	}
	for _, m := range members {
		<-m.current.Load().ended
	}
}

// fleet is the cluster under test.
type fleet struct {
	cfg     Config
	crashed func(m *member, err error)
	network network
	// alertmanager is where the gateways send alerts, if anywhere.
	alertmanager string

	mu      sync.Mutex
	members []*member
	made    map[string]int // by role
}

// all returns the members that have one of the roles, or every member.
func (f *fleet) all(roles ...string) []*member {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(f.members), func(m *member) bool { return len(roles) > 0 && !slices.Contains(roles, m.role) })
}

// add makes a member, in the zone with the fewest nodes, and does not start it. Its addresses last until ctx ends.
func (f *fleet) add(ctx context.Context, role string) (m *member, err error) {
	var sizes [zones]int
	for _, other := range f.all(node) {
		sizes[other.zone[0]-'a']++
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.made[role]++
	m = &member{id: fmt.Sprintf("%s-%d", role, f.made[role]), role: role}
	m.zone, m.dir = string(rune('a'+slices.Index(sizes[:], slices.Min(sizes[:])))), filepath.Join(f.cfg.Dir, m.id)
	if m.cluster, err = newProxy(ctx, m, &f.network); err != nil {
		return nil, err
	}
	if m.http, err = newProxy(ctx, m, new(network)); err != nil {
		return nil, err
	}
	if m.client, err = client.New(client.Config{QueryURLs: []string{m.url()}}); err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, m.client.Close)
	f.members = append(f.members, m)
	return m, nil
}

// found starts a new cluster, and waits until it is whole.
func (f *fleet) found(ctx context.Context) error {
	for _, role := range slices.Concat(slices.Repeat([]string{controller}, 3), slices.Repeat([]string{node}, f.cfg.Nodes), []string{gateway, gateway}) {
		if _, err := f.add(ctx, role); err != nil {
			return err
		}
	}
	if err := f.startStopped(); err != nil {
		return err
	}
	if err := await(ctx, f.whole); err != nil {
		return fmt.Errorf("the cluster did not form (see the logs in %s): %w", f.cfg.Dir, err)
	}
	return nil
}

// destroy ends a member for good, with its disk.
func (f *fleet) destroy(m *member) error {
	stop(syscall.SIGKILL, m)
	f.mu.Lock()
	defer f.mu.Unlock()
	f.members = slices.DeleteFunc(f.members, func(other *member) bool { return other == m })
	return os.RemoveAll(m.dir)
}

// startStopped starts each member that has no process.
func (f *fleet) startStopped() error {
	for _, m := range f.all() {
		if m.running() {
			continue
		}
		if err := f.start(m); err != nil {
			return fmt.Errorf("start %s: %w", m.id, err)
		}
	}
	return nil
}

func (f *fleet) start(m *member) error {
	log, err := os.OpenFile(m.dir+".log", os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	p := &process{cmd: exec.Command(f.cfg.Program, f.arguments(m)...), ended: make(chan struct{})}
	p.cmd.Env = plain.Environ()
	if m.current.Load() == nil { // its first start
		p.cmd.Env = append(p.cmd.Env, plain.MayFound())
	}
	p.cmd.Stderr = &tap{m, p, log} // through a pipe, so that a full disk spares the log
	// The member stops when this pipe closes, so it does not outlive a benchmark that is killed.
	if _, err = p.cmd.StdinPipe(); err == nil {
		err = p.cmd.Start()
	}
	if err != nil {
		return errors.Join(err, log.Close())
	}
	m.current.Store(p)
	go func() {
		defer close(p.ended)
		defer log.Close()
		err := p.cmd.Wait()
		m.cluster.target.Store(nil)
		m.http.target.Store(nil)
		if !p.expected.Load() {
			f.crashed(m, err)
		}
	}()
	return nil
}

// tap copies a process's log, and points the proxies at the ports that it names. Only the log tells a process that has
// left from one that has crashed, since both exit with 2.
type tap struct {
	m   *member
	p   *process
	log io.Writer
}

func (t *tap) Write(lines []byte) (int, error) {
	if t.m.leaving.Load() && strings.Contains(string(lines), "has been decommissioned") {
		t.p.expected.Store(true)
	}
	if _, rest, ok := strings.Cut(string(lines), "msg=listening "); ok {
		var id, http, cluster string
		if _, err := fmt.Sscanf(rest, "member=%s http=%s cluster=%s", &id, &http, &cluster); err == nil {
			t.m.http.target.Store(&http)
			t.m.cluster.target.Store(&cluster)
		}
	}
	return t.log.Write(lines)
}

func (f *fleet) arguments(m *member) []string {
	args := []string{m.role, "--supervised", "--id", m.id, "--data", m.dir, "--memory", strconv.FormatInt(f.cfg.Memory, 10),
		"--listen", "127.0.0.1:0", "--cluster-listen", "127.0.0.1:0", "--advertise", m.cluster.address()}
	var addresses []string
	for _, c := range f.all(controller) {
		addresses = append(addresses, c.cluster.address())
	}
	switch controllers := strings.Join(addresses, ","); m.role {
	case controller:
		args = append(args, "--peers", controllers, "--nodes", strconv.Itoa(f.cfg.Nodes), "--shards", strconv.Itoa(f.cfg.Shards),
			"--rebuild-after", f.cfg.RebuildAfter.String())
		if f.cfg.Retention > 0 {
			args = append(args, "--retention", model.Duration(f.cfg.Retention).String())
		}
		if f.cfg.Bucket != "" {
			args = append(args, "--bucket", f.cfg.Bucket, "--local-retention", model.Duration(f.cfg.LocalRetention).String())
		}
	case node:
		args = append(args, "--controllers", controllers, "--zone", m.zone, "--test-checkpoint-every", f.cfg.CheckpointEvery.String())
	default:
		args = append(args, "--controllers", controllers)
		if f.alertmanager != "" {
			args = append(args, "--alertmanager-url", f.alertmanager)
		}
	}
	return args
}
