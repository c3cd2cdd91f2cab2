package history

import (
	"context"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/eval"
)

const (
	replicaLabel = "__replica__"
	// lastReplica is the name under which a backfill writes within and before a pair's history. It sorts after all others, so its
	// samples hide none of theirs. Samples with no name would be preferred to those that the replicas have recorded nearby.
	lastReplica = "~~backfill"
)

// ofReplicas returns the output that has each matching replica's series, also where queries do not show them.
func (o output) ofReplicas(match labels.MatchType, name string) output {
	o.selector.Matchers = append(slices.Clip(o.selector.Matchers), labels.MustNewMatcher(match, replicaLabel, name))
	o.everyReplica = true
	return o
}

// notePaired moves f.pairedUntil to the last interval of a batch in which some sample has a replica's name.
func (f *filler) notePaired(ctx context.Context, b *batch) error {
	text := fmt.Sprintf("count(last_over_time(%s[%dms]))", f.output.ofReplicas(labels.MatchNotEqual, "").selector, b.Step)
	result, err := b.Query(ctx, eval.Query{Group: f.group.Key, Text: text, Start: b.First, End: b.Last(), Step: b.Step, EveryReplica: true})
	if counts, _ := result.(promql.Matrix); len(counts) > 0 {
		f.pairedUntil = max(f.pairedUntil, counts[0].Floats[len(counts[0].Floats)-1].T-1)
	}
	return err
}

// written returns the samples that backfills have stored as lastReplica within a stretch. Recorded ones may hide some of them.
func (f *filler) written(ctx context.Context, b *batch, s Stretch) (promql.Matrix, error) {
	if s.From > f.pairedUntil {
		return nil, nil
	}
	stored, err := f.output.ofReplicas(labels.MatchEqual, lastReplica).samples(ctx, b, s)
	for i := range stored {
		stored[i].Metric = labels.NewBuilder(stored[i].Metric).Del(replicaLabel).Labels()
	}
	return stored, err
}

// nameReplica gives some series to lastReplica.
func (f *filler) nameReplica(all []promql.Series) {
	for i := range all {
		all[i].Metric = labels.NewBuilder(all[i].Metric).Set(f.StreamLabel, lastReplica).Labels()
	}
}
