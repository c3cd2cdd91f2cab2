package store

import (
	"errors"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"harborline.example/tidemark/internal/pulse"
)

const (
	// compactors work in parallel, because each spends much of its time waiting for fsync.
	compactors = 3
	purgeRetry = 3 * time.Second

	// A shard is scrubbed when it opens, and again scrubPause after the store's last pass has ended.
	scrubPause          = 10 * time.Minute
	scrubBytesPerSecond = 32 << 20
)

// chore wakes the workers of one kind. Which shards need them is a flag on each shard, so there is no queue to bound.
type chore chan struct{}

func (c chore) request(flag *atomic.Bool) {
	flag.Store(true)
	pulse.Wake(c)
}

// compactLoop comes back to a purge that had to wait. A shard that has given up its only metric has no checkpoint to ask for that.
func (s *Store) compactLoop() {
	var retry <-chan time.Time
	for {
		isRetry := false
		select {
		case <-s.ctx.Done():
			return
		case <-s.compactions:
		case <-retry:
			isRetry = true
			retry = nil
		}
		for _, sh := range s.openShards() {
			if !sh.wantsCompaction.Swap(false) && (!isRetry || len(sh.duePurges()) == 0) {
				continue
			}
			s.report(sh, "compaction", sh.Compact())
			if retry == nil && len(sh.duePurges()) > 0 {
				retry = time.After(purgeRetry)
			}
		}
	}
}

func (s *Store) scrubLoop() {
	var debt time.Duration
	pace := func(bytes int) error {
		debt += time.Duration(bytes) * time.Second / scrubBytesPerSecond
		if debt < 100*time.Millisecond {
			return nil
		}
		defer func() { debt = 0 }()
		if !pulse.Sleep(s.ctx, debt) {
			return ErrClosed
		}
		return nil
	}
	for due := time.After(scrubPause); ; {
		all := false
		select {
		case <-s.ctx.Done():
			return
		case <-s.scrubs:
		case <-due:
			all = true
		}
		for _, sh := range s.openShards() {
			if sh.wantsScrub.Swap(false) || all {
				s.report(sh, "scrub", sh.verify(pace))
			}
		}
		if all {
			due = time.After(scrubPause)
		}
	}
}

func (s *Store) report(sh *Shard, work string, err error) {
	switch {
	case err == nil || sh.ctx.Err() != nil:
	case errors.Is(err, ErrCorrupt):
		s.log.Error("a shard's files are damaged", "shard", sh.id, "found_by", work, "err", err)
		if s.onDamage != nil {
			s.onDamage(sh.id, err)
		}
	default:
		s.log.Warn("background work failed and will be tried again", "shard", sh.id, "work", work, "err", err)
	}
}

// verify reads all of the shard's files from disk. Damage gives ErrCorrupt.
func (sh *Shard) verify(pace func(bytes int) error) error {
	files, _, err := sh.view()
	if err != nil {
		return sh.wrap(err)
	}
	for _, f := range files {
		if f.InMemory() {
			continue
		}
		if err := f.Verify(filepath.Join(sh.dir, f.Name()), pace); err != nil {
			// Compaction may have deleted the file since.
			if now, _, closed := sh.view(); closed != nil {
				return sh.wrap(closed)
			} else if slices.Contains(now, f) {
				return sh.wrap(err)
			}
		}
	}
	return sh.wrap(sh.verifyManifest())
}
