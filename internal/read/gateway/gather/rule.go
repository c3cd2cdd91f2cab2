package gather

import (
	"harborline.example/tidemark/internal/plan"
	"harborline.example/tidemark/internal/plan/leaf"
	"harborline.example/tidemark/internal/read/shared/shardapi"
)

// Evidence is what the accepted replies for one leaf have attested, each in the same message as its data.
type Evidence struct {
	Summary *plan.Summary // from the gateway's plan; nil for the exact path
	Cover   leaf.Grid     // the leaf's whole range, including any steps that a cache supplies
	Applied uint64        // the oldest plan version among the replies
	// From and To bound the evaluation times that every shard covers. They matter only with a Summary.
	From, To int64
}

func (e *Evidence) add(applied uint64, a shardapi.Attest) {
	e.Applied = min(e.Applied, applied)
	e.From = max(e.From, a.From)
	e.To = min(e.To, a.To)
}

func (e *Evidence) covers() bool {
	return e.Cover.N == 0 || (e.From <= e.Cover.Start && e.Cover.End() <= e.To)
}

// Judge applies the read rule to all the leaves of a query, given the version of the gateway's plan.
//
// The query's version W is the newest that the gateway and every shard heard from have applied. A leaf may come from a
// summary only if plan W contains it, and every shard has covered the leaf's whole range. A summary belongs to every
// version from its Since to the gateway's, so the first condition is Since <= W.
//
// Judge returns W and the leaves that break the rule. Those must be read again from another source, after which W may
// be lower, so the caller judges again until none is left.
func Judge(gateway uint64, leaves []Evidence) (w uint64, broken []int) {
	w = gateway
	for _, e := range leaves {
		w = min(w, e.Applied)
	}
	for i, e := range leaves {
		if e.Summary != nil && (e.Summary.Since > w || !e.covers()) {
			broken = append(broken, i)
		}
	}
	return w, broken
}
