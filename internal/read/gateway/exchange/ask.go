package exchange

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// A peer counts as dead once it has answered nothing, not even a probe, for silentTimeouts times Config.Timeout.
const silentTimeouts = 5

// ask calls home, the gateway that is responsible for a cache key, and returns the reply. whyEmpty is a label for metrics, and
// applies only to an empty reply: "none" if home had nothing, "failed" if the call failed, or "late" if ask stopped waiting.
//
// After each Config.Timeout, ask waits on only if home shows signs of life and mayWait agrees. A failed or dead home is fenced, so
// that later calls skip it. A slow home is not: the usual cause is a full network, which reading from the nodes again would fill further.
func (x *Exchange) ask(ctx context.Context, home *peer, method rpc.Method, req []byte, mayWait func(time.Duration) bool) (_ []byte, whyEmpty string) {
	type result struct {
		reply []byte
		err   error
	}
	began := time.Now()
	done := make(chan result, 1)
	cancel := x.cfg.Pool.Start(home.addr, method, req, func(o rpc.Offer) {
		o.Fetch(sched.Rank{})
		home.hear()
	}, func(reply []byte, err error) { done <- result{reply, err} })
	defer cancel()
	late := time.NewTimer(x.cfg.Timeout)
	defer late.Stop()
	for {
		select {
		case r := <-done:
			if r.err != nil {
				home.fence()
				return nil, "failed"
			}
			home.hear()
			return r.reply, "none"
		case <-late.C:
			if !x.seemsAlive(home, began) {
				home.fence()
				return nil, "late"
			}
			if !mayWait(time.Since(began)) {
				return nil, "late"
			}
			late.Reset(x.cfg.Timeout)
		case <-ctx.Done():
			return nil, "late"
		}
	}
}

// seemsAlive starts a probe of a peer that has been silent for a timeout since it was asked. It returns false once a probe has
// gone unanswered for silentTimeouts timeouts, with no other sign of life.
func (x *Exchange) seemsAlive(p *peer, asked time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	silent := min(time.Since(p.heardAt), time.Since(asked))
	if silent >= x.cfg.Timeout {
		x.startProbeLocked(p)
	}
	if p.probeBegan.IsZero() {
		return true
	}
	silentSinceProbe := min(silent, time.Since(p.probeBegan))
	return silentSinceProbe < silentTimeouts*x.cfg.Timeout
}
