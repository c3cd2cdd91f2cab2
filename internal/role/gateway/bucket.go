package gateway

import (
	"net/http"

	"harborline.example/tidemark/internal/api"
	"harborline.example/tidemark/internal/bucket"
)

func mountBucket(s *api.Server, c bucket.Cluster) {
	s.Mount("GET /api/v1/bucket", api.Read, jsonRoute(func(_ http.ResponseWriter, r *http.Request) (any, error) {
		return c.Status(r.Context())
	}))
	s.Mount("POST /api/v1/admin/bucket/sync", api.Admin, jsonRoute(func(_ http.ResponseWriter, r *http.Request) (any, error) {
		return c.Sync(r.Context(), r.FormValue("overwrite") == "true")
	}))
	s.Mount("POST /api/v1/admin/bucket/restore", api.Admin, jsonRoute(func(_ http.ResponseWriter, r *http.Request) (any, error) {
		return c.Restore(r.Context(), r.FormValue("url"), r.FormValue("skip_damaged") == "true")
	}))
}
