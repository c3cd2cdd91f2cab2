package rpc

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"harborline.example/tidemark/internal/contain"
	"harborline.example/tidemark/internal/fault"
)

// maxIdle goroutines wait for the next call. They take turns, so with more each would find its stack out of the cache.
const maxIdle = 4

// Handler answers a call. It owns req, and ctx ends when the caller gives up or the connection does.
type Handler func(ctx context.Context, req []byte) ([]byte, error)

// Acceptor begins a call. It owns req. It runs on the connection's reader, and holds up the lane until it returns. It
// must see that answer is called once, which never blocks. It is not told if the caller gives up.
type Acceptor func(req []byte, answer func(reply []byte, err error))

type handler struct {
	answer Handler
	lane   Lane
	accept Acceptor // in place of answer
}

// Server accepts connections from other members.
type Server struct {
	allegiance
	traffic   traffic
	listener  net.Listener
	security  *Security
	levels    levels
	user      int // whose processes may call, without security
	ctx       context.Context
	stop      context.CancelFunc
	running   sync.WaitGroup
	tasks     chan func() // for the goroutines that are idle
	idle      atomic.Int32
	realm     atomic.Pointer[string]
	handlers  sync.Map // method name to handler
	receivers sync.Map // method name to func([]byte)
	watchers  sync.Map // likewise
	readers   sync.Map // a set of the sessions that have had a call on the Read lane

	pace       atomic.Pointer[func()]
	logger     atomic.Pointer[slog.Logger]
	complaints rate.Sometimes
	reads      *contain.Guard
}

// Listen serves on addr at once; a call to a method that has no handler yet is refused. Without Security, addr must be
// a loopback address; see KnowsUsers.
func Listen(addr string, sec *Security) (*Server, error) { return listenAs(addr, sec, os.Geteuid()) }

func listenAs(addr string, sec *Security, user int) (*Server, error) {
	if sec == nil && !IsLoopback(addr) {
		return nil, fmt.Errorf("%s is not a loopback address, so a cluster secret is required", addr)
	}
	ctx, stop := context.WithCancel(context.Background())
	l, err := (&net.ListenConfig{KeepAliveConfig: keepAlive(), Control: limitUnacknowledged}).Listen(ctx, "tcp", addr)
	if err != nil {
		stop()
		return nil, err
	}
	s := &Server{listener: l, security: sec, user: user, ctx: ctx, stop: stop, tasks: make(chan func()), complaints: rate.Sometimes{Interval: time.Minute}}
	s.levels = ownLevels()
	s.reads = contain.NewGuard()
	s.SetLogger(slog.New(slog.DiscardHandler))
	s.running.Go(s.accept)
	s.running.Go(s.watchCallers)
	return s, nil
}

// SetLogger says where to report a peer that is refused.
func (s *Server) SetLogger(l *slog.Logger) { s.logger.Store(l) }

// PaceHandshakes has each TLS handshake call wait when its peer has spoken, and before the costly part.
func (s *Server) PaceHandshakes(wait func()) { s.pace.Store(&wait) }

// Addr returns the address that the server listens on.
func (s *Server) Addr() string { return s.listener.Addr().String() }

// Handle sets the handler of a method's calls. Each runs in a goroutine of its own.
func (s *Server) Handle(m Method, h Handler) {
	s.handlers.Store(m.Name, handler{answer: h, lane: m.Lane})
}

// Accept sets the acceptor of a method's calls, which spares each a goroutine and the wake-ups that go with it.
func (s *Server) Accept(m Method, a Acceptor) { s.handlers.Store(m.Name, handler{accept: a}) }

// Receive sets the receiver of a method's one-way messages. It owns msg. It runs on the connection's reader, in the
// order of sending, and holds up the lane until it returns.
func (s *Server) Receive(m Method, h func(msg []byte)) { s.receivers.Store(m.Name, h) }

// Close ends all connections and waits for the handlers.
func (s *Server) Close() error {
	s.stop()
	err := s.listener.Close()
	s.running.Wait()
	return err
}

func (s *Server) accept() {
	for {
		conn, err := s.listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil: // out of file descriptors, most likely
			time.Sleep(50 * time.Millisecond)
		default:
			s.running.Go(func() { s.serve(newSocket(conn)) })
		}
	}
}

