package chaos

import (
	"net"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestACutSparesAnotherConnectionFromTheSamePort(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	conn, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(t, err)
	defer conn.Close()
	own := portPair{conn.LocalAddr().(*net.TCPAddr).Port, conn.RemoteAddr().(*net.TCPAddr).Port}
	accepted := time.Now()

	victim := &member{}
	victim.current.Store(&process{cmd: &exec.Cmd{Process: &os.Process{Pid: os.Getpid()}}})
	c := &cut{side: []*member{victim}}
	require.True(t, c.dialled(own, accepted))
	require.False(t, c.dialled(portPair{own.from, own.to + 1}, accepted))
}
