package host

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"
	"time"
	"unsafe"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/write/replica"
)

const (
	minSweepEvery = 5 * time.Second
	maxSweepEvery = store.MaxSweepEvery
	// A floor that is so far ahead of a shard's does not wait for the next step. Someone has lowered the retention.
	floorLeap = 6 * maxSweepEvery

	// A shard that has grown by one series in grownShare, and by leastGrowth, may be in a rollout. Retiring any series takes a pass
	// over all, so it waits for one in culledShare.
	grownShare, leastGrowth, culledShare = 16, 1000, 32
	// crowdedEvery is each turn of the upkeep loop.
	crowdedEvery = time.Second / 2
)

// sweeper says when one shard's upkeep entries are due. Series, their owners and descriptions age by sweeps, so two must
// never be less than a period apart, whoever leads. Every replica therefore times the next sweep from when it saw the last
// applied, on its own clock.
type sweeper struct {
	watching bool
	sweeps   uint64        // of the shard, when last looked at
	sweptAt  time.Duration // not before the last of them

	offeredFloor int64         // by this node
	flooredAt    time.Duration // when it was
	loggedAt     time.Duration // when this node last offered a sweep, or series that have ended

	// inParts is set while an upkeep is being logged in parts. Only the atomic fields may be used outside the upkeep loop.
	inParts    atomic.Bool
	endedBytes atomic.Int64 // of ended

	horizonAt time.Duration // when this node last looked for files that may leave the disk

	searchedAt time.Duration
	waits      bool           // for the node's next wave
	isCrowded  bool           // see seriesLimit.isCrowded
	ended      []batch.Ending // what that search found
	sizes      [3]int64       // the shard's live series at its last sweeps, the oldest first
}

// watch must be called often, whether or not the node leads. phase spreads the shards over the period.
func (s *sweeper) watch(sweeps uint64, now, every time.Duration, phase float64) {
	switch spread := time.Duration(phase * float64(every)); {
	case !s.watching && sweeps == 0:
		s.sweptAt = now - spread
	case !s.watching: // the last may have been a moment ago
		s.sweptAt = now + spread/4
	case sweeps != s.sweeps:
		s.sweptAt = now
	}
	s.watching = true
	s.sweeps = sweeps
}

// noteSize comes before each watch.
func (s *sweeper) noteSize(sh *store.Shard) {
	if s.watching && sh.Sweeps() == s.sweeps {
		return
	}
	series := sh.Usage().Series
	if s.watching {
		s.sizes = [...]int64{s.sizes[1], s.sizes[2], series}
	} else {
		s.sizes = [...]int64{series, series, series}
	}
}

// due returns the entry that the shard's primary should log now, or nil. cullEvery is as in search.
func (s *sweeper) due(sh *store.Shard, floor int64, cullEvery, now, every time.Duration) *batch.Upkeep {
	u := batch.Upkeep{Floor: floor}
	moves := floor > sh.Floor() && (floor != s.offeredFloor || now-s.flooredAt >= minSweepEvery)
	if moves {
		s.offeredFloor = floor
		s.flooredAt = now
	}
	if now-s.sweptAt >= every && now-s.loggedAt >= minSweepEvery {
		u.Sweep = s.sweeps + 1
	}
	u.Ended = s.search(sh, cullEvery, now)
	if !moves && u.Sweep == 0 && len(u.Ended) == 0 {
		if sh.HasLegacyPairs() {
			return &batch.Upkeep{Floor: math.MinInt64}
		}
		return nil
	}
	if u.Sweep != 0 || len(u.Ended) > 0 {
		s.loggedAt = now
	}
	return &u
}

// search returns the series that should retire ahead of their time, which are those that two searches in a row find. A node that
// is short of room searches every cullEvery. On any other that is 0, and series with stale markers only give way to new ones, as
// in a rollout. Those of targets that are down stay, since their return would cost more than they do.
// In a rollout on a crowded node they give way at once, or the new ones would hold their sender up for three scrapes.
func (s *sweeper) search(sh *store.Shard, cullEvery, now time.Duration) (confirmed []batch.Ending) {
	series := sh.SeriesCount()
	hasGrown := series-slices.Min(s.sizes[:]) >= max(series/grownShare, leastGrowth)
	every, isUrgent := cmp.Or(cullEvery, store.EndedEvery), s.isCrowded && hasGrown
	if isUrgent {
		every = crowdedEvery
	}
	if s.waits || now-s.searchedAt < every {
		return nil
	}
	s.searchedAt = now
	defer func() { s.endedBytes.Store(int64(cap(s.ended)) * int64(unsafe.Sizeof(batch.Ending{}))) }()
	switch {
	case isUrgent:
		confirmed, s.ended = sh.EndedOrMarked(sh.Now(), s.ended)
		return confirmed
	case cullEvery > 0:
		confirmed, s.ended = sh.Ended(sh.Now(), s.ended)
		return confirmed
	case !hasGrown:
		s.ended = nil
		return nil
	}
	confirmed, s.ended = sh.Marked(sh.Now(), s.ended)
	if int64(len(confirmed)) < series/culledShare {
		return nil
	}
	return confirmed
}

