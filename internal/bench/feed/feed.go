// Package feed writes a world's or an estate's samples to a remote-write receiver, and knows at every moment which of them
// have been acknowledged and which are in flight.
//
// Sources are dealt out to senders. A sender acts as one queue of a Prometheus: it has one request in flight, sends
// scrapes in time order and retries until the receiver accepts them. So its progress is two times, which is what Marks
// holds. Call Load, and then Live.
package feed

import (
	"context"
	"fmt"
	"iter"
	"sync"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/estate"
	"harborline.example/tidemark/internal/bench/world"
)

// Part is one of several processes that share a workload. Index counts from 0. The zero value is the whole.
type Part struct{ Index, Of int }

// Owns reports whether the i-th of anything falls to this part.
func (p Part) Owns(i int) bool { return p.Of <= 1 || i%p.Of == p.Index }

// Receiver takes remote-write requests, as *client.Client does.
type Receiver interface {
	Write(ctx context.Context, body []byte, v2 bool) error
}

// Config describes a feed.
type Config struct {
	// Estate, if set, is written in place of World. V2, Pairs, SenderSources and Past do not apply to it.
	Estate   *estate.Estate
	World    *world.World
	Receiver Receiver
	// V2 chooses remote write 2.0.
	V2    bool
	Pairs Pairs
	Part  Part
	// SenderSources is how many sources share a sender, 16 by default.
	SenderSources int
	// Origin is the time of the oldest sample to write.
	Origin int64
	Past   world.Past
	// Loaded, if not 0, is an earlier feed's Loaded: what that one wrote is not sent again.
	Loaded int64
	// OnAck, if set, is told of every live request once it is acknowledged. It is called concurrently.
	OnAck func(Ack)
}

// Ack describes an acknowledged request.
type Ack struct {
	// Due is when the request should have been sent.
	Due time.Time
	// Wait is from Due, and Took from when it was first sent.
	Wait, Took time.Duration
	Samples    int
	// Failure is the error of the first attempt, if it took several.
	Failure error
	// CatchingUp is set from a stall until the sender has to wait for samples again.
	CatchingUp bool
}

// Feed writes one part of a world.
type Feed struct {
	cfg      Config
	senders  []*sender // of all parts
	senderOf []int     // by source
	queues   []*sender // the senders of this part, and their standbys
	// window is how much of every series' history is written before any series goes further, in milliseconds.
	window   int64
	outage   atomic.Pointer[time.Time]
	stall    atomic.Pointer[[2]time.Time]
	encoders sync.Pool
	written  atomic.Int64
	holding  sync.Mutex // one Hold gathers turns at a time
}

// queue holds a sender's samples, in the order of some time that each has.
type queue interface {
	// Next returns how far the request that follows a time goes, and when it is complete.
	Next(after int64) (through, full int64)
	// Request encodes the request that Next has described.
	Request(after, through int64) (body []byte, samples int)
	// History yields the builders of requests that cover (after, through], and that can be sent in any order.
	History(after, through int64) iter.Seq[func() (body []byte, samples int)]
}

type sender struct {
	queue
	sources []*world.Source // of a world
	lag     int64
	part    int
	own     bool
	stalls  bool
	// Every sample up to acked has been acknowledged, and none after sent has left. acked <= sent.
	acked, sent atomic.Int64
	// turn holds a token while a live request is in flight or the sender is held back.
	turn chan struct{}
	// released is when the last hold ended. It is guarded by turn.
	released time.Time

	replica  string  // its name, if it is one of a pair
	standby  *sender // of replica a
	skew     int64   // added to the world's timestamps, but not to acked and sent
	goesDown bool
	down     atomic.Bool // all that it will ever send has been acknowledged
}

// New deals out the sources. It sends nothing.
func New(cfg Config) *Feed {
	f := &Feed{cfg: cfg}
	if cfg.Estate != nil {
		f.dealOutEstate(cfg.Estate)
	} else {
		f.dealOutWorld(cfg.World)
	}
	return f
}

// dealOutEstate gives each part whole agents in a row, so that it has all the samples of most of its services.
func (f *Feed) dealOutEstate(e *estate.Estate) {
	f.window = 20 * 60_000
	if e.SLO {
		f.window = 4 * 3_600_000
	}
	for i := range e.Queues() {
		agentsFirst := i - i%estate.QueuesPerAgent
		s := f.newSender(0, agentsFirst*max(1, f.cfg.Part.Of)/e.Queues())
		s.queue = e.Queue(i)
		s.stalls = i/estate.QueuesPerAgent%3 == 0
		f.senders = append(f.senders, s)
	}
}

func (f *Feed) newSender(lag int64, part int) *sender {
	s := &sender{lag: lag, part: part, own: part == f.cfg.Part.Index, turn: make(chan struct{}, 1)}
	s.acked.Store(f.cfg.Origin - 1)
	if s.own {
		s.acked.Store(max(f.cfg.Origin-1, f.cfg.Loaded-lag))
		f.queues = append(f.queues, s)
	}
	s.sent.Store(s.acked.Load())
	return s
}

// Written returns the number of samples acknowledged so far.
func (f *Feed) Written() int64 { return f.written.Load() }

// encode builds one request from what fill adds.
func (f *Feed) encode(fill func(*encoder)) (body []byte, samples int) {
	e := f.encoders.Get().(*encoder)
	defer f.encoders.Put(e)
	e.reset()
	fill(e)
	return e.finish(), e.samples
}

// timeout is how long a request is retried before the feed gives up.
const timeout = 3 * time.Minute

// deliver sends a request until it is accepted, with Prometheus' backoff. It returns the first failure on the way.
func (f *Feed) deliver(ctx context.Context, body []byte, samples int) (failure, err error) {
	began := time.Now()
	for backoff := 30 * time.Millisecond; ; backoff = min(2*backoff, 5*time.Second) {
		err := f.cfg.Receiver.Write(ctx, body, f.cfg.V2)
		if err == nil {
			f.written.Add(int64(samples))
			return failure, nil
		}
		if failure == nil {
			failure = err
		}
		if !client.Retryable(err) || time.Since(began) > timeout {
			return failure, fmt.Errorf("remote write: %w", err)
		}
		if !client.SleepUntil(ctx, time.Now().Add(backoff)) {
			return failure, ctx.Err()
		}
	}
}
