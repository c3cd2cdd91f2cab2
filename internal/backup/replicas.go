package backup

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"

	"harborline.example/tidemark/internal/write/batch"
)

// replica selects the series of blocks that one sender wrote. A receiver's blocks may hold those of several.
type replica []*labels.Matcher

// replicasIn returns selections that between them have each series once. The first has those that name no replica.
func replicasIn(ctx context.Context, blocks []Block) ([]replica, error) {
	var named []replica
	var lacking []*labels.Matcher
	for _, name := range batch.ReplicaLabels {
		var values []string
		for _, b := range blocks {
			more, err := b.labelValues(ctx, name)
			if err != nil {
				return nil, fmt.Errorf("nothing was written: block %s: %w", b.Dir, err)
			}
			values = append(values, more...)
		}
		for _, value := range slices.Compact(slices.Sorted(slices.Values(values))) {
			named = append(named, append(slices.Clone(lacking), labels.MustNewMatcher(labels.MatchEqual, name, value)))
		}
		lacking = append(lacking, labels.MustNewMatcher(labels.MatchEqual, name, ""))
	}
	return append([]replica{lacking}, named...), nil
}

func (b Block) labelValues(ctx context.Context, name string) ([]string, error) {
	block, err := tsdb.OpenBlock(nil, b.Dir, nil, nil)
	if err != nil {
		return nil, err
	}
	defer block.Close()
	index, err := block.Index()
	if err != nil {
		return nil, err
	}
	defer index.Close()
	values, err := index.LabelValues(ctx, name, nil)
	for i := range values {
		values[i] = strings.Clone(values[i]) // or it would point into the closed file
	}
	return values, err
}

// pathFor returns where the series of a group are written. A Prometheus' late samples lie among its others as a second
// replica's would, so a shard must be told of them.
func pathFor(group []Block, keepsReplica bool) string {
	path := writePath
	if keepsReplica {
		path += keepReplica
	}
	if !slices.ContainsFunc(group, func(b Block) bool { return !b.late() }) {
		path += allLate
	}
	return path
}

// onlyLate reports whether all of one Prometheus' blocks hold its late samples. The cluster may not know whose samples it
// has, and then without the other blocks nothing tells that Prometheus' own from a second replica's.
func onlyLate(blocks []Block, source [2]string) bool {
	return !slices.ContainsFunc(blocks, func(b Block) bool { return b.source() == source && !b.late() })
}
