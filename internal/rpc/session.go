package rpc

import (
	"context"
	"sync"
	"sync/atomic"
)

// A session is the server's side of one connection.
type session struct {
	out    outbox
	hangUp func()
	calls  sync.Map // id to context.CancelFunc
	pulls  sync.Map // id to chan struct{}, while a reply is on offer

	heard   atomic.Bool // a frame has come since the last check
	watched bool        // only the connection's reader uses it
	silent  int         // checks in a row that found reads and no frame; only watchCallers uses it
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
