package store

import (
	"cmp"
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// What a series shows at a dedup.Ending depends on where the streams of its kin begin. Those may be written before it or after.
// So a choice looks for the beginnings (family.isReplaced), and an entry that may have changed one looks for the endings (reviewKin).

// kinWorkPerEntry bounds the looking for beginnings under the shard's lock. It is in the unit of postpone.go.
const kinWorkPerEntry = 1 << 20

// errKinWork means that an entry has used up kinWorkPerEntry, and must leave a choice to reads.
var errKinWork = errors.New("too many series to search")

func isLeftToReads(err error) bool { return errors.Is(err, errRemote) || errors.Is(err, errKinWork) }

// kinship is a live series' place in the list of its kin, which descends by changedUntil. So a look at the newest scrape
// passes over the series that merely go on.
type kinship struct {
	key            uint64 // as kinKey gives it, or 0 if the series has no kin
	previous, next *choice
	changedUntil   int64 // no stream has a later beginning or stale marker
	markedUntil    int64 // nor a later stale marker
}

func kinKey(lset labels.Labels) uint64 {
	kin, ok := dedup.KinOf(lset)
	if !ok {
		return 0
	}
	return max(segment.KeyOf(kin).Lo, 1)
}

// joinKin puts a series that is in no list at the head of its kin's.
func (st *replicaState) joinKin(c *choice, changedUntil int64) {
	if c.kin.key == 0 {
		return
	}
	if st.kin == nil {
		st.kin = map[uint64]*choice{}
	}
	c.kin.changedUntil = max(c.kin.changedUntil, changedUntil)
	if head := st.kin[c.kin.key]; head != nil {
		c.kin.changedUntil = max(c.kin.changedUntil, head.kin.changedUntil)
		c.kin.next = head
		head.kin.previous = c
	}
	st.kin[c.kin.key] = c
}

func (st *replicaState) leaveKin(c *choice) {
	previous, next := c.kin.previous, c.kin.next
	c.kin.previous = nil
	c.kin.next = nil
	if next != nil {
		next.kin.previous = previous
	}
	switch {
	case previous != nil:
		previous.kin.next = next
	case next != nil:
		st.kin[c.kin.key] = next
	default:
		delete(st.kin, c.kin.key)
	}
}

// noteChange says that a live series may have a new beginning or stale marker up to a time.
func (st *replicaState) noteChange(c *choice, until int64) {
	if until > c.kin.changedUntil {
		st.leaveKin(c)
		st.joinKin(c, until)
	}
}

// beginnings is a range in which the entry being applied may have added or removed a beginning of some series of one kin.
type beginnings struct {
	segment.Range
	choice *choice      // of one of the series
	best   turn.Replica // none of them has a better stream there
}

// noteBeginning follows each sample of a named stream, except the steady appends of a settled lead.
func (sh *Shard) noteBeginning(c *choice, own *stream, t int64, v float64, appended bool) {
	s := sh.live.at(own.slot)
	isMarker := value.IsStaleNaN(v)
	goesOn := !own.mayHaveEnded && 0 < s.gap && s.gap <= dedup.KinReach
	if appended {
		own.mayHaveEnded = isMarker
	}
	if isMarker {
		c.kin.markedUntil = max(c.kin.markedUntil, t)
		sh.replicas.noteChange(c, t)
	}
	b := beginnings{Range: segment.Range{MinT: t, MaxT: t}, choice: c, best: c.streams[0].replica}
	switch {
	case !appended: // It decides whether the next sample is a beginning.
		b.MaxT = min(widened(b.Range, dedup.KinReach).MaxT, s.newest)
	case isMarker, goesOn && t-int64(s.gap) >= sh.floor:
		return
	}
	if c.othersUntil >= widened(b.Range, dedup.LongestDelay).MinT {
		b.best = turn.Unnamed
	}
	sh.replicas.noteChange(c, b.MaxT)
	sh.replacements.changes[uint8(c.kin.key)]++
	sh.beginnings = sh.appendBeginnings(sh.beginnings, b)
}

// appendBeginnings joins b to the last of the list, if that is of the same kin and near it.
func (sh *Shard) appendBeginnings(list []beginnings, b beginnings) []beginnings {
	if len(list) == 0 {
		return append(list, b)
	}
	last := &list[len(list)-1]
	if last.choice.kin.key != b.choice.kin.key || !widened(last.Range, dedup.KinReach).Overlaps(b.MinT, b.MaxT) {
		return append(list, b)
	}
	last.Range = hull(last.Range, b.Range)
	if b.best != last.best && sh.replicas.names.compare(b.best, last.best) < 0 {
		last.best = b.best
	}
	return list
}

// reviewKin follows an entry's choices. It finds the series whose turns its beginnings have made wrong.
func (sh *Shard) reviewKin() {
	list := sh.beginnings
	sh.beginnings = nil
	slices.SortFunc(list, func(a, b beginnings) int {
		return cmp.Or(cmp.Compare(a.choice.kin.key, b.choice.kin.key), cmp.Compare(a.MinT, b.MinT))
	})
	joined := list[:0]
	for _, b := range list {
		joined = sh.appendBeginnings(joined, b)
	}
	for i := 0; i < len(joined) && sh.err == nil; i++ {
		sh.err = sh.reviewEndings(joined[i])
	}
	sh.kinWork = 0
}

func (sh *Shard) reviewEndings(b beginnings) error {
	f := sh.newFamily(true)
	defer f.release()
	near := widened(b.Range, dedup.LongestDelay)
	lset := func() labels.Labels { return sh.live.labels(b.choice.slot) }
	hasMarker := func(c *choice) bool { return c.kin.markedUntil >= b.MinT }
	kin, err := f.findKin(b.choice.kin.key, lset, segment.Range{MinT: b.MinT, MaxT: near.MaxT}, hasMarker)
	if err != nil {
		return err
	}
	for i := range kin {
		m := &kin[i]
		if !sh.mayHaveEnding(sh.unexpired(m.turns, near.MinT), near, b.best) {
			continue
		}
		wrong, err := f.wrongEndings(*m, b)
		if isLeftToReads(err) {
			wrong = near
		} else if err != nil {
			return err
		}
		if wrong.MinT > wrong.MaxT {
			continue
		}
		sh.revision++
		if m.live() {
			m.choice.unsettleNear(wrong.MaxT)
		}
		sh.leaveToReads(m, sh.live.at(b.choice.slot).metric, wrong)
	}
	return nil
}

// mayHaveEnding reports whether turns allow for an Ending in a range that a series can replace, given its best replica.
func (sh *Shard) mayHaveEnding(turns turn.List, in segment.Range, best turn.Replica) bool {
	for p := range turns.Within(in.MinT, in.MaxT) {
		hasStream := p.Replica == turn.Unnamed || p.Replica >= turn.FirstNamed
		if !hasStream || sh.replicas.names.compare(p.Replica, best) > 0 {
			return true
		}
	}
	return false
}

// wrongEndings returns the span of a series' Endings at which some beginnings may have changed what is shown.
func (f *family) wrongEndings(m member, b beginnings) (segment.Range, error) {
	wrong := segment.NoTimes()
	if err := f.loadAlone(m, widened(b.Range, dedup.LongestDelay+dedup.DelayedReach)); err != nil {
		return wrong, err
	}
	for _, e := range f.chooser.Endings(f.streams[0], b.choice.zeroFails) {
		if !b.Overlaps(e.Since, e.T) {
			continue
		}
		ifReplaced := turn.Ended
		if e.Since == e.T {
			ifReplaced = f.replicas[e.Rank]
		}
		replaced, err := f.isReplaced(0, e)
		if err != nil && !isLeftToReads(err) {
			return wrong, err
		}
		has := f.sh.unexpired(m.turns, e.Since).At(e.Since)
		if err != nil || has == turn.Unknown || replaced != (has == ifReplaced) {
			wrong = hull(wrong, segment.Range{MinT: e.Since, MaxT: e.Since})
		}
	}
	return wrong, nil
}

// loadAlone makes f one series, and reads its streams in a range.
func (f *family) loadAlone(m member, in segment.Range) error {
	f.members = append(f.members[:0], m)
	return f.load(m, in)
}

// labelsOf needs mu to have been held since m was made.
func (sh *Shard) labelsOf(m member) labels.Labels {
	if m.live() {
		return sh.live.labels(m.choice.slot)
	}
	return m.lset
}

// findKin returns the series with replicas that are kin to one, and may have a beginning or a stale marker in a range.
// Of the live ones it returns only those that are wanted.
func (f *family) findKin(key uint64, lset func() labels.Labels, in segment.Range, wanted func(*choice) bool) (kin []member, _ error) {
	var (
		sh       = f.sh
		ms       []*labels.Matcher
		files    []*file
		outdated turn.List
		source   segment.Key
	)
	f.inMemory(func() {
		since := in.MinT
		if since < sh.turnsHoldFrom() { // A stream also begins where its earlier samples have expired.
			since = math.MinInt64
		}
		for c := sh.replicas.kin[key]; c != nil && c.kin.changedUntil >= since; c = c.kin.next {
			f.work++
			if !wanted(c) {
				continue
			}
			if m := sh.liveMember(c); m.life.Overlaps(in.MinT, in.MaxT) {
				kin = append(kin, m)
			}
		}
		if in.MinT > sh.retiredUntil {
			return
		}
		own := lset()
		for _, name := range dedup.KinLabels() {
			ms = append(ms, labels.MustNewMatcher(labels.MatchEqual, name, own.Get(name)))
		}
		source = segment.KeyOf(own)
		files = sh.files
		outdated = sh.replicas.outdated[source.Metric()]
		sh.eachRetireeIn(ms, in.MinT, in.MaxT, func(r *retiree) {
			if r.choice != nil {
				kin = append(kin, sh.limboMember(r))
			}
		})
	})
	filed := map[segment.Key]member{}
	for _, file := range files {
		err := file.Siblings(source, ms, in, func(segment.Key) bool { return true }, func(e segment.Entry) {
			if e.Note != "" {
				m := filed[e.Key]
				m.addListing(e, outdated)
				filed[e.Key] = m
			}
		})
		if err != nil {
			return nil, file.wrap(err)
		}
	}
	for _, m := range filed {
		if !f.locked || sh.inMemory(m.key) == nil { // A listing's turns are out of date once its series has returned.
			kin = append(kin, m)
		}
	}
	return kin, nil
}

// isReplaced reports whether a series of its kin replaces member i at an Ending.
func (f *family) isReplaced(i int, e dedup.Ending) (bool, error) {
	sh, m := f.sh, &f.members[i]
	lset := f.kinLabels
	if f.locked {
		lset = sh.labelsOf(*m)
	}
	q := replacement{kin: kinKey(lset), replica: f.replicas[e.Rank], since: e.Since, t: e.T}
	if q.kin == 0 || q.replica == turn.Unnamed {
		return false, nil
	}
	f.inMemory(func() {
		q.changes = sh.replacements.changes[uint8(q.kin)]
		q.generation = sh.generation
		q.floor = sh.floor
	})
	if replaced, known := sh.replacements.get(q); known {
		return replaced, nil
	}
	if f.locked && sh.kinWork > kinWorkPerEntry {
		return false, errKinWork
	}
	search := sh.newFamily(f.locked)
	defer search.release()
	replaced, err := search.findReplacement(q, lset)
	if f.locked {
		sh.kinWork += search.work
	}
	if err == nil {
		sh.replacements.put(q, replaced)
	}
	return replaced, err
}

func (f *family) findReplacement(q replacement, lset labels.Labels) (bool, error) {
	anyLive := func(*choice) bool { return true }
	kin, err := f.findKin(q.kin, func() labels.Labels { return lset }, segment.Range{MinT: q.t, MaxT: q.t}, anyLive)
	if err != nil {
		return false, err
	}
	needed := segment.Range{MinT: widened(segment.Range{MinT: q.since}, dedup.KinReach).MinT, MaxT: q.t}
	for _, m := range kin {
		if err := f.loadAlone(m, needed); err != nil {
			return false, err
		}
		firstNamed := slices.Index(f.replicas, turn.Unnamed) + 1
		rank := slices.Index(f.replicas[firstNamed:], q.replica)
		if rank >= 0 && dedup.Replaces(f.streams[0][firstNamed:], dedup.Ending{Rank: rank, Since: q.since, T: q.t}) {
			return true, nil
		}
	}
	return false, nil
}

// replacement is the question that isReplaced asks of a kin, with all that its answer depends on.
type replacement struct {
	kin      uint64
	replica  turn.Replica
	since, t int64

	changes    uint32
	generation uint64
	floor      int64
}

// replacements keeps recent answers, since a failed scrape ends all of a kin at once. The zero value is empty.
type replacements struct {
	// changes counts the writes that may have changed a beginning. Many kin share each count. The shard's mu guards it.
	changes [256]uint32

	mu      sync.Mutex
	answers map[replacement]bool
}

func (r *replacements) get(q replacement) (replaced, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	replaced, known = r.answers[q]
	return replaced, known
}

func (r *replacements) put(q replacement, replaced bool) {
	const most = 32
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers == nil || len(r.answers) >= most {
		r.answers = map[replacement]bool{}
	}
	r.answers[q] = replaced
}

// forgetKin drops the turns that a deletion from a time on may have changed in the live kin of some sources' series.
func (sh *Shard) forgetKin(sources map[uint64]bool, from int64, zones []segment.Range) {
	for slot, c := range sh.replicas.choices {
		isSeries := c != nil && c.slot == uint32(slot)
		if isSeries && c.kin.markedUntil >= from && sources[sh.live.at(c.slot).key.Source()] {
			sh.forgetTurns(c, zones)
		}
	}
}
