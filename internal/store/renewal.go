package store

import (
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/store/labelpool"
)

// A pool of labels only grows, so from time to time the live series' labels are copied to a new one. For four million series that takes
// half a second. A large shard therefore copies them with no lock held, and writes wait only while the series get their new offsets.

// renewedAtOnce series are renewed within an entry, in a few milliseconds.
const renewedAtOnce = 32 << 10

// needsRenewal reports whether a quarter of the pool is of series that have retired, or the node has begun another dictionary.
func (sh *Shard) needsRenewal() bool {
	l := &sh.live
	return !l.pool.Uses(sh.store.dictionaries.Current()) || 3*l.pool.Added > 4*int(l.series.Len())
}

// reviewPool renews the pool if that is due, or begins to. It needs mu for writing.
func (sh *Shard) reviewPool() {
	sh.live.pool.SetLive(int(sh.live.series.Len()))
	switch {
	case !sh.needsRenewal():
	case sh.live.series.Len() <= renewedAtOnce:
		sh.live.renewPool(sh.store.dictionaries.Current())
		sh.nameless.dropWide()
	case sh.renewing.TryLock():
		go func() {
			defer sh.renewing.Unlock()
			sh.renewInSteps()
		}()
	}
}

// FollowDictionary moves the shard's labels to the node's newest dictionary. A quiet shard would otherwise keep all of the old one
// in memory until its next sweep. It also waits for a renewal that is under way.
func (sh *Shard) FollowDictionary() {
	sh.renewing.Lock()
	defer sh.renewing.Unlock()
	sh.renewInSteps()
}

// renewal has the new offsets that were known in advance. Series move meanwhile, so each holds only if its old offset still does.
type renewal struct {
	*labelpool.Renewal
	bases    []movedSet // by cohort; from is 1 more than the offset
	variants []movedSet // by index in liveSet.identities
}

type movedSet struct{ from, to uint32 }

// renewInSteps renews the pool if that is due. The caller holds renewing, and not mu.
func (sh *Shard) renewInSteps() {
	const (
		step          = 16 << 10
		checkpointLag = 100 * time.Millisecond
	)
	var (
		r               renewal
		text            labelpool.Text
		cohorts, series uint32
	)
	l := &sh.live
	sh.reading(func() {
		if sh.err == nil && sh.needsRenewal() {
			r.Renewal = l.pool.Renewal(sh.store.dictionaries.Current())
			cohorts, series = l.cohorts.Len(), l.series.Len()
		}
	})
	isValid := r.Renewal != nil
	r.bases, r.variants = make([]movedSet, cohorts), make([]movedSet, series)
	refs := make([]labelpool.Ref, 0, min(series, step))
	ofCohort := make([]uint32, 0, cap(refs))
	for from := uint32(0); isValid && from < series; from += step {
		refs, ofCohort = refs[:0], ofCohort[:0]
		sh.reading(func() {
			isValid = sh.err == nil && r.IsOf(&l.pool)
			text = l.pool.Text
			for i := from; isValid && i < min(from+step, series, l.series.Len()); i++ {
				id := l.identities.At(i)
				refs = append(refs, labelpool.Ref{Base: l.cohorts.At(id.cohort).base, Variant: id.variant})
				ofCohort = append(ofCohort, id.cohort)
			}
		})
		for k, ref := range refs {
			to := r.Copy(&text, ref)
			r.variants[from+uint32(k)] = movedSet{ref.Variant, to.Variant}
			if ofCohort[k] < cohorts {
				r.bases[ofCohort[k]] = movedSet{ref.Base + 1, to.Base}
			}
		}
	}
	for isValid && !sh.maybeFinishRenewal(&r) {
		isValid = pulse.Sleep(sh.ctx, checkpointLag)
	}
}

// maybeFinishRenewal returns false while a checkpoint reads the series, which would first have to be copied for that.
func (sh *Shard) maybeFinishRenewal(r *renewal) bool {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.err != nil || !r.IsOf(&sh.live.pool) {
		return true
	}
	if sh.live.copying != nil {
		return false
	}
	sh.live.finishRenewal(r)
	sh.nameless.dropWide()
	sh.measureSeries()
	return true
}

// renewPool keeps only the labels of the live series, with their pairs in d.
func (l *liveSet) renewPool(d *labelpool.Dictionary) {
	l.finishRenewal(&renewal{Renewal: l.pool.Renewal(d)})
}

// finishRenewal gives the series their labels in the new pool.
func (l *liveSet) finishRenewal(r *renewal) {
	l.keepAllSlots()
	for i, c := range l.cohorts.All() {
		switch {
		case c.members() == 0:
		case int(i) < len(r.bases) && r.bases[i].from == c.base+1:
			c.base = r.bases[i].to
		default:
			c.base = r.Base(&l.pool.Text, c.base)
		}
	}
	for i, id := range l.identities.All() {
		if int(i) < len(r.variants) && r.variants[i].from == id.variant {
			id.variant = r.variants[i].to
		} else {
			id.variant = r.Variant(&l.pool.Text, id.variant)
		}
	}
	r.Finish(&l.pool, int(l.series.Len()))
	for _, m := range l.metrics {
		m.Reset()
	}
}
