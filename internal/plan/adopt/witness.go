package adopt

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/cluster"
)

// A member must never go back to an older plan version, even after losing its disk. So before a member uses a version, it sends
// a claim of that version to a few nodes, its witnesses. After a restart the member asks those nodes what it had claimed.

// maxWitnesses lets a member both apply a version and restart while one witness is down.
const maxWitnesses = 3

// Witnesses returns the nodes that record a member's claims. They are up, and in as many other zones as possible. The choice
// is by rendezvous hashing, so it changes only when a chosen node leaves or a node with a better score joins.
func Witnesses(m *cluster.Map, self cluster.ID) []cluster.ID {
	return choose(m, self, maxWitnesses, m.Live)
}

// circleSize lets a member apply versions while six of its circle are down.
const circleSize = 8

// Circle returns the nodes that a member's witnesses usually come from, up or down, spread evenly over the zones.
func Circle(m *cluster.Map, self cluster.ID) []cluster.ID {
	return choose(m, self, circleSize, func(cluster.ID) bool { return true })
}

// score ranks a node for one member, from the hashes of their ids. Lower is better.
func score(node, member uint64) uint64 { return (node ^ member) * 0x9e3779b97f4a7c15 }

// choose picks up to n eligible nodes other than self. Each pick is from the zone that is least used so far, and then by score.
func choose(m *cluster.Map, self cluster.ID, n int, eligible func(cluster.ID) bool) []cluster.ID {
	type candidate struct {
		id    cluster.ID
		zone  string
		score uint64
	}
	seed := xxhash.Sum64String(string(self))
	rest := make([]candidate, 0, len(m.Members))
	for id, mb := range m.Members {
		if id != self && mb.Role == cluster.Node && eligible(id) {
			rest = append(rest, candidate{id, mb.Zone, score(xxhash.Sum64String(string(id)), seed)})
		}
	}
	var chosen []cluster.ID
	zones := map[string]int{m.Members[self].Zone: 1}
	usesOfZone := func(c candidate) int {
		if c.zone == "" {
			return 0
		}
		return zones[c.zone]
	}
	for len(chosen) < n && len(rest) > 0 {
		best := slices.MinFunc(rest, func(a, b candidate) int {
			return cmp.Or(cmp.Compare(usesOfZone(a), usesOfZone(b)), cmp.Compare(a.score, b.score))
		})
		chosen = append(chosen, best.id)
		zones[best.zone]++
		rest = slices.DeleteFunc(rest, func(c candidate) bool { return c.id == best.id })
	}
	return chosen
}

// Facts is what a witness has on record: the versions that other members claimed before it had them itself. A Facts is
// never changed, so it can be written to disk without a lock.
type Facts map[cluster.ID]uint64

// Of returns an upper bound on the versions that member id has claimed at this witness. own is the version of the witness's
// own saved plan. That plan stands for every claim up to own, so most claims cost the witness no write to disk.
func (f Facts) Of(id cluster.ID, own uint64) uint64 { return max(f[id], own) }

// With returns a copy of f in which member id has claimed version. Claims up to own, the witness's saved version, are dropped.
func (f Facts) With(id cluster.ID, version, own uint64) Facts {
	next := Facts{id: max(f[id], version)}
	for other, v := range f {
		next[other] = max(next[other], v)
	}
	maps.DeleteFunc(next, func(_ cluster.ID, v uint64) bool { return v <= own })
	return next
}

// Newest returns the highest version on record.
func (f Facts) Newest() uint64 {
	var newest uint64
	for _, v := range f {
		newest = max(newest, v)
	}
	return newest
}
