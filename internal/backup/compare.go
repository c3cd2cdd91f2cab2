package backup

import (
	"cmp"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/url"
	"slices"
	"strconv"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"golang.org/x/sync/errgroup"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/tenant"
)

// Every series of a source is looked up in the cluster's index, and each that overlaps a stream of the cluster is read and compared
// with it. Once one has shown rivals there, those with equal timestamps, such as its target's, are passed over. An intact one
// speaks for no other, since any may have been replaced.
const (
	// sampledProbes is how many series besides up are compared for each tenant and part, if only a sample is.
	sampledProbes = 128
	// mostProbers is how many lanes compare at once.
	mostProbers = 32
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

// overlap is a meeting at some scrapes.
type overlap struct {
	meeting
	scrapes uint64 // a hash of their times
}

// shift is how much later the cluster has a scrape than a stream of the source. All series of that scrape share it.
type shift struct {
	own    tenantStream
	offset int64
}

// finding is evidence, with a series as an example of each kind.
type finding struct {
	evidence
	rival, doubt string
	// twin is a series whose doubts all lie midway.
	twin string
	// mixed is a series that has rivals, and some of the source's own samples too.
	mixed string
}

// depth is which series of a source are compared.
type depth int

const (
	someSeries  depth = iota // see sampledProbes
	everyScrape              // those with equal timestamps, until one has rivals
	everyRival               // likewise, but only those that the cluster may have within the source's own times
	everySeries
)

// margin is how far beyond the source's times the cluster's series are looked for. No rival lies there, but all that an unfinished
// import has stored of the previous blocks does, and each such series would take a query.
func (d depth) margin() int64 {
	if d == everyRival {
		return 0
	}
	return probeMargin
}

// comparison is how a source's samples with no replica's name lie among the cluster's.
type comparison struct {
	*loader
	metrics []string // that the cluster has, sorted
	depth   depth
	// sampledEach is a lane's share of sampledProbes.
	sampledEach int
	// externalMetrics are those of metrics that it has with all the labels of external.
	external        labels.Labels
	externalMetrics []string

	mu         sync.Mutex
	streams    map[tenantStream]bool // of the source
	lastStream unnamedStream         // of the cluster
	found      map[meeting]finding
	compared   map[overlap]bool
	// contested has the hashes of the series with any evidence or a replaced sample in their own stream, at the depth everySeries.
	contested map[uint64]bool
	// adjoined has the series that are contested if a rival has that shift: their substitutes only adjoin them.
	adjoined    map[shift][]uint64
	rivalShifts map[shift]bool
	failure     error // why the cluster will not answer for some series
}

func (l *loader) compare(ctx context.Context, from source, d depth) (_ *comparison, err error) {
	c := &comparison{
		loader: l, depth: d, streams: map[tenantStream]bool{}, found: map[meeting]finding{},
		compared: map[overlap]bool{}, contested: map[uint64]bool{}, adjoined: map[shift][]uint64{}, rivalShifts: map[shift]bool{},
	}
	c.metrics, err = l.metricNames(ctx)
	if err != nil || len(c.metrics) == 0 {
		return c, err
	}
	return c, from(func(p part) error {
		clear(c.compared) // Another part has other times.
		if err := c.narrowTo(ctx, p); err != nil || len(c.metrics) == 0 {
			return err
		}
		fill := p.begin(d == someSeries)
		group, ctx := errgroup.WithContext(ctx)
		probers := min(p.lanes, mostProbers)
		c.sampledEach = sampledProbes / probers
		for range probers {
			group.Go(func() error {
				p := &prober{comparison: c, ctx: ctx, seen: map[tenantStream]bool{}, probes: map[uint64]*probe{}, sampled: map[tenant.ID]int{}}
				if err := fill(ctx, p); err != nil {
					return err
				}
				return p.flush()
			})
		}
		return group.Wait()
	})
}

// narrowTo finds the metrics that the cluster has near a part's times. Most history is older than all that the cluster has of its
// Prometheus, and is then not read for a comparison.
func (c *comparison) narrowTo(ctx context.Context, p part) (err error) {
	if p.span == AllTime {
		return nil
	}
	form := url.Values{"start": {seconds(p.span.From - c.depth.margin())}, "end": {seconds(p.span.To + c.depth.margin())}, "dedup": {"false"}}
	c.metrics, err = c.metricNamesOf(ctx, form)
	c.external = labels.EmptyLabels()
	if err != nil || len(c.metrics) == 0 || p.external.IsEmpty() {
		return err
	}
	form.Set("match[]", pattern.Escape(p.external.String()))
	if own, err := c.metricNamesOf(ctx, form); err == nil { // It may be beyond the cluster's limits, and only saves time.
		c.external = p.external
		c.externalMetrics = own
	}
	return nil
}

// mayHave reports whether the cluster may have a series near the times of the present part.
func (c *comparison) mayHave(lset labels.Labels) bool {
	metric := lset.Get(model.MetricNameLabel)
	_, isStored := slices.BinarySearch(c.metrics, metric)
	if !isStored || c.external.IsEmpty() || len(having([]labels.Labels{lset}, c.external)) == 0 {
		return isStored
	}
	_, isStored = slices.BinarySearch(c.externalMetrics, metric)
	return isStored
}

// probe is the times that a source has of one series in one stream, less those of stale markers.
type probe struct {
	series labels.Labels
	stream tenantStream
	times  []int64
}

func (p *probe) scrapes() uint64 {
	var encoded []byte
	for _, t := range p.times {
		encoded = binary.AppendVarint(encoded, t)
	}
	return xxhash.Sum64(encoded)
}

// prober is a frame.Sink that gathers one lane's probes, and compares them.
type prober struct {
	*comparison
	ctx     context.Context
	seen    map[tenantStream]bool
	probes  map[uint64]*probe // by the hash of their labels
	sampled map[tenant.ID]int
	held    int
}

func (*prober) Describe(frame.Metadata) error { return nil }

func (*prober) settle() (Loaded, error) { return Loaded{}, nil }

func (p *prober) wants(lset labels.Labels) bool {
	stream, isUnnamed := streamOf(lset, p.cluster.ReplicaLabels)
	return isUnnamed && p.probeFor(lset, stream) != nil
}

func (p *prober) Add(s *frame.Series) error {
	stream, isUnnamed := streamOf(s.Labels, p.cluster.ReplicaLabels)
	from, to := p.span.within(s.T)
	if !isUnnamed || from == to || s.Kind != frame.Samples {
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
	if !p.mayHave(lset) {
		return nil
	}
	hash := lset.Hash()
	if known := p.probes[hash]; known != nil {
		return known
	}
	if _, name := tenant.Split(lset.Get(model.MetricNameLabel)); p.depth == someSeries && name != targetMetric {
		if p.sampled[stream.tenant] == p.sampledEach {
			return nil
		}
		p.sampled[stream.tenant]++
	}
	p.held += int(lset.ByteSize())
	p.probes[hash] = &probe{series: labels.NewBuilder(lset).Del(batch.StreamLabel).Labels(), stream: stream}
	return p.probes[hash]
}

func (p *prober) flush() error {
	p.mu.Lock()
	maps.Copy(p.streams, p.seen)
	p.mu.Unlock()

	var probes []*probe
	for _, one := range p.probes {
		if len(one.times) > 0 {
			slices.Sort(one.times)
			probes = append(probes, one)
		}
	}
	slices.SortFunc(probes, func(a, b *probe) int { return labels.Compare(a.series, b.series) }) // so that a look-up asks few shards
	clear(p.probes)
	p.held = 0
	for some := range slices.Chunk(probes, probesAtOnce) {
		streams, err := p.storedStreams(some)
		if err != nil {
			return err
		}
		for _, one := range some {
			if err := p.compareWith(one, streams[one.series.Hash()]); err != nil {
				return err
			}
		}
	}
	return nil
}

// compareWith compares a probe with the cluster, unless its scrapes have met rivals in all those streams.
func (p *prober) compareWith(one *probe, streams []unnamedStream) error {
	scrapes := one.scrapes()
	p.mu.Lock()
	isNew := slices.ContainsFunc(streams, func(s unnamedStream) bool { return !p.compared[overlap{meeting{one.stream, s}, scrapes}] })
	p.mu.Unlock()
	if !isNew {
		return nil
	}
	for times := range slices.Chunk(one.times, askedTimes) {
		stored, err := p.storedTimes(one.series, times[0]-probeMargin, times[len(times)-1]+probeMargin)
		if err != nil {
			return err
		}
		for stream, theirs := range stored {
			found := interleave(times, theirs)
			p.record(overlap{meeting{one.stream, stream}, scrapes}, one.series, found, sharesAny(times, theirs))
			if p.depth == everySeries && stream == one.stream.stream {
				p.recordSubstitutes(one, findSubstitutes(times, theirs), found.rivals > 0)
			}
		}
	}
	return nil
}

// recordSubstitutes adds those of one series in its own stream.
func (c *comparison) recordSubstitutes(one *probe, found substitutes, areRivals bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	hash := one.series.Hash()
	for _, offset := range found.offsets {
		switch by := (shift{one.stream, offset}); {
		case areRivals:
			c.rivalShifts[by] = true
		case found.areInside:
			c.contested[hash] = true
		case !found.areTooFew:
			c.adjoined[by] = append(c.adjoined[by], hash)
		}
	}
}

// contestAdjoined completes contested, once every series has been compared.
func (c *comparison) contestAdjoined() {
	for by := range c.rivalShifts {
		for _, hash := range c.adjoined[by] {
			c.contested[hash] = true
		}
	}
}

func sharesAny(times, ascending []int64) bool {
	return slices.ContainsFunc(times, func(t int64) bool {
		_, found := slices.BinarySearch(ascending, t)
		return found
	})
}

// record adds the evidence of one series. isShared says that the stream has some of the source's own samples of it.
func (c *comparison) record(at overlap, series labels.Labels, more evidence, isShared bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	m := at.meeting
	if c.depth != everySeries && more.rivals > 0 {
		c.compared[at] = true
	}
	if isShared && c.isOwnBackup && m.own.stream == m.stored { // The stream's other samples have joined these since the backup.
		more.doubts = 0
		more.midway = 0
	}
	if c.depth == everySeries && m.own.stream == m.stored && more != (evidence{}) {
		c.contested[series.Hash()] = true
	}
	f := c.found[m]
	f.evidence = f.plus(more)
	if more.rivals > 0 {
		f.rival = cmp.Or(f.rival, series.String())
	}
	if more.rivals > 0 && isShared {
		f.mixed = cmp.Or(f.mixed, series.String())
	}
	if more.doubts > 0 {
		f.doubt = cmp.Or(f.doubt, series.String())
	}
	if more.midway > 0 && more.midway == more.doubts {
		f.twin = cmp.Or(f.twin, series.String())
	}
	c.found[m] = f
	c.lastStream = max(c.lastStream, m.stored)
}

// ask decodes the data of a query or a look-up of every stream. One that is beyond the cluster's limits does not stop the
// load. It is noted as a failure for the given series.
func (p *prober) ask(path string, form url.Values, series labels.Labels, data any) error {
	form.Set("dedup", "false")
	r, err := p.call(p.ctx, path+"?"+form.Encode(), "", nil)
	if err != nil {
		return err
	}
	if err := r.err(); err != nil {
		p.mu.Lock()
		defer p.mu.Unlock()
		p.failure = fmt.Errorf("%.200s: %w", series.String(), err)
		return nil
	}
	return json.Unmarshal(r.body, &struct{ Data any }{data})
}

func seconds(t int64) string { return strconv.FormatFloat(float64(t)/1000, 'f', 3, 64) }

// splitStream takes labels from an answer of ask. It returns false for a named replica's.
func splitStream(shown labels.Labels) (series labels.Labels, _ unnamedStream, isUnnamed bool) {
	stream, isUnnamed := parseStream(shown.Get(replicaLabel))
	return labels.NewBuilder(shown).Del(replicaLabel).Labels(), stream, isUnnamed
}

// storedStreams returns, by the hash of a series, the cluster's unnamed streams that may have it near the probes' times.
func (p *prober) storedStreams(probes []*probe) (map[uint64][]unnamedStream, error) {
	form := url.Values{}
	from, to := int64(math.MaxInt64), int64(math.MinInt64)
	for _, one := range probes {
		form.Add("match[]", pattern.Escape(one.series.String()))
		from = min(from, one.times[0])
		to = max(to, one.times[len(one.times)-1])
	}
	form.Set("start", seconds(from-p.depth.margin()))
	form.Set("end", seconds(to+p.depth.margin()))
	var found []labels.Labels
	err := p.ask("/api/v1/series", form, probes[0].series, &found)
	streams := map[uint64][]unnamedStream{}
	for _, shown := range found {
		if series, stream, isUnnamed := splitStream(shown); isUnnamed {
			streams[series.Hash()] = append(streams[series.Hash()], stream)
		}
	}
	return streams, err
}

// storedTimes returns what the cluster's unnamed streams have of a series, after from and until to.
func (p *prober) storedTimes(series labels.Labels, from, to int64) (map[unnamedStream][]int64, error) {
	form := url.Values{"query": {pattern.Escape(fmt.Sprintf("%s[%dms]", series, to-from))}, "time": {seconds(to)}}
	var answer struct {
		Result []struct {
			Metric             labels.Labels
			Values, Histograms [][1]float64 // only the times, in seconds
		}
	}
	if err := p.ask("/api/v1/query", form, series, &answer); err != nil {
		return nil, err
	}
	stored := map[unnamedStream][]int64{}
	for _, s := range answer.Result {
		found, stream, isUnnamed := splitStream(s.Metric)
		if !isUnnamed || !labels.Equal(series, found) {
			continue
		}
		for _, point := range slices.Concat(s.Values, s.Histograms) {
			stored[stream] = append(stored[stream], int64(math.Round(point[0]*1000)))
		}
		slices.Sort(stored[stream])
	}
	return stored, nil
}
