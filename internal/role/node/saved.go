package node

import (
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"harborline.example/tidemark/internal/read/node/summary"
	"harborline.example/tidemark/internal/role/process"
)

// buildID names the running program by its bytes, since two builds of one revision may differ. It is taken at the start,
// before an upgrade replaces the file.
var buildID = sync.OnceValues(func() (string, error) {
	path, err := os.Executable()
	if err != nil {
		return "", err
	}
	file, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer file.Close()
	hash := xxhash.New()
	_, err = io.Copy(hash, file)
	_, revision := process.Build()
	return fmt.Sprintf("%s %016x", revision, hash.Sum64()), err
})

func saveSummaries(keeper *summary.Keeper, log *slog.Logger) {
	began := time.Now()
	if err := keeper.Save(); err != nil {
		log.Warn("cannot save the summaries, so the next start will compute them", "err", err)
		return
	}
	log.Info("saved the summaries for the next start", "took", time.Since(began).Round(time.Millisecond))
}
