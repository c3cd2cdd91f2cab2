package api

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"harborline.example/tidemark/internal/api/intake"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// deleteOver returns the answer to a deletion. It asks again if the gateway has been paused, as a stall of the machine makes it seem.
func deleteOver(conn net.Conn) string {
	for replies := bufio.NewReader(conn); ; time.Sleep(100 * time.Millisecond) {
		_, _ = fmt.Fprint(conn, "POST /api/v1/admin/tsdb/delete_series?match[]=x HTTP/1.1\r\nHost: localhost\r\n\r\n") // The read fails if this does.
		reply, err := http.ReadResponse(replies, nil)
		if err != nil {
			return err.Error()
		}
		body, _ := io.ReadAll(reply.Body)
		_ = reply.Body.Close()
		if !strings.Contains(string(body), route.ErrPaused.Error()) {
			return reply.Status + string(body)
		}
	}
}

func TestADeletionStopsOnceItsClientIsCutOff(t *testing.T) {
	t.Parallel()
	nodes, asked, stopped := routetest.New(1), make(chan struct{}), make(chan struct{})
	ask, stop := sync.OnceFunc(func() { close(asked) }), sync.OnceFunc(func() { close(stopped) })
	nodes.Before = func(ctx context.Context, _ string) error { // It prepares for as long as it is let.
		ask()
		<-ctx.Done()
		stop()
		return ctx.Err()
	}
	s, _ := newServer(Config{Writer: nodes.Writer(t, route.Config{})})
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := s.HTTPServer()
	go func() { _ = server.Serve(intake.Listen(l)) }()
	defer server.Close()

	client, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	defer client.Close()
	answered := make(chan string, 1)
	go func() { answered <- deleteOver(client) }()
	select {
	case <-asked:
	case answer := <-answered:
		t.Fatal(answer)
	}
	select {
	case <-stopped:
		t.Fatal("it stopped although its client is there")
	case <-time.After(4 * time.Second):
	}

	socket, err := client.(*net.TCPConn).SyscallConn()
	require.NoError(t, err)
	require.NoError(t, socket.Control(func(fd uintptr) {
		dropAll := unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}
		require.NoError(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &dropAll}))
	}))
	select {
	case <-stopped:
	case <-time.After(30 * time.Second):
		t.Fatal("it goes on")
	}
}
