package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/tenant"
)

// A target's series share their timestamps, so a source is compared with the cluster by the up of every target.
// Remote write may drop up, so some series of the cluster's other metrics are compared too.
const (
	// otherProbes is how many of those each lane compares for each tenant, in each part of a source. They are those with the least hashes.
	otherProbes = 16
	// heldTimes is how many timestamps a lane gathers before it compares them, and askedTimes how many one query is for.
	heldTimes, askedTimes = 1 << 20, 1 << 13
	// probeMargin, in milliseconds, is read on both sides of a probe. It holds steadyGaps and one more of five minutes.
	probeMargin = (steadyGaps + 1) * 300_000
)

// meeting is a stream of the source and one of the cluster.
type meeting struct {
	own    tenantStream
	stored unnamedStream
}

// finding is evidence, with a series as an example of each kind.
type finding struct {
	evidence
	rival, doubt string
}

// comparison is how a source's samples with no replica's name lie among the cluster's.
type comparison struct {
	*loader
	metrics []string // that the cluster has, sorted

	mu         sync.Mutex
	streams    map[tenantStream]bool // of the source
	lastStream unnamedStream         // of the cluster
	found      map[meeting]finding
	failure    error // why the cluster will not answer for some series
}

func (l *loader) compare(ctx context.Context, from source) (_ *comparison, err error) {
	c := &comparison{loader: l, streams: map[tenantStream]bool{}, found: map[meeting]finding{}}
	c.metrics, err = l.metricNames(ctx)
	if err != nil || len(c.metrics) == 0 {
		return c, err
	}
	return c, from(func(fill filler) error {
		group, ctx := errgroup.WithContext(ctx)
		for lane := range lanes {
			group.Go(func() error {
				p := &prober{comparison: c, ctx: ctx, seen: map[tenantStream]bool{}, probes: map[uint64]*probe{}, others: map[tenant.ID][]uint64{}}
				if err := fill(ctx, lane, p); err != nil {
					return err
				}
				return p.flush()
			})
		}
		return group.Wait()
	})
}

// probe is the times that a source has of one series in one stream, less those of stale markers.
type probe struct {
	series labels.Labels
	stream tenantStream
	times  []int64
}

// prober is a frame.Sink that gathers one lane's probes, and compares them.
type prober struct {
	*comparison
	ctx    context.Context
	seen   map[tenantStream]bool
	probes map[uint64]*probe      // by the hash of their labels
	others map[tenant.ID][]uint64 // the hashes of those that are not up, ascending
	held   int
}

func (*prober) Describe(frame.Metadata) error { return nil }

func (p *prober) Add(s *frame.Series) error {
	stream, isUnnamed := streamOf(s.Labels)
	from, to := p.span.within(s.T)
	if !isUnnamed || from == to {
		return nil
	}
	p.seen[stream] = true
	one := p.probeFor(s.Labels, stream)
	if one == nil {
		return nil
	}
	for i := from; i < to; i++ {
		v := s.V[i]
		if h := s.Histogram(i); h != nil {
			v = h.Sum
		}
		if !value.IsStaleNaN(v) {
			one.times = append(one.times, s.T[i])
		}
	}
	p.held += to - from
	if p.held < heldTimes {
		return nil
	}
	return p.flush()
}

// probeFor returns nil if a series is not to be compared.
func (p *prober) probeFor(lset labels.Labels, stream tenantStream) *probe {
	metric := lset.Get(model.MetricNameLabel)
	if _, isStored := slices.BinarySearch(p.metrics, metric); !isStored {
		return nil
	}
	hash := lset.Hash()
	if known := p.probes[hash]; known != nil {
		return known
	}
	if _, name := tenant.Split(metric); name != targetMetric {
		others := p.others[stream.tenant]
		place, _ := slices.BinarySearch(others, hash)
		if place == otherProbes {
			return nil
		}
		others = slices.Insert(others, place, hash)
		if len(others) > otherProbes {
			delete(p.probes, others[otherProbes])
			others = others[:otherProbes]
		}
		p.others[stream.tenant] = others
	}
	p.probes[hash] = &probe{series: labels.NewBuilder(lset).Del(batch.StreamLabel).Labels(), stream: stream}
	return p.probes[hash]
}

func (p *prober) flush() error {
	p.mu.Lock()
	maps.Copy(p.streams, p.seen)
	p.mu.Unlock()

	for _, one := range p.probes {
		slices.Sort(one.times)
		for times := range slices.Chunk(one.times, askedTimes) {
			stored, err := p.storedTimes(one.series, times[0]-probeMargin, times[len(times)-1]+probeMargin)
			if err != nil {
				return err
			}
			for stream, theirs := range stored {
				p.record(meeting{one.stream, stream}, one.series, interleave(times, theirs))
			}
		}
	}
	clear(p.probes)
	clear(p.others)
	p.held = 0
	return nil
}

func (c *comparison) record(m meeting, series labels.Labels, more evidence) {
	c.mu.Lock()
	defer c.mu.Unlock()
	f := c.found[m]
	f.evidence = f.plus(more)
	if more.rivals > 0 {
		f.rival = cmp.Or(f.rival, series.String())
	}
	if more.doubts > 0 {
		f.doubt = cmp.Or(f.doubt, series.String())
	}
	c.found[m] = f
	c.lastStream = max(c.lastStream, m.stored)
}

// storedTimes returns what the cluster's unnamed streams have of a series, after from and until to.
// A query that is beyond the cluster's limits does not stop the load. It is noted as a failure.
func (p *prober) storedTimes(series labels.Labels, from, to int64) (map[unnamedStream][]int64, error) {
	form := url.Values{
		"query": {fmt.Sprintf("%s[%dms]", series, to-from)},
		"time":  {strconv.FormatFloat(float64(to)/1000, 'f', 3, 64)},
		"dedup": {"false"},
	}
	r, err := p.call(p.ctx, "/api/v1/query?"+form.Encode(), "", nil)
	if err != nil {
		return nil, err
	}
	if err := r.err(); err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.failure = fmt.Errorf("%.200s: %w", series.String(), err)
		return nil, nil
	}
	var answer struct {
		Data struct {
			Result []struct {
				Metric             labels.Labels
				Values, Histograms [][1]float64 // only the times, in seconds
			}
		}
	}
	if err := json.Unmarshal(r.body, &answer); err != nil {
		return nil, err
	}
	stored := map[unnamedStream][]int64{}
	for _, s := range answer.Data.Result {
		stream, isUnnamed := parseStream(s.Metric.Get(replicaLabel))
		if !isUnnamed || !labels.Equal(series, labels.NewBuilder(s.Metric).Del(replicaLabel).Labels()) {
			continue
		}
		for _, point := range slices.Concat(s.Values, s.Histograms) {
			stored[stream] = append(stored[stream], int64(math.Round(point[0]*1000)))
		}
		slices.Sort(stored[stream])
	}
	return stored, nil
}
