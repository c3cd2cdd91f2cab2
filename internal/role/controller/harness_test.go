package controller_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	benchfleet "harborline.example/tidemark/internal/bench/fleet"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/fence"
	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/cluster/placement"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/role/controller"
	"harborline.example/tidemark/internal/rpc"
)

// timeout bounds a wait for something that should take a second or two. It is not a timing assertion.
const timeout = 60 * time.Second

// process is a controller or an agent with its own port and connections, in this process.
type process struct {
	id      cluster.ID
	role    cluster.Role
	addr    string
	dir     string
	server  *rpc.Server
	pool    *rpc.Pool
	running bool

	*member.Agent
	control *controller.Controller
	hooks   member.Hooks
	skew    atomic.Int64
}

// fleet is a cluster over real sockets and disks, whose planner publishes what the test asks for.
type fleet struct {
	t           testing.TB
	config      controller.Config
	security    *rpc.Security
	controllers []*process
	members     []*process
	peers       []string

	wanted    atomic.Uint64              // the planner adds summaries until the plan has this version
	adds      atomic.Int64               // in each version
	lastFleet atomic.Pointer[plan.Fleet] // that the planner was shown
	mu        sync.Mutex
	question  []byte                  // to every report
	seen      map[cluster.ID][]string // telemetry
}

func newFleet(t testing.TB, controllers, nodes int, tune ...func(*fleet)) *fleet {
	f := &fleet{t: t, seen: map[cluster.ID][]string{}}
	f.adds.Store(1)
	f.config = controller.Config{
		InitUntil: time.Now().Add(time.Hour), ExpectNodes: nodes, Layout: placement.Layout{Shards: 16, Spread: 4},
		NewPlanner: func(func() time.Duration, []byte) controller.Planner { return f },
	}
	for _, change := range tune {
		change(f)
	}
	for i := range controllers {
		p := f.newProcess(cluster.ID(fmt.Sprint("c", i)), cluster.Controller)
		f.controllers, f.peers = append(f.controllers, p), append(f.peers, p.addr)
	}
	f.start(f.controllers...)
	for i := range nodes {
		f.add(cluster.ID(fmt.Sprint("n", i)), cluster.Node)
	}
	f.awaitPlan(0)
	return f
}

func (f *fleet) Observe(from cluster.Member, telemetry []byte) []byte {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.seen[from.ID] = append(f.seen[from.ID], string(telemetry))
	return f.question
}

func (f *fleet) Round(now time.Time, p *plan.Plan, fl plan.Fleet) (plan.Delta, bool) {
	f.lastFleet.Store(&fl)
	if p.Version >= f.wanted.Load() {
		return plan.Delta{}, false
	}
	d := p.Next(now.UnixMilli())
	for i := range f.adds.Load() {
		name := labels.MustNewMatcher(labels.MatchEqual, "__name__", fmt.Sprintf("metric_%d_%d", now.UnixNano(), i))
		l := leaf.New(leaf.Leaf{Matchers: []*labels.Matcher{name}, Series: "rate(_[1m])", Reach: 60_000, Op: leaf.Sum, Grouping: []string{"service"}})
		d.Add(p, l, plan.Window{Step: 15_000, Span: 3_600_000}, "asked for by the test")
	}
	return d, true
}

func (*fleet) Notes(*plan.Plan) []byte { return nil }

func (f *fleet) Ask(req []byte, p *plan.Plan, fl plan.Fleet) ([]byte, error) {
	return fmt.Appendf(nil, "%s: version %d, %d members", req, p.Version, len(fl.Applied)), nil
}

func (f *fleet) must(err error) {
	if err != nil {
		f.t.Helper()
		f.t.Fatal(err)
	}
}

func (f *fleet) newProcess(id cluster.ID, role cluster.Role) *process {
	p := &process{id: id, role: role, addr: f.newAddress(), dir: filepath.Join(f.t.TempDir(), "data")}
	p.hooks.Capacity = func() cluster.Capacity { return cluster.Capacity{} }
	f.listen(p)
	f.t.Cleanup(func() { f.kill(p) })
	return p
}

// newAddress reserves a port until the test ends. With port 0, another test's member could take that of a killed one.
func (f *fleet) newAddress() string {
	ports := new(benchfleet.Ports)
	f.t.Cleanup(ports.Release)
	address, err := ports.Next(1)
	f.must(err)
	return address
}

func (f *fleet) listen(p *process) {
	var err error
	p.server, err = rpc.Listen(p.addr, f.security)
	f.must(err)
	p.pool = rpc.NewPool(f.security)
}

func (f *fleet) add(id cluster.ID, role cluster.Role) *process {
	p := f.newProcess(id, role)
	f.members = append(f.members, p)
	f.start(p)
	return p
}

func (f *fleet) start(ps ...*process) {
	for _, p := range ps {
		if p.server == nil {
			f.listen(p)
		}
		var (
			err    error
			logger *slog.Logger
		)
		if _, isTest := f.t.(*testing.T); isTest {
			logger = slog.New(slog.NewTextHandler(f.t.Output(), nil)).With("self", p.id)
		}
		if p.role == cluster.Controller {
			c := f.config
			c.ID, c.Dir, c.Server, c.Pool, c.Peers, c.Logger = p.id, p.dir, p.server, p.pool, f.peers, logger
			p.control, err = controller.Start(c)
		} else {
			p.Agent, err = member.Start(member.Config{
				Self: cluster.Member{ID: p.id, Role: p.role}, Dir: p.dir, Controllers: f.peers, Server: p.server, Pool: p.pool,
				Hooks: p.hooks, Logger: logger, Now: func() time.Time { return time.Now().Add(time.Duration(p.skew.Load())) },
			})
		}
		f.must(err)
		p.running = true
	}
}

