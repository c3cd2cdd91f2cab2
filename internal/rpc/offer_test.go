package rpc

import (
	"bytes"
	"context"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/sched"
)

func startGiant(p *Pool, addr string) (o Offer, done chan result, cancel func()) {
	offers, done := make(chan Offer, 1), make(chan result, 1)
	cancel = p.Start(addr, giant, nil, func(o Offer) { offers <- o }, func(reply []byte, err error) { done <- result{reply, err} })
	return <-offers, done, cancel
}

func TestRepliesAroundThePieceSizeArriveWhole(t *testing.T) {
	s, p := pair(t, secret(t, "a"), secret(t, "a"))
	for _, size := range []int{pieceSize - 1, pieceSize, pieceSize + 1, 2 * pieceSize, 5*pieceSize - 1, 40 * pieceSize} {
		reply, err := p.Call(t.Context(), s.Addr(), echo, noise(size))
		require.NoError(t, err)
		require.True(t, bytes.Equal(noise(size), reply), size)
	}
}

func TestAnOfferMovesNothingUntilItIsFetched(t *testing.T) {
	want := noise(3 << 20)
	s, p := giantServer(t, want), NewPool(nil)
	defer p.Close()
	o, done, _ := startGiant(p, s.Addr())
	require.Equal(t, len(want), o.Size)
	_, err := p.Call(t.Context(), s.Addr(), echo, nil)
	require.NoError(t, err)
	require.Less(t, p.traffic.bytes.Load(), uint64(100))
	o.Fetch(sched.Rank{})
	require.True(t, bytes.Equal(want, (<-done).reply))

	_, done, _ = startGiant(p, s.Addr())
	require.NoError(t, s.Close())
	require.Equal(t, fault.KindRefused, fault.KindOf((<-done).err))
}

func TestCancelledTransfersGiveBackTheirRoom(t *testing.T) {
	want := noise(4 << 20)
	s, p := giantServer(t, want), NewPool(nil)
	defer p.Close()
	for i := range 50 {
		o, _, cancel := startGiant(p, s.Addr())
		o.Fetch(sched.Rank{})
		for range i % 4 {
			_, err := p.Call(t.Context(), s.Addr(), echo, nil)
			require.NoError(t, err)
		}
		cancel()
	}
	reply, err := p.Call(t.Context(), s.Addr(), giant, nil)
	require.NoError(t, err)
	require.True(t, bytes.Equal(want, reply))
	p.intake.mu.Lock()
	defer p.intake.mu.Unlock()
	require.Empty(t, p.intake.downloads)
	require.Zero(t, p.link(route{s.Addr(), Read}).due)
}

func TestFrozenSendersDoNotHoldUpTheOthers(t *testing.T) {
	p, freeze := NewPool(nil), Method{Name: "freeze", Lane: Read}
	defer p.Close()
	ctx, thaw := context.WithCancel(t.Context())
	defer thaw()
	var thawed sync.WaitGroup
	for range 2 * poolPieces / linkPieces {
		s := giantServer(t, noise(2<<20))
		s.Receive(freeze, func([]byte) { <-ctx.Done() })
		o, done, _ := startGiant(p, s.Addr())
		p.Send(s.Addr(), freeze, nil)
		o.Fetch(sched.Rank{})
		thawed.Go(func() {
			if r := <-done; len(r.reply) != o.Size {
				t.Error("a thawed sender did not finish:", r.err)
			}
		})
	}
	_, err := p.Call(t.Context(), giantServer(t, noise(8<<20)).Addr(), giant, nil)
	require.NoError(t, err)
	thaw()
	thawed.Wait()
}

// inOrderServer offers each call as many pieces as its first byte says. After thaw it sends pieces in the order of the pulls. A Server has
// a goroutine for each reply, so there one reply can pass another whose goroutine waits for a core.
func inOrderServer(t *testing.T, thaw <-chan struct{}) (addr string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		conn, err := l.Accept()
		if err != nil {
			return
		}
		defer conn.Close()
		for r := newFrameReader(conn); ; {
			f, err := readFrame(r)
			if err != nil {
				return
			}
			switch f.kind {
			case kindCall:
				f = offerFrame(f.id, int(f.payload[0])*pieceSize)
			case kindPull:
				<-thaw
				f = frame{kind: kindPiece, id: f.id, payload: make([]byte, pieceSize)}
			default: // The hello goes back as it came.
			}
			_, _ = conn.Write(f.append(nil)) // If this fails, so does the next read.
		}
	}()
	return l.Addr().String()
}

// If the smallest reply went first, a full link would never get to the largest.
func TestRepliesArriveByRankAndFreshOnesAreNotStarved(t *testing.T) {
	thaw := make(chan struct{})
	addr := inOrderServer(t, thaw)
	p := NewPool(nil)
	defer p.Close()
	replies := []struct {
		pieces byte
		rank   sched.Rank
	}{{2, sched.Rank{Fresh: true, End: 1}}, {100, sched.Rank{End: 2}}, {20, sched.Rank{End: 3}}, {30, sched.Rank{Fresh: true, End: 2}}}
	arrived, offers := make(chan int, len(replies)), make([]Offer, len(replies))
	for i, r := range replies {
		offered := make(chan Offer, 1)
		p.Start(addr, giant, []byte{r.pieces}, func(o Offer) { offered <- o }, func([]byte, error) { arrived <- i })
		offers[i] = <-offered
	}
	for i, o := range offers {
		o.Fetch(replies[i].rank)
	}
	require.Eventually(t, func() bool {
		p.intake.mu.Lock()
		defer p.intake.mu.Unlock()
		return len(p.intake.downloads) == len(replies)
	}, time.Minute, time.Millisecond)
	close(thaw)
	require.Equal(t, []int{0, 1, 2, 3}, []int{<-arrived, <-arrived, <-arrived, <-arrived})
}
