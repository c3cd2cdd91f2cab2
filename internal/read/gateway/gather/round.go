package gather

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/read/gateway/timing"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

const (
	// A round first looks at its calls once they are late, which most never are. It probes their nodes from firstProbe on.
	firstProbe = 10 * time.Millisecond
	maxTick    = 50 * time.Millisecond
	// hungAfter is how much longer than usual a summary read may take, before the exact path is the better hope.
	hungAfter = 2 * time.Second
	// When several nodes have not answered, load is likelier than a fault, so it is waited once for each, up to so many.
	mostHungWaits = 5
	// fewCalls, or a quarter of a round's, can be stragglers. If more are late, the read is large or the cluster busy.
	fewCalls = 3
	// retryPause is the time between attempts while a shard has no replica that will answer.
	retryPause = 50 * time.Millisecond
	// Each frame earns one credit, and each hedge of a node that is merely slow spends hedgeCost. So when all nodes
	// are slow, hedging adds at most a twentieth to their load. A hedge of an overdue node spends half as much, and may
	// overdraw by maxHedgeCredit, since busy nodes are late with probes too.
	hedgeCost      = 20
	maxHedgeCredit = 32 * hedgeCost
)

// A protocol is what differs between kinds of read.
type protocol interface {
	encode(items []item) []byte
	// decode returns one answer for each item.
	decode(reply []byte, items []item) ([]answer, error)
	// giveUp is told that no warm replica answers a summary job for a shard. It returns the job to do instead, or nil.
	giveUp(j *job, shard cluster.ShardID, why outcome) *job
}

// An answer is the reply to one item.
type answer struct {
	attests []shardapi.Attest
	grids   []*cluster.Grid
	err     error
	accept  func() error // adds the data to the result
	// took and waited are the node's times for the whole frame, if it tells them.
	took, waited, confirming time.Duration
}

type call struct {
	peer    *peer
	items   []item
	sent    time.Duration
	late    time.Duration // after its round's first calls
	weight  int32         // in its peer's asked
	small   bool          // it reads leaves, none of them wide
	overdue bool
	cost    int64 // the credit that its hedge has spent
	dropped bool  // it was no longer needed, although its reply may have come
	hung    bool  // its summary reads are no longer waited for

	offer   atomic.Pointer[rpc.Offer] // set if its reply is large
	fetched bool
	pardons atomic.Bool // its round is over, and its reply ends the avoidance of its node

	cancel   func()
	returned time.Duration
	reply    []byte
	permits  *cluster.Permits // in the reply, if a job is witnessed
	err      error
}

// A readRound runs jobs until all their shards have answered. Only its own goroutine touches it.
type readRound struct {
	g         *Gatherer
	method    rpc.Method
	proto     protocol
	class     sched.Class
	seed      uint64 // makes the choice among equal replicas repeatable
	jobs      []*job
	directory cluster.Directory // that has routed all the jobs
	offers    offers
	hearing   *hearing // nil unless it reads leaves

	flying         []*call
	sent           int
	hedged         bool
	inbox          inbox
	slowest        time.Duration // of the calls that have answered
	slowestSummary time.Duration // of those that read only summaries
	slowestSmall   time.Duration // of the small ones
	mostWork       time.Duration // that a node reported for one of those
	waiting        bool          // for a stuck shard
	retryAt        time.Duration // when the stuck shards are tried again, or 0

	arrived time.Duration // its query, or 0 if that is not known
	began   time.Duration
	timed   timing.RoundTiming
}

func (r *readRound) run(ctx context.Context) error {
	defer r.cancelFlying()
	r.inbox.ready = make(chan struct{}, 1)
	r.began = r.g.now()
	watch := timing.Of(ctx)
	defer func() { watch.Explain(r.timed) }()
	tick := time.NewTimer(min(r.g.late.get(), maxTick))
	defer tick.Stop()
	for {
		if err := r.dispatch(ctx); err != nil {
			return err
		}
		watch.Lap(timing.Send)
		if !slices.ContainsFunc(r.jobs, func(j *job) bool { return j.left > 0 }) {
			for _, c := range r.flying {
				r.noteLoser(c)
			}
			r.g.usual.note(r.seed, r.slowestSmall)
			return nil
		}
		if r.dropWasteful() {
			continue
		}
		if r.hedged {
			r.dropNeedless()
		}
		if err := r.fetchOffers(); err != nil {
			return err
		}
		ticked := false
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-r.inbox.ready:
		case <-tick.C:
			ticked = true
		}
		r.timed.Blocked += watch.Lap(timing.Network)
		for _, c := range r.inbox.take(ticked) {
			if err := r.receive(ctx, c); err != nil {
				return err
			}
		}
		watch.Lap(timing.Merge)
		if ticked {
			now := r.g.now()
			r.watch(now)
			tick.Reset(r.nextTick(now))
		}
	}
}

