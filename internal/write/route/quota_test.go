package route_test

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/tenant"
	"harborline.example/tidemark/internal/write/route"
	"harborline.example/tidemark/internal/write/routetest"
)

// undecided takes 5 s to say that one series must wait.
type undecided struct{}

func (undecided) SpendRecorded(tenant.ID, int) {}
func (undecided) Spend(tenant.ID, int, bool)   {}
func (undecided) LimitsSeries(tenant.ID) bool  { return true }

func (undecided) Refuse(ctx context.Context, _ tenant.ID, _ []route.Newcomer, _ route.Asking) route.Admission {
	pulse.Sleep(ctx, 5*time.Second)
	return route.Admission{Refused: []bool{true}, ForNow: true}
}

func TestTheWaitForRoomInAQuotaIsPartOfTheTimeout(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		w := routetest.New(3).Writer(t, route.Config{Quotas: undecided{}})
		req, err := w.Begin(t.Context(), 1)
		require.NoError(t, err)
		time.Sleep(14 * time.Second)
		require.Equal(t, time.Second, took(func() { err = fill(w, req, 1, ids{1}) }))
		require.Equal(t, fault.KindRefused, fault.KindOf(err))
	})
}
