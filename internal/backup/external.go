package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/url"
	"regexp"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/backup/tsblock"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/pattern"
)

const (
	// targetMetric has one series for each target.
	targetMetric = "up"
	// replicaLabel names a stream's replica in a look-up with dedup=false.
	replicaLabel = "__replica__"
	// probesAtOnce keeps a look-up's address short, and its answer small however many targets the cluster has had.
	probesAtOnce = 50
)

// labelCheck finds out whether the cluster has the blocks' targets under more or fewer labels than an import would give them.
// Their history would then count beside their remote write. Another value of an external label is another Prometheus.
type labelCheck struct {
	*Job
	given   map[string]string
	extra   batch.ExtraReplicaLabels
	metrics []string // that the cluster has, sorted
}

// labelProbe is a series of a block that is looked for in the cluster.
type labelProbe struct {
	own  labels.Labels // as the block's index has it
	sent labels.Labels // with the external labels
	// A series of the cluster is of the same target if it has all of fixed, and no other value for any of optional.
	fixed, optional labels.Labels
}

// match is a series of the cluster that is of a probe's target.
type match struct {
	labelProbe
	stored  labels.Labels
	further []labels.Label // that only stored has
	missing []string       // external labels that stored lacks
}

func (m match) differences() int { return len(m.further) + len(m.missing) }

// key is equal for two sources that have the same target, and have met the same series of the cluster.
func (m match) key() [2]string { return [2]string{m.own.String(), m.stored.String()} }

// sighting is how the cluster has some series of one source.
type sighting struct {
	block        Block   // one of the source
	exact        []match // with the labels that the import gives them
	plain, named bool    // any of exact is without, or with, a label that names a replica
	others       []match // of the probes that have no exact one
}

func (s *sighting) any() bool { return len(s.exact)+len(s.others) > 0 }

// keepsReplica reports whether the cluster has the series only with a label that names the replica.
func (s *sighting) keepsReplica() bool { return s.named && !s.plain }

func (l *loader) newLabelCheck(ctx context.Context, given map[string]string) (*labelCheck, error) {
	metrics, err := l.metricNames(ctx)
	return &labelCheck{Job: l.Job, given: given, extra: l.cluster.ReplicaLabels, metrics: metrics}, err
}

// metricNames returns the cluster's metrics, sorted.
func (j *Job) metricNames(ctx context.Context) ([]string, error) { return j.metricNamesOf(ctx, nil) }

func (j *Job) metricNamesOf(ctx context.Context, form url.Values) (metrics []string, _ error) {
	err := j.look(ctx, "/api/v1/label/__name__/values?"+form.Encode(), &metrics)
	slices.Sort(metrics)
	return metrics, err
}

// sight looks for the series of one source in the cluster. The newest block of which the cluster has any target decides.
// Remote write may drop up, so failing that, the newest block's other metrics do.
func (c *labelCheck) sight(ctx context.Context, blocks []Block) (seen *sighting, err error) {
	blocks = slices.SortedFunc(slices.Values(blocks), func(a, b Block) int { return cmp.Compare(b.MaxTime, a.MaxTime) })
	seen = &sighting{block: blocks[0]}
	asked := map[string]bool{}
	if slices.Contains(c.metrics, targetMetric) {
		for i := 0; i < len(blocks) && !seen.any() && err == nil; i++ {
			err = c.sightIn(ctx, blocks[i], []string{targetMetric}, asked, seen)
		}
	}
	if len(c.metrics) > 0 && !seen.any() && err == nil {
		err = c.sightIn(ctx, blocks[0], c.metrics, asked, seen)
	}
	return seen, err
}

// sightIn looks for b's series of each metric, until it finds some. It passes over those that it has asked for.
func (c *labelCheck) sightIn(ctx context.Context, b Block, metrics []string, asked map[string]bool, seen *sighting) error {
	block, release, err := b.open(ctx)
	if err != nil {
		return err
	}
	defer release()
	targets, err := probedSeries(ctx, block, targetMetric)
	if err != nil {
		return err
	}
	external := newLabeller(b.external(c.given))
	for i := 0; i < len(metrics) && !seen.any(); i++ {
		series, err := probedSeries(ctx, block, metrics[i])
		if err != nil {
			return err
		}
		var probes []labelProbe
		for _, own := range series {
			if !asked[own.String()] {
				probes = append(probes, c.newProbe(own, external.complete(own)))
			}
			asked[own.String()] = true
		}
		for some := range slices.Chunk(probes, probesAtOnce) {
			stored, err := c.fetch(ctx, some)
			if err != nil {
				return err
			}
			for _, probe := range some {
				matches := slices.DeleteFunc(c.matchesOf(probe, stored, b), func(m match) bool {
					return b.statesLabels() && isAnotherEvaluators(m, len(targets) > 0)
				})
				c.add(seen, matches)
			}
		}
	}
	return nil
}