// nextTick grows with the round's age. Under overload there are thousands of old ones, whose ticks would fill the cores.
func (r *readRound) nextTick(now time.Duration) time.Duration {
	wait := max((now-r.began)/4, leastLate/2)
	if r.waiting {
		return min(wait, max(maxTick, wait/4))
	}
	return min(wait, goneSilence/2)
}

// dispatch asks for every shard that is wanted.
func (r *readRound) dispatch(ctx context.Context) error {
	p := picker{g: r.g, now: r.g.now(), class: r.class, work: max(r.g.usual.of(r.seed), r.class.Turn())}
	var choices []choice
	var stuck []stuckShard
	for n := 0; n < len(r.jobs); n++ { // Giving up adds jobs.
		j, first := r.jobs[n], len(choices)
		if r.sent == 0 {
			choices = slices.Grow(choices, j.left)
		}
		for i := 0; i < len(j.state) && j.left > 0; i++ {
			if j.state[i] != wanted {
				continue
			}
			options, hope, why := p.options(j, i)
			switch {
			case len(options) > 0:
				c := r.choiceOf(n, i)
				c.options = options
				choices = append(choices, c)
			case hope:
			case j.summary:
				j.left = 0
				j.givenUp = true
				choices = choices[:first]
				if next := r.proto.giveUp(j, j.shards[i], why); next != nil {
					r.jobs = append(r.jobs, next)
				}
			default:
				stuck = append(stuck, stuckShard{id: j.shards[i], since: r.waitingSince(j, i, p.now), why: why})
			}
		}
	}
	isFirst := r.sent == 0
	r.send(p.routes, choices)
	if isFirst && slices.ContainsFunc(r.flying, (*call).witnessed) {
		r.hearing.callFor(ctx, r.flying, &p)
	}
	return r.waitOut(stuck, p.now)
}

func (r *readRound) send(routes *routes, choices []choice) {
	if len(choices) == 0 {
		return
	}
	nodes := candidatesOf(choices, routes)
	assign(choices, nodes)
	first, now := len(r.flying), r.g.now()
	for _, ch := range choices {
		c, j := nodes[ch.node].call, r.jobs[ch.job]
		if c == nil {
			c = &call{peer: nodes[ch.node].peer, sent: now}
			if r.sent > 0 {
				c.late = now - r.began
			}
			nodes[ch.node].call = c
			r.flying = append(r.flying, c)
		}
		if len(c.items) == 0 || c.items[len(c.items)-1].job != j {
			c.items = append(c.items, item{call: c, job: j, spread: j.spread, shards: make([]int, 0, min(j.left, 4))})
		}
		it := &c.items[len(c.items)-1]
		it.shards = append(it.shards, ch.shard)
		j.state[ch.shard] = asked
		j.noteTry(ch.shard, now)
	}
	sent := len(r.flying) - first
	r.sent, r.timed.Frames = r.sent+sent, r.timed.Frames+int64(sent)
	r.inbox.expect(sent)
	for _, c := range r.flying[first:] {
		r.start(c)
	}
	r.g.frames.Add(float64(sent))
	if r.g.hedgeCredit.Load() < maxHedgeCredit {
		r.g.hedgeCredit.Add(int64(sent))
	}
}

