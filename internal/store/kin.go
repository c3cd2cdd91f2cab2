package store

import (
	"errors"
	"math"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
)

// What a series shows at a dedup.Ending depends on where the streams of its kin begin. Those may be written before it or after.
// So a choice looks for the beginnings (family.isReplaced), and an entry that may have changed one looks for the endings (kin_review.go).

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
	// endings has every dedup.Ending after unlistedUntil. Checking them loads no sample of the series.
	endings       []ending
	unlistedUntil int64
}

// ending is a dedup.Ending, and what the last choice or review has found for it.
type ending struct {
	question
	succession
}

// question is a dedup.Ending with a replica in place of its Rank, which differs among kin.
type question struct {
	replica turn.Replica
	dedup.Ending
}

// succession says whether an ending has been replaced, and when.
type succession struct {
	replaced bool
	at       int64
}

// listEndings takes in those that a choice has found, which holds within a range.
func (k *kinship) listEndings(found []ending, within segment.Range) {
	const most = 4
	k.endings = slices.DeleteFunc(k.endings, func(e ending) bool { return within.Overlaps(e.Since, e.Last) })
	for _, e := range found {
		if within.Overlaps(e.Since, e.Last) {
			k.endings = append(k.endings, e)
		}
	}
	for ; len(k.endings) > most; k.endings = k.endings[1:] {
		k.unlistedUntil = max(k.unlistedUntil, k.endings[0].T)
	}
	k.endings = append([]ending(nil), k.endings...)
}

// forgetEndings follows a change of the series' samples for which there is no choice.
func (k *kinship) forgetEndings() {
	k.endings = nil
	k.unlistedUntil = k.markedUntil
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
	for _, m := range kin { // What is in memory has a series' later samples too.
		delete(filed, m.key)
	}
	for _, m := range filed {
		if !f.locked || sh.inMemory(m.key) == nil { // A listing's turns are out of date once its series has returned.
			kin = append(kin, m)
		}
	}
	return kin, nil
}

// judgeMember is judge for an Ending of member i.
func (f *family) judgeMember(i int, e dedup.Ending) (ending, error) {
	lset := f.kinLabels
	if f.locked {
		lset = f.sh.labelsOf(f.members[i])
	}
	q := question{f.replicas[e.Rank], e}
	q.Rank = 0
	return f.judge(lset, ending{question: q})
}

// judge returns an ending of a series with what is true of it now.
func (f *family) judge(lset labels.Labels, e ending) (_ ending, err error) {
	if kin := kinKey(lset); kin != 0 && e.replica != turn.Unnamed {
		e.succession, err = f.isReplaced(replacement{kin: kin, question: e.question}, lset)
	}
	return e, err
}

// isReplaced answers a question about the kin of a series.
func (f *family) isReplaced(q replacement, lset labels.Labels) (succession, error) {
	sh := f.sh
	f.inMemory(func() {
		q.changes = sh.replacements.changes[uint8(q.kin)]
		q.generation = sh.generation
		q.floor = sh.floor
	})
	if replaced, known := sh.replacements.get(q); known {
		return replaced, nil
	}
	if f.locked && sh.kinWork > kinWorkPerEntry {
		return succession{}, errKinWork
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

func (f *family) findReplacement(q replacement, lset labels.Labels) (first succession, _ error) {
	anyLive := func(*choice) bool { return true }
	kin, err := f.findKin(q.kin, func() labels.Labels { return lset }, segment.Range{MinT: q.T, MaxT: q.T}, anyLive)
	if err != nil {
		return succession{}, err
	}
	needed := segment.Range{MinT: widened(segment.Range{MinT: q.Since}, dedup.KinReach).MinT, MaxT: q.Until}
	for _, m := range kin {
		if err := f.loadAlone(m, needed); err != nil {
			return succession{}, err
		}
		firstNamed := slices.Index(f.replicas, turn.Unnamed) + 1
		q.Rank = slices.Index(f.replicas[firstNamed:], q.replica)
		if q.Rank < 0 {
			continue
		}
		at, ok := dedup.Replaces(f.streams[0][firstNamed:], q.Ending)
		if ok && (!first.replaced || at < first.at) {
			first = succession{replaced: true, at: at}
		}
		if ok && at == q.Since {
			break
		}
	}
	return first, nil
}

// replacement is the question that isReplaced asks of a kin, with all that its answer depends on.
type replacement struct {
	kin uint64
	question

	changes    uint32
	generation uint64
	floor      int64
}

// replacements keeps recent answers, since a failed scrape ends all of a kin at once. The zero value is empty.
type replacements struct {
	// changes counts the writes that may have changed a beginning. Many kin share each count. The shard's mu guards it.
	changes [256]uint32

	mu      sync.Mutex
	answers map[replacement]succession
}

func (r *replacements) get(q replacement) (replaced succession, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	replaced, known = r.answers[q]
	return replaced, known
}

func (r *replacements) put(q replacement, replaced succession) {
	const most = 32
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers == nil || len(r.answers) >= most {
		r.answers = map[replacement]succession{}
	}
	r.answers[q] = replaced
}