// isAnotherEvaluators is for blocks that state their external labels. A ruler and any Prometheus may have the same rule, so the result
// of one is no target. It tells only of a receiver's labels, on blocks that have no targets to go by.
func isAnotherEvaluators(m match, hasTargets bool) bool {
	metric := m.own.Get(model.MetricNameLabel)
	isResult := strings.HasPrefix(metric, "ALERTS") || strings.Contains(metric, ":") || !m.own.Has(model.InstanceLabel)
	if metric == targetMetric || !isResult || m.differences() == 0 {
		return false
	}
	return hasTargets || len(m.further) > 0
}

// add takes the matches of one probe.
func (c *labelCheck) add(seen *sighting, matches []match) {
	isExact := func(m match) bool { return m.differences() == 0 }
	if !slices.ContainsFunc(matches, isExact) {
		seen.others = append(seen.others, matches...)
		return
	}
	for _, m := range matches {
		if !isExact(m) {
			continue
		}
		isNamed := false
		m.stored.Range(func(l labels.Label) { isNamed = isNamed || c.extra.NamesReplica(l.Name) })
		seen.exact = append(seen.exact, m)
		seen.plain = seen.plain || !isNamed
		seen.named = seen.named || isNamed
	}
}

func (c *labelCheck) newProbe(own, sent labels.Labels) labelProbe {
	stored := c.withoutReplica(sent)
	fixed, optional := labels.NewBuilder(stored), labels.NewBuilder(labels.EmptyLabels())
	stored.Range(func(l labels.Label) {
		if sent.Has(l.Name) && !own.Has(l.Name) {
			fixed.Del(l.Name)
			optional.Set(l.Name, l.Value)
		}
	})
	return labelProbe{own: own, sent: sent, fixed: fixed.Labels(), optional: optional.Labels()}
}

// matchesOf returns those of the cluster's series that are of the target of a probe from b.
func (c *labelCheck) matchesOf(probe labelProbe, stored []labels.Labels, b Block) (matches []match) {
	for _, s := range having(stored, probe.fixed) {
		m := match{labelProbe: probe, stored: s}
		isAnothers := false
		probe.optional.Range(func(l labels.Label) {
			if !s.Has(l.Name) {
				m.missing = append(m.missing, l.Name)
			} else if s.Get(l.Name) != l.Value {
				isAnothers = true
			}
		})
		s.Range(func(l labels.Label) {
			if probe.sent.Has(l.Name) || probe.fixed.Has(l.Name) {
				return
			}
			m.further = append(m.further, l)
			// --label NAME= says that the blocks have no such label, unless it takes that very one from them.
			_, isGiven := c.given[l.Name]
			isAnothers = isAnothers || (isGiven && b.Thanos.Labels[l.Name] != l.Value)
		})
		if !isAnothers {
			matches = append(matches, m)
		}
	}
	return matches
}

// withoutReplica returns the labels under which remote write stores a series.
func (c *labelCheck) withoutReplica(sent labels.Labels) labels.Labels {
	var list []labels.Label
	sent.Range(func(l labels.Label) { list = append(list, l) })
	c.extra.CutReplica(list)
	return labels.New(list...).WithoutEmpty()
}

// probedSeries returns all of a block's targets, or of another metric the series that lived longest.
func probedSeries(ctx context.Context, block *tsblock.Block, metric string) (series []labels.Labels, err error) {
	var latest int64
	err = block.EachOfMetric(ctx, metric, func(own labels.Labels, end int64) {
		if metric == targetMetric {
			series = append(series, own)
		} else if len(series) == 0 || end > latest {
			series = []labels.Labels{own}
			latest = end
		}
	})
	return series, err
}

// fetch returns the cluster's series that are of the target of any of the probes.
func (c *labelCheck) fetch(ctx context.Context, probes []labelProbe) (found []labels.Labels, _ error) {
	form := url.Values{}
	for _, probe := range probes {
		selector := strings.TrimSuffix(probe.fixed.String(), "}")
		probe.optional.Range(func(l labels.Label) { selector += fmt.Sprintf(",%q=~%q", l.Name, regexp.QuoteMeta(l.Value)+"|") })
		form.Add("match[]", pattern.Escape(selector+"}"))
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
	return j.get(ctx, path, &struct{ Data any }{data})
}

// get decodes a reply of JSON.
func (j *Job) get(ctx context.Context, path string, reply any) error {
	r, err := j.call(ctx, path, "", nil)
	if err = cmp.Or(err, r.err()); err != nil {
		return err
	}
	return json.Unmarshal(r.body, reply)
}
