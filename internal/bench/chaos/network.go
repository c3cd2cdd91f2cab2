package chaos

import (
	"context"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	psnet "github.com/shirou/gopsutil/v4/net"

	"harborline.example/tidemark/internal/bench/client"
)

// cut is a network fault between some members and all the others. Bytes that it stops are held, and arrive when it ends.
type cut struct {
	side       []*member
	from       *cut          // if set, only its side is the others
	deaf, mute bool          // nothing reaches the side, or nothing leaves it
	delay      time.Duration // for each read that crosses
	resets     bool          // one read in resetOdds that crosses ends its connection
	over       chan struct{}

	first  listing
	mu     sync.Mutex
	latest listing
}

const resetOdds = 20

// network holds the cuts that are in force.
type network struct {
	mu   sync.Mutex
	cuts atomic.Pointer[[]*cut]
}

func (n *network) current() []*cut {
	if cuts := n.cuts.Load(); cuts != nil {
		return *cuts
	}
	return nil
}

// replace ends one cut and begins another. Either may be nil.
func (n *network) replace(last, next *cut) {
	n.mu.Lock()
	defer n.mu.Unlock()
	cuts := slices.DeleteFunc(slices.Clone(n.current()), func(c *cut) bool { return c == last })
	if next != nil {
		next.over = make(chan struct{})
		next.first = next.list()
		cuts = append(cuts, next)
	}
	n.cuts.Store(&cuts)
	if last != nil {
		close(last.over)
	}
}

// portPair identifies a connection on loopback. The dialler's port alone does not: the kernel gives the same one to
// several processes if they dial different addresses.
type portPair struct{ from, to int }

// listing holds the connections that the side's processes had at some time. Taking one is slow.
type listing struct {
	conns map[portPair]bool
	taken time.Time
}

func (c *cut) list() listing {
	l := listing{map[portPair]bool{}, time.Now()}
	for _, m := range c.side {
		conns, _ := psnet.ConnectionsPid("tcp4", int32(m.pid())) // a process that has gone has none
		for _, conn := range conns {
			l.conns[portPair{int(conn.Laddr.Port), int(conn.Raddr.Port)}] = true
		}
	}
	return l
}

// dialled reports whether a connection, accepted at a given time, comes from the side.
func (c *cut) dialled(ports portPair, accepted time.Time) bool {
	if c.first.taken.After(accepted) {
		return c.first.conns[ports]
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.latest.taken.After(accepted) {
		c.latest = c.list()
	}
	return c.latest.conns[ports]
}

// proxy is an address that outlives a member's processes, and forwards to the current one.
type proxy struct {
	listener net.Listener
	target   atomic.Pointer[string] // nil while no process runs
	owner    atomic.Pointer[member]
	network  *network
}

func newProxy(ctx context.Context, owner *member, n *network) (*proxy, error) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { l.Close() })
	p := &proxy{listener: l, network: n}
	p.owner.Store(owner)
	go func() {
		for ctx.Err() == nil {
			if conn, err := l.Accept(); err == nil {
				go p.forward(ctx, conn)
			}
		}
	}()
	return p, nil
}

func (p *proxy) address() string { return p.listener.Addr().String() }

func (p *proxy) forward(ctx context.Context, from net.Conn) {
	defer from.Close()
	accepted := time.Now()
	owner := p.owner.Load()
	target := p.target.Load()
	if target == nil {
		return
	}
	to, err := net.Dial("tcp", *target)
	if err != nil {
		return
	}
	defer to.Close()
	ports := portPair{from.RemoteAddr().(*net.TCPAddr).Port, from.LocalAddr().(*net.TCPAddr).Port}
	done := make(chan struct{}, 2)
	pump := func(dst, src net.Conn, toOwner bool) {
		defer func() { done <- struct{}{} }()
		for buf := make([]byte, 32<<10); ; {
			n, err := src.Read(buf)
			for _, c := range p.network.current() {
				if !c.pass(ctx, owner, ports, accepted, toOwner) {
					return
				}
			}
			if _, failed := dst.Write(buf[:n]); err != nil || failed != nil {
				return
			}
		}
	}
	go pump(to, from, true)
	go pump(from, to, false)
	<-done
}

// pass waits for as long as the cut holds bytes that go one way on a connection to owner. It reports false to end the connection.
func (c *cut) pass(ctx context.Context, owner *member, ports portPair, accepted time.Time, toOwner bool) bool {
	ownerInside := slices.Contains(c.side, owner)
	if ownerInside == c.dialled(ports, accepted) {
		return true
	}
	if f := c.from; f != nil && !slices.Contains(f.side, owner) && !f.dialled(ports, accepted) {
		return true
	}
	if inward := ownerInside == toOwner; (inward && c.deaf) || (!inward && c.mute) {
		<-c.over
	}
	client.SleepUntil(ctx, time.Now().Add(c.delay))
	return !c.resets || rand.IntN(resetOdds) != 0
}
