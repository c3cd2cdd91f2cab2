package gather_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

func TestTimeoutCountsTheWaitBehindARefusedQuery(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.all(behaviour{dead: true})
		refusedAfter := func(waited time.Duration) time.Duration {
			g, began := leaf.Instant(1000), time.Now()
			q := gather.Query{Reads: []gather.Read{{Leaf: sumOf("a"), Grid: g, Cover: g}}, Charge: func(int) error { return nil }, Waited: waited}
			_, _, err := f.Leaves(t.Context(), f.Map(), f.p, q)
			require.Equal(t, fault.KindRefused, fault.KindOf(err))
			return time.Since(began).Round(time.Second)
		}
		require.Equal(t, 10*time.Second, refusedAfter(0))
		require.Equal(t, 2*time.Second, refusedAfter(8*time.Second))
		time.Sleep(time.Minute)
		require.Equal(t, 10*time.Second, refusedAfter(8*time.Second), "it waited for something else")
	})
}

func TestPatienceCountsTheTimeThatASurvivorHoldsTheRead(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		givesUp := time.Now().Add(3 * time.Second)
		f.set(func(node string) behaviour {
			if node != "n0" {
				return behaviour{dead: true}
			}
			return behaviour{delay: time.Until(givesUp), status: func(cluster.ShardID, plan.ID) shardapi.Status { return shardapi.Unavailable }}
		})
		o := f.read(t, "a")
		require.Equal(t, fault.KindRefused, fault.KindOf(o.err))
		require.Equal(t, gather.DefaultTimeout, o.took.Round(time.Second))
	})
}

// unavailableWhile has every replica refuse the shards for which down holds, given the time since this call.
func (f *fleet) unavailableWhile(delay time.Duration, down func(cluster.ShardID, time.Duration) bool) {
	began := time.Now()
	f.all(behaviour{delay: delay, status: func(shard cluster.ShardID, _ plan.ID) shardapi.Status {
		if down(shard, time.Since(began)) {
			return shardapi.Unavailable
		}
		return shardapi.OK
	}})
}

func TestShardsThatReturnDoNotProlongTheWaitForAnother(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.unavailableWhile(0, func(shard cluster.ShardID, at time.Duration) bool {
			return at < time.Duration(shard)*7*time.Second
		})
		o := f.read(t, "a")
		require.Equal(t, fault.KindRefused, fault.KindOf(o.err))
		require.Equal(t, gather.DefaultTimeout, o.took.Round(time.Second))
	})
}

func TestAShardThatFailsLateInALongReadGetsItsWholeWait(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		always := func(cluster.ShardID, time.Duration) bool { return true }
		f.unavailableWhile(20*time.Second, always)
		time.AfterFunc(19*time.Second, func() { f.unavailableWhile(0, always) })
		time.AfterFunc(28*time.Second, func() { f.all(behaviour{}) })
		require.Greater(t, f.mustRead(t, "a").took, 27*time.Second)
	})
}

func TestAShardThatFailsTwiceInALongReadGetsAWaitEachTime(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		outage := func(d time.Duration) {
			f.unavailableWhile(0, func(_ cluster.ShardID, at time.Duration) bool { return at < d })
		}
		outage(time.Hour)
		time.AfterFunc(time.Second, func() {
			f.unavailableWhile(8*time.Second, func(cluster.ShardID, time.Duration) bool { return true })
		})
		time.AfterFunc(9*time.Second, func() { outage(4 * time.Second) })
		require.GreaterOrEqual(t, f.mustRead(t, "a").took, 13*time.Second)
	})
}

// An old round looks at its shards seldom. The time between two looks is no replica's work.
func TestAShardThatFailsVeryLateInAReadIsRefused(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		always := func(cluster.ShardID, time.Duration) bool { return true }
		f.unavailableWhile(100*time.Second, always)
		time.AfterFunc(99*time.Second, func() { f.unavailableWhile(0, always) })
		time.AfterFunc(10*time.Minute, func() { f.all(behaviour{}) })
		o := f.read(t, "a")
		require.Equal(t, fault.KindRefused, fault.KindOf(o.err))
		require.Less(t, o.took, 3*time.Minute)
	})
}

func TestReplicasThatHoldEachTryForALeaseDoNotProlongTheWait(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		f.set(func(node string) behaviour {
			if node != "n0" {
				return behaviour{dead: true}
			}
			return behaviour{delay: 3 * time.Second, status: func(cluster.ShardID, plan.ID) shardapi.Status { return shardapi.Unavailable }}
		})
		o := f.read(t, "a")
		require.Equal(t, fault.KindRefused, fault.KindOf(o.err))
		require.Less(t, o.took, gather.DefaultTimeout+4*time.Second)
	})
}

func TestAProbeNamesTheShardsThatDoNotAnswer(t *testing.T) {
	simulate(t, 3, func(t *testing.T, f *fleet) {
		require.Empty(t, f.Unreadable(t.Context(), f.Map()))
		f.unavailableWhile(0, func(shard cluster.ShardID, _ time.Duration) bool { return shard%7 == 3 })
		require.Equal(t, []cluster.ShardID{3, 10}, f.Unreadable(t.Context(), f.Map()))
	})
}
