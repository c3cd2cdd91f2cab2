package pairs

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/block"
	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/index"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/store/turn"
	"harborline.example/tidemark/internal/wire"
)

// family gathers what dedup.Choose needs: the streams of one series, or of all the buckets of a histogram, over a range.
type family struct {
	ch      *Chooser
	locked  bool // the caller holds the shard's lock
	members []member
	work    int // of loading, as postpone.go counts it
	// A load that is budgeted gives up on histograms that are tooWide.
	budgeted, tooWide bool
	// kinLabels is those of any member. A caller that does not hold the lock sets it for choose.
	kinLabels labels.Labels

	// choose sets these.
	replicas []turn.Replica   // by rank
	roles    []dedup.Role     // likewise
	spare    []bool           // likewise
	streams  [][]dedup.Stream // by member and rank
	runs     [][]dedup.Run    // by member
	ends     []int64          // likewise: the time of the last sample, before kin have moved any
	from     int64            // the runs say nothing of earlier times

	chooser dedup.Chooser
	buffers []block.Samples
	turns   turn.List
}

// member is one series of a family.
type member struct {
	key   segment.Key
	life  segment.Range
	turns turn.List // from the last choice
	// choice is nil for a series that only files know, and lset is empty for a live one.
	choice  *Choice
	lset    labels.Labels
	note    string
	changes uint32 // of a live one's choice
}

func (m *member) live() bool { return m.lset.IsEmpty() }

// shownUntil returns a time after which the series shows nothing. A stale marker that kin have moved can lie beyond its life.
// The caller holds the lock.
func (m *member) shownUntil() int64 {
	if m.live() {
		return max(m.life.MaxT, m.choice.newest)
	}
	return WithDelayedEnd(m.life).MaxT
}

var spareFamilies = sync.Pool{New: func() any { return new(family) }}

func (ch *Chooser) newFamily(locked bool) *family {
	f := spareFamilies.Get().(*family)
	f.ch = ch
	f.locked = locked
	f.work = 0
	return f
}

func (f *family) release() {
	clear(f.members)
	f.members = f.members[:0]
	f.ch = nil
	spareFamilies.Put(f)
}

// inMemory runs look under the shard's lock.
func (f *family) inMemory(look func()) {
	if f.locked {
		look()
	} else {
		f.ch.reading(look)
	}
}

// liveMember needs the lock.
func (ch *Chooser) liveMember(c *Choice) member {
	s := ch.shard.At(c.slot)
	return member{key: s.Key, life: segment.Range{MinT: s.Oldest, MaxT: s.Newest}, turns: c.turns, choice: c, changes: c.changes}
}

// limboMember needs the lock.
func (ch *Chooser) limboMember(r Retiree) member {
	return member{key: r.Key, life: r.Life, turns: ch.StillValid(r.Key, r.Choice.turns), choice: r.Choice, lset: r.Labels}
}

// A series with replicas has a note in the catalog: the index of the entry that retired it, and then its turns. The index is
// big-endian, so that the latest note is the greatest.
const noteIndexBytes = 8

// CatalogNote returns the note of a series that the entry with some index has retired.
func (c *Choice) CatalogNote(index uint64) string {
	return string(c.turns.Append(binary.BigEndian.AppendUint64(nil, index)))
}

// RetiredAt returns the part of a note that names the entry, and sorts like its index.
func RetiredAt(note string) string { return note[:min(len(note), noteIndexBytes)] }

// ListedTurns returns those of a note.
func ListedTurns(note string) turn.List {
	r := wire.NewReader([]byte(note))
	r.Take(noteIndexBytes)
	return turn.Read(r)
}

// ListedChoice returns the choice of a retired series that has some note.
func ListedChoice(note string) *Choice { return &Choice{turns: ListedTurns(note)} }

