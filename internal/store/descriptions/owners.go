package descriptions

import (
	"cmp"
	"maps"
	"slices"

	"harborline.example/tidemark/internal/tenant"
)

// familyOwners has a full shard's families by tenant, for as long as one entry is applied.
type familyOwners struct {
	names   map[tenant.ID][]string
	bytes   map[tenant.ID]int64
	total   int64
	largest *tenant.Ranking
}

func ownersOf(fs families) *familyOwners {
	o := &familyOwners{names: map[tenant.ID][]string{}, bytes: map[tenant.ID]int64{}}
	for name := range fs {
		id, bytes := tenant.OfMetric(name), fs.bytes(name)
		o.names[id] = append(o.names[id], name)
		o.bytes[id] += bytes
		o.total += bytes
	}
	o.largest = tenant.Rank(slices.Collect(maps.Keys(o.bytes)), func(a, b tenant.ID) int { return cmp.Compare(o.bytes[b], o.bytes[a]) })
	return o
}

// resize follows a change to the bytes of a family that is still there, or never was.
func (o *familyOwners) resize(name string, from, to int64) {
	id := tenant.OfMetric(name)
	if from == 0 && to > 0 {
		o.names[id] = append(o.names[id], name)
	}
	o.grow(id, to-from)
}

func (o *familyOwners) grow(id tenant.ID, bytes int64) {
	o.bytes[id] += bytes
	o.total += bytes
	o.largest.Update(id)
}

// evict takes a sixteenth from the tenant with the most, if that has clearly more than another wants to have.
// The families that were mentioned longest ago go first.
func (o *familyOwners) evict(fs families, wanted int64) (freed int64) {
	id, _ := o.largest.First()
	most, names := o.bytes[id], o.names[id]
	if most <= wanted+wanted/8 {
		return 0
	}
	mentioned := func(name string) uint64 { return fs[name][len(fs[name])-1].sweep }
	slices.SortFunc(names, func(a, b string) int { return cmp.Or(cmp.Compare(mentioned(a), mentioned(b)), cmp.Compare(a, b)) })
	for ; freed < most/16 && len(names) > 0; names = names[1:] {
		freed += fs.bytes(names[0])
		delete(fs, names[0])
	}
	o.names[id] = names
	o.grow(id, -freed)
	return freed
}
