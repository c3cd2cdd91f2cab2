package chaos

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/bench/client"
)

// audit is every sample of the ledger, read with exact=true after the last write.
type audit struct {
	Without string // the zone that was down, if any
	Samples model.Matrix
	Ended   time.Time
}

func (r *record) audit(ctx context.Context, g *member, without string) error {
	a := audit{Without: without}
	for m := range metrics {
		now := time.Now().UnixMilli()
		answer, err := g.client.Query(ctx, client.Query{Expr: fmt.Sprintf("ledger_%d[%dms]", m, now-r.Origin+1), End: now, Exact: true}, true)
		if err != nil {
			return err
		}
		var body struct{ Data struct{ Result model.Matrix } }
		if err := json.Unmarshal(answer.Body, &body); err != nil {
			return err
		}
		a.Samples = append(a.Samples, body.Data.Result...)
	}
	a.Ended = time.Now()
	r.Audits = append(r.Audits, a)
	return nil
}

// auditReplicas reads the ledger back, and again without each zone in turn, so that at least two replicas of each shard answer.
func (c *conductor) auditReplicas(ctx context.Context) error {
	for _, zone := range []string{"", "a", "b", "c"} {
		if zone != "" {
			if err := errors.Join(c.startStopped(), await(ctx, c.whole)); err != nil {
				return err
			}
		}
		stop(syscall.SIGKILL, slices.DeleteFunc(c.all(node), func(m *member) bool { return m.zone != zone })...)
		if err := c.audit(ctx, zone); err != nil {
			return err
		}
	}
	return nil
}

// audit reads the ledger back, and the mixed load through the gateways in turn.
func (c *conductor) audit(ctx context.Context, without string) error {
	gateways := c.all(gateway)
	err := await(ctx, func(ctx context.Context) error { return c.record.audit(ctx, gateways[0], without) })
	if err != nil || c.mixed == nil {
		return err
	}
	g := mixedGateways(gateways)[len(c.record.Audits)%len(gateways)]
	return await(ctx, func(ctx context.Context) error { return c.mixed.Audit(ctx, g) })
}
