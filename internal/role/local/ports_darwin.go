package local

import "net"

// reserve does nothing, since macOS takes the ports of outgoing connections from 49152 up.
func (*Ports) reserve(*net.TCPAddr) error { return nil }
