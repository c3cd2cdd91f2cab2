package engine

import (
	"context"
	"slices"

	"harborline.example/tidemark/internal/read/gateway/cache"
	"harborline.example/tidemark/internal/read/gateway/gather"
	"harborline.example/tidemark/internal/rpc"
)

// Register lets the other gateways use this one's cached results.
func (e *Engine) Register(s *rpc.Server) { e.exchange.Register(s) }

// cached returns the best entry to start from, of this gateway or of the key's home, or nil.
func (r *run) cached(ctx context.Context, key cache.Key) *cache.Entry {
	old := r.usable(r.e.results.Get(key, r.now))
	if r.exchanges(old) && !r.worthDelegating(old) {
		old = r.usable(r.e.exchange.Fetch(ctx, r.m, key, r.want, old))
	}
	return old
}

func (r *run) usable(e *cache.Entry) *cache.Entry {
	if e != nil && len(e.Sources) != len(r.q.Parts) {
		return nil
	}
	return e
}

// mayExchange reports whether to deal with other gateways, given this one's entry, which may be nil. A storm's texts would
// only add to the flood, and an entry from a shared round can be checked only where that ran.
func (r *run) mayExchange(own *cache.Entry) bool {
	marked := func(s cache.Source) bool {
		mark, _ := s.Mark.(gather.Mark)
		return mark != gather.Mark{}
	}
	return !r.e.admission.OfStorm(r.q.history) && (own == nil || !slices.ContainsFunc(own.Sources, marked))
}

// exchanges reports whether entries are worth passing on. None helps a range that late writes cover, and a small range is read
// from the nodes as soon as it is fetched.
func (r *run) exchanges(own *cache.Entry) bool {
	return r.mayExchange(own) && !r.isSmall() && r.changedSince(r.now, nil) > r.want.Start
}

// leastExchanged series times steps cost the nodes about as much as a copy and a fetch cost the gateways.
const leastExchanged = 40_000

func (r *run) isSmall() bool {
	var cells int64
	for _, rd := range r.reads {
		series, known := r.e.breadths.of(rd.Leaf)
		if !known {
			return false
		}
		cells += series * int64(rd.Cover.N)
	}
	return cells < r.e.leastExchanged
}
