package pairs

import (
	"encoding/binary"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/shardfile"
	"harborline.example/tidemark/internal/store/turn"
	"harborline.example/tidemark/internal/wire"
)

// State is what a shard's checkpoint keeps about replicas. The zero value is empty. The shard's lock guards it.
type State struct {
	names       replicaNames
	choices     []*Choice                       // by the slot of a series or of any of its streams
	histograms  map[segment.Key]*histogramState // by bucketsKey
	kin         map[uint64]*kinList             // by kinKey
	eventLists  map[testimony]*eventList
	witnesses   map[testimony]int      // counts the eventLists that have each event
	borrowers   []*Choice              // have had a list that isBorrowed, in the entry being applied
	sharedTurns map[uint64]sharedTurns // by hashTurns
	// outdated is Unknown where the turns of a metric's retired series may no longer hold. It is replaced, never changed.
	outdated map[uint32]turn.List
	weight   int64 // of the live streams beyond FreeStreams
	work     int   // that entries have spent on choosing since the shard was opened

	// These count the live choices, and those of them that have a histogram or a pace.
	series, buckets, paces int64
	// These are the memory of the eventLists, the sharedTurns and the kin's logs.
	eventBytes, turnBytes, logBytes int64
}

// FreeStreams of a series do not count against the series limit, so that a pair's series counts once.
const FreeStreams = 2

// SureStreams of a live series are never refused. That is room for eight replicas that have each come back under a new name.
const SureStreams = 16

// replicaNames has every replica that has a live stream, or a sample at or above the floor.
type replicaNames map[turn.Replica]replicaName

type replicaName struct {
	name         string
	liveStreams  int
	retiredUntil int64 // the newest sample of its streams that have retired
}

// ReplicaOf returns the number that stands for a replica's name in keys and turns.
func ReplicaOf(name string) turn.Replica {
	return max(turn.Replica(xxhash.Sum64String(name)), turn.FirstNamed)
}

// StreamKey puts a series' streams next to it in every file.
func StreamKey(series segment.Key, r turn.Replica) segment.Key { return series.Variant(uint32(r)) }

// SplitStream returns a stream's series and the name of its replica. For any other labels the name is empty.
func SplitStream(lset labels.Labels) (series labels.Labels, name string) {
	name = lset.Get(batch.StreamLabel)
	if name == "" {
		return lset, ""
	}
	return labels.NewBuilder(lset).Del(batch.StreamLabel).Labels(), name
}

// WithReplica puts a replica's name in a label, after any value that the series has there itself.
func WithReplica(lset labels.Labels, label, name string) labels.Labels {
	if name == "" {
		return lset
	}
	return labels.NewBuilder(lset).Set(label, batch.JoinNames(lset.Get(label), name)).Labels()
}

// KeyOf returns the key of a series or a stream.
func KeyOf(lset labels.Labels) segment.Key {
	series, name := SplitStream(lset)
	if name == "" {
		return segment.KeyOf(series)
	}
	return StreamKey(segment.KeyOf(series), ReplicaOf(name))
}

func (names *replicaNames) addStream(name string) turn.Replica {
	if *names == nil {
		*names = replicaNames{}
	}
	r := ReplicaOf(name)
	entry, known := (*names)[r]
	if !known {
		entry = replicaName{name: strings.Clone(name), retiredUntil: segment.NoSamples}
	}
	entry.liveStreams++
	(*names)[r] = entry
	return r
}

func (names replicaNames) retireStream(r turn.Replica, newest int64) {
	entry := names[r]
	entry.liveStreams--
	entry.retiredUntil = max(entry.retiredUntil, newest)
	names[r] = entry
}

// compare ranks replicas by name. turn.Unnamed has the empty one, and so comes first.
func (names replicaNames) compare(a, b turn.Replica) int {
	return strings.Compare(names[a].name, names[b].name)
}

// keepNamed drops the hashes that are no replica's, and sorts the others by rank without repeats.
func (names replicaNames) keepNamed(list []turn.Replica) []turn.Replica {
	list = slices.DeleteFunc(list, func(r turn.Replica) bool { return names[r].name == "" })
	slices.SortFunc(list, names.compare)
	return slices.Compact(list)
}

// appendFiledReplicas appends candidates for the replicas that have samples of a series in a range. keepNamed tells which they are.
func appendFiledReplicas(dst []turn.Replica, files []*shardfile.File, series segment.Key, in segment.Range) ([]turn.Replica, error) {
	for _, f := range files {
		if !f.Overlaps(in.MinT, in.MaxT) {
			continue
		}
		err := f.Variants(series, func(n uint32) {
			if r := turn.Replica(n); r != turn.Unnamed && !slices.Contains(dst, r) {
				dst = append(dst, r)
			}
		})
		if err != nil {
			return dst, f.Wrap(err)
		}
	}
	return dst, nil
}

// Replicas returns by rank the replicas that may have samples of a series in a range. The caller does not hold the lock.
func (ch *Chooser) Replicas(series segment.Key, in segment.Range) (list []turn.Replica, err error) {
	var files []*shardfile.File
	ch.reading(func() {
		if len(ch.names) > 0 {
			files = ch.shard.Files()
			list = ch.InMemory(series).appendReplicas(nil)
		}
	})
	list, err = appendFiledReplicas(list, files, series, in)
	if len(list) > 0 {
		ch.reading(func() { list = ch.names.keepNamed(list) })
	}
	return list, err
}

