package rpc

import (
	"encoding/binary"
	"errors"
	"net/netip"

	"golang.org/x/sys/unix"
)

// The layouts of sock_diag(7). Ports and addresses are in network order.
type (
	socketID struct {
		Port, PeerPort [2]byte
		Addr, PeerAddr [16]byte
		Interface      uint32
		Cookie         uint64
	}
	diagRequest struct {
		Header           unix.NlMsghdr
		Family, Protocol uint8
		_                [2]byte
		States           uint32
		ID               socketID
	}
	diagReply struct {
		Header      unix.NlMsghdr
		_           [4]byte
		ID          socketID
		_           [3]uint32
		User, Inode uint32
	}
)

// ownerOf asks the kernel for one TCP socket. /proc/net/tcp would list every socket of the machine, for each connection.
func ownerOf(at, peer netip.AddrPort) (user int, err error) {
	const anything = ^uint32(0)
	req := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, States: anything, ID: socketID{Cookie: ^uint64(0)}}
	req.Header = unix.NlMsghdr{Len: uint32(binary.Size(req)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if at.Addr().Is4() {
		req.Family = unix.AF_INET
	}
	binary.BigEndian.PutUint16(req.ID.Port[:], at.Port())
	binary.BigEndian.PutUint16(req.ID.PeerPort[:], peer.Port())
	copy(req.ID.Addr[:], at.Addr().AsSlice())
	copy(req.ID.PeerAddr[:], peer.Addr().AsSlice())
	msg, err := binary.Append(nil, binary.NativeEndian, req)
	if err != nil {
		return 0, err
	}
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC|unix.SOCK_NONBLOCK, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	defer unix.Close(fd)
	if _, err := unix.Write(fd, msg); err != nil { // the reply is there when this returns
		return 0, err
	}
	var reply diagReply
	buffer := make([]byte, 1024)
	if _, err := unix.Read(fd, buffer); err != nil {
		return 0, err
	}
	if _, err := binary.Decode(buffer, binary.NativeEndian, &reply); err != nil {
		return 0, err
	}
	// A socket that has been closed has no inode, and passes for root's.
	if reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY || reply.ID.PeerPort != req.ID.PeerPort || reply.Inode == 0 {
		return 0, errors.New("it has no open socket on this machine")
	}
	return int(reply.User), nil
}
