package controller_test

import (
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster/member"
	"harborline.example/tidemark/internal/role/controller/leader"
)

func TestThePlannersQuestionReachesTheNextReport(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 1, func(f *fleet) { f.question = []byte("census") })
	n := f.members[0]
	n.SetHooks(member.Hooks{Telemetry: func(_ bool, question []byte) []byte { return append([]byte("asked:"), question...) }})
	f.until("the answer", func() bool { return slices.Contains(f.reports(n.id), "asked:census") })
}

// One node cannot make its report, and the planner does not take the other's.
func TestNoHeartbeatWaitsForTelemetry(t *testing.T) {
	t.Parallel()
	f := newFleet(t, 1, 3)
	slow, held := f.members[0], f.members[1]
	var made atomic.Int64
	held.SetHooks(member.Hooks{Telemetry: func(bool, []byte) []byte { return fmt.Append(nil, made.Add(1)) }})
	slow.SetHooks(member.Hooks{Telemetry: func(bool, []byte) []byte { <-t.Context().Done(); return nil }})
	f.until("a report", func() bool { return len(f.reports(held.id)) > 0 })

	func() {
		f.mu.Lock() // which stops Observe
		defer f.mu.Unlock()
		before, control := made.Load(), f.controllers[0].control
		anyDown := func() bool { return !control.Map().Live(slow.id) || !control.Map().Live(held.id) }
		require.Never(t, anyDown, leader.DownAfter+2*time.Second, 20*time.Millisecond)
		require.LessOrEqual(t, made.Load(), before+1, "reports must not pile up")
	}()

	f.until("later reports", func() bool { return len(f.reports(held.id)) >= 4 })
	require.Equal(t, []string{"1", "2", "3", "4"}, f.reports(held.id)[:4])
}
