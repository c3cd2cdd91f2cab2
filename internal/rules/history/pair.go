package history

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	streams "harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/rules/eval"
	"harborline.example/tidemark/internal/rules/ruleset"
)

const replicaLabel = "__replica__"

// ofReplicas returns the output that has each matching replica's series, also where queries do not show them.
func (o output) ofReplicas(match labels.MatchType, name string) output {
	o.selector.Matchers = append(slices.Clip(o.selector.Matchers), labels.MustNewMatcher(match, replicaLabel, name))
	o.everyReplica = true
	return o
}

// notePaired moves f.pairedUntil to the last interval of a batch in which some sample has a replica's name.
func (f *filler) notePaired(ctx context.Context, b *batch) error {
	recorded := f.output.ofReplicas(labels.MatchNotRegexp, "|"+streams.FilledStream+"|"+streams.RevisionPrefix+".*")
	text := fmt.Sprintf("count(last_over_time(%s[%dms]))", recorded.selector, b.Step)
	result, err := b.Query(ctx, eval.Query{Group: f.group.Key, Text: text, Start: b.First, End: b.Last(), Step: b.Step, EveryReplica: true})
	if counts, _ := result.(promql.Matrix); len(counts) > 0 {
		f.pairedUntil = max(f.pairedUntil, counts[0].Floats[len(counts[0].Floats)-1].T-1)
	}
	return err
}

// written returns the samples that backfills have stored in their own stream within a stretch. Recorded ones may hide some of them.
func (f *filler) written(ctx context.Context, b *batch, s Stretch) (promql.Matrix, error) {
	if s.From > f.pairedUntil {
		return nil, nil
	}
	stored, err := f.output.ofReplicas(labels.MatchEqual, streams.FilledStream).samples(ctx, b, s)
	for i := range stored {
		stored[i].Metric = labels.NewBuilder(stored[i].Metric).Del(replicaLabel).Labels()
	}
	return stored, err
}

// store is Writer.Write, but samples up to a little after a pair's history go to the backfills' own stream, which hides nothing.
// With no name they would be preferred to those that the replicas have recorded nearby.
func (f *filler) store(ctx context.Context, all []promql.Series) (rejected []int, _ error) {
	last := f.pairedUntil + 2*max(ruleset.Lookback, f.grid.Interval)
	var parts []promql.Series
	var places []int // of each part in all
	add := func(place int, part promql.Series, stream string) {
		if len(part.Floats)+len(part.Histograms) > 0 {
			if stream != "" {
				part.Metric = labels.NewBuilder(part.Metric).Set(f.StreamLabel, stream).Labels()
			}
			parts = append(parts, part)
			places = append(places, place)
		}
	}
	for i, s := range all {
		add(i, partOf(s, Stretch{From: earliest, To: last}), streams.FilledStream)
		add(i, partOf(s, Stretch{From: last + 1, To: latest}), "")
	}
	rejected, err := f.Writer.Write(ctx, f.tenant(), parts)
	for i, part := range rejected {
		rejected[i] = places[part]
	}
	return rejected, err
}