// addListing takes in one of a retired series' listings, which may come in any order.
func (m *member) addListing(e segment.Entry, outdated turn.List) {
	if e.Note > m.note {
		*m = member{key: e.Key, life: e.Range, turns: ListedTurns(e.Note).Forget(outdated), lset: e.Labels, note: e.Note}
	}
}

// filedMember looks in the catalogs for a series that may show a sample in a range. Its turns are nil if it has no replicas.
func filedMember(files []*shardfile.File, key segment.Key, in segment.Range, outdated turn.List) (m member, err error) {
	wanted := func(k segment.Key) bool { return k == key }
	in.MinT = in.Widened(dedup.LongestDelay).MinT
	for _, f := range files {
		if err := f.Siblings(key, nil, in, wanted, func(e segment.Entry) { m.addListing(e, outdated) }); err != nil {
			return m, f.Wrap(err)
		}
	}
	return m, nil
}

func (f *family) has(key segment.Key) bool {
	return slices.ContainsFunc(f.members, func(m member) bool { return m.key == key })
}

// isTooLarge reports whether f exceeds maxBuckets or maxReplicas.
func (f *family) isTooLarge() bool {
	return len(f.members) > maxBuckets || len(f.replicas) > maxReplicas
}

// addBuckets makes f the histogram that a bucket belongs to: its live buckets, and the retired ones whose lives overlap a range.
// It may stop once there are over maxBuckets.
func (f *family) addBuckets(bucket labels.Labels, in segment.Range) error {
	key := bucketsKey(bucket)
	var all, ofSource []*labels.Matcher
	bucket.Range(func(l labels.Label) {
		m := labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value)
		switch l.Name {
		case model.BucketLabel:
			return
		case segment.NameLabel, model.InstanceLabel:
			ofSource = append(ofSource, m)
		}
		all = append(all, m)
	})
	belongs := func(lset labels.Labels) bool {
		return lset.Has(model.BucketLabel) && lset.Len() == bucket.Len() && index.Matches(lset, all)
	}
	var (
		files    []*shardfile.File
		outdated turn.List
	)
	f.inMemory(func() {
		ch := f.ch
		files = ch.shard.Files()
		outdated = ch.outdated[key.Metric()]
		if h := ch.histograms[key]; h != nil {
			for _, c := range h.buckets[:min(len(h.buckets), maxBuckets+1)] {
				f.members = append(f.members, ch.liveMember(c))
			}
		}
		if len(f.members) > maxBuckets {
			return
		}
		for _, r := range ch.shard.SelectLimbo(ofSource, in) {
			if belongs(r.Labels) {
				f.members = append(f.members, ch.limboMember(r))
			}
		}
	})
	filed := map[segment.Key]member{}
	isFull := func() bool { return len(f.members)+len(filed) > maxBuckets }
	for _, file := range files {
		if isFull() {
			break
		}
		err := file.Siblings(key, all, in, func(k segment.Key) bool { return !isFull() && !f.has(k) }, func(e segment.Entry) {
			if e.Note != "" && belongs(e.Labels) {
				m := filed[e.Key]
				m.addListing(e, outdated)
				filed[e.Key] = m
			}
		})
		if err != nil {
			return file.Wrap(err)
		}
	}
	for _, m := range filed {
		f.members = append(f.members, m)
	}
	return nil
}

// addLive makes f the family of a live series, with the members that have samples from a time on. The caller holds the lock for writing.
func (f *family) addLive(c *Choice, from int64) error {
	h := c.histogram
	if c.isAlone() || h.retiredUntil < from {
		for member := range c.family {
			f.members = append(f.members, f.ch.liveMember(member))
		}
		return nil
	}
	err := f.addBuckets(f.ch.shard.Labels(c.slot), segment.Range{MinT: from, MaxT: math.MaxInt64})
	if len(f.members) > maxBuckets {
		return err
	}
	h.retiredUntil = max(from, segment.NoSamples) - 1
	for i := range f.members {
		if m := &f.members[i]; !m.live() {
			h.retiredUntil = max(h.retiredUntil, m.life.MaxT)
		}
	}
	return err
}

