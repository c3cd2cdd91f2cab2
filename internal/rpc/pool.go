package rpc

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"sync"
	"time"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/sched"
	"harborline.example/tidemark/internal/wire"
)

// redialPause is how long a failed dial stands as the answer for its address.
const redialPause = 50 * time.Millisecond

// Pool holds a process's connections to other members, and dials them on first use.
type Pool struct {
	allegiance
	traffic  traffic
	intake   intake
	security *Security
	user     int // whose processes may be called, without security
	realm    string
	levels   levels
	ctx      context.Context
	stop     context.CancelFunc
	running  sync.WaitGroup

	mu    sync.Mutex
	links map[route]*link
}

type route struct {
	addr string
	lane Lane
}

// link is one connection, from before it is dialled until it fails.
type link struct {
	out    outbox
	intake *intake
	due    int // pieces asked for and not yet here; under intake.mu

	mu      sync.Mutex
	lastID  uint64
	waiting map[uint64]waiter
	err     error // set once; no call is accepted after that
}

type waiter struct {
	done    func(reply []byte, err error)
	offered func(Offer)
}

type result struct {
	reply []byte
	err   error
}

// NewPool returns a pool that uses TLS if sec is not nil.
func NewPool(sec *Security) *Pool {
	ctx, stop := context.WithCancel(context.Background())
	return &Pool{security: sec, user: os.Geteuid(), levels: ownLevels(), ctx: ctx, stop: stop, links: map[route]*link{}}
}

// Close ends all connections and fails the calls on them.
func (p *Pool) Close() error {
	p.mu.Lock()
	p.stop()
	p.mu.Unlock()
	p.running.Wait()
	return nil
}

// Call runs a method on the member at addr. It copies req, and the reply is the caller's. It has no timeout but ctx.
func (p *Pool) Call(ctx context.Context, addr string, m Method, req []byte) ([]byte, error) {
	done := make(chan result, 1)
	cancel := p.Start(addr, m, req, nil, func(reply []byte, err error) { done <- result{reply, err} })
	select {
	case r := <-done:
		return r.reply, r.err
	case <-ctx.Done():
		cancel()
		return nil, ctx.Err()
	}
}

// Start is Call for a caller with many calls in flight, which spares it a goroutine for each. It never blocks. Unless
// the call is cancelled first, done is called once, perhaps before Start returns. done must not block.
// If offered is not nil, it decides when a large reply is fetched. It must not block either.
func (p *Pool) Start(addr string, m Method, req []byte, offered func(Offer), done func(reply []byte, err error)) (cancel func()) {
	if len(req) > MaxPayload {
		done(nil, fault.Limit("a request of %d bytes is over the limit of %d", len(req), MaxPayload))
		return func() {}
	}
	l := p.link(route{addr, m.Lane})
	id, err := l.expect(waiter{done, offered})
	if err != nil {
		done(nil, err)
	} else if !l.out.post(frame{kind: kindCall, id: id, cluster: p.cluster.Load(), method: m.Name, payload: req}) {
		l.settle(id, nil, fault.Refused("%s is too far behind", addr))
	}
	return func() {
		if l.forget(id) != nil {
			l.out.post(frame{kind: kindCancel, id: id})
			l.intake.prune(l)
		}
	}
}

// Send queues a copy of a one-way message and never blocks. Messages on one connection arrive in order. Any may be
// lost, and those of a broken connection may still arrive after those of its successor.
func (p *Pool) Send(addr string, m Method, msg []byte) {
	p.link(route{addr, m.Lane}).out.post(frame{kind: kindMessage, cluster: p.cluster.Load(), method: m.Name, payload: msg})
}

func (p *Pool) link(to route) *link {
	p.mu.Lock()
	defer p.mu.Unlock()
	if l := p.links[to]; l != nil {
		return l
	}
	l := &link{intake: &p.intake, waiting: map[uint64]waiter{}}
	if p.ctx.Err() != nil {
		l.err = fault.Refused("shutting down")
		return l
	}
	l.out.post(hello{p.withCurrent(p.levels), p.realm}.frame())
	p.links[to] = l
	p.running.Go(func() { p.run(to, l) })
	return l
}

