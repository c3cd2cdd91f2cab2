package placement

import "strings"

// With a Quota, a metric's spread follows its size. Its shards form tiers of 1, 4, 16 and 64, and a series is offered
// to one shard of each in turn. It stays on the first that knows it already or is still open to the metric. A shard
// closes for good, in its log, once it has Quota live series of the metric. So whoever offers a series, and whenever,
// is passed on by the same shards. Those of the last tier never close.

func tierGrids() [4]grid { return [...]grid{{0, 1, 1, 1}, {1, 2, 2, 1}, {5, 4, 4, 1}, {21, 2, 8, 4}} }

func (l Layout) grid(tier int, metric string) grid {
	if g := l.Buckets; g[0] > 0 && strings.HasSuffix(metric, "_bucket") {
		return grid{0, g[0], g[1], g[2]}
	}
	if g := l.Grid; g[0] > 0 && (l.Quota == 0 || tier == 3) {
		return grid{min(l.Quota, 1) * 21, g[0], g[1], g[2]}
	}
	if l.Quota == 0 {
		return grid{0, l.bands(), l.rows(), l.Spread / l.bands() / l.rows()}
	}
	return tierGrids()[tier]
}

// LastTier is the highest tier that there are shards for.
func (l Layout) LastTier() (last int) {
	for tier, g := range tierGrids() {
		if l.Quota > 0 && g.first+g.size() <= l.Shards {
			last = tier
		}
	}
	return last
}

// QuotaIn returns how many live series of a metric close a shard of a tier, or 0 if it never closes.
func (l Layout) QuotaIn(tier int) int {
	if tier >= l.LastTier() {
		return 0
	}
	return l.Quota
}
