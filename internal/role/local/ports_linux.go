package local

import (
	"net"
	"os"

	"golang.org/x/sys/unix"
)

// reserve binds a socket that never listens. Linux then gives its port to no outgoing connection, whatever the range of
// those, but lets a member listen on it.
func (p *Ports) reserve(address *net.TCPAddr) error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	p.hold(os.NewFile(uintptr(fd), address.String()))
	if err := unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_REUSEADDR, 1); err != nil {
		return err
	}
	return unix.Bind(fd, &unix.SockaddrInet4{Port: address.Port, Addr: address.AddrPort().Addr().As4()})
}
