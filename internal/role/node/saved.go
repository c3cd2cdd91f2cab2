package node

import (
	"log/slog"
	"time"

	"harborline.example/tidemark/internal/read/node/summary"
)

func saveSummaries(keeper *summary.Keeper, log *slog.Logger) {
	began := time.Now()
	if err := keeper.Save(); err != nil {
		log.Warn("cannot save the summaries, so the next start will compute them", "err", err)
		return
	}
	log.Info("saved the summaries for the next start", "took", time.Since(began).Round(time.Millisecond))
}
