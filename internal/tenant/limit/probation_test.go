package limit

import (
	"context"
	"errors"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/bubble"
	"harborline.example/tidemark/internal/knownbug"
	"harborline.example/tidemark/internal/tenant"
)

// withLateSeries has six series on time under a quota of ten, and then eight that began before those.
func withLateSeries(t *testing.T) (c *shards, late []Key) {
	c = newShards()
	require.Zero(t, c.write(t, 10, 0, 6))
	c.ended = 6
	require.Equal(t, Verdict{Watched: keysFrom(6, 8)}, c.try(t, 10, 6, 8, 1))
	c.ended = 0
	return c, keysFrom(6, 8)
}

// goOn writes live series every 15 s, and returns the last verdict.
func (c *shards) goOn(t *testing.T, keys []Key, lag, lasting time.Duration) (verdict Verdict) {
	for began := time.Now(); time.Since(began) < lasting; time.Sleep(15 * time.Second) {
		verdict = c.home.Refuse(t.Context(), Claim{Quota: 10, Age: lag, Newest: time.Now().Add(-lag).UnixMilli(), Keys: keys}, nil)
	}
	return verdict
}

func (c *shards) change(f func()) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f()
}

func TestOnlyTheExcessOfLateSeriesLosesItsPlace(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, late := withLateSeries(t)
		verdict := c.goOn(t, late, 0, time.Minute)
		require.Len(t, verdict.Refused, 4)
		require.False(t, verdict.ForNow)
		require.Equal(t, verdict.Refused, c.goOn(t, late, 0, onProbationFor).Refused)
		c.change(func() { c.ended = 8 })
		require.Empty(t, c.goOn(t, late, 0, time.Minute).Refused, "they get in again when there is room")
	})
}

func TestAProbationEndsIfNoExcessIsProved(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, late := withLateSeries(t)
		c.overdue = 4
		require.Equal(t, Verdict{Watched: late}, c.goOn(t, late, time.Hour, 2*onProbationFor), "not while they are far behind")
		require.Zero(t, c.goOn(t, late, 0, onProbationFor+time.Minute))
	})
}

func TestABacklogThatHadAmpleRoomIsJudgedWhenItCatchesUp(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, late := newShards(), keysFrom(0, 1)
		require.Empty(t, c.home.Refuse(t.Context(), Claim{Quota: 10, Age: time.Hour, Keys: late}, map[Key]int64{late[0]: 1}).Refused)
		c.live[late[0]] = true
		c.ended = 1
		require.Zero(t, c.write(t, 10, 1, 10))
		c.ended = 0
		require.Equal(t, late, c.goOn(t, late, 0, time.Minute).Refused)
	})
}

func TestSuccessorsGetInBeforeTheMarkersOfSeriesThatAreDue(t *testing.T) {
	for _, theyGoOn := range []bool{false, true} {
		bubble.Test(t, func(t *testing.T) {
			c, successors := newShards(), keysFrom(7, 7)
			require.Zero(t, c.write(t, 10, 0, 7))
			c.overdue = 7
			require.True(t, c.AskHome(t.Context(), Claim{Quota: 10, New: true, Early: true, Keys: successors}).ForNow)
			require.Zero(t, c.write(t, 10, 7, 7))
			c.overdue = 0
			if theyGoOn {
				require.Len(t, c.goOn(t, successors, 0, time.Minute).Refused, 4)
				return
			}
			c.ended = 7
			require.Empty(t, c.goOn(t, successors, 0, time.Minute).Refused)
		})
	}
}

func TestOnlyAnExcessThatLastsEndsTheBenefitOfDoubt(t *testing.T) {
	for lasts, refused := range map[time.Duration]int{time.Minute: 0, 2 * overlapsFor: 4} {
		bubble.Test(t, func(t *testing.T) {
			c := newShards()
			require.Zero(t, c.write(t, 10, 0, 7))
			for began := time.Now(); time.Since(began) < lasts; time.Sleep(time.Minute) {
				require.Equal(t, 4, c.write(t, 10, 7, 7))
			}
			c.overdue = 7
			require.Equal(t, refused, c.write(t, 10, 7, 7))
		})
	}
}

// withChangedLabel has seven series under a quota of ten, of which four got in before their predecessors had ended.
func withChangedLabel(t *testing.T) (c *shards, established []Key) {
	c = newShards()
	require.Zero(t, c.write(t, 10, 0, 7))
	c.overdue = 7
	require.Zero(t, c.write(t, 10, 7, 7))
	c.overdue, c.ended = 0, 7
	time.Sleep(time.Minute)
	return c, keysFrom(7, 7)
}

func TestARunawayTakesNoPlaceOfAnEarlierSeries(t *testing.T) {
	for range 10 {
		bubble.Test(t, func(t *testing.T) {
			c, established := withChangedLabel(t)
			c.overdue = 7
			require.Zero(t, c.write(t, 10, 14, 6))
			c.overdue = 0
			require.ElementsMatch(t, keysFrom(17, 3), c.goOn(t, append(established, keysFrom(14, 6)...), 0, time.Minute).Refused)
		})
	}
}

