package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/backup/tsblock"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
)

const (
	// targetMetric has one series for each target.
	targetMetric = "up"
	// replicaLabel names a stream's replica in a look-up with dedup=false.
	replicaLabel = "__replica__"
)

// labelCheck finds out whether the cluster has a Prometheus' series under further labels. Those are the external labels
// of its remote write, and without them its history would count beside that.
type labelCheck struct {
	*Job
	given   map[string]string
	extra   batch.ExtraReplicaLabels
	metrics []string        // that the cluster has, sorted
	absent  map[string]bool // the probes that it was found not to have
}

// sighting is how the cluster has some series of a block.
type sighting struct {
	plain, named bool  // with no further label: without and with one that names a replica
	refusal      error // one of them only under further labels, of which given says nothing
}

func (s sighting) any() bool { return s.plain || s.named || s.refusal != nil }

func (l *loader) newLabelCheck(ctx context.Context, given map[string]string) (*labelCheck, error) {
	metrics, err := l.metricNames(ctx)
	return &labelCheck{Job: l.Job, given: given, extra: l.cluster.ReplicaLabels, metrics: metrics, absent: map[string]bool{}}, err
}

// metricNames returns the cluster's metrics, sorted.
func (j *Job) metricNames(ctx context.Context) ([]string, error) { return j.metricNamesOf(ctx, nil) }

func (j *Job) metricNamesOf(ctx context.Context, form url.Values) (metrics []string, _ error) {
	err := j.look(ctx, "/api/v1/label/__name__/values?"+form.Encode(), &metrics)
	slices.Sort(metrics)
	return metrics, err
}

// check fails if the blocks, which are those of one Prometheus, lack its external labels. It reports whether the cluster
// has their series only with a label that names the replica, which must then be kept.
//
// The newest block of which the cluster has any target decides. Remote write may drop up, so failing that, the newest
// block's other metrics do.
func (c *labelCheck) check(ctx context.Context, blocks []Block) (keepsReplica bool, err error) {
	blocks = slices.SortedFunc(slices.Values(blocks), func(a, b Block) int { return cmp.Compare(b.MaxTime, a.MaxTime) })
	var seen sighting
	if slices.Contains(c.metrics, targetMetric) {
		for i := 0; i < len(blocks) && !seen.any() && err == nil; i++ {
			seen, err = c.sight(ctx, blocks[i], []string{targetMetric})
		}
	}
	if !seen.any() && err == nil {
		seen, err = c.sight(ctx, blocks[0], c.metrics)
	}
	if err != nil {
		return false, fmt.Errorf("nothing was written: %w", err)
	}
	return seen.named && !seen.plain, seen.refusal
}

// sight looks for b's series of each metric in the cluster, until it finds some.
func (c *labelCheck) sight(ctx context.Context, b Block, metrics []string) (seen sighting, _ error) {
	if len(metrics) == 0 {
		return seen, nil
	}
	block, release, err := b.open(ctx)
	if err != nil {
		return seen, err
	}
	defer release()
	for i := 0; i < len(metrics) && !seen.any(); i++ {
		probes, err := probesOf(ctx, block, metrics[i], b.external(c.given))
		if err != nil {
			return seen, err
		}
		probes = slices.DeleteFunc(probes, func(probe labels.Labels) bool { return c.absent[probe.String()] })
		for some := range slices.Chunk(probes, probesAtOnce) {
			stored, err := c.fetch(ctx, some)
			if err != nil {
				return seen, err
			}
			for _, probe := range some {
				one := c.judge(probe, having(stored, c.withoutReplica(probe)))
				seen = sighting{seen.plain || one.plain, seen.named || one.named, cmp.Or(seen.refusal, one.refusal)}
				c.absent[probe.String()] = !one.any()
			}
		}
	}
	return seen, nil
}

// judge takes the cluster's series that have all of probe's labels.
func (c *labelCheck) judge(probe labels.Labels, stored []labels.Labels) (seen sighting) {
	for _, s := range stored {
		var lacking []labels.Label
		named := false
		s.Range(func(l labels.Label) {
			named = named || c.extra.NamesReplica(l.Name)
			if _, said := c.given[l.Name]; !said && !probe.Has(l.Name) && !c.withoutReplica(probe).Has(l.Name) {
				lacking = append(lacking, l)
			}
		})
		if len(lacking) == 0 {
			seen.plain = seen.plain || !named
			seen.named = seen.named || named
			continue
		}
		seen.refusal = fault.Invalid("nothing was written: the blocks have %s, and the cluster has %s. If that is the same Prometheus, "+
			"give each of its external labels, as in --label %s=%s. If not, give --label %[3]s=", probe, s, lacking[0].Name, lacking[0].Value)
	}
	if seen.plain || seen.named {
		seen.refusal = nil
	}
	return seen
}

// withoutReplica returns the labels under which remote write stores a series.
func (c *labelCheck) withoutReplica(sent labels.Labels) labels.Labels {
	var list []labels.Label
	sent.Range(func(l labels.Label) { list = append(list, l) })
	c.extra.CutReplica(list)
	return labels.New(list...).WithoutEmpty()
}

// probesOf returns the labels with which a block's series of a metric would be stored: all its targets, or of another
// metric the series that lived longest.
func probesOf(ctx context.Context, block *tsblock.Block, metric string, extra labels.Labels) (probes []labels.Labels, err error) {
	var latest int64
	labeller := newLabeller(extra)
	err = block.EachOfMetric(ctx, metric, func(own labels.Labels, end int64) {
		if metric == targetMetric {
			probes = append(probes, labeller.complete(own))
		} else if len(probes) == 0 || end > latest {
			probes = []labels.Labels{labeller.complete(own)}
			latest = end
		}
	})
	return probes, err
}

// probesAtOnce keeps a look-up's address short, and its answer small however many targets the cluster has had.
const probesAtOnce = 50

// fetch returns the cluster's series that have all the labels of any of the probes.
func (c *labelCheck) fetch(ctx context.Context, probes []labels.Labels) (found []labels.Labels, _ error) {
	form := url.Values{}
	for _, probe := range probes {
		form.Add("match[]", pattern.Escape(c.withoutReplica(probe).String()))
	}
	err := c.look(ctx, "/api/v1/series?"+form.Encode(), &found)
	return found, err
}

// having returns the series that have all of these labels.
func having(series []labels.Labels, these labels.Labels) []labels.Labels {
	return slices.DeleteFunc(slices.Clone(series), func(s labels.Labels) (lacks bool) {
		these.Range(func(l labels.Label) { lacks = lacks || s.Get(l.Name) != l.Value })
		return lacks
	})
}

// look decodes the data of a look-up.
func (j *Job) look(ctx context.Context, path string, data any) error {
	r, err := j.call(ctx, path, "", nil)
	if err = cmp.Or(err, r.err()); err != nil {
		return err
	}
	return json.Unmarshal(r.body, &struct{ Data any }{data})
}
