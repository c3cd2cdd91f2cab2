package controller

import (
	"context"
	"time"

	"github.com/hashicorp/raft"

	"harborline.example/tidemark/internal/role/controller/leader"
)

// searchHold is how long a controller that has no useful answer holds a member's search for the leader. Answering at
// once would have a whole fleet ask several times a second, just when the controllers need their cores for an election.
const searchHold = 500 * time.Millisecond

// watchElections ends the held searches whenever Raft learns of another leader.
func (c *Controller) watchElections(ctx context.Context) {
	seen := make(chan raft.Observation, 1)
	observer := raft.NewObserver(seen, false, func(o *raft.Observation) bool { _, ok := o.Data.(raft.LeaderObservation); return ok })
	c.group.RegisterObserver(observer)
	defer c.group.DeregisterObserver(observer)
	for {
		select {
		case <-seen:
			c.announceLeader()
		case <-ctx.Done():
			return
		}
	}
}

func (c *Controller) isSought() bool {
	last := c.sought.Load()
	return last != nil && time.Since(*last) < leader.DownAfter/2
}

func (c *Controller) announceLeader() { close(*c.elected.Swap(new(make(chan struct{})))) }

// findLeader returns this controller's term, or else where the leader is, if it knows. Before it names none, or the
// one that has just failed the caller, it waits for news.
func (c *Controller) findLeader(ctx context.Context, failed string) (t *term, redirect string) {
	t = c.workingTerm()
	if t != nil {
		return t, ""
	}
	ctx, cancel := context.WithTimeout(ctx, searchHold)
	defer cancel()
	for {
		news := *c.elected.Load()
		t, redirect = c.workingTerm(), c.group.LeaderAddress()
		if redirect == c.self.Address {
			redirect = ""
		}
		if t != nil || (redirect != "" && redirect != failed) || ctx.Err() != nil {
			return t, redirect
		}
		select {
		case <-news:
		case <-ctx.Done():
		}
	}
}
