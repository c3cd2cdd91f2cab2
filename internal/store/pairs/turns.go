package pairs

import (
	"slices"
	"unsafe"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/store/turn"
)

// The series of a target miss the same scrapes, so they share their turns. Reads choose again where older turns have been dropped.

const (
	// maxTurns bounds a list. While a shard's lists fill their room, none grows beyond fewTurns.
	maxTurns, fewTurns = 64, 8
	// That room has leastTurnBytes, and turnBytesPerSeries for each series with replicas.
	leastTurnBytes, turnBytesPerSeries = 64 << 10, 256
)

// sharedTurns is a list that some live series have.
type sharedTurns struct {
	list   turn.List
	series int
}

func hashTurns(l turn.List) uint64 { return xxhash.Sum64(l.Append(make([]byte, 0, 128))) }

func turnBytes(l turn.List) int64 {
	const inMap = 3 * (8 + unsafe.Sizeof(sharedTurns{})) / 2
	return int64(inMap) + int64(cap(l))*int64(unsafe.Sizeof(turn.Turn{}))
}

// setTurns is the only way to change those of a live series. It may drop the oldest.
func (st *State) setTurns(c *Choice, turns turn.List) {
	most := maxTurns
	if st.turnBytes > leastTurnBytes+turnBytesPerSeries*st.series {
		most = max(len(c.turns), fewTurns)
	}
	turns = turns.Trim(most)
	if !slices.Equal(turns, c.turns) {
		st.releaseTurns(c.turns)
		c.turns = st.holdTurns(turns)
	}
	c.findLead()
}

// holdTurns returns an equal list for one more series.
func (st *State) holdTurns(turns turn.List) turn.List {
	hash := hashTurns(turns)
	shared, isKnown := st.sharedTurns[hash]
	if isKnown && !slices.Equal(shared.list, turns) {
		return turns
	}
	if !isKnown {
		shared.list = turns
		st.turnBytes += turnBytes(turns)
	}
	if st.sharedTurns == nil {
		st.sharedTurns = map[uint64]sharedTurns{}
	}
	shared.series++
	st.sharedTurns[hash] = shared
	return shared.list
}

func (st *State) releaseTurns(turns turn.List) {
	hash := hashTurns(turns)
	shared := st.sharedTurns[hash]
	if !slices.Equal(shared.list, turns) { // Another list had its hash.
		return
	}
	shared.series--
	st.sharedTurns[hash] = shared
	if shared.series == 0 {
		delete(st.sharedTurns, hash)
		st.turnBytes -= turnBytes(turns)
	}
}