// floorStep returns the floor that shards log. It moves once a period, on all at once, so that a query seldom meets two.
func floorStep(floor int64, every time.Duration) int64 {
	if floor == math.MinInt64 {
		return floor
	}
	step := every.Milliseconds()
	return floor - (floor%step+step)%step
}

// sweep logs the upkeep that is due in the shards that this node leads.
func (h *Host) sweep() {
	m := h.cfg.Control.Map()
	if m == nil {
		return
	}
	every := sweepEvery(m)
	for _, s := range h.slots.all() {
		if sh := s.held.Load(); sh != nil {
			s.sweeper.noteSize(sh)
			s.sweeper.watch(sh.Sweeps(), h.now(), every, s.phase())
		}
	}
	var entries batch.Frame
	wave := max(h.wave()-int(h.unretired.Load()), 0)
	now, cullEvery, nodes := h.now(), time.Duration(h.series.cullEvery.Load()), m.CountLive(cluster.Node)
	for _, s := range h.led() {
		if sh := s.held.Load(); sh != nil && s.sweeper.watching && !s.sweeper.inParts.Load() {
			floor := floorStep(m.Floor, every)
			leapt := m.Floor > sh.Floor()+floorLeap.Milliseconds()
			if leapt || (m.Floor > sh.Floor() && h.cramped(s.id)) {
				floor = m.Floor
			}
			s.sweeper.waits = wave == 0
			s.sweeper.isCrowded = h.series.isCrowded.Load()
			u := s.sweeper.due(sh, floor, cullEvery, now, every)
			if u != nil {
				u.Ended = u.Ended[:min(len(u.Ended), wave)] // The next search finds the rest again.
				wave -= len(u.Ended)
			}
			// No later primary can raise it again, since its view is in a map that has been rewound too.
			if m.Rewinds > 0 && sh.Floor() > m.Clock {
				u = cmp.Or(u, new(batch.Upkeep))
				u.Floor = m.Floor
				u.Rewind = true
			}
			if stage := h.nextListing(s, sh, nodes); stage != batch.Unlisted {
				u = cmp.Or(u, &batch.Upkeep{Floor: math.MinInt64})
				u.Listing = stage
			}
			if u == nil && sh.ExemplarBytes() > 0 && sh.ExemplarsOutgrow(h.exemplarRoom(s.id)) {
				u = &batch.Upkeep{Floor: math.MinInt64}
			}
			if entry := h.horizonEntry(s, sh); entry != nil {
				entries = append(entries, batch.Entry{Shard: s.id, Data: entry})
			}
			if u != nil && !h.maybeLogInParts(m, s, sh, u) {
				entries = append(entries, batch.Entry{Shard: s.id, Data: h.upkeepEntry(s.id, sh, u)})
			}
		}
	}
	if len(entries) > 0 {
		h.step(func(n *replica.Node) {
			for _, e := range entries {
				n.Submit(e.Shard, e.Data, nil)
			}
		})
	}
}

// upkeepEntry adds the capacity for exemplars, so that a shard which gets none any more gives up room to the others.
func (h *Host) upkeepEntry(id cluster.ShardID, sh *store.Shard, u *batch.Upkeep) []byte {
	entry := u.Append(nil)
	if sh.ExemplarBytes() == 0 {
		return entry
	}
	return h.exemplarRoom(id).Append(entry)
}

// sweepEvery is a tenth of the retention, within bounds.
func sweepEvery(m *cluster.Map) time.Duration {
	if m.Clock == 0 || m.Floor < m.Clock-10*maxSweepEvery.Milliseconds() {
		return maxSweepEvery
	}
	return max(minSweepEvery, time.Duration(m.Clock-m.Floor)*time.Millisecond/10)
}
