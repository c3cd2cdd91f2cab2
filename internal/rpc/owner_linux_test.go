package rpc

import (
	"context"
	"net"
	"os"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
)

func needUsers(t *testing.T) {
	if !KnowsUsers() {
		t.Skip("this kernel has no sock_diag, so members use a secret")
	}
}

// Each side in turn takes itself for another user's process.
func TestWithoutASecretOnlyOneUsersProcessesTalk(t *testing.T) {
	needUsers(t)
	me := os.Geteuid()
	for _, tc := range []struct{ server, client int }{{me, me}, {me + 1, me}, {me, me + 1}} {
		s, err := listenAs("127.0.0.1:0", nil, tc.server)
		require.NoError(t, err)
		var heard atomic.Bool
		s.Handle(echo, func(_ context.Context, req []byte) ([]byte, error) { heard.Store(true); return req, nil })
		p := NewPool(nil)
		p.user = tc.client
		_, err = p.Call(t.Context(), s.Addr(), echo, []byte("hello"))
		require.NoError(t, p.Close())
		require.NoError(t, s.Close())
		require.Equal(t, tc.server == tc.client, err == nil, "%+v: %v", tc, err)
		require.Equal(t, err == nil, heard.Load())
	}
}

// It could have left a request behind, and the kernel gives such a socket to root.
func TestACallerThatHasHungUpIsNobodys(t *testing.T) {
	needUsers(t)
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	caller, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	require.NoError(t, checkCallee(caller, os.Geteuid()), "before it is accepted")
	conn, err := l.Accept()
	require.NoError(t, err)
	defer conn.Close()
	require.NoError(t, checkCaller(conn, os.Geteuid()))
	require.NoError(t, caller.Close())
	require.Error(t, checkCaller(conn, 0))
}
