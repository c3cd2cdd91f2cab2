package api

import (
	"context"
	"net/http"

	"harborline.example/tidemark/internal/write/route"
)

// A load is a restore or an import. A load whose samples name no replica holds a lease while it chooses which replica's stream
// they join, and sends its name in the URL as "holder". If one of its writes landed after the lease had passed to another load,
// the scrapes of two Prometheus replicas could end in one stream and both count.

// leaseOf returns the lease that package route must confirm before it sends the write to the nodes. It returns nil for a
// live write, and for a load that holds no lease.
func (s *Server) leaseOf(r *http.Request, from route.Origin) *route.Lease {
	if !from.History || s.cfg.ConfirmLease == nil {
		return nil
	}
	holder := r.URL.Query().Get("holder")
	if holder == "" {
		return nil
	}
	return &route.Lease{Confirm: func(ctx context.Context) error { return s.cfg.ConfirmLease(ctx, holder) }}
}
