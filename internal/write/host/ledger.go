package host

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"time"

	"harborline.example/tidemark/internal/wire"
)

const (
	ledgerMagic, ledgerVersion = "TMSL", 1
	// ledgerCost times as long as the last save took passes before the next.
	ledgerCost = 100
)

// ledgerFile keeps the metrics that the series limit has refused, for the next start. The node can do without it,
// so a failure is only logged. It belongs to the upkeep loop.
type ledgerFile struct {
	path   string // empty for none
	log    *slog.Logger
	saved  []byte
	nextAt time.Time
}

func (f *ledgerFile) load() []byte {
	var err error
	if f.saved, err = wire.ReadFile(f.path, ledgerMagic, ledgerVersion); err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.log.Warn("ignoring what was saved of the series limit", "err", err)
	}
	return f.saved
}

// keep brings the file up to date, unless that was done lately.
func (f *ledgerFile) keep(state func() []byte) {
	began := time.Now()
	if f.path == "" || began.Before(f.nextAt) {
		return
	}
	var err error
	data := state()
	f.nextAt = began.Add(ledgerCost * time.Since(began))
	if bytes.Equal(data, f.saved) {
		return
	} else if data == nil {
		err = os.RemoveAll(f.path)
	} else {
		err = wire.WriteFile(f.path, ledgerMagic, ledgerVersion, data)
	}
	if err != nil {
		f.nextAt = began.Add(time.Minute)
		f.log.Warn("cannot save which metrics the series limit refuses, so a restart may give them more room", "err", err)
		return
	}
	f.saved = data
}
