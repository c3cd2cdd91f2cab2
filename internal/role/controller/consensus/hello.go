package consensus

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/rpc"
)

const (
	// ListenFirst is how long a controller with an empty disk listens before it forms a group of one. Its disk may have been
	// emptied, and then its group or its members call within that time.
	ListenFirst = time.Second
	rumourLife  = 5 * time.Second
)

var helloMethod = rpc.Method{Name: "raft.hello", Lane: rpc.Control}

// Hello is what controllers tell each other about themselves, as a request and as its reply.
type Hello struct {
	Member  cluster.Member `json:"member"`
	Boot    uint64         `json:"boot"` // random for each process
	Cluster string         `json:"cluster"`
	Plan    uint64         `json:"plan"`

	Term     uint64        `json:"term"`
	End      logEnd        `json:"end"`
	Servers  []raft.Server `json:"servers"`
	Leads    bool          `json:"leads"`
	Voting   bool          `json:"voting"`
	Sought   bool          `json:"sought,omitempty"` // a node has lately looked for the leader at this controller
	Troubles []string      `json:"troubles,omitempty"`
	Joining  bool          `json:"joining"` // asks the leader for a seat; set until the process has had one
	// LongestWrite is the longest that a write to its disk has lately taken.
	LongestWrite time.Duration `json:"longest_write,omitempty"`
	// Dismissed, in a reply, says why the caller must not run.
	Dismissed string `json:"dismissed,omitempty"`
}

func (g *Group) hello() Hello {
	end := g.logEnd() // before the term, which is then no earlier
	_, version := g.cfg.Progress()
	self := g.cfg.Self
	self.FolderLevel = g.cfg.Level.Folder()
	return Hello{
		Member: self, Boot: g.boot, Cluster: g.Cluster(), Plan: version, Sought: g.cfg.Sought(), Troubles: g.Troubles(),
		Term: g.CurrentTerm(), End: end, Servers: g.Servers(), Leads: g.State() == raft.Leader && g.guard.trouble() == nil, Voting: g.Voting(),
		LongestWrite: g.longestWrite(),
	}
}

func (g *Group) serveHello() {
	controlapi.Handle(g.cfg.Server, helloMethod, func(ctx context.Context, h Hello, _ []byte) (Hello, []byte, error) {
		if err := g.checkCluster(h.Cluster); err != nil {
			return Hello{}, nil, err
		}
		if h.Boot != g.boot {
			g.othersLongestWrite(h.LongestWrite)
		}
		if _, listed := seat(h.Servers, g.cfg.Self.ID); listed && h.Member.ID != g.cfg.Self.ID {
			if err := g.claimed(); err != nil {
				return Hello{}, nil, err
			}
		}
		if s, seated := seat(g.Servers(), h.Member.ID); seated && string(s.Address) == h.Member.Address {
			g.net.addresses.Delete(s.ID) // it may have answered from another before
		} else if seated && h.Member.ID != g.cfg.Self.ID {
			g.net.callers.Store(s.ID, h.Member.Address)
		}
		var (
			dismissed string
			err       error
		)
		switch own, _ := seat(g.Servers(), g.cfg.Self.ID); {
		case h.Boot == g.boot:
		case h.Member.ID == g.cfg.Self.ID && string(own.Address) == g.cfg.Self.Address: // in a group of one, a copy would lead beside it
			dismissed = fmt.Sprintf("controller %s is already running at %s", own.ID, own.Address)
		case g.State() == raft.Leader:
			dismissed, err = g.welcome(ctx, h)
		}
		reply := g.hello()
		reply.Dismissed = dismissed
		return reply, nil, err
	})
}

// greet says hello at each address, and returns the replies by address.
func (g *Group) greet(ctx context.Context, addrs []string, h Hello) map[string]Hello {
	replies, _ := g.greetAndCount(ctx, addrs, h)
	return replies
}

