package epochs

import (
	"context"
	"errors"
	"slices"
	"time"

	"harborline.example/tidemark/internal/bench/client"
)

const (
	watchEvery = 40 * time.Millisecond
	// lossTimeout is how long the leader may take over a reading before the others are watched too.
	lossTimeout = 500 * time.Millisecond
	// aftermath outlasts the silence after which a new leader marks a member as down.
	aftermath = 6 * time.Second
)

// Failover counts its times from the last reading in which the old leader still led.
type Failover struct {
	From    string  `json:"from"`
	To      string  `json:"to"`
	Elected float64 `json:"elected_seconds"`
	// Published is when a version that the new leader made was in use on the gateway.
	Published  float64 `json:"published_seconds"`
	Push       Push    `json:"push"` // of that version
	Elections  float64 `json:"elections"`
	MarkedDown float64 `json:"marked_down"` // nodes and gateways, by the new leader
}

func (b *bench) failover(ctx context.Context) (*Failover, error) {
	const term, markedDown = "tidemark_controller_raft_term", "tidemark_controller_marked_down_total"
	old, last, err := leader(ctx, b.controllers)
	if err != nil {
		return nil, err
	}
	b.say("Waiting up to %s for the leader, %s, to be stopped.", b.Failover, old.id)
	next, last, first, err := b.awaitSuccessor(ctx, old, last)
	if err != nil {
		return nil, err
	}
	f := &Failover{From: old.id, To: next.id, Elected: first.received.Sub(last.sent).Seconds()}
	leaves := freshLeaves(b.Summaries)
	version, err := b.steer(ctx, "pin", leaves)
	if err != nil {
		return f, err
	}
	f.Published = time.Since(last.sent).Seconds()
	b.say("%s led after %.2f s, and had published a plan version after %.2f s.", f.To, f.Elected, f.Published)

	// Members that went down with the old leader's machine cannot take the version.
	gone := func(mb member) bool { _, err := within(ctx, 2*time.Second, mb); return err != nil }
	client.SleepUntil(ctx, time.Now().Add(b.Quiet))
	all := len(b.nodes) + len(b.gateways)
	b.nodes, b.gateways = slices.DeleteFunc(b.nodes, gone), slices.DeleteFunc(b.gateways, gone)
	if f.Push, err = b.follow(ctx, next, first, version, leaves); err != nil {
		return f, err
	}
	client.SleepUntil(ctx, first.received.Add(aftermath))
	end, err := next.read(ctx)
	f.Elections = end.values[term] - last.values[term]
	f.MarkedDown = end.values[markedDown] - first.values[markedDown]
	b.say("It took %.0f elections. %.0f members were marked down, and %d do not answer.", f.Elections, f.MarkedDown, all-len(b.nodes)-len(b.gateways))
	return f, err
}

func within(ctx context.Context, d time.Duration, mb member) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, d)
	defer cancel()
	return mb.read(ctx)
}

// awaitSuccessor returns the next leader, the last reading of the old one's term, and the first of the new one's.
func (b *bench) awaitSuccessor(ctx context.Context, old member, last reading) (member, reading, reading, error) {
	const term = "tidemark_controller_raft_term"
	others := slices.DeleteFunc(slices.Clone(b.controllers), func(mb member) bool { return mb == old })
	for began := time.Now(); time.Since(began) < b.Failover && client.SleepUntil(ctx, time.Now().Add(watchEvery)); {
		if r, err := within(ctx, lossTimeout, old); err == nil && r.values["tidemark_controller_leader"] == 1 {
			if r.values[term] != last.values[term] { // it was restarted, or elected again
				return old, last, r, nil
			}
			last = r
		} else if next, r, err := leader(ctx, others); err == nil {
			return next, last, r, nil
		}
	}
	return member{}, last, reading{}, errors.Join(errors.New("no other term of leadership began"), ctx.Err())
}
