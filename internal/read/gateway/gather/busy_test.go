package gather_test

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/sched"
)

func backlog(class sched.Class, delay time.Duration) (b behaviour) {
	b.delay = delay
	b.pressure[class] = sched.Pressure{Backlog: 10 * time.Second, Stretch: 5000}
	return b
}

func TestARangeReadLeavesItsReplicaOnlyForABacklogOfItsOwnClass(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.ranged = true
		f.summarize(t, "a")
		f.mustRead(t, "a")
		busy := slices.Min(slices.Collect(maps.Keys(f.sent())))
		framesOfTen := func(b behaviour) int {
			f.only(busy, b)
			for range 10 {
				f.mustRead(t, "a")
			}
			return f.sent()[busy]
		}
		require.Equal(t, 10, framesOfTen(backlog(sched.Fresh, 0)))
		require.Equal(t, 1, framesOfTen(backlog(sched.Established, 0)))
	})
}

func TestABacklogSendsNoReadDownTheExactPath(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		f.all(backlog(sched.Established, 20*time.Second))
		require.NotNil(t, f.mustRead(t, "a").answers[0].Summary)
	})
}

func TestASummaryReadThatIsLongOnManyNodesIsNeitherRepeatedNorGivenUp(t *testing.T) {
	simulate(t, 16, func(t *testing.T, f *fleet) {
		f.summarize(t, "a")
		for range 100 { // earns credit for hedges
			f.mustRead(t, "a")
		}
		f.sent()
		f.mustRead(t, "a")
		once := f.sent()
		f.all(behaviour{delay: 8 * time.Second})
		require.NotNil(t, f.mustRead(t, "a").answers[0].Summary)
		require.Equal(t, once, f.sent())

		f.all(behaviour{delay: time.Minute})
		require.Nil(t, f.mustRead(t, "a").answers[0].Summary, "the wait must have an end")
	})
}
