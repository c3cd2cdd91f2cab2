package controller

import (
	"context"
	"time"

	"harborline.example/tidemark/internal/cluster/controlapi"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/role/controller/leader"
)

// finalizeTimeout is how long an operator waits for the members to record a level. That takes two heartbeats if all is well.
const finalizeTimeout = 30 * time.Second

// finalize returns once the cluster is at the newest level that its members have.
func (t *term) finalize(ctx context.Context, _ controlapi.From, _ []byte) (none struct{}, _ []byte, _ error) {
	if err := t.edit(ctx, leader.Finalize(time.Now())); err != nil {
		return none, nil, err
	}
	target := t.Map().Target
	ctx, cancel := context.WithTimeout(ctx, finalizeTimeout)
	defer cancel()
	err := t.await(ctx, func(*leader.Leader, time.Time) bool { return t.Map().Level() >= target })
	if err != nil && ctx.Err() != nil {
		err = fault.Refused("the cluster goes to level %d by itself once that is recorded by %s; see `tidemark status`", target, leader.Unfinalized(t.Map()))
	}
	return none, nil, err
}
