package batch

import (
	"encoding/binary"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/widen"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/rpc"
	"harborline.example/tidemark/internal/wire"
)

// PrepareMethod carries a Frame of deletions to a replica, which does what it can of them ahead of the log. The reply
// has one of the bytes below for each entry.
var PrepareMethod = rpc.Method{Name: "write.prepare", Lane: rpc.Bulk}

// MissedMethod carries LogEnds from a node to a gateway, and returns a list of Missed. Both are JSON.
var MissedMethod = rpc.Method{Name: "write.missed", Lane: rpc.Bulk}

// LogEnds asks for the deletions that a gateway has seen commit after the ends of some logs.
type LogEnds struct {
	Cluster string                             `json:"cluster"`
	Ends    map[cluster.ShardID]cluster.Repair `json:"ends"`
	// Pinned also asks for every deletion that has Pins, whichever shards it was for.
	Pinned bool `json:"pinned!,omitzero"`
}

// Missed is the entry of a deletion, and the shards whose logs end before it.
type Missed struct {
	Entry  []byte            `json:"entry"`
	Shards []cluster.ShardID `json:"shards"`
	// Former are those whose logs end before a position by which the moves of the entry's Pins had been made.
	Former []cluster.ShardID `json:"former,omitempty"`
}

// What a replica has found of a deletion.
const (
	FoundUnknown byte = iota
	FoundNothing
	FoundSamples
)

// Deletion removes the samples in [MinT, MaxT] of the series that match any of the selectors. Samples that later entries
// write stay. One without selectors only moves the shard's fence.
type Deletion struct {
	// ID is 0 except in the logs of 0.2.0, which have no fences. Of the entries with one ID only the first is applied.
	ID         uint64
	Selectors  [][]*labels.Matcher
	MinT, MaxT int64
	// Pins are those of all the selectors' routes, which come from one directory.
	Pins []widen.Pin
	// OnlyKept spares all but the series that the shard keeps for other shards in a salvage.
	OnlyKept bool
	// AlsoFormer reaches the series that other shards answer for by the Pins, but that this one has yet to give up: a source's before
	// its Release, and a keeper's.
	AlsoFormer bool
	// AsPrometheus needs level.Repaired. Without it, a decoded deletion's regular expressions select what they do in release 0.6.0.
	AsPrometheus bool
}

const (
	sectionOnlyKept     wire.Field = 80
	sectionAlsoFormer   wire.Field = 175
	sectionAsPrometheus wire.Field = 350
)

// Predated returns the entries that repeat d on a shard that has gone back in a loss, for the series that had left it by the time of d.
// That is for the deletions of 0.4.0, which went only to a metric's present shards. isFormer says that the shard is one of Missed.Former.
// Its log then leads to the pins' moves, even if the directory has forgotten them.
func (d *Deletion) Predated(shard cluster.ShardID, moves widen.State, dir cluster.Directory, isFormer bool) (entries [][]byte) {
	for _, pin := range d.Pins {
		if !isFormer && !widen.IsInForce(dir, pin) {
			continue
		}
		part := Deletion{MinT: d.MinT, MaxT: d.MaxT, AsPrometheus: d.AsPrometheus, OnlyKept: !moves.Predates(shard, dir.Layout(), pin)}
		if !pin.Member || (part.OnlyKept && !moves.KeptPredate(pin)) {
			continue
		}
		for _, ms := range d.Selectors {
			part.Selectors = append(part.Selectors, slices.Concat(ms, cluster.Whole(pin.Metric)))
		}
		entries = append(entries, part.Append(nil))
	}
	return entries
}

// Append appends the entry that holds only d.
func (d *Deletion) Append(dst []byte) []byte {
	dst = binary.AppendVarint(binary.AppendVarint(append(dst, version, kindDeletion), d.MinT), d.MaxT)
	dst = binary.AppendUvarint(dst, d.ID)
	dst = appendList(dst, d.Selectors, wire.AppendMatchers)
	for _, pin := range d.Pins {
		dst = sectionPin.Append(dst, pin.Append)
	}
	if d.OnlyKept {
		dst = sectionOnlyKept.AppendBool(dst, true)
	}
	if d.AlsoFormer {
		dst = sectionAlsoFormer.AppendBool(dst, true)
	}
	if d.AsPrometheus {
		dst = sectionAsPrometheus.AppendBool(dst, true)
	}
	return dst
}

// settle follows the reading of all the entry's sections.
func (d *Deletion) settle(pins []widen.Pin) {
	d.Pins = pins
	if d.AsPrometheus {
		return
	}
	for _, ms := range d.Selectors {
		for i, m := range ms {
			ms[i] = pattern.AsEarlier(m)
		}
	}
}

// Removes reports whether entry, which has been checked, is a deletion with selectors.
func Removes(entry []byte) bool {
	r := wire.NewReader(entry)
	if kind, _, _ := readKind(r); kind != kindDeletion {
		return false
	}
	return len(readDeletion(r).Selectors) > 0
}

func readDeletion(r *wire.Reader) *Deletion {
	return &Deletion{MinT: r.Varint(), MaxT: r.Varint(), ID: r.Uvarint(), Selectors: readList(r, (*wire.Reader).Matchers)}
}
