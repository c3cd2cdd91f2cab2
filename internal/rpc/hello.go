package rpc

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"harborline.example/tidemark/internal/wire"
)

// A level names all that members may send each other: methods, kinds of frame, required fields and the packing of their values.
// A release that adds to those raises newestLevel. Two members talk only if some level is spoken by both.
const (
	oldestLevel = 1
	newestLevel = 1
)

// errOtherBuild means that two members cannot understand each other. Each then counts the other as unreachable.
var errOtherBuild = errors.New("a member of another release")

// hello is the first frame of a connection in each direction. The caller does not wait for the server's, so it costs no round trip.
type hello struct {
	levels
	realm string // the caller's
}

// levels is an inclusive range.
type levels struct{ oldest, newest uint64 }

// The fields of a hello.
const (
	helloOldest wire.Field = 1
	helloNewest wire.Field = 2
	helloRealm  wire.Field = 3
)

func (h hello) frame() frame {
	b := helloOldest.AppendUint(nil, h.oldest)
	b = helloNewest.AppendUint(b, h.newest)
	b = helloRealm.AppendText(b, h.realm)
	return frame{kind: kindHello, payload: b}
}

// readHello reads a peer's first frame. It fails with errOtherBuild unless the peer speaks one of the levels in own.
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
			h.oldest = r.Uvarint()
		case helloNewest:
			h.newest = r.Uvarint()
		case helloRealm:
			h.realm = r.Text()
		default:
			r.Skip(f)
		}
	}
	if err := r.Err(); err != nil {
		return h, fmt.Errorf("%w: %w", errOtherBuild, err)
	}
	if max(h.oldest, own.oldest) > min(h.newest, own.newest) {
		return h, fmt.Errorf("%w: it speaks levels %d to %d, and this one %d to %d", errOtherBuild, h.oldest, h.newest, own.oldest, own.newest)
	}
	return h, nil
}

// greet answers a caller's hello, and reports whether the two can talk.
func (s *Server) greet(r *bufio.Reader, peer *session, from net.Addr) (hello, bool) {
	caller, err := readHello(r, s.levels)
	if err != nil && !errors.Is(err, errOtherBuild) {
		return caller, false
	}
	peer.send(hello{levels: s.levels}.frame())
	if err == nil {
		return caller, true
	}
	s.complaints.Do(func() {
		s.logger.Load().Error("refusing a member that this release cannot work with; upgrade the older of the two", "from", from, "err", err)
	})
	// The caller hangs up once it has read why. Closing first, with its calls unread, would reset the connection and lose the hello.
	timeout := time.AfterFunc(connectTimeout, peer.hangUp)
	defer timeout.Stop()
	_, _ = io.Copy(io.Discard, r)
	return caller, false
}
