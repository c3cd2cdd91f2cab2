package rpc

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"harborline.example/tidemark/internal/level"
	"harborline.example/tidemark/internal/wire"
)

// errOtherBuild means that two members cannot understand each other. Each then counts the other as unreachable.
var errOtherBuild = errors.New("a member of another release")

// hello is the first frame of a connection in each direction. The caller does not wait for the server's, so it costs no round trip.
type hello struct {
	levels
	realm string // the caller's
}

// levels is the inclusive range of feature levels that a release has, and the one that the process is at.
type levels struct {
	oldest, newest level.Level
	current        level.Level // 0 until it has seen a map
}

func ownLevels() levels { return levels{oldest: level.Oldest, newest: level.Newest} }

// serves reports whether l's release can work at the level that a peer is at.
func (l levels) serves(peer levels) bool {
	if peer.current == 0 {
		return max(l.oldest, peer.oldest) <= min(l.newest, peer.newest)
	}
	return l.oldest <= peer.current && peer.current <= l.newest
}

// isTooOldFor reports whether a member that has seen no map has found a cluster below the levels of its release.
func (l levels) isTooOldFor(joiner levels) bool {
	return joiner.current == 0 && l.current != 0 && l.current < joiner.oldest
}

func (l levels) String() string {
	text := fmt.Sprintf("has feature levels %d to %d", l.oldest, l.newest)
	if l.current != 0 {
		text += fmt.Sprintf(" and is at %d", l.current)
	}
	return text
}

// SetLevel says where the hellos of new connections get the cluster's level.
func (a *allegiance) SetLevel(t *level.Tracker) { a.level.Store(t) }

// withCurrent completes a release's levels.
func (a *allegiance) withCurrent(l levels) levels {
	l.current = a.level.Load().Cluster()
	return l
}

// hasOutgrown reports whether the cluster's level has passed a peer's release, as it may while a connection is open.
func (a *allegiance) hasOutgrown(peer hello) bool { return a.level.Load().Cluster() > peer.newest }

// The fields of a hello.
const (
	helloOldest wire.Field = 1
	helloNewest wire.Field = 2
	helloRealm  wire.Field = 3
	helloLevel  wire.Field = 4
)

func (h hello) frame() frame {
	b := helloOldest.AppendUint(nil, uint64(h.oldest))
	b = helloNewest.AppendUint(b, uint64(h.newest))
	b = helloLevel.AppendUint(b, uint64(h.current))
	b = helloRealm.AppendText(b, h.realm)
	return frame{kind: kindHello, payload: b}
}

// readHello reads a peer's first frame. It fails with errOtherBuild unless each side can work at the level of the other.
func readHello(conn *bufio.Reader, own levels) (h hello, err error) {
	first, err := readFrame(conn)
	if err != nil {
		return h, err
	}
	if first.kind != kindHello {
		return h, fmt.Errorf("%w: a connection that begins with no hello", wire.ErrMalformed)
	}
	r := wire.NewReader(first.payload)
	for f := range r.Fields() {
		switch f {
		case helloOldest:
			h.oldest = level.Level(r.Uvarint())
		case helloNewest:
			h.newest = level.Level(r.Uvarint())
		case helloLevel:
			h.current = level.Level(r.Uvarint())
		case helloRealm:
			h.realm = r.Text()
		default:
			r.Skip(f)
		}
	}
	if err := r.Err(); err != nil {
		return h, fmt.Errorf("%w: %w", errOtherBuild, err)
	}
	if h.isTooOldFor(own) {
		return h, fmt.Errorf("%w: it %v, and this one %v. %s", errOtherBuild, h.levels, own, level.HowToReachOldest())
	}
	if !own.serves(h.levels) || !h.serves(own) {
		return h, fmt.Errorf("%w: it %v, and this one %v", errOtherBuild, h.levels, own)
	}
	return h, nil
}

// greet answers a caller's hello, and reports whether the two can talk.
func (s *Server) greet(r *bufio.Reader, peer *session, from net.Addr) (hello, bool) {
	own := s.withCurrent(s.levels)
	caller, err := readHello(r, own)
	if err != nil && !errors.Is(err, errOtherBuild) {
		return caller, false
	}
	peer.send(hello{levels: own}.frame())
	if err == nil {
		return caller, true
	}
	s.complaints.Do(func() {
		s.logger.Load().Error("refusing a member that this release cannot work with; see `tidemark upgrade`", "from", from, "err", err)
	})
	// The caller hangs up once it has read why. Closing first, with its calls unread, would reset the connection and lose the hello.
	timeout := time.AfterFunc(connectTimeout, peer.hangUp)
	defer timeout.Stop()
	_, _ = io.Copy(io.Discard, r)
	return caller, false
}
