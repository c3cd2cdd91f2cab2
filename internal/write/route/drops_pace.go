package route

import (
	"context"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/sched"
)

const (
	// A write matches its drop rules at once for promptDrops, which is enough for all but costly ones. It then takes its tenant's turns.
	promptDrops = 20 * time.Millisecond
	// dropsClass never rests, and its backlog gets no query refused.
	dropsClass = sched.CatchUp
)

var errSlowDrops = fault.Refused("the tenant's drop rules take too long to match this write; see `tidemark drop list`, or send fewer series at once")

// dropPace is the drop.Pace of a request. It gives up at the request's deadline, and once its sender has gone.
type dropPace struct {
	r      *Request
	ctx    context.Context // nil until it is first needed
	cancel context.CancelFunc
	began  time.Time
	worker *sched.Worker
}

func (p *dropPace) check() error {
	if p.ctx == nil {
		p.ctx, p.cancel = context.WithDeadline(p.r.w.ctx, p.r.deadline)
		p.began = time.Now()
	}
	select {
	case <-p.r.hungUp:
		return errSlowDrops
	case <-p.ctx.Done():
		return errSlowDrops
	default:
		return nil
	}
}

func (p *dropPace) Compile(ms []*labels.Matcher) error {
	if err := p.check(); err != nil {
		return err
	}
	ctx := p.ctx
	if p.worker != nil {
		ctx = sched.WithWorker(ctx, p.worker)
	}
	if err := p.r.w.patterns.Ready(ctx, p.r.scope, dropsClass, ms); err != nil && ctx.Err() != nil {
		return errSlowDrops
	}
	return nil // An expression that cannot be compiled matches nothing.
}

func (p *dropPace) Pause() error {
	if err := p.check(); err != nil || time.Since(p.began) < promptDrops {
		return err
	}
	if p.worker == nil {
		p.worker = sched.Process().BeginFor(p.r.scope, dropsClass)
	}
	if p.worker.Pause(p.ctx) != nil {
		return errSlowDrops
	}
	return nil
}

func (p *dropPace) end() {
	if p.worker != nil {
		p.worker.End()
	}
	if p.cancel != nil {
		p.cancel()
	}
}
