package local

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"strconv"
	"sync"
)

// Ports hands out free loopback addresses. It holds the UDP port of each number until Release, which keeps every
// other Ports, in any process, from handing out the address of a member that is down or has yet to start.
type Ports struct {
	mu   sync.Mutex
	held []io.Closer
}

// Pick returns an address whose port, and the n-1 after it, are free now and among the count from first.
func (p *Ports) Pick(first, count, n int) (string, error) {
	for range count {
		port := first + rand.IntN(count-n+1)
		var run Ports
		free := 0
		for free < n && run.Claim(loopback(port+free)) {
			free++
		}
		if free == n {
			p.hold(run.held...)
			return loopback(port), nil
		}
		run.Release()
	}
	return "", fmt.Errorf("no free port from %d to %d", first, first+count-1)
}

func loopback(port int) string { return "127.0.0.1:" + strconv.Itoa(port) }

// Claim takes an address, and reports whether it was free.
func (p *Ports) Claim(address string) bool {
	marker, err := net.ListenPacket("udp", address)
	if err != nil {
		return false
	}
	l, err := net.Listen("tcp", address)
	if err != nil || l.Close() != nil || p.reserve(l.Addr().(*net.TCPAddr)) != nil {
		marker.Close()
		return false
	}
	p.hold(marker)
	return true
}

func (p *Ports) hold(c ...io.Closer) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.held = append(p.held, c...)
}

// Release gives up every address.
func (p *Ports) Release() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, marker := range p.held {
		marker.Close()
	}
	p.held = nil
}
