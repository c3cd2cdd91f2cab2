package eval

import (
	"context"
	"fmt"
	"maps"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/rules/ruleset"
)

const (
	// takeoverSlack is how long a takeover may need beyond two scrape intervals, in milliseconds.
	takeoverSlack = 15_000
	// emptiedWindow is the longest window that a takeover can leave without two samples.
	emptiedWindow = 3*maxScrapeInterval + takeoverSlack
)

// Pairs says how to watch a tenant's pairs. The zero value has none.
type Pairs struct {
	metric string // that each scrape has
	// senderLabels tell one replica's scrapes of a job from those of a namesake elsewhere, as a list for `by`.
	senderLabels string
	jobs         map[scrapeTimes][]string // as patterns
	found        []string                 // likewise, with those that are too slow to watch
}

// scrapeTimes are a job's interval, and how long its quickest scrape takes.
type scrapeTimes struct{ interval, duration int64 }

// pairedSeries selects the series of a metric that have a replica's name. more is further matchers.
func pairedSeries(metric, more string) string {
	return fmt.Sprintf(`{__name__=%q, __replica__!="", %s}`, metric, more)
}

// FindPairs looks at one metric of a group's tenant, such as `up`. It leaves out the jobs that are scraped less than once in 5 minutes.
func (e *Evaluator) FindPairs(ctx context.Context, g *ruleset.Group, metric string, now int64) (Pairs, error) {
	return e.findPairs(ctx, g, metric, "", now)
}

func (e *Evaluator) findPairs(ctx context.Context, g *ruleset.Group, metric, matchers string, now int64) (Pairs, error) {
	const scrapesIn, durationUnit = `max by (job) (count_over_time(%s[%dms]))`, 2000
	var err error
	byJob := func(text string) map[string]int64 {
		var result promql.Vector
		if err == nil {
			result, err = e.everyReplica(ctx, g, text, now)
		}
		values := map[string]int64{}
		for _, s := range result {
			values[s.Metric.Get("job")] = int64(s.F)
		}
		return values
	}
	series := pairedSeries(metric, matchers)
	long := byJob(fmt.Sprintf(scrapesIn, series, lookback))
	if len(long) == 0 {
		return Pairs{}, err
	}
	short := byJob(fmt.Sprintf(scrapesIn, series, maxScrapeInterval))
	durations := byJob(`1000 * min by (job) (scrape_duration_seconds{__replica__!=""})`)
	var meanIntervals map[string]int64 // A count of so few scrapes would be too rough.
	if slices.Min(slices.Collect(maps.Values(long))) < lookback/maxScrapeInterval {
		meanIntervals = byJob(fmt.Sprintf(`1000 * min by (job) ((timestamp(%[1]s) - timestamp(%[1]s offset 5m)) / count_over_time(%[1]s[5m]))`, series))
	}
	if err != nil {
		return Pairs{}, err
	}
	p := Pairs{metric: metric, jobs: map[scrapeTimes][]string{}}
	for job, scrapes := range long {
		p.found = append(p.found, regexp.QuoteMeta(job))
		interval := lookback / scrapes
		if gaps := short[job] - 1; gaps > 0 { // A new job has not filled the long window.
			interval = min(interval, maxScrapeInterval/gaps)
		}
		if interval > maxScrapeInterval {
			interval = (meanIntervals[job] + 500) / 1000 * 1000
		}
		if interval > 0 {
			times := scrapeTimes{interval, min(max(durations[job], 0), interval) / durationUnit * durationUnit}
			p.jobs[times] = append(p.jobs[times], regexp.QuoteMeta(job))
		}
	}
	some, err := e.everyReplica(ctx, g, fmt.Sprintf("topk(1000, %s)", series), now)
	if err != nil {
		return Pairs{}, err
	}
	p.senderLabels = senderLabelsOf(some)
	return p, nil
}

// senderLabelsOf takes each label that has few values, since it may be an external one. Those with many, like `pod`, name targets.
func senderLabelsOf(series promql.Vector) string {
	values := map[string]map[string]bool{}
	for _, s := range series {
		s.Metric.Range(func(l labels.Label) {
			if values[l.Name] == nil {
				values[l.Name] = map[string]bool{}
			}
			values[l.Name][l.Value] = true
		})
	}
	names := []string{"job", "__replica__"}
	for _, name := range slices.Sorted(maps.Keys(values)) {
		if name != model.MetricNameLabel && !slices.Contains(names, name) && len(values[name]) <= max(4, len(series)/20) {
			names = append(names, strconv.Quote(name))
		}
	}
	return strings.Join(names, ", ")
}

