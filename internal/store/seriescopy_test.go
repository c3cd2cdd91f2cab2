package store

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb/tsdbutil"
	"github.com/stretchr/testify/require"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/suite"
)

// savedFacts is all that a checkpoint keeps of a series.
type savedFacts struct {
	labels, metric     string
	key                segment.Key
	oldest, newest     int64
	birth              uint64
	gen                uint32
	idle, lane, weight uint8
	returned, isStream bool
}

func factsOf(l *liveSet) map[uint32]savedFacts {
	facts := map[uint32]savedFacts{}
	for slot := range l.all {
		s := l.lifeAt(slot)
		facts[slot] = savedFacts{
			string(l.pool.Append(nil, s.labels)), l.metrics[s.metric].name, s.key, s.oldest, s.newest, s.birth, s.gen,
			s.idle(), s.buffer.Place().Lane, l.tallyAt(slot).weight, s.returned(), s.is(aStream),
		}
	}
	return facts
}

// busyShard has pods that come and go, with more series than a checkpoint copies at once.
type busyShard struct {
	*Shard
	t         *testing.T
	r         *rand.Rand
	firstPod  int
	now       int64
	withPairs bool
	everLive  map[segment.Key]bool
}

const busyPods, busySiblings = 1500, 6

func (b *busyShard) apply(entry []byte) {
	require.NoError(b.t, b.Apply(cluster.Position{Epoch: 1, Index: b.Position().Index + 1}, entry, nil))
}

// write has one in so many pods scraped. Some samples are late, and some pods are back from retirement.
func (b *busyShard) write(oneIn int) {
	var entry batch.Builder
	b.now += 1000
	for pod := b.firstPod - 60; pod < b.firstPod+busyPods; pod++ {
		if b.r.IntN(oneIn) > 0 || (pod < b.firstPod && b.r.IntN(20) > 0) {
			continue
		}
		for sibling := range busySiblings {
			lset := labels.NewBuilder(labels.FromStrings("__name__", "m"+strconv.Itoa(pod%7), "instance", strconv.Itoa(pod), "le", strconv.Itoa(sibling)))
			switch {
			case pod%7 == 0:
				lset.Set("__unit__", "seconds")
			case pod%7 == 1 && b.withPairs:
				lset.Set(batch.StreamLabel, strconv.Itoa(b.r.IntN(2)))
			}
			var ref batch.Ref
			if slot, isLive := b.live.find(segment.KeyOf(lset.Labels())); isLive && b.r.IntN(4) > 0 {
				ref = b.live.id(slot).ref
			} else {
				ref = entry.Define(lset.Labels())
			}
			switch b.r.IntN(50) {
			case 0:
				entry.Float(ref, 1e6-b.now, 1)
			case 1:
				entry.Histogram(ref, b.now, tsdbutil.GenerateTestHistogram(1), nil)
			case 2:
				if pod < b.firstPod+100 && !b.withPairs { // It might retire with no samples, and then no labels are taken over.
					entry.Float(ref, b.now, 1)
				}
			default:
				entry.Float(ref, b.now, 1)
			}
		}
	}
	b.apply(entry.Append(nil))
}

func (b *busyShard) sweep() {
	b.firstPod += 20
	b.apply(batch.Sweep(0))
}

// requireRetiredToBeKnown checks that limbo or a catalog has each of some series that has retired since, and has not expired.
func (b *busyShard) requireRetiredToBeKnown(earlier map[uint32]savedFacts) {
	for _, s := range earlier {
		if !s.isStream && s.newest >= b.Floor() {
			b.everLive[s.key] = true
		}
	}
	b.reading(func() {
		for key := range b.everLive {
			if b.inMemory(key).series == nil && !b.mayBeListed(key) {
				b.t.Errorf("series %v is lost", key)
			}
		}
	})
}

func TestACheckpointHasTheSeriesOfItsInstantThoughEntriesGoOn(t *testing.T) {
	b := &busyShard{Shard: emptyShard(t), t: t, r: suite.Rand(t), now: 1e6, everLive: map[segment.Key]bool{}}
	b.write(1)
	var inPieces, withEarlierLabels int
	var published *snapshot
	for round, withPairs := 0, 0; withPairs < 3; round++ {
		require.Less(t, round, 40, "only %d checkpoints took labels over", withEarlierLabels)
		b.withPairs = round >= 11 && withEarlierLabels > 7
		if b.withPairs {
			withPairs++
		}
		b.sweep()
		b.write(1)
		b.sweep()
		want, position := factsOf(&b.live), b.Position()
		b.disk.Lock() // as Checkpoint does. A merge would otherwise drop the new file.
		c, err := b.freeze(b.roomForSeries())
		require.NoError(t, err)
		b.copySeries(c, func() {
			if round%3 == 2 && b.r.IntN(2) == 0 {
				b.sweep()
			}
			b.write(10)
			if b.live.copying != nil {
				inPieces++
			}
		})
		mayTakeOver := published != nil && published.erased == c.erased && published.renewals == c.renewals
		require.Equal(t, mayTakeOver, c.earlier.SetBytes > 0, "round %d", round)
		if mayTakeOver {
			withEarlierLabels++
		}
		p, err := b.save(c)
		b.disk.Unlock()
		require.NoError(t, err)
		saved, err := b.store.unpackState(p.state)
		require.NoError(t, err)
		require.Equal(t, position, saved.history.Last)
		require.Equal(t, want, factsOf(&saved.live), "round %d", round)
		b.requireRetiredToBeKnown(want)
		if round%4 != 1 { // Labels must be taken over from the published checkpoint, not from the last.
			require.NoError(t, (&Checkpoint{position, b.Shard, &p}).Publish())
			published = c.snapshot
		}
	}
	require.Greater(t, inPieces, 15)
}

func TestTheLabelsOfADeletedSeriesAreNotTakenOver(t *testing.T) {
	b := &busyShard{Shard: emptyShard(t), t: t, r: suite.Rand(t), now: 1e6}
	var secret batch.Builder
	secret.Float(secret.Define(labels.FromStrings("__name__", "g", "secret", "hunter2")), 5, 1)
	b.apply(secret.Append(nil))
	b.write(5)
	require.Contains(t, checkpointText(t, b.Shard), "hunter2")

	deletion := batch.Deletion{ID: 1, MaxT: 10, Selectors: [][]*labels.Matcher{{labels.MustNewMatcher(labels.MatchEqual, "__name__", "g")}}}
	b.apply(deletion.Append(nil))
	for range retireAfter {
		require.Contains(t, checkpointText(t, b.Shard), "hunter2")
		b.write(1)
		b.apply(batch.Sweep(0))
	}
	require.NotContains(t, checkpointText(t, b.Shard), "hunter2")
}
