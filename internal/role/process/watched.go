package process

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harborline.example/tidemark/internal/pulse"
)

// watched is a setting that comes from files, and follows them. It keeps its value while they are broken.
type watched[T any] struct {
	flags string
	paths []string
	parse func(texts []string) (T, error)
	first []string // the texts at the start
	value atomic.Pointer[T]
}

func newWatched[T any](flags string, parse func(texts []string) (T, error), paths ...string) (*watched[T], error) {
	w := &watched[T]{flags: flags, paths: paths, parse: parse}
	texts, err := w.read()
	value, err := w.parseFiles(texts, err)
	w.first = texts
	w.value.Store(&value)
	return w, err
}

func (w *watched[T]) read() (texts []string, err error) {
	for _, path := range w.paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		texts = append(texts, string(text))
	}
	return texts, nil
}

// parseFiles takes the outcome of read.
func (w *watched[T]) parseFiles(texts []string, err error) (value T, _ error) {
	if err == nil {
		value, err = w.parse(texts)
	}
	if err != nil {
		return value, fmt.Errorf("%s: %w", w.flags, err)
	}
	return value, nil
}

// watch reads the files every second until ctx ends. A change counts at the read after the one that shows it, so that a file
// which is half written does not, and one that keeps changing does. A nil watched is never broken.
func (w *watched[T]) watch(ctx context.Context, what string, log *slog.Logger, reg prometheus.Registerer) {
	broken := promauto.With(reg).NewGauge(prometheus.GaugeOpts{
		Name: "tidemark_credentials_broken", Help: "1 while the token file or the certificate cannot be used, and the old one stays in use.",
		ConstLabels: prometheus.Labels{"file": what},
	})
	if w == nil {
		return
	}
	for judged, shown := w.first, false; pulse.Sleep(ctx, pulse.Until(time.Second)); {
		texts, err := w.read()
		changed := !slices.Equal(texts, judged)
		shown = changed && !shown
		if shown || !changed {
			continue
		}
		judged = texts
		if value, err := w.parseFiles(texts, err); err != nil {
			log.Error("keeping the old credentials", "err", err)
			broken.Set(1)
		} else {
			w.value.Store(&value)
			log.Info("reloaded", "file", w.paths[0])
			broken.Set(0)
		}
	}
}
