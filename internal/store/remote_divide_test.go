package store_test

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/store/storetest"
)

// movingIn is two replicas that keep a week on their disks, and take old samples beside live ones.
type movingIn struct {
	t               *testing.T
	primary, backup *storetest.Shard
	bucket          *storetest.Bucket
	spare           atomic.Int64
	now             int64
	live, old       int64 // counts of samples
	want            map[string]map[int64]float64
}

const (
	movingDay    = 24 * 3600_000
	movingSeries = 12
)

func newMovingIn(t *testing.T) *movingIn {
	m := &movingIn{t: t, now: 1_700_000_000_000, want: map[string]map[int64]float64{}}
	m.bucket = &storetest.Bucket{LocalRetention: 7 * 24 * time.Hour}
	m.spare.Store(1 << 40)
	m.primary = storetest.Open(t, m.newStore(), 7)
	m.backup = storetest.Open(t, m.newStore(), 7)
	return m
}

func (m *movingIn) newStore() *store.Store {
	st, err := store.Open(m.t.TempDir(), store.Options{Spare: m.spare.Load})
	require.NoError(m.t, err)
	m.t.Cleanup(func() { require.NoError(m.t, st.Close()) })
	m.bucket.Attach(st)
	return st
}

func (m *movingIn) log(entry []byte) {
	require.Empty(m.t, m.primary.Entry(entry).Rejects)
	require.Empty(m.t, m.backup.Entry(entry).Rejects)
}

// write adds some minutes to the series of a pod.
func (m *movingIn) write(pod string, from int64, minutes int) {
	var b batch.Builder
	for i := range movingSeries {
		lset := labels.FromStrings("__name__", "m", "pod", pod, "path", fmt.Sprint(i))
		ref := b.Define(lset)
		if m.want[lset.String()] == nil {
			m.want[lset.String()] = map[int64]float64{}
		}
		for n := range int64(minutes) {
			t := from + n*60_000
			v := math.Sin(float64(t + int64(i)))
			b.Float(ref, t, v)
			m.want[lset.String()][t] = v
		}
	}
	m.log(b.Append(nil))
	if from < m.now-7*movingDay {
		m.old += int64(minutes * movingSeries)
	} else {
		m.live += int64(minutes * movingSeries)
	}
}

func (m *movingIn) scrape() {
	m.now += 60_000
	m.write("live", m.now, 1)
}

func (m *movingIn) flush() {
	for _, sh := range []*storetest.Shard{m.primary, m.backup} {
		sh.Flush()
		require.NoError(m.t, sh.Compact())
	}
}

// offload does what the nodes do after a checkpoint, and reports whether a horizon was due.
func (m *movingIn) offload() bool {
	horizon, due := m.primary.DueHorizon(&cluster.Map{Clock: m.now})
	if due {
		m.log(horizon.Entry())
		m.flush()
	}
	m.bucket.Lead(m.t, m.primary.Shard)
	require.NoError(m.t, m.backup.Remote().Follow(m.t.Context(), m.bucket.Latest, false))
	m.bucket.Collect()
	return due
}

func (m *movingIn) requireAllSamples(sh *store.Shard) {
	found, err := sh.Selection(nil, 0, math.MaxInt64).Next(nil, math.MaxInt)
	require.NoError(m.t, err)
	require.Len(m.t, found, len(m.want))
	for _, s := range found {
		var samples store.Samples
		require.NoError(m.t, sh.Load(s, 0, math.MaxInt64, &samples))
		got := map[int64]float64{}
		for i, t := range samples.T {
			got[t] = samples.V[i]
		}
		require.Len(m.t, samples.T, len(got))
		require.Equal(m.t, m.want[s.Labels().String()], got)
	}
}

// requireDivided checks that each sample is stored once, and that just the old ones have left.
func (m *movingIn) requireDivided(sh *store.Shard) {
	require.Equal(m.t, m.live, sh.Usage().Samples)
	require.Equal(m.t, m.old, sh.Remote().Usage().Samples)
	m.requireAllSamples(sh)
}