func (s *Server) serve(raw *socket) {
	s.traffic.opened.Add(1)
	defer s.traffic.closed.Add(1)
	ctx, stop := context.WithCancel(s.ctx)
	defer stop()
	conn := net.Conn(raw)
	context.AfterFunc(ctx, func() { raw.Close() })
	if s.security != nil {
		secured := tls.Server(conn, &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
			if wait := s.pace.Load(); wait != nil {
				(*wait)()
			}
			return s.security.config, nil
		}})
		if handshake(ctx, secured) != nil {
			return
		}
		conn = secured
	} else if checkCaller(raw, s.user) != nil {
		return
	}

	peer := &session{out: outbox{socket: raw, conn: conn}, hangUp: stop}
	r := newFrameReader(conn)
	caller, ok := s.greet(r, peer, conn.RemoteAddr())
	if !ok {
		return
	}
	isWelcome := func() bool { return s.admits(caller.realm) && !s.hasOutgrown(caller) }
	watch := func(f frame) {
		if h, ok := s.watchers.Load(f.method); ok && f.kind == kindMessage && isWelcome() && !s.foreign(f) {
			h.(func([]byte))(f.payload)
		}
	}
	for {
		f, err := readFrameInto(r, nil, watch)
		if err != nil || !isWelcome() {
			return
		}
		s.traffic.received(f)
		peer.heard.Store(true)
		switch f.kind {
		case kindPing:
		case kindMessage:
			if h, ok := s.receivers.Load(f.method); ok && !s.foreign(f) {
				h.(func([]byte))(f.payload)
			}
		case kindCancel:
			if cancel, ok := peer.calls.Load(f.id); ok {
				cancel.(context.CancelFunc)()
			}
		case kindPull:
			if !peer.pull(f.id) {
				return
			}
		case kindCall:
			s.begin(ctx, peer, f)
		default:
			return
		}
	}
}

func (s *Server) begin(ctx context.Context, peer *session, call frame) {
	found, ok := s.handlers.Load(call.method)
	h, _ := found.(handler)
	id := call.id
	switch {
	case s.foreign(call):
		peer.post(s.replyTo(id, nil, fault.Refused("%s belongs to another cluster", s.Addr())))
	case !ok:
		peer.post(s.replyTo(id, nil, fault.Refused("%s does not serve %s", s.Addr(), call.method)))
	case h.accept != nil:
		h.accept(call.payload, func(reply []byte, err error) { peer.post(s.replyTo(id, reply, err)) })
	default:
		if h.lane == Read && !peer.watched {
			peer.watched = true
			s.readers.Store(peer, nil)
			context.AfterFunc(ctx, func() { s.readers.Delete(peer) })
		}
		ctx, cancel := context.WithCancel(ctx)
		peer.calls.Store(id, cancel)
		s.run(func() {
			reply, err := s.answer(ctx, h, call.payload)
			if f := s.replyTo(id, reply, err); h.lane == Read && f.kind == kindReply && len(reply) > pieceSize {
				peer.offer(ctx, id, reply)
			} else {
				peer.send(f)
			}
			peer.calls.Delete(id)
			cancel()
		})
	}
}

// answer makes a panic the error of a call on the Read lane, since those change nothing that lasts.
func (s *Server) answer(ctx context.Context, h handler, req []byte) (reply []byte, err error) {
	if h.lane != Read {
		return h.answer(ctx, req)
	}
	if panicked := s.reads.Run(s.logger.Load(), func() { reply, err = h.answer(ctx, req) }); panicked != nil {
		return nil, panicked
	}
	return reply, err
}

// run runs f in a goroutine that has no other work. A new one would have its stack copied several times as it grows.
func (s *Server) run(f func()) {
	select {
	case s.tasks <- f:
		return
	default:
	}
	s.running.Go(func() {
		for f != nil {
			f()
			f = nil
			if s.idle.Add(1) <= maxIdle {
				select {
				case f = <-s.tasks:
				case <-s.ctx.Done():
				}
			}
			s.idle.Add(-1)
		}
	})
}

func (s *Server) replyTo(id uint64, reply []byte, err error) frame {
	if len(reply) > MaxPayload {
		err = fault.Limit("a reply of %d bytes is over the limit of %d", len(reply), MaxPayload)
	}
	if err == nil {
		return frame{kind: kindReply, id: id, payload: reply}
	}
	kind := fault.KindOf(err)
	if kind == fault.KindOther && s.ctx.Err() != nil {
		kind = fault.KindRefused
	}
	return frame{kind: kindError, id: id, payload: append([]byte{byte(kind)}, err.Error()...)}
}
