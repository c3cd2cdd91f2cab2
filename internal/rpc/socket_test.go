package rpc

import (
	"bytes"
	"context"
	"io"
	"net"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/fault"
)

func socketPair(t *testing.T) (_, _ *socket) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	a, err := net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	b, err := l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { a.Close(); b.Close() })
	return newSocket(a), newSocket(b)
}

func TestWritesToAFullSocketNeverWaitAndLoseNothing(t *testing.T) {
	a, b := socketPair(t)
	var sent bytes.Buffer
	write := func(chunk []byte) {
		n, err := a.Write(chunk)
		require.NoError(t, err)
		sent.Write(chunk[:n])
	}
	var err error
	for i := 0; err == nil; i++ {
		write(bytes.Repeat([]byte{byte(i)}, 1+i*37%4000))
		err = a.drain(100 * time.Millisecond)
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)
	write([]byte("the last, which waits for room"))
	go func() {
		defer a.Close()
		_ = a.drain(time.Minute)
	}()
	var got bytes.Buffer
	_, err = io.CopyBuffer(struct{ io.Writer }{&got}, struct{ io.Reader }{b}, make([]byte, 5000))
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent.Bytes(), got.Bytes()), "sent %d bytes and got %d", sent.Len(), got.Len())
}

func TestClosingEndsAWaitingRead(t *testing.T) {
	a, _ := socketPair(t)
	go a.Close()
	_, err := a.Read(make([]byte, 8))
	require.ErrorIs(t, err, net.ErrClosed)
}

func TestAStartedCallEndsOnceOrIsCancelled(t *testing.T) {
	s, p := pair(t, nil, nil)
	began, ended := make(chan struct{}), make(chan struct{})
	s.Handle(echo, func(ctx context.Context, _ []byte) ([]byte, error) {
		began <- struct{}{}
		<-ctx.Done()
		ended <- struct{}{}
		return nil, nil
	})
	cancel := p.Start(s.Addr(), echo, nil, nil, func([]byte, error) { t.Error("a cancelled call ended") })
	<-began
	cancel()
	<-ended

	errs := make(chan error, 2)
	cancel = p.Start(s.Addr(), echo, nil, nil, func(_ []byte, err error) { errs <- err })
	<-began
	require.NoError(t, p.Close())
	<-ended
	cancel()
	require.Len(t, errs, 1)
	require.Error(t, <-errs)
}

func TestAnAcceptedCallIsAnsweredLater(t *testing.T) {
	s, p := pair(t, secret(t, "a"), secret(t, "a"))
	var first func([]byte, error)
	s.Accept(echo, func(req []byte, answer func([]byte, error)) {
		if first == nil {
			first = answer
			return
		}
		answer(req, nil)
		first(nil, fault.Limit("late"))
	})
	errs := make(chan error, 1)
	p.Start(s.Addr(), echo, nil, nil, func(_ []byte, err error) { errs <- err })
	large := bytes.Repeat([]byte("more than a socket holds"), 1<<20)
	reply, err := p.Call(t.Context(), s.Addr(), echo, large)
	require.NoError(t, err)
	require.True(t, bytes.Equal(large, reply))
	require.EqualError(t, <-errs, "late")
}
