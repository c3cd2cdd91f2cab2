package storm

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"harborline.example/tidemark/internal/bench/client"
	"harborline.example/tidemark/internal/bench/run"
	"harborline.example/tidemark/internal/bench/traffic"
	"harborline.example/tidemark/internal/bench/world"
)

// The kinds of flood.
const (
	Pods = "pods" // one dashboard's panels, each about one pod
	Wide = "wide" // ad hoc queries over every series of the largest counter, of which no two share a summary
	Site = "site" // the usual mix of dashboards, rules and ad hoc queries, all of them new
)

// events returns a function that gives the flood's i-th event. It must be called for each i in turn.
func (s *storm) events(w *world.World) func(i int) traffic.Event {
	if s.cfg.Kind == Site {
		schedule := traffic.New(traffic.Config{World: w, Seed: w.Seed + 1000 + uint64(s.salt), Start: s.began, PerMinute: 60 * float64(s.cfg.PerSecond)})
		return func(int) traffic.Event {
			e := schedule.Next()
			for k := range e.Requests {
				if r := &e.Requests[k]; r.Query.Dashboard != "" {
					r.Query.Dashboard = "storm-" + r.Query.Dashboard
				}
			}
			return e
		}
	}
	texts := newFleet(w, s.cfg, s.salt, s.began)
	return func(i int) traffic.Event {
		at := s.began.Add(time.Duration(i) * time.Second / time.Duration(s.cfg.PerSecond))
		r := traffic.Request{Form: "templated", Scope: "pod", Query: hourPanel(texts.text(i), at)}
		r.Query.Dashboard = "storm"
		if s.cfg.Kind == Wide {
			r = traffic.Request{Form: "sum of rate", Scope: "fleet", Query: hourPanel(fmt.Sprintf("sum by (job) (rate(http_requests_total[%dms]))", 60_000+i), at)}
		}
		return traffic.Event{At: at, Requests: []traffic.Request{r}}
	}
}

// flood sends the storm open loop until ctx ends, and waits for the answers.
func (s *storm) flood(ctx context.Context, session *run.Session) {
	if s.cfg.PerSecond == 0 {
		return
	}
	next := s.events(session.World)
	checkEvery := s.cfg.PerSecond*int(s.cfg.Length.Seconds())/100 | 1 // odd, so that every panel gets its turn
	capacity := make(chan struct{}, maxInFlight)
	var sending sync.WaitGroup
	defer sending.Wait()
	for i, sent := 0, 0; ; i++ {
		e := next(i)
		sent += len(e.Requests)
		if !s.part.Owns(i) {
			continue
		}
		if e.At.Sub(s.began) >= s.cfg.Length || !client.SleepUntil(ctx, e.At) {
			return
		}
		for k, r := range e.Requests {
			checked := (sent-len(e.Requests)+k)%checkEvery == 0 && r.Class != traffic.Lookup && (s.cfg.Kind != Wide || i == 0) // The checker is slow.
			r.Class = "storm"
			r.Query.Apart = true
			select {
			case capacity <- struct{}{}:
				sending.Go(func() {
					s.count(session.Send(context.WithoutCancel(ctx), e.At, r, checked))
					<-capacity
				})
			default:
				s.count(session.Fail(e.At, r, errors.New("not sent: too many storm queries are waiting")))
			}
		}
	}
}
