package quota

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"harborline.example/tidemark/internal/wire"
)

// refusalGrain keeps a stream of refusals from changing what is saved.
const refusalGrain = 10 * time.Minute

// Save returns what the Ledger could not learn again after a restart. That is nil while the node is comfortable. Equal
// knowledge gives equal bytes.
func (l *Ledger) Save() []byte {
	if l.comfortable(active) && l.comfortable(resident) {
		return nil
	}
	dst := binary.AppendUvarint(binary.AppendVarint(nil, l.limit), uint64(l.shards))
	refused := map[group]int64{}
	for g, at := range l.refused {
		refused[g] = at.Truncate(refusalGrain).Unix()
	}
	for _, numbers := range []map[group]int64{l.before[active], l.before[resident], l.steady, refused} {
		dst = binary.AppendUvarint(dst, uint64(len(numbers)))
		for _, g := range slices.SortedFunc(maps.Keys(numbers), group.compare) {
			dst = binary.AppendVarint(binary.AppendUvarint(binary.AppendUvarint(dst, g.job), g.metric), numbers[g])
		}
	}
	return dst
}

func (g group) compare(o group) int {
	return cmp.Or(cmp.Compare(g.job, o.job), cmp.Compare(g.metric, o.metric))
}

// Restore is New with what Save returned. It ignores that if it is damaged, or for another limit.
func Restore(limit int64, saved []byte) *Ledger {
	r := wire.NewReader(saved)
	l := New(limit)
	savedLimit := r.Varint()
	shards := int(r.Uvarint())
	read := func() map[group]int64 {
		numbers := map[group]int64{}
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			g := group{r.Uvarint(), r.Uvarint()}
			numbers[g] = r.Varint()
		}
		return numbers
	}
	l.shards, l.before[active], l.before[resident], l.steady = shards, read(), read(), read()
	for g, at := range read() {
		l.refused[g] = time.Unix(at, 0).Add(refusalGrain)
	}
	r.SkipFields()
	if r.Err() != nil || savedLimit != limit {
		return New(limit)
	}
	return l
}
