package rpc

import (
	"bytes"
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.uber.org/goleak"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/fault"
)

func TestMain(m *testing.M) { goleak.VerifyTestMain(m) }

var echo = Method{Name: "echo", Lane: Read}

func secret(t testing.TB, letter string) *Security {
	sec, err := NewSecurity(strings.Repeat(letter, MinSecretLength))
	require.NoError(t, err)
	return sec
}

func pair(t testing.TB, server, client *Security) (*Server, *Pool) {
	s, err := Listen("127.0.0.1:0", server)
	require.NoError(t, err)
	s.Handle(echo, func(_ context.Context, req []byte) ([]byte, error) { return req, nil })
	p := NewPool(client)
	t.Cleanup(func() { p.Close(); s.Close() })
	return s, p
}

func TestConcurrentCallsGetTheirOwnReplies(t *testing.T) {
	for _, sec := range [][2]*Security{{}, {secret(t, "a"), secret(t, "a")}} {
		s, p := pair(t, sec[0], sec[1])
		var g errgroup.Group
		for i := range 200 {
			g.Go(func() error {
				req := bytes.Repeat([]byte{byte(i)}, i*i+i/199*(9<<20))
				reply, err := p.Call(t.Context(), s.Addr(), echo, req)
				if err == nil && !bytes.Equal(req, reply) {
					err = fmt.Errorf("call %d got another's reply", i)
				}
				return err
			})
		}
		require.NoError(t, g.Wait())
	}
}

func TestMessagesArriveInOrder(t *testing.T) {
	s, p := pair(t, nil, nil)
	got := make(chan string, 1000)
	s.Receive(echo, func(msg []byte) { got <- string(msg) })
	for i := range cap(got) {
		p.Send(s.Addr(), echo, fmt.Append(nil, i))
	}
	for i := range cap(got) {
		require.Equal(t, fmt.Sprint(i), <-got)
	}
}

func TestErrorsKeepTheirKind(t *testing.T) {
	s, p := pair(t, nil, nil)
	s.Handle(echo, func(context.Context, []byte) ([]byte, error) { return nil, fault.Limit("100%% too large") })
	_, err := p.Call(t.Context(), s.Addr(), echo, nil)
	require.EqualError(t, err, "100% too large")
	require.Equal(t, fault.KindLimit, fault.KindOf(err))

	require.NoError(t, s.Close())
	_, err = p.Call(t.Context(), s.Addr(), echo, nil)
	require.Equal(t, fault.KindRefused, fault.KindOf(err))
}

func TestGivingUpCancelsTheHandler(t *testing.T) {
	s, p := pair(t, nil, nil)
	ctx, giveUp := context.WithCancel(t.Context())
	ended := make(chan struct{})
	s.Handle(echo, func(ctx context.Context, _ []byte) ([]byte, error) {
		giveUp()
		<-ctx.Done()
		close(ended)
		return nil, nil
	})
	_, err := p.Call(ctx, s.Addr(), echo, nil)
	require.ErrorIs(t, err, context.Canceled)
	<-ended
}

func TestStrangersAreTurnedAway(t *testing.T) {
	for name, sec := range map[string][2]*Security{
		"another secret": {secret(t, "a"), secret(t, "b")},
		"no secret":      {secret(t, "a"), nil},
		"plain server":   {nil, secret(t, "a")},
	} {
		s, p := pair(t, sec[0], sec[1])
		_, err := p.Call(t.Context(), s.Addr(), echo, []byte("hello"))
		require.Error(t, err, name)
	}
	_, err := Listen(":0", nil)
	require.ErrorContains(t, err, "cluster secret is required")
	_, err = NewSecurity("short")
	require.Error(t, err)
}

func FuzzReadFrame(f *testing.F) {
	f.Add(frame{kind: kindCall, id: 7, method: "echo", payload: []byte("hello")}.append(nil))
	f.Fuzz(func(t *testing.T, b []byte) {
		if fr, err := readFrame(newFrameReader(bytes.NewReader(b))); err == nil {
			require.True(t, bytes.HasPrefix(b, fr.append(nil)))
		}
	})
}

func BenchmarkCall(b *testing.B) {
	s, p := pair(b, nil, nil)
	req := make([]byte, 300)
	for b.Loop() {
		_, err := p.Call(b.Context(), s.Addr(), echo, req)
		require.NoError(b, err)
	}
}

func TestAnotherClusterOnTheSamePortIsRefused(t *testing.T) {
	s, p := pair(t, nil, nil)
	got := make(chan string, 2)
	s.Receive(echo, func(msg []byte) { got <- string(msg) })
	s.SetCluster("ours")
	p.SetCluster("theirs")
	p.Send(s.Addr(), echo, []byte("theirs"))
	_, err := p.Call(t.Context(), s.Addr(), echo, nil)
	require.ErrorContains(t, err, "belongs to another cluster")
	require.Equal(t, fault.KindRefused, fault.KindOf(err))

	p.SetCluster("ours")
	p.Send(s.Addr(), echo, []byte("ours"))
	require.Equal(t, "ours", <-got)
}
