package summary

import (
	"fmt"

	"harborline.example/tidemark/internal/read/node/serve"
)

// A panic spoils the feed that was being worked on. From then on none of them answers on
// that shard, and the next tick computes them afresh. The one to blame is put out, as for the budget, so that the others
// get to serve again.

var errSpoiled = fmt.Errorf("%w, since work on it has failed", serve.ErrSummaryLost)

// workOn runs some work on a feed, and takes over its scratch.
func (k *Keeper) workOn(f *feed, sc *scratch, work func(*scratch)) {
	if w := sc.worker; w != nil && k.cfg.OnWork != nil {
		before := w.Worked()
		defer func() { k.cfg.OnWork(f.shard.id, w.Worked()-before) }()
	}
	if k.guard.Run(k.cfg.Logger, func() { work(sc) }) == nil {
		sc.release()
		return
	}
	f.culprit.CompareAndSwap(nil, sc.of)
	f.spoiled.Store(true)
}

// workOnAll runs some work that may touch any feed.
func (k *Keeper) workOnAll(work func()) {
	if k.guard.Run(k.cfg.Logger, work) != nil {
		for _, f := range k.state.Load().feeds {
			f.spoiled.Store(true)
		}
	}
}

// dropSpoiled has the spoiled feeds replaced, and puts out their culprits. With none known, that is all of a feed's summaries.
func (k *Keeper) dropSpoiled(st *state) {
	for _, fam := range st.families {
		for _, f := range fam.feeds {
			if !f.spoiled.Load() {
				continue
			}
			f.lost.Store(true)
			culprit := f.culprit.Load()
			for _, s := range fam.summaries {
				if (culprit == nil || s == culprit) && !k.evictions[s.id].out {
					k.cfg.Logger.Error("a summary stops serving after a panic", "summary", s.id, "shard", f.shard.id)
					k.putOut(st, s.id, eviction{broken: true})
				}
			}
		}
	}
}
