package sched

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/tenant"
)

func TestATenantCannotPutAFloodAheadOfOthersByCallingItRules(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := NewAdmission(simulated(1), 1000, time.Now)
		var open []Ticket
		// rulesAmong sends 20 queries that claim to be rules, and leaves them open. Five are Calm's worth.
		rulesAmong := func(owner tenant.Scope, ofClient, established bool) (rules int) {
			for range 20 {
				text := new(History)
				text.cost.Store(int64(Calm / 5))
				text.established.Store(established)
				q := Query{Tenant: owner, History: text, Rule: true, OfClient: ofClient, Delay: func(Class, time.Duration) time.Duration { return 0 }}
				ticket, err := a.Admit(t.Context(), q)
				require.NoError(t, err)
				open = append(open, ticket)
				if ticket.Class == Rule {
					rules++
				}
			}
			return rules
		}
		finish := func() {
			for _, ticket := range open {
				ticket.Done(0)
			}
			open = nil
		}
		defer finish()

		require.Equal(t, 20, rulesAmong("shop", true, false), "the only tenant")
		finish()
		require.Equal(t, 5, rulesAmong(tenant.Default.Scope(), true, false), "a second tenant")
		require.Equal(t, 5, rulesAmong("shop", true, false), "each has its own credit")
		require.Equal(t, 20, rulesAmong("shop", true, true), "established rules")
		require.Equal(t, 20, rulesAmong("shop", false, false), "the gateway's own queries")
		finish()
		require.Equal(t, 5, rulesAmong("shop", true, false), "credit comes back")
	})
}

func TestAlertsBeyondATenantsCreditAreRefusedOnlyForTheirOwnKind(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		a := NewAdmission(simulated(1), 1000, time.Now)
		var open []Ticket
		finish := func() {
			for _, ticket := range open {
				ticket.Done(0)
			}
			open = nil
		}
		defer finish()
		floodOfFresh := func(class Class, _ time.Duration) time.Duration {
			if class == Fresh {
				return 2 * hopeless
			}
			return 0
		}
		admit := func(owner tenant.Scope, isAlert bool) error {
			text := new(History)
			text.cost.Store(int64(hopeless / 30))
			ticket, err := a.Admit(t.Context(), Query{Tenant: owner, History: text, Rule: isAlert, OfClient: isAlert, Delay: floodOfFresh})
			if err == nil {
				open = append(open, ticket)
			}
			return err
		}
		require.NoError(t, admit("other", true))
		for range 2 { // The room comes back.
			finish()
			require.NoError(t, admit("shop", true), "on credit")
			require.Error(t, admit("shop", false), "the flood")
			for range 30 {
				require.NoError(t, admit("shop", true))
				require.Equal(t, Fresh, open[len(open)-1].Class)
			}
			require.Error(t, admit("shop", true), "a flood of alerts")
		}
		ctx, stop := open[len(open)-1].Watch(t.Context())
		defer stop()
		for range 2 * overdue / time.Second {
			require.Error(t, admit("shop", false))
			time.Sleep(time.Second)
		}
		require.NoError(t, ctx.Err(), "it is not given up as the flood's are")
	})
}