// findReplicas lists those that may have samples in a range.
func (f *family) findReplicas(in segment.Range) (err error) {
	var (
		files  []*shardfile.File
		others []segment.Key
	)
	list := f.replicas[:0]
	f.inMemory(func() {
		files = f.ch.shard.Files()
		for i := range f.members {
			m := &f.members[i]
			if m.choice == nil || m.choice.othersUntil >= in.MinT {
				others = append(others, m.key)
			}
			list = m.choice.appendReplicas(list)
		}
	})
	for i := 0; i < len(others) && err == nil; i++ {
		list, err = appendFiledReplicas(list, files, others[i], in)
	}
	slices.Sort(list)
	f.inMemory(func() {
		names := f.ch.names
		list = names.keepNamed(slices.Compact(list))
		if len(others) > 0 {
			list = slices.Insert(list, 0, turn.Unnamed)
		}
		f.roles = f.roles[:0]
		f.spare = f.spare[:0]
		for _, r := range list {
			f.roles = append(f.roles, dedup.RoleOf(names[r].name))
			f.spare = append(f.spare, strings.HasPrefix(names[r].name, batch.SparePrefix))
		}
	})
	f.replicas = list
	return err
}

// reduce gives a histogram's count. In a budgeted load, decoding an unusually wide histogram comes out of extraWorkPerEntry.
func (f *family) reduce(h *histogram.FloatHistogram) float64 {
	const freeBuckets, bucketsPerWork = 1024, 4
	if excess := len(h.PositiveBuckets) + len(h.NegativeBuckets) - freeBuckets; f.budgeted && excess > 0 {
		f.ch.kinWork += excess / bucketsPerWork
		f.tooWide = f.ch.kinWork > extraWorkPerEntry
	}
	return h.Count
}

// load reads every stream's samples in a range. If the family is too large, it keeps only one member.
func (f *family) load(wanted member, in segment.Range) error {
	f.replicas = f.replicas[:0]
	var err error
	if !f.isTooLarge() {
		err = f.findReplicas(in)
	}
	if err == nil && f.isTooLarge() {
		clear(f.members)
		f.members = append(f.members[:0], wanted)
		err = f.findReplicas(in)
	}
	if err != nil {
		return err
	}
	return f.loadStreams(in.MinT, in, false)
}

// loadFrom reads the samples in a range from a time on. Of a stream that has none of those, it reads the whole range.
// Under the shard's lock it may fail with errTooMuchWork, which load never does.
func (f *family) loadFrom(from int64, in segment.Range) error {
	return f.loadStreams(from, in, f.locked)
}

func (f *family) loadStreams(from int64, in segment.Range, budgeted bool) error {
	for len(f.buffers) < len(f.members)*len(f.replicas) {
		f.buffers = append(f.buffers, block.Samples{Reduce: f.reduce, Admit: func(int) bool { return !f.tooWide }})
	}
	f.budgeted = budgeted
	f.tooWide = false
	f.streams = slices.Grow(f.streams[:0], len(f.members))[:len(f.members)]
	for i := range f.members {
		f.streams[i] = f.streams[i][:0]
		for rank, replica := range f.replicas {
			dst := &f.buffers[i*len(f.replicas)+rank]
			key := StreamKey(f.members[i].key, replica)
			err := f.loadStream(key, segment.Range{MinT: from, MaxT: in.MaxT}, dst)
			if err == nil && len(dst.T) == 0 && from > in.MinT {
				err = f.loadStream(key, in, dst)
			}
			if err != nil {
				return err
			}
			if f.tooWide {
				return errTooMuchWork
			}
			f.work += streamWork + len(dst.T)
			f.streams[i] = append(f.streams[i], dedup.Stream{T: dst.T, V: dst.V, Role: f.roles[rank], Replica: uint32(replica), IsSpare: f.spare[rank]})
		}
	}
	return nil
}

