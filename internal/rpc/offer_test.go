package rpc

import (
	"bytes"
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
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
	o.Fetch()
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
		o.Fetch()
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
		o.Fetch()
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
