package planner_test

import (
	"fmt"
	"log/slog"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/demand"
	"harborline.example/tidemark/internal/plan/planner"
	"harborline.example/tidemark/internal/suite"
)

const memberMemory = 64 << 20

func (w *world) limitMemory() {
	w.planner = planner.New(planner.Config{Now: time.Now, Memory: memberMemory, Logger: slog.New(slog.DiscardHandler)})
	w.gateways = []*demand.Table{demand.New(demand.Config{Plan: func() *plan.Plan { return w.plan }, Memory: memberMemory / 16})}
}

func heapBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}

func TestLongQueriesThatNeverRepeatFillNoTable(t *testing.T) {
	suite.Large(t)
	run(t, 0, func(w *world) {
		w.limitMemory()
		before, list, served := heapBytes(), strings.Repeat("x", 50<<10), false
		w.pass(100*time.Second, func(second int) {
			for i := range 30 {
				w.ask(sumOf(fmt.Sprint("m", second, "_", i), "pod", list), panel())
			}
			if second%20 == 0 {
				served = w.ask(sumOf("ordinary"), panel())
			}
		})
		require.True(t, served)
		require.Less(t, heapBytes()-before, int64(memberMemory/2))
		runtime.KeepAlive(w)
	})
}

func TestLongSelectorsHaveABoundedShareOfThePlan(t *testing.T) {
	run(t, 0, func(w *world) {
		w.limitMemory()
		list, served := strings.Repeat("x", 50<<10), false
		w.pass(200*time.Second, func(second int) {
			for panels := second % 10; panels <= second; panels += 10 {
				w.ask(sumOf(fmt.Sprint("m", panels), "pod", list), panel())
			}
			if second > 150 {
				served = w.ask(sumOf("ordinary"), panel())
			}
		})
		bytes := 0
		for _, s := range w.plan.All() {
			if s.State == plan.Active {
				bytes += s.Leaf.Bytes()
			}
		}
		require.InEpsilon(t, memberMemory/8, bytes, 0.2)
		require.True(t, served)
		require.True(t, w.plan.Policy.BudgetFull)
		require.Less(t, len(w.plan.Encode()), 2*bytes, "its history repeats the texts")
	})
}
