package serve

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/read/shared/partial"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// patched calls read with a Patch that also has the groups in which these shards know of late series, and names those.
func patched(rd *shardapi.Read, sources []source, read func(*shardapi.Read) error) (shardapi.Changes, error) {
	if rd.Patch == nil {
		return shardapi.Changes{}, read(rd)
	}
	wider := *rd
	wider.Patch = &partial.Patch{From: rd.Patch.From, Groups: rd.Patch.Groups.With(changesOf(rd, sources).Late)}
	err := read(&wider)
	// Again, so that it tells of every write that the data reflects.
	changes := changesOf(rd, sources)
	if slices.ContainsFunc(changes.Late, func(h partial.GroupHash) bool { return !wider.Patch.Groups.Has(h) }) {
		changes.Others = math.MinInt64
	}
	return changes, err
}

func changesOf(rd *shardapi.Read, sources []source) shardapi.Changes {
	var series []labels.Labels
	others := int64(math.MaxInt64)
	for _, src := range sources {
		var oldest int64
		series, oldest = src.Late(series, rd.Leaf.Metric(), rd.Leaf.Matchers, src.since)
		others = min(others, oldest)
	}
	groups := make([]partial.GroupHash, len(series))
	for i, lset := range series {
		groups[i] = partial.HashOf(rd.Leaf.GroupLabels(lset))
	}
	return shardapi.Changes{Late: partial.GroupSet(nil).With(groups), Others: others}
}