// kill cuts a process off first, so that it says no goodbyes.
func (f *fleet) kill(ps ...*process) {
	for _, p := range ps {
		if p.server == nil {
			continue
		}
		p.pool.Close()
		p.server.Close()
		if p.running && p.role == cluster.Controller {
			f.must(p.control.Close())
		} else if p.running {
			f.must(p.Close())
		}
		p.server, p.running = nil, false
	}
}

// backUp copies a stopped process's disk, and returns the function that puts the copy back.
func (f *fleet) backUp(p *process) (restore func()) {
	saved := filepath.Join(f.t.TempDir(), "copy")
	f.must(os.CopyFS(saved, os.DirFS(p.dir)))
	return func() {
		f.wipe(p)
		f.must(os.CopyFS(p.dir, os.DirFS(saved)))
	}
}

func (f *fleet) wipe(p *process) { f.must(os.RemoveAll(p.dir)) }

func (f *fleet) until(what string, done func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(timeout); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// whenLed sends a request again while it is refused for want of a leader, since a stall of the machine brings an election.
// It returns any other outcome at once.
func whenLed(send func() error) error {
	for deadline := time.Now().Add(timeout); ; time.Sleep(5 * time.Millisecond) {
		if err := send(); !lacksLeader(err) || time.Now().After(deadline) {
			return err
		}
	}
}

func lacksLeader(err error) bool {
	texts := []string{"no controller is leading", "this controller does not lead", "has had no heartbeat from this process"}
	return err != nil && slices.ContainsFunc(texts, func(text string) bool { return strings.Contains(err.Error(), text) })
}

// awaitNote waits until the status that a member gets says something.
func (f *fleet) awaitNote(p *process, text string) {
	f.t.Helper()
	f.until(fmt.Sprintf("the status to say %q", text), func() bool { return strings.Contains(p.Cluster(f.t.Context()).Note, text) })
}

func (f *fleet) leader() (leader *process) {
	f.t.Helper()
	f.until("a leader", func() bool {
		i := slices.IndexFunc(f.controllers, func(p *process) bool { return p.running && p.control.Leads() })
		if i >= 0 {
			leader = f.controllers[i]
		}
		return i >= 0
	})
	return leader
}

// at counts the running members that use a plan version.
func (f *fleet) at(version uint64) (n, of int) {
	for _, p := range f.members {
		if p.running {
			of++
			if p.Plan() != nil && p.Plan().Version == version {
				n++
			}
		}
	}
	return n, of
}

// awaitPlan has the planner reach a version, and waits until every running member uses it.
func (f *fleet) awaitPlan(version uint64) {
	f.t.Helper()
	f.wanted.Store(version)
	f.until(fmt.Sprint("plan version ", version), func() bool {
		n, of := f.at(version)
		return n == of
	})
}

// awaitMap waits until every running member's map passes a check.
func (f *fleet) awaitMap(what string, check func(*cluster.Map) bool) {
	f.t.Helper()
	f.until(what, func() bool {
		return !slices.ContainsFunc(f.members, func(p *process) bool { return p.running && (p.Map() == nil || !check(p.Map())) })
	})
}

// setView moves shard 0 to an epoch, one above its present one.
func (f *fleet) setView(by *process, epoch uint32) {
	f.t.Helper()
	f.until(fmt.Sprint("epoch ", epoch), func() bool {
		s := by.Map().Shards[0]
		view := cluster.View{Epoch: s.View.Epoch/fence.Leap*fence.Leap + epoch, Primary: by.id, InSync: s.Replicas}
		return by.Propose(context.Background(), []cluster.Proposal{{View: view}}) == nil && views(by.Map()) == epoch
	})
}

// views returns the first shard's epoch, without what changes of leader have added.
func views(m *cluster.Map) uint32 { return m.Shards[0].View.Epoch % fence.Leap }

// replicate plays a node's part in replication until it stops: the views of the shards that it should lead follow Replicas.
func (f *fleet) replicate(p *process) {
	agent := p.Agent
	go func() {
		for {
			changed, m := agent.Changed(), agent.Map()
			var views []cluster.Proposal
			for i := 0; m != nil && i < len(m.Shards); i++ {
				s := m.Shards[i]
				live := slices.DeleteFunc(slices.Clone(s.Replicas), func(id cluster.ID) bool { return !m.Live(id) })
				if len(live) > 0 && live[0] == p.id && !slices.Equal(live, s.View.InSync) {
					views = append(views, cluster.Proposal{Shard: cluster.ShardID(i), View: cluster.View{Epoch: s.View.Epoch + 1, Primary: p.id, InSync: live}})
				}
			}
			var retry <-chan time.Time
			if len(views) > 0 {
				_ = agent.Propose(context.Background(), views) // the next pass sees what came of it
				retry = time.After(100 * time.Millisecond)
			}
			select {
			case <-changed:
			case <-retry:
			case <-agent.Done():
				return
			}
		}
	}()
}
