// Package yield lets whatever else is ready have the caller's core: this process' goroutines, those that a message on the
// network would wake, and on Linux the threads of other processes.
//
// Go has no priorities. Kernel priorities would deschedule a thread wherever it stands, under a lock or with the collector
// waiting for it. So long work gives way by itself, at points that it chooses. journal/scheduler.md compares the two.
package yield

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// Every is how long work that cannot wait its turn, since it holds a lock, should run between calls of Now.
const Every = 250 * time.Microsecond

// inKernel counts the goroutines that are giving way to other processes. Each may still have one of this process' cores.
var inKernel atomic.Int64

// Now returns once all that was ready has had a core. It takes about a microsecond if nothing is.
func Now() { To(true) }

// To is Now, with or without other processes. Work that has had no core yet owes them nothing.
func To(otherProcesses bool) {
	p := pollers.Get().(*poller)
	if p.freeCores() <= 0 { // No core is left to watch the network.
		p.pass()
	}
	pollers.Put(p)
	if otherProcesses {
		inKernel.Add(1)
		toOtherProcesses()
		inKernel.Add(-1)
	}
}

// IdleCores returns how many of the process' cores would have nothing to run if the caller blocked.
func IdleCores() int {
	p := pollers.Get().(*poller)
	defer pollers.Put(p)
	return max(p.freeCores()+1, 0)
}

// A Clock calls Now at the right pace. The zero value is ready.
type Clock struct{ since time.Time }

// Tick is cheap enough to call every few microseconds of work.
func (c *Clock) Tick() {
	if c.since.IsZero() {
		c.since = time.Now()
	} else if time.Since(c.since) >= Every {
		Now()
		c.since = time.Now()
	}
}

// A poller sends a goroutine through Go's network poller. The runtime looks there only when a core has nothing else to
// run, and otherwise every 10 ms, so after runtime.Gosched alone a request would still wait unseen in its socket.
type poller struct {
	samples [2]metrics.Sample
	in      syscall.RawConn // of a pipe, which closes when it is collected
	out     *os.File
	signal  [1]byte
	sent    bool
}

var pollers = sync.Pool{New: func() any {
	return &poller{samples: [...]metrics.Sample{
		{Name: "/sched/goroutines/runnable:goroutines"}, {Name: "/sched/goroutines/running:goroutines"},
	}}
}}

// freeCores is negative if goroutines wait for a core.
func (p *poller) freeCores() int {
	metrics.Read(p.samples[:])
	ready := p.samples[0].Value.Uint64() + p.samples[1].Value.Uint64()
	return runtime.GOMAXPROCS(0) - int(ready) - int(inKernel.Load())
}

// pass only loses its effect if the process is out of file descriptors.
func (p *poller) pass() {
	defer runtime.Gosched() // The poller runs the newest of what it finds first, which is this goroutine.
	if p.in == nil {
		in, out, err := os.Pipe()
		if err != nil {
			return
		}
		p.in, _ = in.SyscallConn() // It fails only for a nil file.
		p.out = out
	}
	p.sent = false
	_ = p.in.Read(p.signalItself)
}

// signalItself makes the pipe ready but says that it is not, and empties it when the poller has found otherwise.
func (p *poller) signalItself(fd uintptr) (done bool) {
	if p.sent {
		_, _ = syscall.Read(int(fd), p.signal[:])
		return true
	}
	_, err := p.out.Write(p.signal[:])
	p.sent = true
	return err != nil
}
