package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"harborline.example/tidemark/internal/pulse"
	"harborline.example/tidemark/internal/role/process"
)

const (
	logDir, shardsDir = "log", "shards"
	watchEvery        = time.Second
)

// errEmptied ends one life of a node at once, as a crash would.
var errEmptied = fmt.Errorf("the data folder has been emptied: %w", process.ErrAllStopping)

// watchFolder stops a node whose files have gone. It must not go on vouching for them.
func watchFolder(ctx context.Context, p *process.Process, stop context.CancelCauseFunc) {
	for pulse.Sleep(ctx, pulse.Until(watchEvery)) {
		for _, name := range []string{logDir, shardsDir} {
			if _, err := os.Stat(filepath.Join(p.Dir, name)); errors.Is(err, fs.ErrNotExist) {
				p.Logger.Error("part of the data folder is gone, so this node starts afresh and takes it from its peers", "err", err)
				stop(errEmptied)
				return
			}
		}
	}
}
