package summary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/plan"
)

// A feed's beat falls anywhere in a new summary's first half minute.
func TestTheFirstFiguresOfUpkeepAreRightOnAnyBeat(t *testing.T) {
	for first := int64(1000); first <= lazyEvery; first += 1000 {
		st, s := newState(hour), &summary{}
		st.summaries = map[plan.ID]*summary{1: s}
		for age, done := int64(0), int64(0); age <= 4*minute; age += 1000 {
			if age >= first && (age-first)%lazyEvery == 0 {
				s.busy.Add(age - done)
				done = age
			}
			st.accountUpkeep()
			if figure := s.upkeep.Load(); figure != 0 || age >= 45_000 {
				require.Equal(t, minute, figure, "at %d, with the first upkeep at %d", age, first)
			}
			st.clock.Add(1000)
		}
	}
}

func TestAnIdlePartSavesUpFewSteps(t *testing.T) {
	for step, want := range map[int64]int64{1000: lazyEvery, 5000: idleEvery, 15_000: wideIdleEvery} {
		p := &part{summary: &summary{leaf: sumOf(true), window: plan.Window{Step: step, Span: hour}}, feed: &feed{}}
		p.series = eagerSeries
		require.Equal(t, hour+want, p.nextUpkeepLocked(hour, 0), step)
	}
}

func TestAVisitPassesOverSummariesThatWereDeletedSinceItsTickBegan(t *testing.T) {
	w := newWorld(t, 1, Config{})
	w.fleet(2, 10*minute)
	kept, deleted := w.add(sumOf(true), anHour()), w.add(sumOf(false), anHour())
	w.settle()
	w.clock.Add(wideIdleEvery)
	st := w.reconcile()
	w.remove(deleted)
	w.visitDue(t.Context(), st)
	tended := map[plan.ID]bool{}
	for _, p := range w.parts() {
		tended[p.summary.id] = p.tended == w.now()
	}
	require.Equal(t, map[plan.ID]bool{kept: true, deleted: false}, tended)
}
