package dedup

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// hostile is a family that no real senders would write: replicas differ in interval, and change it, stop and fail at random.
type hostile struct {
	*rand.Rand
	family    [][]Stream
	zeroFails bool
	every     int64
	uneven    bool // scribble gives most gaps much jitter
	replaces  bool // its series are kin, and move each other's markers
}

const unevenSeed, replacedSeed = 1 << 63, 1 << 62

// evenAndUnevenSeeds adds to seeds a quarter as many that are uneven, and as many whose series replace each other.
func evenAndUnevenSeeds(yield func(uint64) bool) {
	for seed := range seeds {
		if !yield(seed) || (seed%4 == 0 && !yield(seed|unevenSeed)) {
			return
		}
		if seed%4 == 0 && !yield(seed|replacedSeed) {
			return
		}
	}
}

func newHostile(seed uint64) *hostile {
	h := &hostile{Rand: rand.New(rand.NewPCG(seed, 5)), uneven: seed >= unevenSeed, replaces: seed&replacedSeed != 0}
	h.every = oneOf[int64](h, 200, 1000, 4000, 15_000, 60_000, 110_000, 300_000)
	h.zeroFails = h.IntN(3) == 0
	h.family = make([][]Stream, oneOf(h, 1, 1, 2, 3))
	ranks := oneOf(h, 2, 2, 2, 3, 8)
	for i := range h.family {
		h.family[i] = make([]Stream, ranks)
	}
	return h
}

func oneOf[E any](h *hostile, list ...E) E { return list[h.IntN(len(list))] }

// scribble appends to one rank's streams between two times.
func (h *hostile) scribble(rank int, from, to int64) {
	rarity := oneOf(h, 3, 10, 40, 1000)
	seldom := func() bool { return h.IntN(rarity) == 0 }
	gap := h.every
	for t := from + h.Int64N(h.every)*h.Int64N(2); t < to; {
		failed := seldom()
		for _, streams := range h.family {
			v := float64(t + 1e9 + h.Int64N(2*h.every))
			if failed || seldom() {
				v = oneOf(h, staleMarker, 0)
			}
			if !seldom() {
				streams[rank].add(t, v)
			}
		}
		if seldom() {
			gap = h.every * oneOf[int64](h, 1, 4, 4, 4, 8, 20) / 4
		}
		t += gap
		if seldom() {
			t += oneOf(h, gap, 3*gap, -h.Int64N(gap), h.Int64N(10*gap))
		} else if h.uneven {
			t += h.Int64N(gap) - gap/2
		}
	}
}

// pick is a sample that is shown.
type pick struct {
	t    int64
	rank int
}

// noRank is that of a stale marker which kin add. Its Run names any stream that has an earlier sample, and queries read nothing of that.
const noRank = -1

// shown returns the picks of each series within a span, and requires that they ascend strictly.
func (h *hostile) shown(t *testing.T, family [][]Stream, within span) [][]pick {
	picks := make([][]pick, len(family))
	var c Chooser
	markers := make([][]Marker, len(family))
	if h.replaces {
		markers = markersOfKin(family, h.zeroFails)
	}
	for i, runs := range c.Choose(family, h.zeroFails) {
		runs = MoveMarkers(runs, family[i], markers[i])
		last := int64(-never)
		for _, run := range runs {
			for _, at := range family[i][run.Stream].T[run.From:run.To] {
				at += run.Delay
				if at <= last {
					t.Fatalf("%d is shown after %d", at, last)
				}
				last = at
				if within.from <= at && at <= within.to {
					picks[i] = append(picks[i], pick{at, rankOf(run, at, markers[i])})
				}
			}
		}
	}
	return picks
}

func rankOf(run Run, at int64, markers []Marker) int {
	isAdded := func(m Marker) bool { return m.T == at && m.Fate == Added }
	if run.Delay != 0 && slices.ContainsFunc(markers, isAdded) {
		return noRank
	}
	return run.Stream
}

var always = span{-never, never}

// clip returns a copy of the samples within a span.
func clip(family [][]Stream, within span) [][]Stream {
	clipped := make([][]Stream, len(family))
	for i, streams := range family {
		clipped[i] = make([]Stream, len(streams))
		for rank, s := range streams {
			for k, t := range s.T {
				if within.from <= t && t <= within.to {
					clipped[i][rank].add(t, s.V[k])
				}
			}
		}
	}
	return clipped
}

func scribbled(seed uint64) *hostile {
	h := newHostile(seed)
	h.every = max(h.every, 30_000)
	for rank := range h.family[0] {
		h.scribble(rank, h.Int64N(20*h.every), (30+h.Int64N(50))*h.every)
	}
	return h
}