// otherJobs returns a matcher for the jobs that were not found, or nothing if that is all of them.
func (p Pairs) otherJobs() string {
	if len(p.found) == 0 {
		return ""
	}
	return fmt.Sprintf("job!~%q", strings.Join(p.found, "|"))
}

// FindPairsWithoutUp is FindPairs for the jobs that byUp lacks, by the smallest of their metrics that the rules read in short windows.
func (e *Evaluator) FindPairsWithoutUp(ctx context.Context, g *ruleset.Group, index ruleset.Index, byUp Pairs, now int64) (Pairs, error) {
	metrics := index.MetricsInWindows(emptiedWindow, maxProbed)
	if len(metrics) == 0 {
		return Pairs{}, nil
	}
	for i, name := range metrics {
		metrics[i] = regexp.QuoteMeta(name)
	}
	text := fmt.Sprintf(`bottomk(1, count by (__name__) ({__name__=~%q, __replica__!="", %s}))`, strings.Join(metrics, "|"), byUp.otherJobs())
	smallest, err := e.everyReplica(ctx, g, text, now)
	if len(smallest) == 0 {
		return Pairs{}, err
	}
	return e.findPairs(ctx, g, smallest[0].Metric.Get(model.MetricNameLabel), byUp.otherJobs(), now)
}

// MissingScrape is the earliest scrape of some jobs that a replica has yet to bring.
type MissingScrape struct {
	At int64 // when it ends
	// RareJobs is a pattern for those jobs, if they are scraped less than once a minute. A takeover then takes minutes.
	RareJobs string
}

// MissingScrapes returns one for each set of jobs with equal times.
// It passes over a replica that has been silent for so long that queries show the other's samples. It also passes over a scrape
// if the replica has brought a later one of that job: the replica runs then, and the target is slow or has been removed.
func (e *Evaluator) MissingScrapes(ctx context.Context, g *ruleset.Group, p Pairs, now int64) (found []MissingScrape, _ error) {
	for times, names := range p.jobs {
		jobs := strings.Join(slices.Sorted(slices.Values(names)), "|")
		takenOver := now - 2*times.interval - times.duration - takeoverSlack
		series := pairedSeries(p.metric, fmt.Sprintf("job=~%q", jobs))
		latest := fmt.Sprintf("timestamp(%s)", series)
		if takenOver < now-lookback {
			latest = fmt.Sprintf("(timestamp(%[1]s) or (timestamp(%[1]s offset 5m) unless last_over_time(%[1]s[5m])))", series)
		}
		text := fmt.Sprintf(`min((%[1]s > %.3[2]f) > on (%[3]s) group_left () (max by (%[3]s) (%[1]s) - %.3[4]f))`,
			latest, float64(takenOver)/1000, p.senderLabels, float64(times.interval)/1000)
		oldest, err := e.everyReplica(ctx, g, text, now)
		if err != nil {
			return nil, err
		}
		for _, sample := range oldest {
			missing := MissingScrape{At: int64(math.Round(sample.F*1000)) + times.interval + times.duration}
			if times.interval > maxScrapeInterval {
				missing.RareJobs = jobs
			}
			found = append(found, missing)
		}
	}
	return found, nil
}

// ReadsJobs reports whether a rule's selectors have had series of some jobs lately.
func (e *Evaluator) ReadsJobs(ctx context.Context, r *ruleset.Rule, jobs string, now int64) (bool, error) {
	for _, s := range r.Selectors {
		s.Matchers = append(slices.Clip(s.Matchers), pattern.Defer(labels.MatchRegexp, "job", jobs))
		found, err := e.Vector(ctx, Instant(r.Group, fmt.Sprintf("count(%s)", sampledWithin(s, 2*lookback)), now))
		if err != nil || len(found) > 0 {
			return len(found) > 0, err
		}
	}
	return false, nil
}

func (e *Evaluator) everyReplica(ctx context.Context, g *ruleset.Group, text string, at int64) (promql.Vector, error) {
	q := Instant(g, text, at)
	q.EveryReplica = true
	return e.Vector(ctx, q)
}
