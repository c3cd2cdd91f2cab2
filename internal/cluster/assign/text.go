package assign

import "harborline.example/tidemark/internal/cluster"

// Shards share the text of their labels, so what a copy takes depends on what its node has already. Of a histogram's _sum and _count
// with long labels, the first to arrive takes several times as much as the second. A copy therefore needs room for all its text, or else
// for all the text of a holder that the node may lack, if that is less.
//
// A dry run cannot wait to see how much less it took. It goes by fleet.sizes, which have the mean of the holders' Text.

// sizeOn returns the most that a copy adds to a node. size is of shard s, or of a lot that begins with it.
func (f *fleet) sizeOn(n *node, s int, size cluster.Size) cluster.Size {
	text := size.AllText
	for _, id := range f.m.Shards[s].View.InSync {
		if holder := f.byID[id]; text > 0 && holder != nil && holder.report.Shards[cluster.ShardID(s)].AllText > 0 {
			text = min(text, n.lacksOf(holder))
		}
	}
	return size.WithText(text)
}

// fits is hasRoom for sizeOn, which it spares a node that has plenty.
func (f *fleet) fits(n *node, s int, size cluster.Size, percent int64) bool {
	if n.hasRoom(size.WithText(size.AllText), percent) {
		return true
	}
	return n.hasRoom(size.WithText(0), percent) && n.hasRoom(f.sizeOn(n, s, size), percent)
}

// lacksOf returns the most of another node's text that n may lack. It has the text of the shards that both hold, and each of
// the two knows a part of that.
func (n *node) lacksOf(other *node) int64 {
	if lacks, known := n.lacks[other]; known {
		return lacks
	}
	var all, sharedThere, sharedHere int64
	for s, there := range other.report.Shards {
		all += there.Text
		if here := n.report.Shards[s]; here.Memory > 0 {
			sharedThere += min(there.Text, here.AllText) // A copy that is catching up has less.
			sharedHere += here.Text
		}
	}
	if n.lacks == nil {
		n.lacks = map[*node]int64{}
	}
	n.lacks[other] = max(all-max(sharedThere, sharedHere), 0)
	return n.lacks[other]
}

// promise is claim for a size from sizeOn. Its text may never come, so that keeps other copies out and moves none away.
func (n *node) promise(size cluster.Size) {
	n.claim(size.WithText(0))
	n.comingText += size.Text
}
