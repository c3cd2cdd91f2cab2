package member

import (
	"context"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/rpc"
)

// A member may be cut off from the leader alone, while the other controllers still reach it. No election follows then. So the
// member sends its calls through another controller, and keeps trying the direct way.

// shortcutEvery is how often a member whose calls are relayed tries the leader itself.
const shortcutEvery = 2 * time.Second

// way is how calls get to the leader.
type way struct {
	addr    string
	relayed bool // addr is another controller's, which passes them on
}

func callBy[Reply any](ctx context.Context, a *Agent, w way, m rpc.Method, header any, body []byte) (Reply, []byte, error) {
	if w.relayed {
		m = controlapi.Relayed(m)
	}
	return controlapi.Call[Reply](ctx, a.cfg.Pool, w.addr, m, controlapi.Encode(header, body))
}

// link is a way by which a controller has answered as the leader. ctx ends when it stops doing so, and with it every call to it.
type link struct {
	way    atomic.Pointer[way]
	behind atomic.Pointer[string] // the leader's own address, if the way is relayed
	ctx    context.Context
	drop   context.CancelFunc
}

func (a *Agent) connect(w way, leader string) *link {
	l := &link{}
	l.way.Store(&w)
	l.behind.Store(&leader)
	l.ctx, l.drop = context.WithCancel(a.ctx)
	if w.relayed {
		a.cfg.Logger.Warn("cannot reach the leading controller, so another passes the calls on", "controller", leader, "through", w.addr)
		a.running.Go(func() { a.seekShortcut(l) })
	} else {
		a.cfg.Logger.Info("found the leading controller", "controller", w.addr)
	}
	return l
}

// seekShortcut makes a link direct once the leader answers at its own address.
func (a *Agent) seekShortcut(l *link) {
	for pause(l.ctx, shortcutEvery); l.ctx.Err() == nil; pause(l.ctx, shortcutEvery) {
		direct := way{addr: *l.behind.Load()}
		ctx, cancel := context.WithTimeout(l.ctx, probeTimeout)
		_, _, err := callBy[controlapi.Presence](ctx, a, direct, controlapi.RollMethod, a.from(), nil)
		cancel()
		if err == nil {
			a.cfg.Logger.Info("found the leading controller", "controller", direct.addr)
			l.way.Store(&direct)
			return
		}
	}
}
