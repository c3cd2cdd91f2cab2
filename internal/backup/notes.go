package backup

import (
	"slices"

	writev2 "github.com/prometheus/prometheus/prompb/io/prometheus/write/v2"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/suspect"
)

func (w *lane) holdNotes(s *frame.Series) error {
	held := frame.Series{Labels: s.Labels, T: slices.Clone(s.T), V: slices.Clone(s.V), Kind: s.Kind}
	for i, t := range held.T {
		if s.Kind == frame.Doubts && t-suspect.Hindsight.Milliseconds() <= w.span.To { // It reaches back into the span.
			held.T[i] = min(t, w.span.To)
		}
	}
	w.notes = append(w.notes, held)
	w.notesWeight += seriesWeight + textWeight*int(s.Labels.ByteSize()) + floatWeight*len(s.T)
	if w.notesWeight < requestWeight {
		return nil
	}
	if err := w.sendSamples(); err != nil {
		return err
	}
	return w.sendNotes()
}

// sendNotes follows sendSamples. Notes are written as samples are, but by a loader of their own, whose counts are not reported.
func (w *lane) sendNotes() error {
	for kind, parameter := range map[frame.Kind]string{frame.Sources: "&notes=sources", frame.Guesses: "", frame.Doubts: "&notes=doubts"} {
		l := &loader{Job: w.Job, span: w.span, path: w.path + parameter, holder: w.holder, isUncounted: true, result: Loaded{Floor: w.floor}}
		own := &lane{loader: l, ctx: w.ctx, symbols: writev2.NewSymbolTable(), floor: w.floor}
		for _, s := range w.notes {
			if s.Kind != kind {
				continue
			}
			if err := own.Add(&frame.Series{Labels: s.Labels, T: s.T, V: s.V}); err != nil {
				return err
			}
		}
		if err := own.sendSamples(); err != nil {
			return err
		}
		if l.result.Rejected > 0 {
			w.note(Loaded{Rejected: l.result.Rejected, Rejection: l.result.Rejection, Floor: w.floor})
		}
	}
	w.notes = nil
	w.notesWeight = 0
	return nil
}
