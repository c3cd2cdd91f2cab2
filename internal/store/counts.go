package store

import (
	"iter"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/common/model"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/pairs"
	"harborline.example/tidemark/internal/tenant"
)

// A shard keeps counts of its series by metric and by Group, so that nobody has to walk the series to learn them. Each slot has
// a standing, and every count is the sum of its series' standings. An entry recounts the series that it begins, ends or brings
// back. Silence comes with no entry, so Review looks for that in the background.
//
// Standings depend on the time at which this copy looked, and are no part of the shard's state.

// standing is the set of counts that a series is in.
type standing uint8

const (
	isResident standing = 1 << iota // Count.Resident
	isCounted                       // Count.Counted
	isNewborn                       // Count.Newborn
	isOverdue                       // Count.Overdue
	isLive                          // MetricCount.Live
	isActive                        // MetricCount.Active
	isBehind                        // MetricCount.Behind
	isOld                           // MetricCount.Old

	// usual is the standing of a series that is being scraped, which only a stale marker or silence can change.
	usual = isResident | isCounted | isLive | isActive
)

// has returns 1 or 0.
func (s standing) has(bit standing) int64 { return int64(min(s&bit, 1)) }

// tally is how one slot is counted.
type tally struct {
	weight   uint8 // see Weight. The longest labels weigh 129
	standing standing
	touched  bool // it is in counts.touched
}

// counts is under the shard's mu.
type counts struct {
	groups  map[Group]Count
	counter Counter // or nil
	// skipsLate is nil, or reports that the counter has no use for Late series at present.
	skipsLate func() bool

	// paused says that the shard is replaying its log, and no series has a standing yet. It had had savedBirths by its checkpoint.
	paused      bool
	savedBirths uint64

	lastGroup groupOfBase

	touched []uint32 // the slots whose standing the entry being applied may have changed
	changes []Change // that groups and counter have not been given yet
	late    []Late   // likewise

	resident, bytes, textBytes atomic.Int64 // see SeriesMemory, which reads them without mu

	// These make up Flushable.
	extraBytes     int64 // of Shard.extras and Shard.frozen
	frozenRetirees int   // the series in limbo that a checkpoint has captured
}

// MetricCount is what one metric has on a shard. A series whose newest sample a restore or an import has brought is in
// neither count, and a pair's series counts once.
type MetricCount struct {
	Name   string
	Live   int64 // series in memory
	Active int64 // those with no stale marker, for which a sample has arrived within three intervals
	// Review alone keeps these two up to date while a series is active, so that a backlog's samples need no recount.
	Behind int64 // those of Active whose newest sample is over 5 minutes old
	Old    int64 // those of Live whose newest sample is over 15 minutes old

	Bytes int64 // its share of the shard's files and of the samples that are in none yet, by series
}

// EachMetricCount visits the metrics of one tenant or of tenant.All, with those of a tenant together, under the shard's lock.
func (sh *Shard) EachMetricCount(scope tenant.Scope, visit func(MetricCount)) {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	for _, count := range sh.metricCountsLocked(scope) {
		visit(count)
	}
}

func (sh *Shard) metricCountsLocked(scope tenant.Scope) iter.Seq2[*metric, MetricCount] {
	bytes := float64(sh.unflushed)
	for _, f := range sh.files {
		bytes += float64(f.Size())
	}
	perSeries := bytes / float64(max(int(sh.live.series.Len())-sh.live.streams, 1))
	return func(yield func(*metric, MetricCount) bool) {
		for m := range sh.live.metricsIn(scope) {
			count := MetricCount{
				Name: m.name, Live: int64(m.live), Active: int64(m.active), Behind: int64(m.behind), Old: int64(m.old),
				Bytes: int64(perSeries * float64(len(m.Slots))),
			}
			if !yield(m, count) {
				return
			}
		}
	}
}

// SetCounter gives counter the shard's counts, and from then on their changes. An earlier Counter is told that all series
// have gone. counter may be nil.
func (sh *Shard) SetCounter(counter Counter) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.measureSeries() // A shard that replays its log has had no recount.
	sh.counts.setCounter(counter)
}

func (c *counts) setCounter(counter Counter) {
	tell := func(to Counter, sign int64) {
		if to == nil {
			return
		}
		changes := make([]Change, 0, len(c.groups))
		for g, count := range c.groups {
			changes = append(changes, Change{Group: g, Count: Count{}.Plus(count, sign)})
		}
		to(changes, nil)
	}
	tell(c.counter, -1)
	c.counter = counter
	tell(counter, +1)
}

// mayChangeCounts reports whether an append at some time can change its series' standing. A load of history would be half as
// fast if each of its samples were recounted.
func (sh *Shard) mayChangeCounts(t int64) bool {
	return t >= sh.arrivals.now-batch.HistoryAge.Milliseconds() || len(sh.loaded) > 0
}

