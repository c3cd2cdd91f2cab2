package store

import (
	"slices"
	"sync"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/cluster/placement"
)

// maxNews pods take 1 MiB. At full load they are about an hour's.
const maxNews = 1 << 15

// news is the latest pods that the log has told of. No checkpoint has it, since whoever finds a gap can ask the shards.
// It has its own lock, since every query waits for news, and must not wait for the shard's writes too.
type news struct {
	mu    sync.RWMutex
	last  cluster.Position // of the latest entry that could have had pods
	begun bool
	after uint64 // it is complete after this index
	items []newsItem
}

type newsItem struct {
	placement.Pod
	index uint64
}

// add must be called for every entry that may have pods, with the index of the one before.
func (n *news) add(before uint64, pos cluster.Position, pods []placement.Pod) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.last = pos
	if !n.begun {
		n.begun = true
		n.after = before
	}
	for _, p := range pods {
		n.items = append(n.items, newsItem{p, pos.Index})
	}
	if len(n.items) <= maxNews {
		return
	}
	n.dropRepeats()
	if old := len(n.items) - maxNews/2; old > 0 {
		n.after = n.items[old-1].index
		n.items = slices.Clone(n.items[old:])
	}
}

// dropRepeats keeps the last of equal items, which every reader that would get an earlier one gets too. Each new pod repeats
// the news of all its metrics.
func (n *news) dropRepeats() {
	seen := make(map[placement.Pod]bool, maxNews)
	kept := len(n.items)
	for _, item := range slices.Backward(n.items) {
		if !seen[item.Pod] {
			seen[item.Pod] = true
			kept--
			n.items[kept] = item
		}
	}
	n.items = slices.Delete(n.items, 0, kept)
}

// Listing says whether the shard's pods may be listed for hints.
func (sh *Shard) Listing() batch.Listing { return sh.headline().listing }

// News returns the pods that were logged after since, up to a position. ok is false if the shard cannot tell.
func (sh *Shard) News(since cluster.Position) (pods []placement.Pod, upTo cluster.Position, ok bool) {
	if pods, upTo, ok = sh.NewsAtOnce(since); ok {
		return pods, upTo, true
	}
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	n, last := &sh.news, sh.history.Last
	if since.Epoch == last.Epoch && since.Index >= last.Index { // The asker may have read a replica that is further on.
		return nil, since, true
	}
	if !n.begun || since.Index < n.after || !sh.history.Holds(since) {
		return nil, last, false
	}
	return n.since(since.Index), last, true
}

// NewsAtOnce is News, but never waits for the shard. It can tell only within the epoch of the latest entry.
func (sh *Shard) NewsAtOnce(since cluster.Position) (pods []placement.Pod, upTo cluster.Position, ok bool) {
	n := &sh.news
	n.mu.RLock()
	defer n.mu.RUnlock()
	switch {
	case !n.begun || since.Epoch != n.last.Epoch || since.Index < n.after:
		return nil, n.last, false
	case since.Index >= n.last.Index:
		return nil, since, true
	}
	return n.since(since.Index), n.last, true
}

// since needs the shard's lock or the news'.
func (n *news) since(index uint64) (pods []placement.Pod) {
	for i := len(n.items) - 1; i >= 0 && n.items[i].index > index; i-- {
		pods = append(pods, n.items[i].Pod)
	}
	return pods
}