// overtakenAudits calls before ahead of each audit.
type overtakenAudits struct {
	*shards
	before func()
}

func (c overtakenAudits) Audit(ctx context.Context, id tenant.ID, at int64, keys []Key, thorough bool) (Audit, error) {
	c.before()
	return c.shards.Audit(ctx, id, at, keys, thorough)
}

func TestARunawayThatGrowsDuringAReviewTakesNoPlaceEither(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, established := withChangedLabel(t)
		grow := func(first, n int) {
			c.overdue = 7
			require.Zero(t, c.write(t, 10, first, n))
			c.overdue = 0
		}
		grow(14, 4)
		runaway := sync.OnceFunc(func() { grow(18, 2) })
		l, _ := c.home.ledgers.Load(tenant.ID(""))
		l.(*ledger).probation.review(t.Context(), overtakenAudits{c, runaway}, Claim{Quota: 10}, []int64{1})
		require.Empty(t, c.goOn(t, established, 0, time.Minute).Refused)
	})
}

func TestALoweredQuotaEvictsNoSeriesThatFittedTheOldOne(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, established := withChangedLabel(t)
		for range 4 {
			require.Empty(t, c.home.Refuse(t.Context(), Claim{Quota: 5, Newest: time.Now().UnixMilli(), Keys: established}, nil).Refused)
			time.Sleep(15 * time.Second)
		}
	})
}

// withEndedRunaway has seven series under a quota of ten, just after the end of six more, of which three were evicted.
func withEndedRunaway(t *testing.T) *shards {
	c := newShards()
	require.Zero(t, c.write(t, 10, 0, 7))
	c.overdue = 7
	require.Zero(t, c.write(t, 10, 7, 6))
	c.overdue = 0
	require.Len(t, c.goOn(t, keysFrom(7, 6), 0, time.Minute).Refused, 3)
	c.change(func() {
		c.ended = 3
		for _, k := range keysFrom(10, 3) { // Audit would take them for proved.
			delete(c.live, k)
		}
	})
	return c
}

func TestTheBenefitOfDoubtReturnsOnceAfterARunaway(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := withEndedRunaway(t)
		time.Sleep(30 * time.Second)
		c.change(func() { c.overdue = 7 })
		require.Zero(t, c.write(t, 10, 13, 7))

		c.change(func() { c.overdue = 0 })
		require.Len(t, c.goOn(t, keysFrom(13, 7), 0, time.Minute).Refused, 4, "it was another runaway")
		time.Sleep(30 * time.Second)
		c.change(func() { c.overdue, c.ended = 7, 10 })
		require.Equal(t, 4, c.write(t, 10, 20, 7))
	})
}

func TestAnOverlapOfTwoTargetsIsRefusedAndCostsTheNextNothing(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, added := newShards(), keysFrom(7, 7)
		scrape := func(keys []Key) Verdict {
			return c.home.Refuse(t.Context(), Claim{Quota: 10, Newest: time.Now().UnixMilli(), Targets: []tenant.Target{1}, Keys: keys}, nil)
		}
		require.Zero(t, c.write(t, 10, 0, 7))
		require.Empty(t, scrape(added).Refused)
		c.change(func() { maps.Copy(c.live, SetOf(added)) })
		require.Empty(t, scrape(added).Refused)
		time.Sleep(15 * time.Second)
		require.Len(t, scrape(added).Refused, 4, "both went on")

		require.Empty(t, scrape(keysFrom(14, 7)).Refused)
	})
}

func TestOnePushOfANewTargetKeepsNoOtherSeriesSuccessorOut(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, pushed := newShards(), keysFrom(9, 6)
		require.Zero(t, c.write(t, 10, 0, 9))
		require.Empty(t, c.home.Refuse(t.Context(), Claim{Quota: 10, Newest: time.Now().UnixMilli(), Targets: []tenant.Target{1}, Keys: pushed}, nil).Refused)
		c.change(func() { maps.Copy(c.live, SetOf(pushed)) })
		time.Sleep(15 * time.Second)
		c.change(func() { c.overdue, c.unproved = 3, int64(len(pushed)) })
		require.Zero(t, c.write(t, 10, 20, 3))
	})
}

func TestKnownAnAddedTargetEvictsTheSuccessorsThatCameAfterIt(t *testing.T) {
	added, successors := keysFrom(100, 6), keysFrom(200, 2)
	p := probation{series: map[Key]standing{}}
	p.noteAdmitted(Claim{Quota: 11, Newest: 1000}, added, ofReplacement)
	p.noteAdmitted(Claim{Quota: 11, Newest: 2000}, successors, ofEnds)
	keys, admissions := p.keys()
	p.evict(Audit{Proved: 16, Keys: keys}, 11, 3000, admissions)
	require.Len(t, p.evicted(keys), 5)
	var broken error
	if len(p.evicted(successors)) > 0 {
		broken = errors.New("series that only took their predecessors' places have gone before the added target's")
	}
	knownbug.Open(t, "label-change-loses-under-quota", broken)
}