// touch has a live series recounted at the end of the entry. A stream stands for its series.
func (sh *Shard) touch(slot uint32) {
	if sh.counts.paused {
		return
	}
	if sh.live.at(slot).is(aStream) {
		c := sh.replicas.Find(slot)
		if c == nil {
			return
		}
		slot = c.Slot()
	}
	if t := sh.live.tallyAt(slot); !t.touched {
		t.touched = true
		sh.counts.touched = append(sh.counts.touched, slot)
	}
}

// recount brings the counts up to date with the touched series.
func (sh *Shard) recount(now time.Time) {
	c := &sh.counts
	j := judge{now: now}
	for _, slot := range c.touched {
		if sh.live.inSlot(slot) == nil { // It has retired since.
			continue
		}
		sh.live.tallyAt(slot).touched = false
		v := sh.recalledTimesOf(slot)
		found := j.of(v)
		isBorn := sh.live.tallyAt(slot).standing == 0 && !found.isHistory
		sh.eachStanding(slot, found.standing, now, func(member uint32, to standing) { sh.setStanding(member, to, isBorn) })
		c.late = sh.appendLate(c.late, slot, found, &c.lastGroup)
	}
	if len(c.changes)+len(c.late) > 0 {
		sh.measureSeries()
		c.publish()
	}
	c.touched = emptied(c.touched)
	c.lastGroup = groupOfBase{}
}

func (c *counts) publish() {
	if c.groups == nil {
		c.groups = map[Group]Count{}
	}
	for _, change := range c.changes {
		count := c.groups[change.Group].Plus(change.Count, 1)
		c.groups[change.Group] = count
		c.resident.Add(change.Resident)
		if count == (Count{}) {
			delete(c.groups, change.Group)
		}
	}
	if c.counter != nil {
		c.counter(c.changes, c.late)
	}
	c.changes = emptied(c.changes)
	c.late = emptied(c.late)
}

// emptied keeps a short list's memory for the next entry. A node has too many shards to keep a long one for each.
func emptied[T any](list []T) []T {
	const short = 128
	if cap(list) > short {
		return nil
	}
	return list[:0]
}

// eachStanding visits a series and its live streams, with the standing that each should have. own is the series' own.
func (sh *Shard) eachStanding(slot uint32, own standing, now time.Time, visit func(uint32, standing)) {
	visit(slot, own)
	if !sh.live.at(slot).is(replicated) {
		return
	}
	var resident, active int
	for stream := range sh.replicas.Of(slot).Streams {
		var to standing
		resident++
		if resident > pairs.FreeStreams {
			to |= isResident
		}
		// A replica's former name stops counting sooner than a series, or restarting a pair would triple the count for five minutes.
		if sh.timesOf(stream).isActive(now) {
			to |= isActive // A sample of such a stream needs no recount.
			active++
			if active > pairs.FreeStreams {
				to |= isCounted
			}
		}
		visit(stream, to)
	}
}

// setStanding moves a live slot between counts. The next recount publishes that.
func (sh *Shard) setStanding(slot uint32, to standing, isBorn bool) {
	t, s := sh.live.tallyAt(slot), sh.live.at(slot)
	from := t.standing
	if from == to {
		return
	}
	t.standing = to
	by := func(bit standing) int64 { return to.has(bit) - from.has(bit) }
	if !s.is(aStream) {
		m := sh.metricOf(slot)
		m.live += int32(by(isLive))
		m.active += int32(by(isActive))
		m.behind += int32(by(isBehind))
		m.old += int32(by(isOld))
		s.traits &^= unusual
		if to&^(isOverdue|isBehind|isOld) != usual {
			s.traits |= unusual
		}
	}
	count := Count{}.Plus(Count{by(isResident), by(isCounted), by(isNewborn), by(isOverdue)}, int64(t.weight))
	if count == (Count{}) {
		return
	}
	change, changes := Change{sh.groupAt(slot, &sh.counts.lastGroup), count, isBorn}, sh.counts.changes
	if last := len(changes) - 1; last >= 0 && changes[last].Group == change.Group && changes[last].Born == isBorn {
		changes[last].Count = changes[last].Plus(count, 1)
	} else {
		sh.counts.changes = append(changes, change)
	}
}

// groupOfBase is the last answer of groupAt. It holds until the pool is renewed, which comes only after a recount.
type groupOfBase struct {
	Group
	base uint32 // 1 more than in labelpool.Ref, or 0
}