// HasNames reports whether any replica has a live stream, or a sample at or above the floor.
func (st *State) HasNames() bool { return len(st.names) > 0 }

// IsEmpty reports whether no series has replicas.
func (st *State) IsEmpty() bool { return len(st.names) == 0 && len(st.choices) == 0 }

// Name returns that of a replica, or "" once all its samples have expired.
func (st *State) Name(r turn.Replica) string { return st.names[r].name }

// Weight counts the live streams beyond the FreeStreams of their series.
func (st *State) Weight() int64 { return st.weight }

// Work is what entries have spent on choosing since the shard was opened, in samples loaded.
func (st *State) Work() int { return st.work }

// Of returns the choice of a live series with replicas, given its slot or that of one of its streams.
func (st *State) Of(slot uint32) *Choice { return st.choices[slot] }

// Find is Of for any slot. It returns nil if the slot has no choice.
func (st *State) Find(slot uint32) *Choice {
	if int(slot) < len(st.choices) {
		return st.choices[slot]
	}
	return nil
}

// LeavesChoiceToReads reports whether some live series has a turn that is Unknown.
func (st *State) LeavesChoiceToReads() bool {
	isUnknown := func(t turn.Turn) bool { return t.Replica == turn.Unknown }
	return slices.ContainsFunc(st.choices, func(c *Choice) bool { return c != nil && slices.ContainsFunc(c.turns, isUnknown) })
}

// StillValid returns the turns of a retired series, with Unknown wherever later writes to its metric may have changed them.
func (st *State) StillValid(series segment.Key, turns turn.List) turn.List {
	return turns.Forget(st.outdated[series.Metric()])
}

// outdate notes that what the retired series of a metric show in a range may have changed.
func (st *State) outdate(metric uint32, in segment.Range) {
	next := map[uint32]turn.List{metric: turn.Always(turn.Nobody)}
	for m, mask := range st.outdated {
		next[m] = mask
	}
	next[metric] = next[metric].Replace(in.MinT, in.MaxT, turn.Always(turn.Unknown)).Trim(maxTurns)
	st.outdated = next
}

// Expire forgets what concerns only times below the floor.
func (st *State) Expire(floor int64) {
	named := len(st.names)
	for r, entry := range st.names {
		if entry.liveStreams == 0 && entry.retiredUntil < floor {
			delete(st.names, r)
		}
	}
	if len(st.names) < named {
		for slot, c := range st.choices {
			if c != nil && c.slot == uint32(slot) {
				c.dropExpired(st.names)
			}
		}
	}
	kept := map[uint32]turn.List{}
	for metric, mask := range st.outdated {
		if last := mask.Last(); last.Replica == turn.Unknown || last.From > floor {
			kept[metric] = mask
		}
	}
	st.outdated = kept
	for n := len(st.choices); n > 0 && st.choices[n-1] == nil; n-- {
		st.choices = st.choices[:n-1]
	}
}

// Append encodes the state as docs/internals/formats/checkpoint.md says. It writes nothing if there are none.
func (st *State) Append(dst []byte) []byte {
	if st.IsEmpty() {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(len(st.names)))
	for _, entry := range st.names {
		dst = wire.AppendString(dst, entry.name)
		dst = binary.AppendVarint(dst, entry.retiredUntil)
	}
	dst = binary.AppendUvarint(dst, uint64(len(st.outdated)))
	for metric, mask := range st.outdated {
		dst = binary.AppendUvarint(dst, uint64(metric))
		dst = mask.Append(dst)
	}
	for slot, c := range st.choices {
		if c != nil && c.slot == uint32(slot) {
			dst = c.append(dst)
		}
	}
	return dst
}

// Read replaces the state by the rest of r. streams visits the slots of the live streams in order.
func (st *State) Read(r *wire.Reader, live Live, streams iter.Seq[uint32]) {
	*st = State{names: replicaNames{}, outdated: map[uint32]turn.List{}}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		entry := replicaName{name: r.String(), retiredUntil: r.Varint()}
		st.names[ReplicaOf(entry.name)] = entry
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		metric := uint32(r.Uvarint())
		st.outdated[metric] = turn.Read(r)
	}
	var unsettled []*Choice
	for r.Len() > 0 && r.Err() == nil {
		c := readChoice(r)
		if !live.IsPlain(c.slot) {
			r.Failf("a choice for slot %d, which can have none", c.slot)
			return
		}
		if newest := live.At(c.slot).Newest; c.turns.At(newest) == turn.Unknown { // as after a change of dedup.Version
			c.turns = c.turns.Replace(newest, math.MaxInt64, turn.Always(turn.Unknown))
		}
		if c.turns.Last().Replica == turn.Unknown {
			if !c.settled {
				unsettled = append(unsettled, c)
			}
			c.newest = max(c.newest, live.At(c.slot).Newest)
			c.settled = false
			c.withdrawn = true
		}
		st.addChoice(live, c.slot, c, live.At(c.slot).Newest)
	}
	for slot := range streams {
		if !st.addStream(live, slot) {
			r.Failf("the stream in slot %d has no series", slot)
			return
		}
	}
	for _, c := range unsettled {
		st.reachMovedMarkers(live, c)
	}
}
