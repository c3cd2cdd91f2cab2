package gather

import (
	"context"
	"slices"
	"time"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/read/gateway/hint"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// newsCall is a request for news that is under way. It goes to one replica, and to another each time that the last is late or fails.
type newsCall struct {
	g       *Gatherer
	ask     hint.Ask
	job     *job  // which remembers the replicas that have been asked
	peer    *peer // the last
	sent    time.Duration
	waiting int
	done    chan bool
	cancels []func()
}

// newsTries is how many replicas are asked, and so the most replies that can come.
const newsTries = 3

// newsCalls are those to the two news shards.
type newsCalls [2]newsCall

func (g *Gatherer) askNews(m *cluster.Map) *newsCalls {
	var calls newsCalls
	for i, ask := range g.hints.Ask(m.Layout) {
		calls[i] = newsCall{g: g, ask: ask, job: newJob(0, []cluster.ShardID{ask.Shard}), done: make(chan bool, newsTries)}
		calls[i].askAnother()
	}
	return &calls
}

// heard waits for the news, and must be called only once. If some does not come, no hint is used for a while.
func (calls *newsCalls) heard(ctx context.Context) bool {
	defer func() {
		for _, cancel := range slices.Concat(calls[0].cancels, calls[1].cancels) {
			cancel()
		}
	}()
	return calls[0].heard(ctx) && calls[1].heard(ctx)
}

// askAnother returns false if there is none.
func (c *newsCall) askAnother() bool {
	g := c.g
	if c.peer != nil {
		c.peer.lose(c.sent, g.now())
		c.job.miss(&call{peer: c.peer}, 0, outcome{})
	}
	c.sent = g.now()
	p := picker{g: g, now: c.sent}
	nodes, _, _ := p.options(c.job, 0)
	if len(nodes) == 0 || len(c.cancels) == newsTries {
		return false
	}
	// A dashboard's queries keep to one replica, so that their frames share packets.
	c.peer = p.routes.peers[nodes[int(c.sent/time.Second)%len(nodes)]]
	c.waiting = c.waiting + 1
	ask, sent := c.ask, c.sent
	ask.Age = sent - ask.Confirmed
	g.frames.Inc()
	c.cancels = append(c.cancels, g.cfg.Pool.Start(c.peer.addr, shardapi.NewsMethod, ask.Append(nil), nil, func(reply []byte, err error) {
		var news shardapi.News
		if err == nil {
			if err = news.Decode(reply); err == nil {
				g.hints.Hear(ask, news, sent)
			}
		}
		c.done <- err == nil
	}))
	return true
}

func (c *newsCall) heard(ctx context.Context) bool {
	for timeout, last := c.g.late.get(), false; c.waiting > 0; {
		var late <-chan time.Time
		if len(c.done) == 0 {
			late = time.After(c.sent + timeout - c.g.now())
		}
		select {
		case ok := <-c.done:
			c.waiting--
			if ok {
				if len(c.cancels) == 1 {
					c.peer.win(c.sent)
				}
				return true
			}
		case <-late:
			if last {
				c.waiting = 0
			}
		case <-ctx.Done():
			return false
		}
		if !last && !c.askAnother() {
			timeout, last = briefStall, true
		}
	}
	c.g.hints.awayUntil.Store(int64(c.g.now() + avoidFor))
	return false
}