func (r *readRound) start(c *call) {
	c.weight, c.small = 1, r.method == shardapi.ReadMethod && !c.wide()
	if !c.small {
		c.weight = wideWeight
	}
	c.peer.asked.Add(c.weight)
	offered := func(o rpc.Offer) { r.offered(c, o) }
	request := r.proto.encode(c.items)
	var asked question
	if r.hearing != nil && r.hearing.query != 0 {
		asked = r.g.witnesses.question(c.peer)
		request = shardapi.AskForPermits(request, asked.known)
	}
	c.cancel = r.g.cfg.Pool.Start(c.peer.addr, r.method, request, offered, func(reply []byte, err error) {
		if err == nil && asked.to != nil {
			c.permits, err = r.g.witnesses.hear(asked, reply)
		}
		c.reply, c.err, c.returned = reply, err, r.g.now()
		c.peer.record(err == nil || fault.KindOf(err) != fault.KindRefused, c.returned)
		if err == nil && r.method == shardapi.ReadMethod {
			r.g.hear(c.peer, reply)
		}
		if err == nil && c.pardons.Load() {
			c.peer.avoid(c.returned - avoidFor)
		}
		r.inbox.put(c)
	})
}

func (r *readRound) cancelFlying() {
	for _, c := range r.flying {
		c.end()
	}
	r.offers.end()
}

func (c *call) end() {
	c.cancel()
	c.peer.asked.Add(-c.weight)
}

func (r *readRound) receive(ctx context.Context, c *call) error {
	if c.dropped {
		return nil
	}
	r.flying = slices.DeleteFunc(r.flying, func(o *call) bool { return o == c })
	r.offers.arrived(c)
	c.peer.asked.Add(-c.weight)
	r.timed.Bytes += int64(len(c.reply))
	if ctx.Err() != nil {
		return ctx.Err()
	}
	if kind := fault.KindOf(c.err); kind == fault.KindInvalid || kind == fault.KindLimit {
		return c.err
	}
	var answers []answer
	if c.err == nil {
		answers, c.err = r.proto.decode(c.reply, c.items)
	}
	for k, it := range c.items {
		switch {
		case it.job.left == 0:
		case c.err != nil:
			it.missAll(c, outcome{err: fmt.Errorf("%s: %w", c.peer.addr, c.err)})
		default:
			if err := r.take(c, it, answers[k]); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *readRound) take(c *call, it item, a answer) error {
	if err := r.checkRedirect(a.grids); err != nil {
		return err
	}
	now := r.g.now()
	if fault.KindOf(a.err) == fault.KindLimit && it.spreadOut() {
		return nil
	}
	if a.err != nil {
		// A summary's trouble is no reason to fail: the exact path will meet the same error if it is the query's own.
		if !it.job.summary {
			return a.err
		}
		it.missAll(c, outcome{err: a.err})
		return nil
	}
	if slices.ContainsFunc(a.attests, func(a shardapi.Attest) bool { return a.Status == shardapi.Unavailable }) {
		c.peer.avoid(now)
	}
	if !it.settle(c, a.attests) {
		return nil
	}
	it.noteCold(now)
	if !c.overdue {
		c.peer.win(c.sent)
	}
	took := c.returned - c.sent
	if c.small {
		r.slowestSmall = max(r.slowestSmall, took)
		r.mostWork = max(r.mostWork, a.took-a.waited)
		if r.g.cfg.OnSmallRead != nil && it.job == c.items[0].job {
			r.g.cfg.OnSmallRead(r.class, max(took-(a.took-a.waited), 0))
		}
		if !c.overdue && it.job == c.items[0].job {
			r.g.late.typical.add(took)
			r.g.late.note(took > r.lateLimit())
		}
	}
	r.slowest = max(r.slowest, now-c.sent)
	r.waiting = r.retryAt != 0
	r.timed.Node = c.peer.name
	r.timed.Late = c.late
	r.timed.Wait = a.waited
	r.timed.Confirm = a.confirming
	r.timed.Work = a.took - a.waited - a.confirming
	if c.summaryOnly() {
		r.g.summaryTime.add(min(now-c.sent, goneSilence))
		r.slowestSummary = max(r.slowestSummary, now-c.sent)
	}
	return a.accept()
}

func (c *call) summaryOnly() bool {
	return !slices.ContainsFunc(c.items, func(it item) bool { return !it.job.summary })
}

func (c *call) witnessed() bool {
	return slices.ContainsFunc(c.items, func(it item) bool { return it.job.witnessed })
}

func (c *call) wide() bool {
	return slices.ContainsFunc(c.items, func(it item) bool { return it.job.wide })
}
