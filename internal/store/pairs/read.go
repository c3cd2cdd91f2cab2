package pairs

import (
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/dedup"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/store/turn"
)

// turnChanges counts the changes of series' turns. Many series share each count.
type turnChanges [256]uint32

func (c *turnChanges) of(series segment.Key) *uint32 { return &c[uint8(series.Lo)] }

// TurnChanges returns a count that changes whenever the turns of a series do. The caller holds the lock.
func (ch *Chooser) TurnChanges(series segment.Key) uint32 { return *ch.turnChanges.of(series) }

func (ch *Chooser) noteNewTurns(m *member) {
	*ch.turnChanges.of(m.key)++
	if m.live() {
		m.choice.changes++
	}
}

// FiledTurns returns the turns of a series that is not in memory, or nil if it shows only its own samples in a range.
func (ch *Chooser) FiledTurns(files []*shardfile.File, key segment.Key, in segment.Range) (turn.List, error) {
	replicas, err := appendFiledReplicas(nil, files, key, in.Widened(dedup.Reach))
	if err != nil || len(replicas) == 0 {
		return nil, err
	}
	var outdated turn.List
	ch.reading(func() { outdated = ch.outdated[key.Metric()] })
	m, err := filedMember(files, key, in, outdated)
	if m.turns != nil {
		ch.reading(func() { m.turns = ch.Unexpired(m.turns, max(in.MinT, m.life.MinT)) })
	}
	return m.turns, err
}

// Pieces returns, in order, the parts of streams that a series shows in a range. It chooses wherever the known turns are Unknown.
// The caller does not hold the lock.
func (ch *Chooser) Pieces(key segment.Key, known turn.List, in segment.Range) (pieces []turn.Piece, err error) {
	turns := known
	for p := range known.Within(in.MinT, in.MaxT) {
		if p.Replica == turn.Unknown && err == nil {
			turns, err = ch.chooseUnknown(key, turns, segment.Range{MinT: p.MinT, MaxT: p.MaxT})
		}
	}
	pieces = make([]turn.Piece, 0, len(turns))
	for p := range turns.Within(in.MinT, in.MaxT) {
		if p.Replica != turn.Nobody && p.Replica != turn.Unknown {
			pieces = append(pieces, p)
		}
	}
	return pieces, err
}

// chosenAtOnce bounds the memory of choosing for a read.
const chosenAtOnce = 6 * 3600_000

// chooseUnknown returns a series' turns with those of a range filled in, as far as its life goes.
func (ch *Chooser) chooseUnknown(key segment.Key, turns turn.List, in segment.Range) (turn.List, error) {
	var (
		m        member
		lset     labels.Labels
		files    []*shardfile.File
		revision uint64
	)
	ch.reading(func() {
		files, revision = ch.shard.Files(), ch.revision
		if r := ch.shard.InLimbo(key); r.Choice != nil {
			m, lset = ch.limboMember(r), r.Labels
		} else if c := ch.InMemory(key); c != nil {
			m, lset = ch.liveMember(c), ch.shard.Labels(c.slot)
		}
	})
	if m.turns == nil {
		var err error
		if m, err = filedMember(files, key, in, nil); err != nil || m.turns == nil {
			return turns, err
		}
		lset = m.lset
	}
	// The buckets of a histogram mostly have one life, and so ask for the same parts.
	last := min(in.MaxT, WithDelayedEnd(m.life).MaxT)
	for from := max(in.MinT, m.life.MinT); from <= last; {
		part := segment.Range{MinT: from, MaxT: from + int64(min(uint64(last-from), chosenAtOnce))}
		chosen := ch.chosen.get(m.part(revision, part))
		if chosen == nil {
			var err error
			if chosen, err = ch.choosePart(m, lset, part, revision); err != nil {
				return turns, err
			}
		}
		turns = turns.Replace(part.MinT, part.MaxT, chosen)
		from = part.MaxT + 1
	}
	return turns, nil
}

// choosePart returns the turns of a series in a range, and leaves those of the histogram's other buckets in ch.chosen.
func (ch *Chooser) choosePart(m member, lset labels.Labels, in segment.Range, revision uint64) (turn.List, error) {
	f := ch.newFamily(false)
	defer f.release()
	around := in.Widened(dedup.Reach)
	if lset.Has(model.BucketLabel) {
		if err := f.addBuckets(lset, around); err != nil {
			return nil, err
		}
	}
	if !f.has(m.key) {
		f.members = append(f.members, m)
	}
	if err := f.load(m, around); err != nil {
		return nil, err
	}
	f.kinLabels = lset
	if err := f.choose(dedup.ZeroFails(lset.Get(segment.NameLabel)), in); err != nil {
		return nil, err
	}
	var own turn.List
	for i := range f.members {
		turns := slices.Clone(f.turnsOf(i))
		if f.members[i].key == m.key {
			own = turns
		} else {
			ch.chosen.put(f.members[i].part(revision, in), turns)
		}
	}
	return own, nil
}

// chosenParts keeps what a read has chosen for a histogram's other buckets, until it comes to them. The zero value is empty.
type chosenParts struct {
	mu    sync.Mutex
	turns map[chosenPart]turn.List
}

type chosenPart struct {
	revision uint64
	live     *Choice
	key      segment.Key
	segment.Range
}

// part names a range of the member, given the shard's revision. A live series has its own, which writes to others leave alone.
func (m *member) part(revision uint64, in segment.Range) chosenPart {
	if m.live() {
		return chosenPart{uint64(m.changes), m.choice, m.key, in}
	}
	return chosenPart{revision, nil, m.key, in}
}

func (c *chosenParts) put(part chosenPart, turns turn.List) {
	const most = 4096
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.turns == nil || len(c.turns) >= most {
		c.turns = map[chosenPart]turn.List{}
	}
	c.turns[part] = turns
}

// get takes an entry out, or returns nil.
func (c *chosenParts) get(part chosenPart) turn.List {
	c.mu.Lock()
	defer c.mu.Unlock()
	turns := c.turns[part]
	delete(c.turns, part)
	return turns
}
