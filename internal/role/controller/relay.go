package controller

import (
	"context"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/rpc"
)

// relay passes a method's calls on to the leader, for members that cannot reach it. The leader gets the plain method, so
// no call goes round in a circle.
func (c *Controller) relay(m rpc.Method) {
	c.cfg.Server.Handle(controlapi.Relayed(m), func(ctx context.Context, msg []byte) ([]byte, error) {
		news, addr := *c.elected.Load(), c.group.LeaderAddress()
		if addr == "" || addr == c.self.Address {
			return nil, fault.Refused("this controller follows no leader; try again in a few seconds")
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() { // a leader that hangs must not keep the member from the next
			select {
			case <-news:
				cancel()
			case <-ctx.Done():
			}
		}()
		reply, err := c.cfg.Pool.Call(ctx, addr, m, msg)
		if err != nil && ctx.Err() != nil {
			return nil, errNotLeading
		}
		return reply, err
	})
}
