package eval

import (
	"context"
	"fmt"
	"math"
	"regexp"
	"strings"

	"github.com/prometheus/prometheus/promql"

	"harborline.example/tidemark/internal/rules/ruleset"
)

// takeoverSlack is how long a takeover may need beyond two scrape intervals, in milliseconds.
const takeoverSlack = 15_000

// PairedJobs has a pattern for each job that the replicas of a pair scrape, by their scrape interval.
type PairedJobs map[int64][]string

// FindPairedJobs looks at the tenant of a group. It leaves out the jobs that are scraped less than once a minute.
func (e *Evaluator) FindPairedJobs(ctx context.Context, g *ruleset.Group, now int64) (PairedJobs, error) {
	const scrapesIn = `max by (job) (count_over_time(up{__replica__!=""}[%dms]))`
	long, err := e.everyReplica(ctx, g, fmt.Sprintf(scrapesIn, lookback), now)
	if err != nil || len(long) == 0 {
		return nil, err
	}
	short, err := e.everyReplica(ctx, g, fmt.Sprintf(scrapesIn, maxScrapeInterval), now)
	if err != nil {
		return nil, err
	}
	gaps := map[string]int64{}
	for _, s := range short {
		gaps[s.Metric.Get("job")] = int64(s.F) - 1
	}
	jobs := PairedJobs{}
	for _, s := range long {
		job := s.Metric.Get("job")
		interval := lookback / int64(s.F)
		if gaps[job] > 0 { // A new job has not filled the long window.
			interval = min(interval, maxScrapeInterval/gaps[job])
		}
		if interval <= maxScrapeInterval {
			jobs[interval] = append(jobs[interval], regexp.QuoteMeta(job))
		}
	}
	return jobs, nil
}

// FirstMissingScrape returns the time of the earliest scrape that some replica has yet to bring, or math.MaxInt64 if there is none.
// It passes over a replica that has been silent for so long that queries show the other's samples.
func (e *Evaluator) FirstMissingScrape(ctx context.Context, g *ruleset.Group, jobs PairedJobs, now int64) (int64, error) {
	first := int64(math.MaxInt64)
	for interval, names := range jobs {
		takenOver := now - 2*interval - takeoverSlack
		text := fmt.Sprintf(`min(timestamp(up{__replica__!="", job=~%q}) > %.3f)`, strings.Join(names, "|"), float64(takenOver)/1000)
		oldest, err := e.everyReplica(ctx, g, text, now)
		if err != nil {
			return math.MaxInt64, err
		}
		if len(oldest) > 0 {
			first = min(first, int64(math.Round(oldest[0].F*1000))+interval)
		}
	}
	return first, nil
}

func (e *Evaluator) everyReplica(ctx context.Context, g *ruleset.Group, text string, at int64) (promql.Vector, error) {
	q := Instant(g, text, at)
	q.EveryReplica = true
	return e.Vector(ctx, q)
}
