package feed

import (
	"context"

	"harborline.example/tidemark/internal/bench/world"
)

// Encode returns one request with a run's samples for each set of templates. It is for callers that choose their own
// order and pace, and moves no marks.
func (f *Feed) Encode(matches []world.Match) []byte {
	body, _ := f.encode(func(e *encoder) {
		for _, m := range matches {
			e.add(m.Run, m.Templates)
		}
	})
	return body
}

// Deliver gives a body to the receiver until it is accepted, with Prometheus' backoff.
func (f *Feed) Deliver(ctx context.Context, body []byte) error {
	_, err := f.deliver(ctx, body, 0)
	return err
}
