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

func TestOneTenantsFloodCostsAnotherNoQueryAndNoneOfItsPace(t *testing.T) {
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
				require.InEpsilon(t, cost, time.Since(began), 0.05) // on the simulated clock
			}
			require.Positive(t, refused.Load())
		})
	}
}

func TestATenantThatSendsOneJobAtATimeGetsNoMoreThanItsShare(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		node := simulated(1)
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
		defer cancel()
		var working sync.WaitGroup
		var turns [2]atomic.Int64
		for client := range 11 {
			owner := min(client, 1)
			working.Go(func() {
				for ctx.Err() == nil {
					w := node.BeginFor([]tenant.Scope{"one", "ten"}[owner], Fresh)
					for range 20 {
						if w.Wait(ctx) == nil {
							time.Sleep(Fresh.Turn())
							turns[owner].Add(1)
						}
					}
					w.End()
				}
			})
		}
		working.Wait()
		require.InEpsilon(t, turns[1].Load(), turns[0].Load(), 0.1)
	})
}

func TestAQuietTenantsJobTakesAllTheCoresFromAFlood(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const cores, cost = 8, 50 * time.Millisecond
		node := simulated(cores)
		ctx, cancel := context.WithCancel(t.Context())
		var flood sync.WaitGroup
		defer flood.Wait()
		defer cancel()
		for range 100 {
			flood.Go(func() {
				w := node.BeginFor("a", Fresh)
				defer w.End()
				for w.Expect(cost); ctx.Err() == nil && w.Wait(ctx) == nil; w.Expect(cost) {
					time.Sleep(Fresh.Turn())
				}
			})
		}
		time.Sleep(time.Second)
		capacityOf := func(owner tenant.Scope) int {
			w := node.BeginFor(owner, Fresh)
			defer w.End()
			w.Expect(cost)
			require.NoError(t, w.Wait(ctx))
			return w.Capacity()
		}
		require.Equal(t, cores-1, capacityOf("b"))
		require.Zero(t, capacityOf("a"))
	})
}

func TestBesideOthersATenantMayKeepFewerFreshQueriesOpen(t *testing.T) {
	for other, want := range map[tenant.Scope]int{"a": openPerCore, "b": openPerCore / stormShare} {
		bubble.Test(t, func(t *testing.T) {
			a := NewAdmission(simulated(1), 10_000, time.Now)
			admit := func(owner tenant.Scope, h *History) (Ticket, error) {
				calm := func(Class, time.Duration) time.Duration { return 0 }
				return a.Admit(t.Context(), Query{Tenant: owner, History: h, AllCalm: true, Delay: calm})
			}
			panel := new(History)
			for range 2 { // It becomes established, so what follows is no cold start.
				ticket, err := admit(other, panel)
				require.NoError(t, err)
				ticket.Done(time.Millisecond)
				time.Sleep(2 * settle)
			}
			open := 0
			for ; open <= openPerCore; open++ {
				if _, err := admit("a", new(History)); err != nil {
					break
				}
			}
			require.Equal(t, want, open)
			_, err := admit("c", new(History))
			require.NoError(t, err)
		})
	}
}
