package route

import (
	"errors"
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// Resolve finds each series' shard, asking body for the labels of new ones. The
// request keeps body, but Commit needs it only for series that a shard does not know. After
// an error nothing has been stored.
func (r *Request) Resolve(body Body) error {
	if r.unjudged {
		return errSlowClock
	}
	if err := r.checkTenantsName(); err != nil {
		return err
	}
	r.dropUnused()
	r.body = body
	r.decoded = len(r.floats)
	r.claims.body, _ = body.(ClaimingBody)
	if err := r.dropMatching(); err != nil {
		return err
	}
	r.keyByTenant()
	if !r.isKeyed() {
		r.keyByOrigin()
		r.w.series.lookUp(r.series)
		r.keepApart()
	} else if err := r.placeByLabels(); err != nil {
		return err
	}
	r.preferLabels()
	r.rejectOvertaking()
	r.spend()
	_, err := r.defineUntil(r.Full)
	if err := errors.Join(err, r.resolveMetadata()); err != nil {
		return err
	}
	r.resolveExemplars()
	if r.Full() {
		return r.full
	}
	r.countDropped()
	r.reserve(r.size + r.held) // gives back the rest
	r.setShare(r.reserved)
	return nil
}

// defineUntil builds the labels of the series that have no ref, and drops the samples of those that are invalid or over the quota.
// It returns the first series that it has not come to.
func (r *Request) defineUntil(full func() bool) (i int, _ error) {
	var firstBad error
	var placer placer
	had := len(r.defines)
	for ; i < len(r.series); i++ {
		s := &r.series[i]
		if s.ref != noRef || s.bad || s.unsent {
			continue
		}
		if full() {
			break
		}
		var (
			lset labels.Labels
			err  error
		)
		if err = r.labelsOf(s); err == nil {
			lset, err = r.storedLabels()
		} else if !errors.Is(err, ErrBadRefs) {
			return i, err
		}
		s.bad = err != nil
		if s.bad {
			if firstBad == nil {
				firstBad = fmt.Errorf("invalid labels: %w", err)
			}
			continue
		}
		s.shard = placer.place(r.layout, lset, r.list)
		r.defines = append(r.defines, define{uint32(i), lset, placer.news})
		r.size += defineBytes(lset)
	}
	if firstBad != nil {
		r.rejectBad("invalid_labels", firstBad)
	}
	r.keepToQuota(had)
	return i, nil
}

// rejectBad drops the samples of the series that are bad.
func (r *Request) rejectBad(reason string, why error) {
	drop := func(series uint32, t int64) bool {
		if r.series[series].bad {
			r.reject(int(series), t, reason, why)
		}
		return r.series[series].bad
	}
	r.floats = slices.DeleteFunc(r.floats, func(s floatSample) bool { return drop(s.series, s.t) })
	r.histograms = slices.DeleteFunc(r.histograms, func(s histogramSample) bool { return drop(s.series, s.t) })
}

func defineBytes(lset labels.Labels) int64 { return seriesBytes + labelCopies*int64(lset.ByteSize()) }

// resolveMetadata keeps the metadata that no shard has been sent lately.
// Metadata that is not valid is dropped, as it must not cost a sender its samples.
func (r *Request) resolveMetadata() error {
	if len(r.announced) == 0 {
		return nil
	}
	period := uint64(r.newest / describePeriod.Milliseconds())
	for i := range r.layout.Shards { // An accepted loss begins a new period, since it may have taken what was sent.
		period += uint64(r.layout.Shards[i].View.LastFresh) << 32
	}
	seen := map[Key]bool{}
	for _, a := range r.announced {
		key := a.key.With(period)
		if r.w.described.get(key).ref != noRef || seen[key] || r.Full() {
			continue
		}
		seen[key] = true
		md, err := r.body.Metadata(a.token)
		if err != nil {
			return err
		}
		valid := md.Name != "" && validMetadata(md.Name, md.Unit, md.Help)
		if md.Name, err = r.scope.StoredName(md.Name); valid && err == nil {
			family := r.w.hasher.Sum([]byte(md.Name)).With(period)
			r.descriptions = append(r.descriptions, description{key, family, r.layout.HomeOf(md.Name), md})
		}
		r.size += descriptionBytes(md)
	}
	return nil
}
