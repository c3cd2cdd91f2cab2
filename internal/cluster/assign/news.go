package assign

import (
	"slices"

	"harborline.example/tidemark/internal/cluster/placement"
)

// In a cluster that may ever have used hints, a new series needs one of the two news shards. So they are kept on different nodes.

// sharedWithNews counts the nodes of a team that hold a news shard, if a lot has the other.
func (f *fleet) sharedWithNews(l lot, team []*node) (shared int) {
	news := placement.NewsShards[uint32](f.m.Layout)
	for i, s := range news {
		if other := int(news[1-i]); f.hinted && slices.Contains(l.shards, int(s)) && !slices.Contains(l.shards, other) {
			for _, n := range team {
				if slices.Contains(f.placed[other], n) {
					shared++
				}
			}
		}
	}
	return shared
}

// joinsNews reports whether a move would have the news shards share more nodes.
func (f *fleet) joinsNews(l lot, to []*node) bool {
	return f.sharedWithNews(l, to) > f.sharedWithNews(l, f.placed[l.shards[0]])
}

// partNews moves the second news shard, if a team shares fewer nodes with the first than its own does.
func (f *fleet) partNews() {
	s := int(placement.NewsShards[uint32](f.m.Layout)[1])
	free := func(s int) bool { return s != 0 && f.movable(s) && f.healthy(s) }
	if !free(s) {
		return
	}
	l := f.lotOf(s, free)
	best, least := choice{}, f.sharedWithNews(l, f.placed[s])
	for _, t := range f.teams {
		c := f.rate(l, t.nodes, false)
		shared := f.sharedWithNews(l, t.nodes)
		if t.shards > 0 && c.team != nil && (shared < least || (shared == least && best.team != nil && c.score < best.score)) {
			best, least = c, shared
		}
	}
	f.start(l, best.team)
}
