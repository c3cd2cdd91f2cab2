package exemplar

import "slices"

// MaxTableBytes bounds one shard's exemplars, since each of its checkpoints writes them all again.
const MaxTableBytes = 32 << 20

// Share returns the capacity for each of a node's tables, given their sizes and the node's budget. It sorts sizes.
//
// A metric is on few shards, so equal parts would leave most of the budget unused. Instead the small tables keep all that
// they have, and the large ones divide the rest equally. With sizes 1, 50 and 70 and a budget of 101, the share is 50.
func Share(sizes []int64, budget int64) int64 {
	slices.Sort(sizes)
	share := budget
	for i, size := range sizes {
		share = budget / int64(len(sizes)-i)
		if size > share {
			break
		}
		budget -= size
	}
	return max(min(share, MaxTableBytes), 1)
}
