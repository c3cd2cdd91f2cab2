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
)

func quietPair(t *testing.T) (a, b net.Conn) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer l.Close()
	a, err = net.Dial("tcp", l.Addr().String())
	require.NoError(t, err)
	b, err = l.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { a.Close(); b.Close() })
	return quiet(a), quiet(b)
}

func TestSmallWritesToAFullSocketTimeOutAndLoseNothing(t *testing.T) {
	a, b := quietPair(t)
	var sent bytes.Buffer
	var err error
	for i := 0; err == nil; i++ {
		require.NoError(t, a.SetWriteDeadline(time.Now().Add(100*time.Millisecond)))
		chunk, n := bytes.Repeat([]byte{byte(i)}, 1+i*37%4000), 0
		n, err = a.Write(chunk)
		sent.Write(chunk[:n])
	}
	require.ErrorIs(t, err, os.ErrDeadlineExceeded)

	require.NoError(t, a.SetWriteDeadline(time.Time{}))
	sent.WriteString("the last, which waits for room")
	go func() {
		defer a.Close()
		_, _ = a.Write([]byte("the last, which waits for room"))
	}()
	var got bytes.Buffer
	_, err = io.CopyBuffer(struct{ io.Writer }{&got}, struct{ io.Reader }{b}, make([]byte, 5000))
	require.NoError(t, err)
	require.True(t, bytes.Equal(sent.Bytes(), got.Bytes()), "sent %d bytes and got %d", sent.Len(), got.Len())
}

func TestClosingEndsAWaitingRead(t *testing.T) {
	a, _ := quietPair(t)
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