func (m *movingIn) restore(allLocal bool) *store.Shard {
	im, err := m.newStore().Import(7, false)
	require.NoError(m.t, err)
	defer im.Close()
	require.NoError(m.t, im.Restore(m.t.Context(), m.bucket.Latest, m.bucket, allLocal))
	sh, err := im.Commit()
	require.NoError(m.t, err)
	return sh
}

func TestImportedSamplesLeaveTheDiskAndLiveOnesStay(t *testing.T) {
	m := newMovingIn(t)
	const rounds, minutes = 60, 200
	from := m.now - 90*movingDay
	for round := range rounds {
		m.scrape()
		m.write("live", from, minutes)
		m.write(fmt.Sprint("gone-", round), from, minutes)
		from += minutes * 60_000
		m.log(batch.Sweep(m.now - 400*movingDay))
		if round%3 == 0 {
			m.backup.Flush() // Its files differ from the primary's.
		}
		m.scrape()
		m.flush()
		require.True(t, m.offload())
		require.Equal(t, m.live, m.primary.Usage().Samples)
		if round%7 == 6 {
			m.primary, m.backup = m.backup, m.primary
		}
	}
	require.False(t, m.offload())
	for _, sh := range []*storetest.Shard{m.primary, m.backup} {
		sh.Reopen()
		m.requireDivided(sh.Shard)
		require.Less(t, sh.Usage().Files, int64(rounds/2), "both kinds of file go on merging")
	}
	m.requireDivided(m.restore(false))
	whole := m.restore(true)
	m.bucket.OnOpen(func(context.Context) error { return errors.New("it is gone") })
	require.Equal(t, m.live+m.old, whole.Usage().Samples)
	m.requireAllSamples(whole)
}

func TestImportedSamplesLeaveADiskThatTheyHaveFilled(t *testing.T) {
	m := newMovingIn(t)
	for day := range int64(5) {
		m.scrape()
		m.write("old", m.now-(20-day)*movingDay, 1000)
		m.flush()
	}
	m.spare.Store(0)
	require.True(t, m.offload())
	m.requireDivided(m.primary.Shard)
	m.requireDivided(m.backup.Shard)
}

func TestATrickleOfOldSamplesLeavesWithoutEndlessCheckpoints(t *testing.T) {
	m := newMovingIn(t)
	trickle := func() {
		m.scrape()
		m.write("slow clock", m.now-30*movingDay, 1)
	}
	trickle()
	m.flush()
	for range 10 {
		trickle()
		m.flush()
		trickle() // It gets into the checkpoint that a horizon brings.
		m.offload()
		require.False(t, m.offload())
	}
	require.Greater(t, m.primary.Remote().Usage().Samples, m.old*3/4)
	for range 2 {
		m.scrape()
		m.flush()
		m.offload()
	}
	m.requireDivided(m.primary.Shard)
	m.requireDivided(m.backup.Shard)
}

func TestOldSamplesThatExpireFirstMakeNoObject(t *testing.T) {
	m := newMovingIn(t)
	m.write("live", m.now-30*movingDay, 500)
	clear(m.want)
	m.old = 0
	m.scrape()
	m.log(batch.Sweep(m.now - 20*movingDay))
	m.flush()
	require.True(t, m.offload())
	require.False(t, m.offload())
	require.Empty(t, m.bucket.Latest.Remote())
	m.requireDivided(m.primary.Shard)
}

// An import that reaches up to the present makes files whose samples keep coming of age.
func TestAWideFileIsSeldomDividedWhileItAges(t *testing.T) {
	m := newMovingIn(t)
	m.write("old", m.now-6*movingDay, 6*1440)
	m.flush()
	horizons := 0
	for range 8 * 24 {
		m.now += 3600_000
		if m.offload() {
			horizons++
		}
	}
	require.LessOrEqual(t, horizons, 9)
	require.Zero(t, m.primary.Usage().Samples)
	m.requireAllSamples(m.primary.Shard)
}