// greetAndCount also counts the members that have another secret.
func (g *Group) greetAndCount(ctx context.Context, addrs []string, h Hello) (_ map[string]Hello, strangers int) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var (
		calls   sync.WaitGroup
		mu      sync.Mutex
		replies = map[string]Hello{}
		before  = g.progress()
		msg     = controlapi.Encode(h, nil)
	)
	for _, addr := range addrs {
		calls.Go(func() {
			reply, _, err := controlapi.Call[Hello](ctx, g.cfg.Pool, addr, helloMethod, msg)
			if fault.KindOf(err) == fault.KindInvalid {
				g.refusal.Store(&err)
			}
			if rpc.IsOtherSecret(err) {
				mu.Lock()
				defer mu.Unlock()
				strangers++
				return
			}
			if err == nil && reply.Dismissed != "" {
				g.stop(fault.Invalid("%s", reply.Dismissed))
			} else if err == nil {
				g.checkLeader(before, reply)
				mu.Lock()
				defer mu.Unlock()
				replies[addr] = reply
			}
		})
	}
	calls.Wait()
	return replies, strangers
}

// arrival is the state of a process from its start until it has a vote.
type arrival struct {
	began     time.Time
	addresses map[string]bool
	target    gate      // what the leader had when this process first heard from it
	passable  time.Time // when a member was last heard whose log the gate admits
	logged    string
	waits     sync.Once
}

func (g *Group) run(ctx context.Context) {
	a := &arrival{began: time.Now(), addresses: map[string]bool{}}
	for _, addr := range g.cfg.Peers {
		a.addresses[addr] = true
	}
	for !g.arrive(ctx, a) {
		if !pulse.Sleep(ctx, 100*time.Millisecond) {
			return
		}
	}
	g.lonely.Store(false)
	for pulse.Sleep(ctx, time.Second) {
		g.rememberCluster()
		// One that cannot record a new term may not know who leads, and one that has lost its seat hears from no leader.
		if addr := g.LeaderAddress(); addr == "" || g.guard.trouble() != nil || !g.seated() {
			g.reviewGate(a, g.greetAll(ctx))
		} else if g.State() != raft.Leader {
			g.reviewGate(a, g.greet(ctx, []string{addr}, g.hello()))
		}
	}
}

// greetAll says hello to the whole group. It follows a member that is silent at its address and has called from another, since
// only a leader can move a seat, and there may be none without that member.
func (g *Group) greetAll(ctx context.Context) map[string]Hello {
	replies := g.greet(ctx, g.addresses(), g.hello())
	for _, s := range g.Servers() {
		caller, called := g.net.callers.LoadAndDelete(s.ID)
		if !called || replies[g.net.resolve(s.ID, s.Address)].Member.ID == cluster.ID(s.ID) {
			continue
		}
		addr := caller.(string)
		if h := g.greet(ctx, []string{addr}, g.hello())[addr]; h.Member.ID == cluster.ID(s.ID) {
			g.net.addresses.Store(s.ID, addr)
			replies[addr] = h
		}
	}
	return replies
}

// reviewGate lowers a gate that no member in reach has been able to pass for some time.
func (g *Group) reviewGate(a *arrival, replies map[string]Hello) {
	current, self := g.net.gate.Load(), g.hello()
	others := slices.Collect(maps.Values(replies))
	passes := func(h Hello) bool { return h.Leads || !h.End.before(current.end) }
	if current == nil || passes(self) || slices.ContainsFunc(others, passes) {
		a.passable = time.Now()
		return
	}
	g.net.gate.Store(current.lowered(compareLogs(self, others, time.Since(a.passable))))
}

func (g *Group) seated() bool {
	_, ok := seat(g.Servers(), g.cfg.Self.ID)
	return ok
}

func (g *Group) addresses() (all []string) {
	for _, s := range g.Servers() {
		all = append(all, g.net.resolve(s.ID, s.Address))
	}
	return all
}

