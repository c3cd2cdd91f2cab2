package hint

import (
	"slices"

	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// A Tally collects the replies of different replicas to one Ask. A replica that was left behind would give old news. Those that
// are left behind in an epoch are fewer than its quorum, so a quorum of replies from one epoch confirm each other in one round trip.
type Tally struct {
	replies []shardapi.News
	from    []string
}

// Add takes the reply from an address. Once there is a quorum, it returns the news to hear. That has a gap only if all of the quorum have.
func (t *Tally) Add(from string, reply shardapi.News) (best shardapi.News, ok bool) {
	if slices.Contains(t.from, from) { // An old map can have two members at one address.
		return shardapi.News{}, false
	}
	t.from = append(t.from, from)
	t.replies = append(t.replies, reply)
	agreeing := 0
	best = reply
	for _, other := range t.replies {
		if other.Epoch != reply.Epoch {
			continue
		}
		agreeing++
		if !other.Gap && (best.Gap || other.Position.Index > best.Position.Index) {
			best = other
		}
	}
	return best, agreeing >= reply.Quorum
}
