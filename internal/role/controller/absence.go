package controller

import (
	"time"

	"harborline.example/tidemark/internal/cluster"
)

const (
	// tallyEvery is how often a leader adds to the map's record of how long nodes have been down. A change of leader
	// loses at most that much of the count, and the election.
	tallyEvery = 5 * time.Second
	// listenFirst is how long a leader listens for a node itself before it acts on its predecessors' count.
	listenFirst = 10 * time.Second
)

// mostDown reports whether most nodes are down. More likely the leader is cut off, and the rest could not hold the data anyway.
func mostDown(m *cluster.Map) bool {
	balance := 0
	for _, mb := range m.Members {
		if mb.Role == cluster.Node && mb.State == cluster.Down {
			balance++
		} else if mb.Role == cluster.Node {
			balance--
		}
	}
	return balance > 0
}

// tallyLocked adds to DownFor of each node that is down. It counts only time in which this leader listened for the node,
// so no clock is compared with another, and neither a stall nor a time with no leader counts.
func (l *leader) tallyLocked(now time.Time, m *cluster.Map) {
	every := min(tallyEvery, l.cfg.RebuildAfter/8)
	elapsed := now.Sub(l.lastTally)
	if elapsed < every {
		return
	}
	if l.lastTally = now; mostDown(m) {
		return
	}
	for id, mb := range m.Members {
		if mb.Role == cluster.Node && mb.State == cluster.Down && downFor(mb) <= l.cfg.RebuildAfter {
			silence := l.silenceLocked(now, id)
			mb.DownFor = max(downFor(mb)+min(elapsed, silence), silence).Milliseconds()
			m.Members[id] = mb
		}
	}
}

func downFor(mb cluster.Member) time.Duration { return time.Duration(mb.DownFor) * time.Millisecond }

// absenceLocked returns for how long a node that is down is known to have been silent, under this leader and earlier ones.
func (l *leader) absenceLocked(now time.Time, mb cluster.Member) time.Duration {
	silence := l.silenceLocked(now, mb.ID)
	if silence < min(listenFirst, l.cfg.RebuildAfter/4) {
		return silence
	}
	return max(silence, downFor(mb))
}