// groupAt goes by a series' base, since those that share one have one job. Its callers mostly give it siblings in a row.
func (sh *Shard) groupAt(slot uint32, last *groupOfBase) Group {
	c := sh.live.cohortAt(slot)
	if last.base == c.base+1 {
		return last.Group
	}
	m := sh.live.metrics[c.metric]
	likely := int(m.jobPosition.Load())
	job, position := sh.live.pool.GetNear(c.base, model.JobLabel, likely)
	if position != likely {
		m.jobPosition.Store(int32(position))
	}
	*last = groupOfBase{groupOf(m.name, job), c.base + 1}
	return last.Group
}

// SkipLateWhile spares the search for Late series while skips returns true. During a load of history that is every series, and
// four fifths of a Review.
func (sh *Shard) SkipLateWhile(skips func() bool) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.counts.skipsLate = skips
}

func (c *counts) wantsLate() bool {
	return c.counter != nil && (c.skipsLate == nil || !c.skipsLate())
}

// appendLate appends a series if it is Late. Siblings in a row become one.
func (sh *Shard) appendLate(dst []Late, slot uint32, found *finding, last *groupOfBase) []Late {
	if !found.isLate || !sh.counts.wantsLate() {
		return dst
	}
	late := Late{Group: sh.groupAt(slot, last), EndsAt: found.endsAt, RetiresAt: found.retiresAt}
	weight := int64(sh.live.tallyAt(slot).weight)
	if n := len(dst) - 1; n >= 0 && dst[n] == (Late{late.Group, dst[n].Weight, late.EndsAt, late.RetiresAt}) {
		dst[n].Weight += weight
		return dst
	}
	late.Weight = weight
	return append(dst, late)
}

// reviewRun is how many slots Review looks at under one hold of the shard's lock.
const reviewRun = 1024

// Review takes the series that have fallen silent out of the counts, and tells the Counter of all that are Late.
func (sh *Shard) Review(now time.Time) {
	var changed []uint32
	var late []Late
	for from, more := uint32(0), true; more; from += reviewRun {
		sh.mu.RLock()
		if sh.counts.paused {
			sh.mu.RUnlock()
			return
		}
		more = int(from+reviewRun) < int(sh.live.slots())
		changed, late = sh.reviewFrom(from, now, changed[:0], late[:0])
		sh.measureSeries()
		if len(late) > 0 {
			sh.counts.counter(nil, late)
		}
		sh.mu.RUnlock()
		if len(changed) == 0 {
			continue
		}
		sh.mu.Lock()
		for _, slot := range changed {
			if sh.live.inSlot(slot) != nil {
				sh.touch(slot)
			}
		}
		sh.recount(now)
		sh.mu.Unlock()
	}
}

// reviewFrom appends the series of one run whose standing is out of date, and those of the others that are Late.
func (sh *Shard) reviewFrom(from uint32, now time.Time, changed []uint32, late []Late) ([]uint32, []Late) {
	nowMillis := now.UnixMilli()
	j := judge{now: now}
	var group groupOfBase
	for slot := from; slot < min(from+reviewRun, sh.live.slots()); slot++ {
		s := sh.live.inSlot(slot)
		if s == nil || s.is(aStream) {
			continue
		}
		isPlain := sh.live.tallyAt(slot).standing == usual && !s.is(replicated)
		if isPlain && s.newest+silenceOf(s.gap).Milliseconds() >= nowMillis { // nearly all
			continue
		}
		found, isOutdated := j.of(sh.recalledTimesOf(slot)), false
		sh.eachStanding(slot, found.standing, now, func(member uint32, to standing) {
			isOutdated = isOutdated || sh.live.tallyAt(member).standing != to
		})
		if isOutdated {
			changed = append(changed, slot)
		} else {
			late = sh.appendLate(late, slot, found, &group)
		}
	}
	return changed, late
}

// EndReplay gives its counts to a shard from OpenToReplay. Counting at each entry would take a quarter of a restart.
func (sh *Shard) EndReplay() {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if !sh.counts.paused {
		return
	}
	counter := sh.counts.counter
	sh.counts.paused = false
	sh.arrivals = arrivals{since: sh.Now().UnixMilli()}
	sh.counts.setCounter(nil) // The checkpoint's series are no births to it.
	sh.countBorn(0, sh.counts.savedBirths)
	sh.counts.setCounter(counter)
	sh.countBorn(sh.counts.savedBirths+1, math.MaxUint64)
}

// countBorn counts the series whose numbers among the shard's births are in [first, last].
func (sh *Shard) countBorn(first, last uint64) {
	now := sh.Now()
	for slot, s := range sh.live.all {
		if birth := sh.live.birthAt(slot); first <= birth && birth <= last && !s.is(aStream) {
			sh.touch(slot)
		}
		if len(sh.counts.touched) == reviewRun {
			sh.recount(now)
		}
	}
	sh.recount(now)
}