// arrive makes one round of hellos, and reports whether this process is a voter at its present address.
func (g *Group) arrive(ctx context.Context, a *arrival) bool {
	self := g.hello()
	self.Joining = true
	if self.Leads {
		s, _ := seat(self.Servers, self.Member.ID)
		return string(s.Address) == self.Member.Address || g.move(s, raft.ServerAddress(self.Member.Address)) == nil
	}
	a.learn(self)
	delete(a.addresses, self.Member.Address)
	replies, strangers := g.greetAndCount(ctx, slices.Collect(maps.Keys(a.addresses)), self)
	silent := len(replies)+strangers < len(a.addresses)
	if err := g.refusal.Swap(nil); err != nil && (*err).Error() != a.logged {
		a.logged = (*err).Error()
		g.cfg.Logger.Error("refused by another controller", "err", *err)
	}
	var others []Hello
	for addr, h := range replies {
		if h.Member.ID != self.Member.ID {
			g.net.addresses.Store(raft.ServerID(h.Member.ID), addr)
			a.learn(h)
			others = append(others, h)
		}
	}
	g.reviewGate(a, replies)
	i := slices.IndexFunc(others, func(h Hello) bool { return h.Leads })
	g.lonely.Store(i < 0 && silent && a.logged == "")
	if i >= 0 {
		return g.catchUp(a, others[i])
	}
	if g.Voting() || (a.logged != "" && self.End == (logEnd{})) {
		return false
	}
	g.found(a, self, replies)
	if open := compareLogs(g.hello(), others, time.Since(a.began)); open != nil {
		g.startVoting(open)
	}
	return false
}

func (a *arrival) learn(h Hello) {
	for _, s := range h.Servers {
		if !isNowhere(s.Address) {
			a.addresses[string(s.Address)] = true
		}
	}
}

func (g *Group) catchUp(a *arrival, leader Hello) bool {
	if a.target.term != leader.Term {
		a.target = gate{term: leader.Term, end: leader.End}
	}
	if !g.Voting() && g.AppliedIndex() >= a.target.end.Index {
		g.startVoting(new(a.target))
	}
	s, seated := seat(leader.Servers, g.cfg.Self.ID)
	return g.Voting() && seated && s.Suffrage == raft.Voter && string(s.Address) == g.cfg.Self.Address
}

// found creates the group, if every peer has answered with an empty disk and this member has the lowest id.
func (g *Group) found(a *arrival, self Hello, replies map[string]Hello) {
	servers := []raft.Server{{ID: raft.ServerID(self.Member.ID), Address: raft.ServerAddress(self.Member.Address)}}
	if self.End != (logEnd{}) {
		return
	}
	for _, addr := range g.cfg.Peers {
		h, answered := replies[addr]
		if addr == self.Member.Address || (answered && h.Boot == self.Boot) {
			continue
		}
		if !answered || h.End != (logEnd{}) || h.Member.ID <= self.Member.ID {
			return
		}
		if _, listed := seat(servers, h.Member.ID); !listed {
			servers = append(servers, raft.Server{ID: raft.ServerID(h.Member.ID), Address: raft.ServerAddress(h.Member.Address)})
		}
	}
	if len(servers) == 1 && (time.Since(a.began) < ListenFirst || g.SuspectsGroup()) {
		return
	}
	if len(servers) == 1 && wasClaimed(g.cfg.Dir) {
		a.waits.Do(func() {
			g.cfg.Logger.Warn("waiting for the group that has a seat for this controller; to start a new cluster, empty its data folder")
		})
		return
	}
	var err error
	g.alone.Store(len(servers) == 1)
	if len(servers) == 1 {
		err = g.store.Set([]byte(aloneKey), []byte{1})
	}
	if err == nil {
		err = g.BootstrapCluster(raft.Configuration{Servers: servers}).Error()
	}
	if err != nil {
		g.cfg.Logger.Error("cannot create the controller group", "err", err)
	}
}

func (g *Group) startVoting(open *gate) {
	g.net.gate.Store(open)
	g.retime()
	g.cfg.Logger.Info("caught up with the other controllers, and voting")
}
