package quota

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/store"
	"harborline.example/tidemark/internal/wire"
)

// A runaway that is being refused holds as still as a steady metric, and its shards do not show which it is. So a node saves
// what it has refused, and tells the other nodes. That is all that a Ledger cannot learn again from the shards.

const (
	// distrustFor is how long a refusal counts.
	distrustFor = time.Hour
	// tellFor is how long a node tells the others of its own refusal. A runaway is refused again at its next scrape.
	tellFor = 5 * time.Minute
	// Only what has this part of the limit is noted, or refused names could fill the memory.
	notedPart = 256
	// refusalGrain keeps a stream of refusals from changing what is saved.
	refusalGrain = 10 * time.Minute
)

// refusal says when a group or a family was last refused.
type refusal struct{ anywhere, here time.Time }

func (l *Ledger) wasRefused(k key, now time.Time) bool {
	r, ok := l.refusals[k]
	return ok && now.Sub(r.anywhere) <= distrustFor
}

// noteRefusal notes a series' group, and the families that had no room for it.
func (l *Ledger) noteRefusal(measure int, ask Ask, g *group, now time.Time) {
	if g.Resident > l.limit/notedPart {
		l.refusals[key(ask.Group)] = refusal{now, now}
	}
	for _, family := range familiesOf(ask.Group) {
		if l.reserves[measure].families[family].excess > l.limit/notedPart && l.hasUsedItsPart(measure, family, ask) {
			l.refusals[family] = refusal{now, now}
		}
	}
}

// refusedKeys forgets the refusals that count no more, and returns the others in order.
func (l *Ledger) refusedKeys(now time.Time) []key {
	maps.DeleteFunc(l.refusals, func(k key, _ refusal) bool { return !l.wasRefused(k, now) })
	return slices.SortedFunc(maps.Keys(l.refusals), func(a, b key) int { return store.Group(a).Compare(store.Group(b)) })
}

func (k key) append(dst []byte) []byte {
	return binary.AppendUvarint(binary.AppendUvarint(dst, k.Job), k.Metric)
}

func readKey(r *wire.Reader) key { return key{r.Uvarint(), r.Uvarint()} }

// Tell returns a message for the other nodes' Hear, or nil if this node has refused nothing lately.
func (l *Ledger) Tell(now time.Time) []byte {
	keys := slices.DeleteFunc(l.refusedKeys(now), func(k key) bool { return now.Sub(l.refusals[k].here) > tellFor })
	if len(keys) == 0 {
		return nil
	}
	dst := binary.AppendUvarint(nil, uint64(len(keys)))
	for _, k := range keys {
		dst = k.append(dst)
	}
	return dst
}

// Hear takes what another node's Tell has returned.
func (l *Ledger) Hear(message []byte, now time.Time) error {
	r := wire.NewReader(message)
	var keys []key
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		keys = append(keys, readKey(r))
	}
	r.SkipFields()
	if r.Err() != nil {
		return r.Err()
	}
	for _, k := range keys {
		l.refusals[k] = refusal{anywhere: now, here: l.refusals[k].here}
	}
	return nil
}

// Before the refusals, 0.5.0 saved a number of shards and three lists of sizes. It still reads them after a downgrade.
const formerLists = 3

// Save returns what a restart should begin with, or nil. Equal knowledge gives equal bytes.
func (l *Ledger) Save(now time.Time) []byte {
	keys := l.refusedKeys(now)
	if len(keys) == 0 {
		return nil
	}
	dst := append(binary.AppendVarint(nil, l.first), make([]byte, 1+formerLists)...)
	dst = binary.AppendUvarint(dst, uint64(len(keys)))
	for _, k := range keys {
		dst = binary.AppendVarint(k.append(dst), l.refusals[k].anywhere.Truncate(refusalGrain).Unix())
	}
	return dst
}

// Restore is New with what Save returned. It ignores that if it is damaged, or for another limit.
func Restore(limit int64, saved []byte) *Ledger {
	r, l := wire.NewReader(saved), New(limit)
	savedLimit := r.Varint()
	r.Uvarint()
	for list := range formerLists + 1 {
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			k, number := readKey(r), r.Varint()
			if list == formerLists {
				l.refusals[k] = refusal{anywhere: time.Unix(number, 0)}
			}
		}
	}
	r.SkipFields()
	if r.Err() != nil || savedLimit != limit {
		return New(limit)
	}
	l.untold.hasRestarted = true
	return l
}
