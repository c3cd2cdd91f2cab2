package rpc

import (
	"context"
	"sync"
	"sync/atomic"
	"time"
)

// A caller with reads under way is dropped once it has been silent at so many checks in a row. They are counted, and not
// timed, so that a pause of this process is one check.
const (
	silentChecks = 10
	checkEvery   = 500 * time.Millisecond
)

// A session is the server's side of one connection.
type session struct {
	out    outbox
	hangUp func()
	calls  sync.Map // id to context.CancelFunc
	pulls  sync.Map // id to chan struct{}, while a reply is on offer

	heard   atomic.Bool // a frame has come since the last check
	watched bool        // only the connection's reader uses it
}

// watch hangs up on a caller that has stopped running. Its kernel would keep the connection open, and its calls would keep
// their memory, for which the reads of other callers wait. It returns when ctx ends.
func (s *session) watch(ctx context.Context) {
	tick := time.NewTicker(checkEvery)
	defer tick.Stop()
	for silent := 0; silent < silentChecks; {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		if s.heard.Swap(false) || s.idle() {
			silent = 0
		} else {
			silent++
			s.post(frame{kind: kindPing})
		}
	}
	s.hangUp()
}

func (s *session) idle() bool {
	for range s.calls.Range {
		return false
	}
	return true
}

// post is send for a caller that must not wait.
func (s *session) post(f frame) {
	if !s.out.post(f) {
		s.hangUp()
	}
}

func (s *session) send(f frame) {
	if ok, mustFlush := s.out.put(f); mustFlush {
		s.out.flush()
	} else if !ok {
		s.hangUp() // the caller must not wait for a reply that was dropped
	}
}

// offer sends a reply one piece for each pull, until all are sent or ctx ends.
func (s *session) offer(ctx context.Context, id uint64, reply []byte) {
	pulls := make(chan struct{}, linkPieces)
	s.pulls.Store(id, pulls)
	defer s.pulls.Delete(id)
	s.send(offerFrame(id, len(reply)))
	for len(reply) > 0 {
		select {
		case <-ctx.Done():
			return
		case <-pulls:
		}
		n := min(len(reply), pieceSize)
		s.send(frame{kind: kindPiece, id: id, payload: reply[:n]})
		reply = reply[n:]
	}
}

// pull reports false if the peer has asked for more pieces at once than it may.
func (s *session) pull(id uint64) bool {
	if pulls, ok := s.pulls.Load(id); ok {
		select {
		case pulls.(chan struct{}) <- struct{}{}:
		default:
			return false
		}
	}
	return true
}
