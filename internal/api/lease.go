package api

import (
	"context"
	"net/http"

	"harborline.example/tidemark/internal/write/route"
)

// leaseOf returns nil unless the write is from a load that holds a lease.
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
