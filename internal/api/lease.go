package api

import (
	"errors"
	"io"
	"net/http"
	"sync"

	"harborline.example/tidemark/internal/write/route"
)

// leasedBody fails at its end if its load has lost its lease. A link can stall at any point before that.
type leasedBody struct {
	io.Reader
	confirm func() error // asks only once
}

func (b leasedBody) Read(p []byte) (int, error) {
	n, err := b.Reader.Read(p)
	if errors.Is(err, io.EOF) && b.confirm() != nil {
		return n, errors.New(b.confirm().Error()) // A wrapped io.EOF would pass for the body's end.
	}
	return n, err
}

func (s *Server) bodyOf(r *http.Request, from route.Origin) io.Reader {
	if !from.History || s.cfg.ConfirmLease == nil {
		return r.Body
	}
	holder := r.URL.Query().Get("holder")
	if holder == "" {
		return r.Body
	}
	return leasedBody{r.Body, sync.OnceValue(func() error { return s.cfg.ConfirmLease(r.Context(), holder) })}
}
