package sched

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/tenant"
)

func TestOneTenantsFloodCostsAnotherNoQueryAndAtMostHalfItsPace(t *testing.T) {
	const cost = 100 * time.Millisecond
	for _, tenants := range [][2]tenant.Scope{{"a", "b"}, {"", "b"}, {"a", ""}} {
		bubble.Test(t, func(t *testing.T) {
			node, a := simulated(1), NewAdmission(simulated(1), 200, time.Now)
			ctx, cancel := context.WithCancel(t.Context())
			ask := func(owner tenant.Scope) error {
				delay := func(class Class, work time.Duration) time.Duration { return node.PressureOf(class).Delay(work) }
				ticket, err := a.Admit(ctx, Query{Tenant: owner, History: new(History), Delay: delay})
				if err != nil {
					return err
				}
				defer ticket.Done(cost)
				w := node.BeginFor(owner, ticket.Class)
				defer w.End()
				w.Expect(cost)
				for w.Worked() < cost && w.Wait(ctx) == nil {
					time.Sleep(ticket.Class.Turn())
				}
				return nil
			}
			var flood sync.WaitGroup
			var refused atomic.Int64
			defer flood.Wait()
			defer cancel()
			flood.Go(func() {
				for ; ctx.Err() == nil; time.Sleep(cost / 20) {
					flood.Go(func() {
						if ask(tenants[0]) != nil {
							refused.Add(1)
						}
					})
				}
			})
			for range 10 {
				time.Sleep(time.Second)
				began := time.Now()
				require.NoError(t, ask(tenants[1]))
				require.InEpsilon(t, 2*cost, time.Since(began), 0.05) // on the simulated clock
			}
			require.Positive(t, refused.Load())
		})
	}
}