func TestOneReplicaIsShownWhole(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		h := newHostile(seed)
		rank := h.IntN(len(h.family[0]))
		h.scribble(rank, 0, 40*h.every)
		for i, picks := range h.shown(t, h.family, always) {
			require.Len(t, picks, len(h.family[i][rank].T), "seed %d", seed)
		}
	}
}

func TestNothingBeyondReachMatters(t *testing.T) {
	t.Parallel()
	for seed := range evenAndUnevenSeeds {
		h := scribbled(seed)
		inner := spanAround(h.Int64N(70*h.every), h.Int64N(3*h.every))
		clipped := clip(h.family, span{inner.from - Reach, inner.to + Reach})
		require.Equal(t, h.shown(t, h.family, inner), h.shown(t, clipped, inner), "seed %d", seed)
	}
}

func TestAffectedBoundsWhatAWriteChangesAndWhatThatDependsOn(t *testing.T) {
	t.Parallel()
	for seed := range evenAndUnevenSeeds {
		checkAffected(t, seed)
	}
}

// The best replica's samples all lie before the ones that are needed, so another stream carries the marker once they are cut off.
func TestAnAddedMarkerNeedsNoEarlySampleOfTheBestReplica(t *testing.T) {
	checkAffected(t, 11708|replacedSeed)
}

func checkAffected(t *testing.T, seed uint64) {
	h := newHostile(seed)
	for rank := range h.family[0] {
		h.scribble(rank, h.Int64N(40*h.every), (60+h.Int64N(100))*h.every)
	}
	written := (50 + h.Int64N(100)) * h.every
	from, needed := Affected(h.family, written)
	earlier, later := span{-never, from - 1}, span{from, never}
	assert.Equal(t, h.shown(t, h.family, earlier), h.shown(t, clip(h.family, span{-never, written - 1}), earlier), "seed %d", seed)
	assert.Equal(t, h.shown(t, h.family, later), h.shown(t, clip(h.family, span{needed, never}), later), "seed %d", seed)
}

func TestOrderOfSeriesAndEmptyStreamsDoNotMatter(t *testing.T) {
	t.Parallel()
	for seed := range seeds {
		h := scribbled(seed)
		empty := h.IntN(len(h.family[0]) + 1)
		padded := [][]Stream{nil}
		for _, streams := range slices.Backward(h.family) {
			padded = append(padded, slices.Insert(slices.Clone(streams), empty, Stream{}))
		}
		got := h.shown(t, padded, always)[1:]
		slices.Reverse(got)
		for _, picks := range got {
			for i := range picks {
				if picks[i].rank > empty {
					picks[i].rank--
				}
			}
		}
		require.Equal(t, h.shown(t, h.family, always), got, "seed %d", seed)
	}
}

func TestTheScanAgreesWithJudgingEverySample(t *testing.T) {
	t.Parallel()
	var c Chooser
	for seed := range evenAndUnevenSeeds {
		h := scribbled(seed)
		c.Choose(h.family, h.zeroFails)
		for _, s := range c.family {
			for rank := range s {
				for i, shown := range s[rank].shown {
					if shown != c.shows(s, rank, i) {
						t.Fatalf("seed %d: sample %d of rank %d", seed, i, rank)
					}
				}
			}
		}
	}
}

func (s Stream) last() int64    { return s.T[len(s.T)-1] }
func (s Stream) lastGap() int64 { return s.last() - s.T[len(s.T)-2] }

// steadyGap returns a random gap that is Steady after another.
func (h *hostile) steadyGap(before int64) int64 {
	for {
		jitter := min(before/10, 1000)
		gap := before + oneOf(h, 0, 0, jitter, -jitter, h.Int64N(jitter))
		if Steady(before, gap) {
			return gap
		}
	}
}

// settle makes a family in which the leading rank keeps a beat, or else a pace, from time 0 on.
func (h *hostile) settle(leading int, uneven bool) {
	h.every = min(h.every, 110_000)
	gaps := Settled + h.IntN(6)
	if uneven {
		gaps += paceGaps
		h.family = h.family[:1]
	}
	for rank := range h.family[0] {
		from := oneOf(h, -30*h.every, -h.Int64N(6*h.every), h.Int64N(4*h.every))
		to := -h.Int64N(3 * h.every)
		if rank > leading || (rank < leading && h.IntN(2) == 0) {
			to = (int64(gaps) + 2 - h.Int64N(oneOf[int64](h, 5, 12))) * h.every
		}
		h.scribble(rank, from, to)
	}
	times, gap := []int64{0}, h.every
	for range gaps + 1 {
		times = append(times, times[len(times)-1]+gap)
		if uneven {
			gap = h.every/2 + h.Int64N(h.every)
		} else {
			gap = h.steadyGap(gap)
		}
	}
	for _, streams := range h.family {
		phase := oneOf(h, 0, 0, 0, h.Int64N(h.every))
		for _, at := range times[:gaps+1+h.IntN(2)] {
			streams[leading].add(at+phase, float64(at+1e9+h.every))
		}
	}
}

