package rpc

import (
	"context"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
)

func TestMembersTalkOnlyIfTheyShareALevel(t *testing.T) {
	for _, sec := range []*Security{nil, secret(t, "a")} {
		s, next := pair(t, sec, sec)
		next.levels = levels{newestLevel, newestLevel + 1}
		_, err := next.Call(t.Context(), s.Addr(), echo, nil)
		require.NoError(t, err)

		s, later := pair(t, sec, sec)
		later.levels = levels{newestLevel + 1, newestLevel + 2}
		var heard atomic.Bool
		s.Receive(echo, func([]byte) { heard.Store(true) })
		s.Handle(echo, func(context.Context, []byte) ([]byte, error) {
			heard.Store(true)
			return nil, nil
		})
		later.Send(s.Addr(), echo, nil)
		_, err = later.Call(t.Context(), s.Addr(), echo, make([]byte, 1<<20))
		require.ErrorContains(t, err, "a member of another release: it speaks levels")
		require.Equal(t, fault.KindRefused, fault.KindOf(err))
		require.NoError(t, s.Close())
		require.False(t, heard.Load())
	}
}

func TestACallerFromBeforeTheHelloIsToldTheVersion(t *testing.T) {
	s, _ := pair(t, nil, nil)
	conn, err := net.Dial("tcp", s.Addr())
	require.NoError(t, err)
	defer conn.Close()
	old := frame{kind: kindPing}.append(nil)
	old[0]--
	_, err = conn.Write(old)
	require.NoError(t, err)
	reply, err := readFrame(newFrameReader(conn))
	require.NoError(t, err)
	require.Equal(t, kindHello, reply.kind)
}
