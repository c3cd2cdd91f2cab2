package route

import (
	"math/bits"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// A key that its primary lacks costs a request a second tick, and sends the rest of its group round again. Nearly all new
// series come with a new source: a tenant's replica, job, instance and pod. So a gateway remembers the sources whose keys have
// all been found. It divides a request's series from other sources into a few groups, and asks a primary about one series of
// each, picked evenly. If that one is new, its group goes with its labels at once.
//
// So on average no more known series go with labels than there are new ones, whatever the gateway has forgotten.

const (
	// A request waits for one part in lookupShare of its timeout for the answers to its look-ups, and then goes by key.
	lookupShare = 30
	// maxLookups bounds the messages of a gateway that has just started, whose requests have 70 unconfirmed sources each.
	maxLookups = 4
)

// sourceSet has a word for each so many sources, with the fingerprints of the last four that were added to it.
type sourceSet []atomic.Uint64

// sourcesFor returns a set that suits the cluster's size, with two bytes for each source. Twelve members get 4 MiB, which
// hold the 300,000 sources of 100,000 pods with few losses.
func (w *Writer) sourcesFor(m *cluster.Map) sourceSet {
	const wordBytes, wordsPerMember = 8, 32 << 10
	words := min(wordsPerMember<<bits.Len(uint(len(m.Members))), int(w.smallShare()/wordBytes)+1)
	set := w.sources.Load()
	if set == nil || len(*set) < words {
		set = new(make(sourceSet, words))
		w.sources.Store(set)
		w.sourcesMemory.Set(int64(words) * wordBytes)
	}
	return *set
}

func (s sourceSet) find(source uint32) (word *atomic.Uint64, fingerprint uint64) {
	return &s[uint64(source)*uint64(len(s))>>32], uint64(uint16(source) | 1<<15)
}

func (s sourceSet) has(source uint32) bool {
	word, fingerprint := s.find(source)
	for held := word.Load(); held != 0; held >>= 16 {
		if held&0xffff == fingerprint {
			return true
		}
	}
	return false
}

// add may lose a source that is being added beside it, which costs another look-up.
func (s sourceSet) add(source uint32) {
	if !s.has(source) {
		word, fingerprint := s.find(source)
		word.Store(word.Load()<<16 | fingerprint)
	}
}

// findUnconfirmed lists the series that go by key, and whose sources the gateway does not remember.
func (r *Request) findUnconfirmed() {
	confirmed := r.w.sourcesFor(r.layout)
	source, isConfirmed := uint32(0), true
	for i := range r.series {
		s := &r.series[i]
		if s.source != source {
			source = s.source
			isConfirmed = source == 0 || confirmed.has(source)
		}
		if !isConfirmed && s.ref == byKey {
			r.unconfirmed = append(r.unconfirmed, uint32(i))
		}
	}
}

// defineNewSources comes before a request's first round.
func (r *Request) defineNewSources() error {
	if !r.isKeyed() {
		return nil
	}
	r.findUnconfirmed()
	if len(r.unconfirmed) == 0 {
		return nil
	}
	groups := r.groupUnconfirmed()
	isNew := r.lookUp(groups)
	if !slices.Contains(isNew, true) {
		return nil
	}
	// A quota's last room goes to the first new series of a request, and those may be in any group.
	sendsAll := r.hasSeriesQuota()
	r.unconfirmed = r.unconfirmed[:0]
	for g, group := range groups {
		if !isNew[g] {
			r.unconfirmed = append(r.unconfirmed, group...)
		}
		if isNew[g] || sendsAll {
			for _, i := range group {
				r.series[i].ref = noRef
			}
		}
	}
	return r.prepareNextRound()
}

// groupUnconfirmed deals the unconfirmed series out by source, into at most maxLookups groups. One group would not do: a
// pod's first scrape by kube-state-metrics often shares a request with the second of its own metrics.
func (r *Request) groupUnconfirmed() (groups [][]uint32) {
	source, sources := uint32(0), 0
	for _, i := range r.unconfirmed {
		if r.series[i].source != source {
			source = r.series[i].source
			sources++
		}
		g := (sources - 1) % maxLookups
		if g == len(groups) {
			groups = append(groups, nil)
		}
		groups[g] = append(groups[g], i)
	}
	return groups
}

// lookUp reports for each group whether the primary of one of its series has said in time that it lacks that.
func (r *Request) lookUp(groups [][]uint32) (isNew []bool) {
	type answer struct {
		group int
		lacks bool
	}
	answers := make(chan answer, len(groups))
	for g, group := range groups {
		cancel := r.w.startLookup(r.pick(group), func(lacks bool) { answers <- answer{g, lacks} })
		defer cancel()
	}
	isNew = make([]bool, len(groups))
	timeout := time.NewTimer(r.w.cfg.Timeout / lookupShare)
	defer timeout.Stop()
	for range groups {
		select {
		case a := <-answers:
			isNew[a.group] = a.lacks
		case <-timeout.C:
			return isNew
		}
	}
	return isNew
}

// pick also goes by a sample's time, or a series that its quota keeps out could be picked at every scrape.
func (r *Request) pick(group []uint32) *series {
	hash := r.series[group[0]].key
	if len(r.floats) > 0 {
		hash = hash.With(uint64(r.floats[0].t))
	}
	return &r.series[group[hash.A%uint64(len(group))]]
}

// startLookup asks a series' primary whether it lacks its key. Any failure counts as a no.
func (w *Writer) startLookup(s *series, done func(lacks bool)) (cancel func()) {
	m := w.cfg.Source.Map()
	primary, ok := primaryOf(m, s.shard)
	if !ok {
		done(false)
		return func() {}
	}
	// Without the lessons, a series that this gateway has just defined would pass for new.
	keys := batch.Keys{Lessons: w.lessons.take(nil, m, primary.ID), Lookup: &batch.Lookup{Shard: s.shard, Key: s.key.Series()}}
	return w.carry(primary, w.detours.current()[primary.Address], false, keys.Append(nil), func(answer []byte, err error) {
		lacks, malformed := batch.DecodeLookupAnswer(answer)
		done(lacks && err == nil && malformed == nil)
	})
}

// confirmSources follows a round. The gateway remembers the sources of which no key was unknown.
func (r *Request) confirmSources() {
	var lacking map[uint32]bool
	for _, x := range r.rejects {
		if x.Cause != batch.UnknownRef {
			continue
		}
		if x.Histogram {
			lacking = withEntry(lacking, r.series[r.histograms[x.Index].series].source, true)
		} else {
			lacking = withEntry(lacking, r.series[r.floats[x.Index].series].source, true)
		}
	}
	if lacking != nil {
		r.w.metrics.repeated.Inc()
	}
	last := uint32(0)
	for _, i := range r.unconfirmed {
		if source := r.series[i].source; source != last && !lacking[source] {
			r.w.sourcesFor(r.layout).add(source)
			last = source
		}
	}
	r.unconfirmed = r.unconfirmed[:0]
}