func (p *Pool) run(to route, l *link) {
	p.traffic.opened.Add(1)
	defer p.traffic.closed.Add(1)
	forget := func() {
		p.mu.Lock()
		delete(p.links, to)
		p.mu.Unlock()
	}
	ctx, stop := context.WithCancel(p.ctx)
	defer stop()
	replies, callee, err := p.connect(ctx, to.addr, l)
	if err != nil {
		l.fail(fault.Refused("cannot reach %s: %w", to.addr, err))
		pulse.Sleep(ctx, redialPause)
		forget()
		return
	}
	err = l.readReplies(replies, &p.traffic, func() bool { return p.hasOutgrown(callee) })
	forget()
	l.fail(fault.Refused("lost the connection to %s: %w", to.addr, err))
}

// connect starts sending the link's frames to addr, and returns the server's hello and what follows it.
func (p *Pool) connect(ctx context.Context, addr string, l *link) (*bufio.Reader, hello, error) {
	s, conn, err := p.dial(ctx, addr)
	if err != nil {
		return nil, hello{}, err
	}
	l.out.attach(s, conn)
	r := newFrameReader(conn)
	callee, err := readHello(r, p.withCurrent(p.levels))
	return r, callee, err
}

// dial returns a socket and the connection on top of it, which close when ctx ends.
func (p *Pool) dial(ctx context.Context, addr string) (*socket, net.Conn, error) {
	d := net.Dialer{Timeout: connectTimeout, KeepAliveConfig: keepAlive(), Control: limitUnacknowledged}
	conn, err := d.DialContext(ctx, "tcp", addr)
	if err != nil {
		return nil, nil, err
	}
	s := newSocket(conn)
	context.AfterFunc(ctx, func() { s.Close() })
	if p.security == nil {
		return s, s, checkCallee(s, p.user)
	}
	secured := tls.Client(s, p.security.config)
	return s, secured, handshake(ctx, secured)
}

func (l *link) readReplies(r *bufio.Reader, counts *traffic, isOutgrown func() bool) error {
	var placed bool // the last piece was one that a transfer waited for
	place := func(id uint64) []byte {
		b := l.intake.place(l, id)
		placed = b != nil
		return b
	}
	for {
		f, err := readFrameInto(r, place, nil)
		if err != nil {
			return err
		}
		counts.received(f)
		switch {
		case isOutgrown():
			return errOtherBuild
		case f.kind == kindPing:
			l.out.post(f)
		case f.kind == kindOffer:
			size, ok := offeredSize(f)
			if !ok {
				return fmt.Errorf("%w: the size of an offer", wire.ErrMalformed)
			}
			l.offered(f.id, size)
		case f.kind == kindPiece && !placed: // Its call was cancelled.
		case f.kind == kindPiece:
			if reply := l.intake.placed(l, f.id); reply != nil {
				l.settle(f.id, reply, nil)
			}
		case f.kind == kindError && len(f.payload) > 0:
			l.settle(f.id, nil, fault.New(fault.Kind(f.payload[0]), "%s", f.payload[1:]))
		default:
			l.settle(f.id, f.payload, nil)
		}
	}
}

func (l *link) offered(id uint64, size int) {
	switch w, waits := l.waiter(id); {
	case !waits:
	case w.offered == nil:
		l.intake.fetch(l, id, size, sched.Rank{})
	default:
		w.offered(Offer{Size: size, Fetch: func(rank sched.Rank) { l.intake.fetch(l, id, size, rank) }})
	}
}

func (l *link) waiter(id uint64) (w waiter, waits bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	w, waits = l.waiting[id]
	return w, waits
}

func (l *link) expect(w waiter) (uint64, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.err != nil {
		return 0, l.err
	}
	l.lastID++
	l.waiting[l.lastID] = w
	return l.lastID, nil
}

// forget returns the function that waited for a call, or nil.
func (l *link) forget(id uint64) func([]byte, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	done := l.waiting[id].done
	delete(l.waiting, id)
	return done
}

func (l *link) settle(id uint64, reply []byte, err error) {
	if done := l.forget(id); done != nil {
		done(reply, err)
	}
}

func (l *link) fail(err error) {
	l.mu.Lock()
	waiting := l.waiting
	l.err = err
	l.waiting = nil
	l.mu.Unlock()
	l.intake.prune(l)
	for _, w := range waiting {
		w.done(nil, err)
	}
}

func keepAlive() net.KeepAliveConfig {
	return net.KeepAliveConfig{Enable: true, Idle: 15 * time.Second, Interval: 2 * time.Second, Count: 3}
}
