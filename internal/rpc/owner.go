package rpc

import (
	"fmt"
	"net"
	"net/netip"
	"sync"
)

// A cluster on loopback needs no secret, but other users of the machine must still be kept out. So without TLS, both ends of a
// connection ask the kernel which user owns the other end's socket.

// KnowsUsers reports whether the system says whose a connection is. Without Security, a server or a pool then talks only to
// processes of its own user. Otherwise it talks to any, so a member must have Security.
var KnowsUsers = sync.OnceValue(func() bool {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return false
	}
	defer l.Close()
	_, err = ownerOf(endpoint(l.Addr()), netip.AddrPort{})
	return err == nil
})

// checkCaller and checkCallee fail unless the other end of a connection on this machine belongs to a user.
func checkCaller(conn net.Conn, user int) error {
	return checkOwner(endpoint(conn.RemoteAddr()), endpoint(conn.LocalAddr()), user)
}

// A connection has no owner until it is accepted, so this asks about the listener.
func checkCallee(conn net.Conn, user int) error {
	return checkOwner(endpoint(conn.RemoteAddr()), netip.AddrPort{}, user)
}

func endpoint(a net.Addr) netip.AddrPort {
	p := a.(*net.TCPAddr).AddrPort()
	return netip.AddrPortFrom(p.Addr().Unmap(), p.Port())
}

func checkOwner(at, peer netip.AddrPort, user int) error {
	if !KnowsUsers() {
		return nil
	}
	owner, err := ownerOf(at, peer)
	if err != nil {
		return fmt.Errorf("cannot tell whose process is at %s, so both need the same secret: %w", at, err)
	}
	if owner != user {
		return fmt.Errorf("the process at %s is another user's (%d), so both need the same secret", at, owner)
	}
	return nil
}
