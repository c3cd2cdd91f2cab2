package rpc

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"time"

	"harborline.example/tidemark/internal/sched"
)

// A query can ask many nodes for replies of many megabytes. If all sent at once, they would fill the gateway's link, and the
// small replies of other queries would wait behind them. So a node only offers a reply that is over pieceSize, and the caller
// pulls it piece by piece. A small reply then waits behind at most linkPieces pieces, or 1 MiB, on its connection.

const (
	// pieceSize is the largest reply that the Read lane sends unasked, and the unit in which larger ones are pulled.
	pieceSize = 256 << 10
	// linkPieces is how many pieces can be ahead of a small reply on its connection.
	linkPieces = 4
	// poolPieces is how many pieces can be on their way to one process. They take 11 ms at 3 Gbit/s.
	poolPieces = 16
	// stalledAfter is when pieces that have not come stop counting, so that frozen peers cannot hold up the others.
	stalledAfter = 500 * time.Millisecond
	// One piece in freshEvery goes to a fresh query's reply, while others wait too.
	freshEvery = 8
)

// An Offer is a large reply that waits at its sender until it is fetched or its call is cancelled.
type Offer struct {
	Size int
	// Fetch starts the transfer, and never blocks. It must be called at most once.
	Fetch func(sched.Rank)
}

// An intake pulls a pool's large replies, by rank and then the smallest first, and bounds the bytes that are on their way.
type intake struct {
	mu        sync.Mutex
	downloads []*download // in order
	pulled    int
	recheck   *time.Timer
}

type download struct {
	link        *link
	id          uint64
	rank        sched.Rank
	reply       []byte
	asked, have int       // in pieces
	moved       time.Time // when a piece last came, or was asked for while none was due
}

func (t *download) pieces() int { return (len(t.reply) + pieceSize - 1) / pieceSize }

func offerFrame(id uint64, size int) frame {
	return frame{kind: kindOffer, id: id, payload: binary.LittleEndian.AppendUint32(nil, uint32(size))}
}

func offeredSize(f frame) (size int, ok bool) {
	if len(f.payload) != 4 {
		return 0, false
	}
	size = int(binary.LittleEndian.Uint32(f.payload))
	return size, size > pieceSize && size <= MaxPayload
}

// fetch allocates in a goroutine of its own, because the collector makes whoever takes that much memory work for it.
func (in *intake) fetch(l *link, id uint64, size int, rank sched.Rank) {
	go func() {
		t := &download{link: l, id: id, rank: rank, reply: make([]byte, size)}
		in.mu.Lock()
		defer in.mu.Unlock()
		if _, waits := l.waiter(id); !waits {
			return
		}
		at, _ := slices.BinarySearchFunc(in.downloads, t, func(o, t *download) int {
			return cmp.Or(cmp.Compare(o.rank.End, t.rank.End), len(o.reply)-len(t.reply), -1)
		})
		in.downloads = slices.Insert(in.downloads, at, t)
		in.pullLocked()
	}()
}

func (in *intake) findLocked(l *link, id uint64) *download {
	for _, t := range in.downloads {
		if t.link == l && t.id == id {
			return t
		}
	}
	return nil
}

// place returns where a call's next piece belongs, or nil if none is due.
func (in *intake) place(l *link, id uint64) []byte {
	in.mu.Lock()
	defer in.mu.Unlock()
	t := in.findLocked(l, id)
	if t == nil || t.have == t.asked {
		return nil
	}
	return t.reply[t.have*pieceSize : min((t.have+1)*pieceSize, len(t.reply))]
}

// placed notes that a piece is where place said. It returns the reply if that is now whole.
func (in *intake) placed(l *link, id uint64) (reply []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	t := in.findLocked(l, id)
	if t == nil {
		return nil
	}
	t.have, t.moved = t.have+1, time.Now()
	l.due--
	if t.have == t.pieces() {
		reply, in.downloads = t.reply, slices.DeleteFunc(in.downloads, func(o *download) bool { return o == t })
	}
	in.pullLocked()
	return reply
}

// prune drops a link's downloads for which nobody waits any more.
func (in *intake) prune(l *link) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.downloads = slices.DeleteFunc(in.downloads, func(t *download) bool {
		if t.link != l {
			return false
		}
		_, waits := l.waiter(t.id)
		if !waits {
			l.due -= t.asked - t.have
		}
		return !waits
	})
	in.pullLocked()
}

func (in *intake) pull() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.pullLocked()
}

// pullLocked asks for as many pieces as the bounds allow.
func (in *intake) pullLocked() {
	now := time.Now()
	capacity := poolPieces
	for _, t := range in.downloads {
		if now.Sub(t.moved) < stalledAfter {
			capacity -= t.asked - t.have
		}
	}
	for ; capacity > 0; capacity-- {
		t := in.nextLocked()
		if t == nil {
			return
		}
		if !t.link.out.post(frame{kind: kindPull, id: t.id}) {
			break // The peer is far behind. Try again later.
		}
		if t.asked == t.have {
			t.moved = now
		}
		t.asked = t.asked + 1
		t.link.due = t.link.due + 1
		in.pulled = in.pulled + 1
	}
	if in.recheck == nil {
		in.recheck = time.AfterFunc(stalledAfter, in.pull)
	}
	in.recheck.Reset(stalledAfter)
}

// nextLocked returns the download whose turn it is, or nil if none can be asked for a piece.
func (in *intake) nextLocked() (next *download) {
	for _, t := range in.downloads {
		switch {
		case t.link.due == linkPieces || t.asked == t.pieces():
		case t.rank.Fresh == (in.pulled%freshEvery == 0):
			return t
		case next == nil:
			next = t
		}
	}
	return next
}
