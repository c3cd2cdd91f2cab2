// Package timing divides the time of one query among its stages, so that they add up to the whole.
//
// A Watch travels in the query's context. Whoever ends a stage calls Lap, which gives that stage the time since the last
// call. The result is sent as a Server-Timing header, which ParseHeader reads back.
package timing

import (
	"context"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Stage is one thing that a query waits for.
type Stage uint8

// The stages, in about the order in which a query meets them. Network, NodeWait and NodeWork are those of the slowest
// reply in each round of reads, as far as the gateway had nothing else to do.
const (
	Parse    Stage = iota // reading the request, and splitting its query
	Queue                 // waiting for admission, or for an evaluation or a round that other queries share
	Cache                 // finding an earlier result, perhaps at another gateway
	Send                  // choosing replicas and sending them the reads
	Retry                 // waiting before the slowest read was sent, for a replica that then did not answer
	Network               // the wires, and both ends' sockets and schedulers
	NodeWait              // in the node's queues for a core
	NodeWork
	Confirm  // waiting for other replicas or the news to show that a reply is current
	Merge    // decoding and merging the replies
	Evaluate // what stands above the leaves, and updating the cache
	Encode   // JSON and gzip, up to the first part of the body
	Stages
)

var names = [Stages]string{"parse", "queue", "cache", "send", "retry", "network", "node_wait", "node_work", "confirm", "merge", "evaluate", "encode"}

func (s Stage) String() string { return names[s] }

// Breakdown is where a query's time went.
type Breakdown struct {
	Spent [Stages]time.Duration
	Node  string // whose reply was waited for longest
	// Frames were sent to nodes, and their replies had Bytes.
	Frames, Bytes int64
	// AllNodes sums the work of every core of every node that replied. It is no stage, and may exceed the total.
	AllNodes time.Duration
}

// Total sums the stages.
func (b *Breakdown) Total() (total time.Duration) {
	for _, d := range b.Spent {
		total += d
	}
	return total
}

// Header returns the value of a Server-Timing header. It leaves out stages that took under a microsecond.
func (b *Breakdown) Header() string {
	out := make([]byte, 0, 320)
	for s, d := range b.Spent {
		if d < time.Microsecond {
			continue
		}
		out = append(append(out, names[s]...), ";dur="...)
		out = append(strconv.AppendFloat(out, float64(d.Microseconds())/1000, 'f', -1, 64), ", "...)
	}
	if b.Node != "" {
		out = append(strconv.AppendQuoteToASCII(append(out, "node;desc="...), b.Node), ", "...)
	}
	if b.AllNodes > 0 {
		out = strconv.AppendInt(append(out, "all_nodes_us;desc="...), b.AllNodes.Microseconds(), 10)
		out = append(out, ", "...)
	}
	out = strconv.AppendInt(append(out, "frames;desc="...), b.Frames, 10)
	return string(strconv.AppendInt(append(out, ", bytes;desc="...), b.Bytes, 10))
}

// ParseHeader undoes Header. It passes over what it does not know, such as a proxy's entries.
func ParseHeader(header string) (b Breakdown) {
	for entry := range strings.SplitSeq(header, ", ") {
		name, rest, _ := strings.Cut(entry, ";")
		_, value, _ := strings.Cut(rest, "=")
		switch s := slices.Index(names[:], name); {
		case s >= 0:
			b.Spent[s], _ = time.ParseDuration(value + "ms")
		case name == "node":
			b.Node, _ = strconv.Unquote(value)
		case name == "all_nodes_us":
			b.AllNodes, _ = time.ParseDuration(value + "us")
		case name == "frames":
			b.Frames, _ = strconv.ParseInt(value, 10, 64)
		case name == "bytes":
			b.Bytes, _ = strconv.ParseInt(value, 10, 64)
		}
	}
	return b
}

// Watch times one query. It is safe for concurrent use, and a nil one does nothing.
type Watch struct {
	mu      sync.Mutex
	last    time.Time
	longest time.Duration // of the waits for a node
	b       Breakdown
}

type key struct{}

// Start returns a context with a running Watch.
func Start(ctx context.Context) context.Context {
	return context.WithValue(ctx, key{}, &Watch{last: time.Now()})
}

// Without returns a context for work that runs beside a query, and must not end its stages.
func Without(ctx context.Context) context.Context { return context.WithValue(ctx, key{}, nil) }

// Of returns the Watch of ctx, or nil.
func Of(ctx context.Context) *Watch {
	w, _ := ctx.Value(key{}).(*Watch)
	return w
}

// Lap gives s the time since the last lap, and returns that.
func (w *Watch) Lap(s Stage) time.Duration {
	if w == nil {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	d := time.Since(w.last)
	w.last, w.b.Spent[s] = w.last.Add(d), w.b.Spent[s]+d
	return d
}

// RoundTiming is one round of reads. Node, Late, Wait and Work describe the last reply that it needed.
type RoundTiming struct {
	Blocked       time.Duration // the sum of its laps of Network
	Frames, Bytes int64

	Node       string
	Late       time.Duration // from the round's first read to this one
	Wait, Work time.Duration // as the node reported them
	Confirm    time.Duration // likewise
}

// Explain moves what it can of a round's Network time to the stages that caused it.
func (w *Watch) Explain(r RoundTiming) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.b.Frames = w.b.Frames + r.Frames
	w.b.Bytes = w.b.Bytes + r.Bytes
	if r.Blocked >= w.longest && r.Node != "" {
		w.longest = r.Blocked
		w.b.Node = r.Node
	}
	move := func(to Stage, d time.Duration) {
		d = min(max(d, 0), r.Blocked)
		r.Blocked, w.b.Spent[Network], w.b.Spent[to] = r.Blocked-d, w.b.Spent[Network]-d, w.b.Spent[to]+d
	}
	move(NodeWork, r.Work)
	move(NodeWait, r.Wait)
	move(Confirm, r.Confirm)
	move(Retry, r.Late)
}

// AddWork adds to AllNodes.
func (w *Watch) AddWork(d time.Duration) {
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.b.AllNodes += d
}

// Adopt is Lap for a wait in which another gateway did the work, and spent what b says. The rest goes to s.
func (w *Watch) Adopt(b Breakdown, s Stage) {
	left := w.Lap(s)
	if w == nil {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.b.Node = b.Node
	w.b.Frames = w.b.Frames + b.Frames
	w.b.Bytes = w.b.Bytes + b.Bytes
	w.b.AllNodes += b.AllNodes
	for to, d := range b.Spent {
		d = min(d, left)
		w.b.Spent[s] -= d
		w.b.Spent[to] += d
		left -= d
	}
}

// Breakdown returns the laps so far.
func (w *Watch) Breakdown() Breakdown {
	if w == nil {
		return Breakdown{}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.b
}
