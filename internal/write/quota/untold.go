package quota

import "harborline.example/tidemark/internal/store"

// Until an upgrade from 0.5.0 is finalized, nodes do not tell each other what they refuse. A node that is given a refused runaway
// would take it for steady, and let it double. So such a node guesses as 0.5.0 does: a group that came with shards, and has over half
// of a node that they have filled, is not steady until the node has had room.

// untold is the state of that guess.
type untold struct {
	isOn         bool
	hasRestarted bool        // The node's shards are its own, and it has saved what it refused.
	largest      store.Group // the last group whose inherited series were over half of the limit
	hasFilled    bool        // largest had that size when shards last filled the node
}

// SetUntold says whether other nodes keep their refusals to themselves.
func (l *Ledger) SetUntold(isUntold bool) { l.untold.isOn = isUntold }

func (u *untold) distrusts(id store.Group) bool {
	return u.isOn && u.hasFilled && id == u.largest
}

func (l *Ledger) hasInheritedHalf(id store.Group) bool {
	g := l.groups[id]
	return g != nil && g.inherited > l.limit/2
}

func (l *Ledger) noteInherited(id store.Group) {
	if id != l.untold.largest && l.hasInheritedHalf(id) {
		l.untold.largest = id
		l.untold.hasFilled = false
	}
}

func (l *Ledger) suspectFiller() {
	if !l.untold.hasRestarted && !l.hasRoom(counted) && l.hasInheritedHalf(l.untold.largest) {
		l.untold.hasFilled = true
	}
}
