package backup

import (
	"context"
	"encoding/json"
	"fmt"
	"net/url"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/tsdb"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/write/batch"
)

// probedTargets is how many of a block's targets are looked for in the cluster.
const probedTargets = 16

// checkExternal fails if the cluster has b's targets only under further labels, of which given says nothing. Those are
// the external labels of the same Prometheus' remote write, and without them its history would count beside it.
// It reports whether the cluster has them only with a label that names the replica, which must then be kept.
func (j *Job) checkExternal(ctx context.Context, b Block, given map[string]string) (keepsReplica bool, _ error) {
	targets, err := b.targets(ctx, given)
	if err != nil {
		return false, fmt.Errorf("nothing was written: block %s: %w", b.Dir, err)
	}
	var refusal error
	for _, target := range targets {
		stored, err := j.seriesWith(ctx, withoutReplica(target))
		if err != nil {
			return false, fmt.Errorf("nothing was written: %w", err)
		}
		for _, s := range stored {
			var lacking []labels.Label
			named := false
			s.Range(func(l labels.Label) {
				named = named || batch.NamesReplica(l.Name)
				if _, said := given[l.Name]; !said && !target.Has(l.Name) && !withoutReplica(target).Has(l.Name) {
					lacking = append(lacking, l)
				}
			})
			if len(lacking) == 0 && !named {
				return false, nil
			} else if len(lacking) == 0 {
				keepsReplica = true
				continue
			}
			refusal = fault.Invalid("nothing was written: the blocks have %s, and the cluster has %s. If that is the same Prometheus, "+
				"give each of its external labels, as in --label %s=%s. If not, give --label %[3]s=", target, s, lacking[0].Name, lacking[0].Value)
		}
	}
	if keepsReplica {
		return true, nil
	}
	return false, refusal
}

// withoutReplica returns the labels under which remote write stores a series.
func withoutReplica(sent labels.Labels) labels.Labels {
	var list []labels.Label
	sent.Range(func(l labels.Label) { list = append(list, l) })
	batch.CutReplica(list)
	return labels.New(list...).WithoutEmpty()
}

// targets returns the labels with which some of b's series named up would be stored.
func (b Block) targets(ctx context.Context, given map[string]string) (targets []labels.Labels, err error) {
	block, err := tsdb.OpenBlock(nil, b.Dir, nil, nil)
	if err != nil {
		return nil, err
	}
	defer block.Close()
	q, err := tsdb.NewBlockQuerier(block, b.MinTime, b.MaxTime)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	set := q.Select(ctx, false, nil, labels.MustNewMatcher(labels.MatchEqual, "__name__", "up"))
	for len(targets) < probedTargets && set.Next() {
		builder := labels.NewBuilder(b.external(given))
		set.At().Labels().Range(func(l labels.Label) { builder.Set(l.Name, l.Value) })
		targets = append(targets, builder.Labels())
	}
	return targets, set.Err()
}

// seriesWith returns the cluster's series that have all of these labels.
func (j *Job) seriesWith(ctx context.Context, these labels.Labels) ([]labels.Labels, error) {
	r, err := j.call(ctx, "/api/v1/series?"+url.Values{"match[]": {these.String()}}.Encode(), "", nil)
	if err == nil {
		err = r.err()
	}
	if err != nil {
		return nil, err
	}
	var found struct{ Data []labels.Labels }
	err = json.Unmarshal(r.body, &found)
	return found.Data, err
}