func TestASettledFamilyShowsItsLeadersAppendsAndNoOthers(t *testing.T) {
	t.Parallel()
	for _, uneven := range []bool{false, true} {
		settled := uint64(0)
		for seed := range evenAndUnevenSeeds {
			isSettled, err := appendToSettled(t, seed, uneven)
			assert.NoError(t, err, "seed %d, uneven %t", seed, uneven)
			if isSettled {
				settled++
			}
		}
		require.Greater(t, settled, *worlds/10)
	}
}

// Three replicas write a histogram, and the first gives its buckets different timestamps.
func TestAStandbysAppendLeavesASettledHistogramAlone(t *testing.T) {
	for _, seed := range []uint64{2122, 42877, 53725, 75347, 76285} {
		_, err := appendToSettled(t, seed, false)
		require.NoError(t, err)
	}
}

// appendToSettled draws a family. If that is settled, it checks what a dozen appends change.
func appendToSettled(t *testing.T, seed uint64, uneven bool) (settled bool, _ error) {
	h := newHostile(seed)
	h.replaces = false // Lead says nothing of kin. The store looks for Events near every append.
	h.settle(h.IntN(2), uneven)
	var c Chooser
	c.Choose(h.family, h.zeroFails)
	lead, settled := c.Lead()
	if !settled {
		return false, nil
	}
	leading := lead.Rank
	want := h.shown(t, h.family, always)
	for range 12 {
		i := h.IntN(len(h.family))
		leader := &h.family[i][leading]
		rank := leading + h.IntN(len(h.family[i])-leading)
		v := float64(1 + h.Int64N(2e9))
		if len(leader.T) == 0 || leader.last() < lead.Since {
			continue
		}
		if rank == leading {
			gap, ok := h.nextGap(*leader, lead.Pace)
			if !ok {
				break
			}
			leader.add(leader.last()+gap, v)
			want[i] = append(want[i], pick{leader.last(), rank})
		} else {
			h.appendHidden(&h.family[i][rank], *leader, lead, v)
		}
		for k, got := range h.shown(t, h.family, always) {
			if !slices.Equal(want[k], got) {
				return true, fmt.Errorf("with %+v, an append to rank %d of series %d makes series %d show %v in place of %v",
					lead, rank, i, k, without(got, want[k]), without(want[k], got))
			}
		}
	}
	return true, nil
}

// nextGap draws a gap for the leader, and reports whether the family stays settled with it.
func (h *hostile) nextGap(leader Stream, pace *Pace) (int64, bool) {
	if pace == nil {
		return h.steadyGap(leader.lastGap()), true
	}
	gap := 1 + h.Int64N(pace.Allowance+1)
	return gap, pace.Append(gap)
}

// appendHidden appends a success to a worse stream where it must change nothing, if there is such a time.
func (h *hostile) appendHidden(worse *Stream, leader Stream, lead Lead, v float64) {
	from, to := lead.HiddenFrom, leader.last()+Patience(leader.lastGap())
	if lead.Pace != nil {
		to = leader.last() + lead.Pace.Allowance
	}
	if len(worse.T) > 0 {
		from = max(from, worse.last()+1)
	}
	if from <= to {
		worse.add(oneOf(h, from, to, from+h.Int64N(to-from+1)), v)
	}
}

func without(list, others []pick) []pick {
	return slices.DeleteFunc(slices.Clone(list), func(p pick) bool { return slices.Contains(others, p) })
}

// A copy of a shard that lacks older samples must find the same end of a series as the others. That is why the store's agreedFrom
// needs a margin of DelayedReach, and not of Reach.
func TestNothingBeyondDelayedReachMovesASeriesEnd(t *testing.T) {
	t.Parallel()
	var c Chooser
	delayed := uint64(0)
	for seed := range evenAndUnevenSeeds {
		h := scribbled(seed)
		end := (20 + h.Int64N(40)) * h.every
		family := clip(h.family[:1], span{-never, end - 1})
		family[0][h.IntN(2)].add(end, staleMarker)
		picks := h.shown(t, family, span{end + 1, never})[0]
		near := clip(family, spanAround(end, DelayedReach))[0]
		if last := c.LastDelayed(near, h.zeroFails, end+1); len(picks) > 0 {
			require.Equal(t, picks[len(picks)-1].t, last, "seed %d", seed)
			delayed++
		} else {
			require.Less(t, last, end, "seed %d", seed)
		}
	}
	require.Greater(t, delayed, *worlds/10)
}
