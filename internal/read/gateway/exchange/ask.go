package exchange

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/sched"
)

// A peer counts as dead once it has answered nothing, not even a probe, for silentTimeouts times Config.Timeout.
const silentTimeouts = 5

// ask returns a home's reply. If that is empty, the second result says why.
//
// After each Config.Timeout, ask waits on only if home shows signs of life and mayWait agrees. A failed or dead home is fenced, so
// that later calls skip it. A slow home is not: the usual cause is a full network, which reading from the nodes again would fill further.
func (x *Exchange) ask(ctx context.Context, home *peer, method rpc.Method, req []byte, mayWait func(time.Duration) bool) (_ []byte, why string) {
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

// seemsAlive reports whether a home that was asked at a time has not been silent for too long. It sees to a probe if the home is quiet.
func (x *Exchange) seemsAlive(p *peer, asked time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	silent := min(time.Since(p.heardAt), time.Since(asked))
	if silent >= x.cfg.Timeout {
		x.startProbeLocked(p)
	}
	return p.probeBegan.IsZero() || min(silent, time.Since(p.probeBegan)) < silentTimeouts*x.cfg.Timeout
}
