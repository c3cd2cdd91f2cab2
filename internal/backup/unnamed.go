package backup

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/tenant"
)

// Queries show all of a stream's samples, so two replicas must never share one. Samples with no replica's name therefore have
// several streams: the plain one, and spare ones. All that one source has of a tenant with no name goes to one of them, the first that
// holds no other replica's scrapes. A source is a backup, or the blocks of one Prometheus.
//
// A cluster's own backup has come from its streams, so only the series that have been replaced there since go elsewhere.
//
// The verdict ignores the source's own samples (see interleave), so a load that is run again goes to the same stream.

// unnamedStream numbers the streams of samples with no replica's name.
type unnamedStream int

const plainStream unnamedStream = 1

func (s unnamedStream) name() string {
	if s == plainStream {
		return ""
	}
	return batch.SparePrefix + strconv.Itoa(int(s))
}

// parseStream is the inverse of name. It returns false for a replica's name.
func parseStream(name string) (unnamedStream, bool) {
	if name == "" {
		return plainStream, true
	}
	number, isSpare := strings.CutPrefix(name, batch.SparePrefix)
	n, err := strconv.Atoi(number)
	return unnamedStream(n), isSpare && err == nil && unnamedStream(n) > plainStream
}

// tenantStream is one tenant's part of a source's stream. Tenants have their own senders, so each part is judged by itself.
type tenantStream struct {
	tenant tenant.ID
	stream unnamedStream
}

func (s tenantStream) compare(o tenantStream) int {
	return cmp.Or(cmp.Compare(s.tenant, o.tenant), cmp.Compare(s.stream, o.stream))
}

// streamOf returns false if the labels name a replica. Only a backup has spare streams.
func streamOf(lset labels.Labels, extra batch.ExtraReplicaLabels) (tenantStream, bool) {
	if slices.ContainsFunc(batch.ReplicaLabels[:], lset.Has) || slices.ContainsFunc(extra, lset.Has) {
		return tenantStream{}, false
	}
	stream, isUnnamed := parseStream(lset.Get(batch.StreamLabel))
	return tenantStream{tenant.OfMetric(lset.Get(model.MetricNameLabel)), stream}, isUnnamed
}

// load stores all that a source has. No other load of its tenants runs between the choice of streams and the last write.
func (l *loader) load(ctx context.Context, from source) error {
	began, done, stored := l.result, l.Progress.Done.Load(), l.Progress.Samples.Load()
	attempts := 0
	return l.underLease(ctx, func(ctx context.Context) error {
		attempts++
		l.result = began
		l.Progress.Done.Store(done)
		l.Progress.Samples.Store(stored)
		return l.chooseAndLoad(ctx, from, attempts > 1)
	})
}

func (l *loader) chooseAndLoad(ctx context.Context, from source, hasLostLease bool) error {
	before, moves, err := l.choose(ctx, from)
	if err != nil {
		return err
	}
	if err := l.judgeTwins(before, moves); err != nil {
		return err
	}
	l.report(before, moves)
	isMovable, err := l.movable(ctx, from, moves)
	if err != nil {
		return err
	}
	err = from(func(p part) error {
		return l.store(ctx, p, func(to sink) sink { return mover{to, moves, isMovable, l.cluster.ReplicaLabels} })
	})
	if err != nil {
		return err
	}

	// Remote write takes no lease, nor does an earlier release's command. This only reports them, so a sample will do.
	after, err := l.compare(ctx, from, someSeries)
	if err != nil {
		return err
	}
	for own := range after.streams {
		found := after.found[meeting{own, cmp.Or(moves[own], own.stream)}]
		if found.rivals > 0 {
			l.result.Doubled = cmp.Or(l.result.Doubled, found.rival)
		}
	}
	if hasLostLease { // An earlier attempt may have written to another stream.
		l.result.Doubled = cmp.Or(l.result.Doubled, before.anyMixed(), after.anyMixed())
	}
	return nil
}

// choose compares what is still to be stored with the cluster. An import that resumes keeps to the streams of its earlier run. If
// another replica has come into one of those since, it starts again.
func (l *loader) choose(ctx context.Context, from source) (*comparison, map[tenantStream]unnamedStream, error) {
	moves, hasBegun := l.ledger.moves()
	d := everyScrape
	if hasBegun {
		d = everyRival
	}
	c, err := l.compare(ctx, from, d)
	if err != nil {
		return nil, nil, err
	}
	if !hasBegun {
		moves = c.chooseStreams()
		l.ledger.setMoves(moves)
		return c, moves, nil
	}
	for own := range c.streams {
		moves[own] = cmp.Or(moves[own], own.stream)
		if c.found[meeting{own, moves[own]}].rivals > 0 {
			l.ledger.reset()
			return l.choose(ctx, from)
		}
	}
	return c, moves, nil
}

