package store

import (
	"encoding/binary"
	"math"
	"slices"
	"strings"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/store/segment"
	"harborline.example/tidemark/internal/store/turn"
	"harborline.example/tidemark/internal/wire"
)

// A series that replicas write, such as a Prometheus pair, has a stream for each of them. An entry defines a stream as the
// series' labels plus batch.StreamLabel. A stream has a slot, a key and samples like any series, so conflicts, checkpoints,
// merges, copies and retention treat it as one. But no index or catalog lists it: readers find only the series. The samples
// under the series' own key are one more stream, that of turn.Unnamed.
//
// These hold for such a series:
//
//   - Its oldest and newest times span all its streams and delayed markers, and it is live while any of them is.
//   - Reads give what dedup.Choose shows of its streams. The series' turns are a cache of that.
//   - Newest, Pulses, Oldest and Rewrites tell only of what is shown. A sample that stays hidden is news to no reader,
//     unless its choice is postponed (postpone.go).
//
// choice.go keeps the turns of live series, rechoose.go changes them, and shown.go reads by them.
// kin.go follows the series that replace each other.

// replicaState is what a shard knows of replicas.
type replicaState struct {
	names      replicaNames
	choices    []*choice                       // by the slot of a series or of any of its streams
	histograms map[segment.Key]*histogramState // by bucketsKey
	kin        map[uint64]*kinList             // by kinKey
	witnesses  map[testimony]int               // counts the events that live series list
	// outdated is Unknown where the turns of a metric's retired series may no longer hold. It is replaced, never changed.
	outdated map[uint32]turn.List
	weight   int64 // of the live streams beyond freeStreams
	work     int   // that entries have spent on choosing since the shard was opened
}

// freeStreams of a series do not count against the series limit, so that a pair's series counts once.
const freeStreams = 2

// sureStreams of a live series are never refused. That is room for eight replicas that have each come back under a new name.
const sureStreams = 16

// replicaNames has every replica that has a live stream, or a sample at or above the floor.
type replicaNames map[turn.Replica]replicaName

type replicaName struct {
	name         string
	liveStreams  int
	retiredUntil int64 // the newest sample of its streams that have retired
}

func replicaOf(name string) turn.Replica {
	return max(turn.Replica(xxhash.Sum64String(name)), turn.FirstNamed)
}

// streamKey puts a series' streams next to it in every file.
func streamKey(series segment.Key, r turn.Replica) segment.Key { return series.Variant(uint32(r)) }

// splitStream returns a stream's series and the name of its replica. For any other labels the name is empty.
func splitStream(lset labels.Labels) (series labels.Labels, name string) {
	name = lset.Get(batch.StreamLabel)
	if name == "" {
		return lset, ""
	}
	return labels.NewBuilder(lset).Del(batch.StreamLabel).Labels(), name
}

// keyOf returns the key of a series or a stream.
func keyOf(lset labels.Labels) segment.Key {
	series, name := splitStream(lset)
	if name == "" {
		return segment.KeyOf(series)
	}
	return streamKey(segment.KeyOf(series), replicaOf(name))
}

func (names *replicaNames) addStream(name string) turn.Replica {
	if *names == nil {
		*names = replicaNames{}
	}
	r := replicaOf(name)
	entry, known := (*names)[r]
	if !known {
		entry = replicaName{name: strings.Clone(name), retiredUntil: noSamples}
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
func appendFiledReplicas(dst []turn.Replica, files []*file, series segment.Key, in segment.Range) ([]turn.Replica, error) {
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
			return dst, f.wrap(err)
		}
	}
	return dst, nil
}

// namedReplicas returns by rank the replicas that may have samples of a series in a range. The caller does not hold mu.
func (sh *Shard) namedReplicas(series segment.Key, in segment.Range) (list []turn.Replica, err error) {
	var files []*file
	sh.reading(func() {
		if len(sh.replicas.names) > 0 {
			files = sh.files
			list = sh.choiceInMemory(series).appendReplicas(nil)
		}
	})
	list, err = appendFiledReplicas(list, files, series, in)
	if len(list) > 0 {
		sh.reading(func() { list = sh.replicas.names.keepNamed(list) })
	}
	return list, sh.wrap(err)
}

// outdate notes that what the retired series of a metric show in a range may have changed.
func (st *replicaState) outdate(metric uint32, in segment.Range) {
	next := map[uint32]turn.List{metric: turn.Always(turn.Nobody)}
	for m, mask := range st.outdated {
		next[m] = mask
	}
	next[metric] = next[metric].Replace(in.MinT, in.MaxT, turn.Always(turn.Unknown)).Trim(maxTurns)
	st.outdated = next
}

// expire forgets what concerns only times below the floor.
func (st *replicaState) expire(floor int64) {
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

// widened returns a range with a margin on both sides, as far as int64 goes.
func widened(r segment.Range, margin int64) segment.Range {
	return segment.Range{
		MinT: max(r.MinT, math.MinInt64+margin) - margin,
		MaxT: min(r.MaxT, math.MaxInt64-margin) + margin,
	}
}

// hull returns the least range that holds two.
func hull(a, b segment.Range) segment.Range {
	return segment.Range{MinT: min(a.MinT, b.MinT), MaxT: max(a.MaxT, b.MaxT)}
}

// appendReplicas encodes st.replicas as docs/internals/formats/checkpoint.md says. It writes nothing if there are none.
func (st *state) appendReplicas(dst []byte) []byte {
	if len(st.replicas.names) == 0 && len(st.replicas.choices) == 0 {
		return dst
	}
	dst = binary.AppendUvarint(dst, uint64(len(st.replicas.names)))
	for _, entry := range st.replicas.names {
		dst = wire.AppendString(dst, entry.name)
		dst = binary.AppendVarint(dst, entry.retiredUntil)
	}
	dst = binary.AppendUvarint(dst, uint64(len(st.replicas.outdated)))
	for metric, mask := range st.replicas.outdated {
		dst = binary.AppendUvarint(dst, uint64(metric))
		dst = mask.Append(dst)
	}
	for slot, c := range st.replicas.choices {
		if c != nil && c.slot == uint32(slot) {
			dst = c.append(dst)
		}
	}
	return dst
}

// readReplicas reads to the end of r. The live series must have been read.
func (st *state) readReplicas(r *wire.Reader) {
	st.replicas = replicaState{names: replicaNames{}, outdated: map[uint32]turn.List{}}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		entry := replicaName{name: r.String(), retiredUntil: r.Varint()}
		st.replicas.names[replicaOf(entry.name)] = entry
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		metric := uint32(r.Uvarint())
		st.replicas.outdated[metric] = turn.Read(r)
	}
	var unsettled []*choice
	for r.Len() > 0 && r.Err() == nil {
		c := readChoice(r)
		s := st.live.inSlot(c.slot)
		if s == nil || s.is(aStream|replicated) {
			r.Failf("a choice for slot %d, which can have none", c.slot)
			return
		}
		if c.turns.Last().Replica == turn.Unknown { // as after a change of dedup.Version
			if !c.settled {
				unsettled = append(unsettled, c)
			}
			c.newest = max(c.newest, s.newest)
			c.settled = false
			c.withdrawn = true
		}
		st.addChoice(c.slot, c)
	}
	for slot, s := range st.live.all {
		if s.is(aStream) && !st.addStream(slot) {
			r.Failf("the stream in slot %d has no series", slot)
			return
		}
	}
	for _, c := range unsettled {
		st.reachMovedMarkers(c)
	}
}