func (f *family) loadStream(key segment.Key, in segment.Range, dst *block.Samples) error {
	if f.locked {
		return f.ch.shard.LoadLocked(key, in, dst)
	}
	return f.ch.shard.Load(key, in, dst)
}

// choose applies the function to what has been loaded, for a range.
func (f *family) choose(zeroFails bool, in segment.Range) error {
	f.from = in.MinT
	if err := f.withinBudget(func() { f.runs = f.chooser.ChooseFrom(f.streams, zeroFails, in.MinT) }); err != nil {
		return err
	}
	f.ends = f.ends[:0]
	for i := range f.members {
		f.ends = append(f.ends, f.lastShown(i, in).last)
	}
	if err := f.moveMarkers(WithDelayedEnd(in)); err != nil {
		return err
	}
	total := f.findTotal()
	for i := 0; i < len(f.members) && total >= 0; i++ {
		f.runs[i] = dedup.FollowTotal(f.runs[i], f.streams[i], f.runs[total], f.streams[total], in.MinT)
	}
	return nil
}

// withinBudget runs the chooser over what has been loaded. Under the shard's lock it may judge each sample a few times.
// Any more comes out of extraWorkPerEntry.
func (f *family) withinBudget(choose func()) error {
	const leastFree, freePerSample, workPerJudgement = 4096, 6, 2
	c := &f.chooser
	c.Spent = 0
	c.Budget = 0
	if !f.locked {
		choose()
		return nil
	}
	free := leastFree
	for _, streams := range f.streams {
		for _, s := range streams {
			free += freePerSample * len(s.T)
		}
	}
	c.Budget = free + max(extraWorkPerEntry-f.ch.kinWork, 0)/workPerJudgement
	choose()
	f.ch.kinWork += max(c.Spent-free, 0) * workPerJudgement
	if c.IsOverBudget() {
		return errTooMuchWork
	}
	return nil
}

// findTotal returns which of several members is the bucket +Inf, or -1.
func (f *family) findTotal() int {
	if len(f.members) < 2 {
		return -1
	}
	key := segment.KeyOf(labels.NewBuilder(f.anyLabels()).Set(model.BucketLabel, dedup.TotalBound).Labels())
	return slices.IndexFunc(f.members, func(m member) bool { return m.key == key })
}

// anyLabels returns those of some member.
func (f *family) anyLabels() labels.Labels {
	if f.locked {
		return f.ch.labelsOf(f.members[0])
	}
	return f.kinLabels
}

// turnsOf returns what choose has found for member i. It is valid until the next call.
func (f *family) turnsOf(i int) turn.List {
	f.turns = turn.FromRuns(f.turns, f.runs[i], f.streams[i], f.replicas, f.from)
	return f.turns
}

// timesIn returns the span of the loaded samples that a piece shows of member i, or may show if it is Unknown.
func (f *family) timesIn(i int, p turn.Piece) segment.Range {
	if p.Replica == turn.Ended {
		return segment.Range{MinT: p.MinT, MaxT: p.MaxT}
	}
	span := segment.NoTimes()
	if p.Replica == turn.Unknown {
		span = f.markersIn(i, p)
	}
	for rank, replica := range f.replicas {
		if p.Replica != replica && p.Replica != turn.Unknown {
			continue
		}
		if times := segment.TimesWithin(f.streams[i][rank].T, p.MinT, p.MaxT); len(times) > 0 {
			span = span.Hull(segment.Range{MinT: times[0], MaxT: times[len(times)-1]})
		}
	}
	return span
}

// markersIn returns the part of a piece in which member i may show a stale marker that no stream has there.
func (f *family) markersIn(i int, p turn.Piece) segment.Range {
	m := &f.members[i]
	span := segment.Range{MinT: max(p.MinT, m.life.MinT), MaxT: min(p.MaxT, m.shownUntil())}
	if span.MinT > span.MaxT {
		return segment.NoTimes()
	}
	return span
}