// movable returns a test of whether a series follows its stream's move.
func (l *loader) movable(ctx context.Context, from source, moves map[tenantStream]unnamedStream) (func(labels.Labels) bool, error) {
	all := func(labels.Labels) bool { return true }
	isMoved := func(own tenantStream) bool { return moves[own] != own.stream }
	if !l.isOwnBackup || !slices.ContainsFunc(slices.Collect(maps.Keys(moves)), isMoved) {
		return all, nil
	}
	c, err := l.compare(ctx, from, everySeries)
	if c.failure != nil {
		l.result.Uncompared = fmt.Sprint(c.failure)
	}
	c.contestAdjoined()
	return func(stream labels.Labels) bool {
		return c.contested[labels.NewBuilder(stream).Del(batch.StreamLabel).Labels().Hash()]
	}, err
}

func (c *comparison) anyMixed() (series string) {
	for _, found := range c.found {
		series = max(series, found.mixed)
	}
	return series
}

// chooseStreams returns the cluster's stream for each of the source's. No two of a tenant get the same.
func (c *comparison) chooseStreams() map[tenantStream]unnamedStream {
	moves := map[tenantStream]unnamedStream{}
	taken := maps.Clone(c.streams)
	for _, own := range slices.SortedFunc(maps.Keys(c.streams), tenantStream.compare) {
		best := own.stream
		for other := plainStream; other <= c.lastStream || c.found[meeting{own, best}].rivals > 0; other++ {
			if !taken[tenantStream{own.tenant, other}] && c.fitsBetter(own, other, best) {
				best = other
			}
		}
		moves[own] = best
		taken[tenantStream{own.tenant, best}] = true
	}
	return moves
}

// fitsBetter reports whether the source's stream own should go to the cluster's stream a rather than b.
// A doubt is no reason for a new stream, where late samples would be hidden. But those of a second replica join its others.
func (c *comparison) fitsBetter(own tenantStream, a, b unnamedStream) bool {
	inA, exists := c.found[meeting{own, a}]
	inB := c.found[meeting{own, b}]
	if inA.rivals > 0 {
		return false
	}
	return inB.rivals > 0 || (exists && inA.doubts < inB.doubts)
}

// twinPolicy is what a load does if a series lies exactly midway between the cluster's scrapes.
type twinPolicy int

const (
	reportTwins twinPolicy = iota // A restore has no flag to answer with.
	askAboutTwins
	mergeTwins // They are known to be one sender's.
)

func (l *loader) judgeTwins(c *comparison, moves map[tenantStream]unnamedStream) error {
	for own, to := range moves {
		twin := c.found[meeting{own, to}].twin
		switch {
		case twin == "" || l.twins == mergeTwins:
		case l.twins == reportTwins:
			l.result.Midway = twin
		default:
			return fault.Invalid("nothing was written of the blocks that have %s, since its samples lie exactly midway between the cluster's. "+
				"If they are a second replica's, name it with --label __replica__=NAME. If they are the same sender's, give --label __replica__=", twin)
		}
	}
	return nil
}

// report notes for the operator what was guessed.
func (l *loader) report(c *comparison, moves map[tenantStream]unnamedStream) {
	for _, own := range slices.SortedFunc(maps.Keys(moves), tenantStream.compare) {
		to := moves[own]
		if to != own.stream && to != plainStream && !slices.Contains(l.result.Streams, to.name()) {
			l.result.Streams = append(l.result.Streams, to.name())
		}
		l.result.Doubtful = cmp.Or(l.result.Doubtful, c.found[meeting{own, to}].doubt)
	}
	if c.failure != nil {
		l.result.Uncompared = fmt.Sprint(c.failure)
	}
}

// mover is a frame.Sink that passes samples on in the streams that chooseStreams gave them.
type mover struct {
	sink
	moves     map[tenantStream]unnamedStream
	isMovable func(labels.Labels) bool
	extra     batch.ExtraReplicaLabels
}

func (m mover) Add(s *frame.Series) error {
	own, isUnnamed := streamOf(s.Labels, m.extra)
	to, isChosen := m.moves[own]
	isMoved := isUnnamed && isChosen && to != own.stream
	if !isMoved || !m.isMovable(s.Labels) || s.Kind == frame.Doubts { // Doubts are about a whole series.
		return m.sink.Add(s)
	}
	moved := *s
	moved.Labels = labels.NewBuilder(s.Labels).Set(batch.StreamLabel, to.name()).Labels()
	return m.sink.Add(&moved)
}
