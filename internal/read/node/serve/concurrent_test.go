package serve

import (
	"context"
	"sync"
	"testing"
	"time"

	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
	"harborline.example/tidemark/internal/sched"
)

func TestReadsThatMeetEqualPrometheus(t *testing.T) {
	n := newNode(t, 600, Config{Cores: sched.New(1)})
	var reads []shardapi.Read
	for i, op := range []leaf.Op{leaf.Sum, leaf.Max, leaf.Count, leaf.Sum} {
		l := *rateBy(op)
		l.Series = "irate(_[5m])"
		if i == 2 {
			l.Matchers = append(matching("service", "1|2"), l.Matchers...)
		}
		reads = append(reads, readOf(leaf.New(l)))
	}
	answers := make([]shardapi.Answer, len(reads))
	var all sync.WaitGroup
	for i := range reads[:3] {
		all.Go(func() { answers[i] = n.ask(t, sched.Fresh, reads[i])[0] })
	}
	all.Go(func() { // One gives up on the way.
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Millisecond)
		defer cancel()
		_, _ = n.Read(ctx, &shardapi.Request{Class: sched.Fresh, Reads: reads[3:]})
	})
	all.Wait()
	for i, rd := range reads[:3] {
		n.requireAnswer(t, rd, answers[i], allShards()...)
	}
}
