package route

import (
	"math/bits"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/cluster"
)

// A key that its primary lacks costs a request a second tick, and sends the rest of its group round again. Nearly all new
// series come with a new source: a tenant's replica, job, instance and pod. So a gateway remembers the sources whose keys have
// all been found. Of a request's series from other sources, it asks the primary about one, picked evenly. If that one is new,
// all of those go with their labels at once.
//
// So on average no more known series go with labels than there are new ones, whatever the gateway has forgotten.

// lookupTimeout is how long a request waits for the answer to a look-up, before it goes by key.
const lookupTimeout = 100 * time.Millisecond

// sourceSet has a word for each so many sources, with the fingerprints of the last four that were added to it.
type sourceSet []atomic.Uint64

// sourcesFor returns a set that suits the cluster's size, with two bytes for each source. Twelve members get 4 MiB, which
// hold the 300,000 sources of 100,000 pods with few losses.
func (w *Writer) sourcesFor(m *cluster.Map) sourceSet {
	const wordsPerMember, mostMembers = 32 << 10, 128
	words := wordsPerMember << bits.Len(uint(min(len(m.Members), mostMembers-1)))
	set := w.sources.Load()
	if set == nil || len(*set) < words {
		set = new(make(sourceSet, words))
		w.sources.Store(set)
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
	if len(r.unconfirmed) == 0 || !r.w.lacks(r.pickUnconfirmed()) {
		return nil
	}
	for _, i := range r.unconfirmed {
		r.series[i].ref = noRef
	}
	r.unconfirmed = r.unconfirmed[:0]
	return r.prepareNextRound()
}

// pickUnconfirmed also goes by a sample's time, or a series that its quota keeps out could be picked at every scrape.
func (r *Request) pickUnconfirmed() *series {
	hash := r.series[r.unconfirmed[0]].key
	if len(r.floats) > 0 {
		hash = hash.With(uint64(r.floats[0].t))
	}
	return &r.series[r.unconfirmed[hash.A%uint64(len(r.unconfirmed))]]
}

// lacks reports whether a series' primary says in time that it lacks its key.
func (w *Writer) lacks(s *series) bool {
	m := w.cfg.Source.Map()
	primary, ok := primaryOf(m, s.shard)
	if !ok {
		return false
	}
	// Without the lessons, a series that this gateway has just defined would pass for new.
	keys := batch.Keys{Lessons: w.lessons.take(nil, m, primary.ID), Lookup: &batch.Lookup{Shard: s.shard, Key: s.key.Series()}}
	answers := make(chan bool, 1)
	cancel := w.carry(primary, w.detours.current()[primary.Address], false, keys.Append(nil), func(answer []byte, err error) {
		lacks, malformed := batch.DecodeLookupAnswer(answer)
		answers <- lacks && err == nil && malformed == nil
	})
	defer cancel()
	timeout := time.NewTimer(lookupTimeout)
	defer timeout.Stop()
	select {
	case lacks := <-answers:
		return lacks
	case <-timeout.C:
		return false
	case <-w.ctx.Done():
		return false
	}
}

// confirmSources follows a round. If that found all of its keys, the gateway remembers their sources.
func (r *Request) confirmSources() {
	unconfirmed := r.unconfirmed
	r.unconfirmed = r.unconfirmed[:0]
	for _, x := range r.rejects {
		if x.Cause == batch.UnknownRef || x.Cause == batch.Unverified {
			r.w.metrics.repeated.Inc()
			return
		}
	}
	if len(unconfirmed) == 0 {
		return
	}
	confirmed := r.w.sourcesFor(r.layout)
	for _, i := range unconfirmed {
		confirmed.add(r.series[i].source)
	}
}
