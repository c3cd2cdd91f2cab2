package store

import (
	"errors"

	"github.com/prometheus/prometheus/model/labels"

	"harborline.example/tidemark/internal/store/segment"
)

// These are what a backup has of a series besides its samples. A restore sends them back as claims.

// Doubts returns the times of the batch.Doubt claims that make a series as suspect within [mint, maxt] as it is here.
func (sh *Shard) Doubts(lset labels.Labels, mint, maxt int64) []int64 {
	sh.mu.RLock()
	defer sh.mu.RUnlock()
	return sh.suspects.Times(lset, mint, maxt)
}

// Sources reads the sources that 0.3.0 recorded for a series' samples in [mint, maxt], as the floats of batch.NoteSource.
func (sh *Shard) Sources(lset labels.Labels, mint, maxt int64, dst *Samples) error {
	return sh.loadRecord(sourcesOf(segment.KeyOf(lset)), segment.Range{MinT: mint, MaxT: maxt}, dst)
}

// loadRecord reads the floats of a key that is no series'. The caller does not hold mu.
func (sh *Shard) loadRecord(key segment.Key, in segment.Range, dst *Samples) (err error) {
	var files []*file
	dst.Reset()
	sh.reading(func() {
		files = sh.files
		in.MinT = max(in.MinT, sh.floor)
		err = errors.Join(sh.frozen[key].Load(in.MinT, in.MaxT, dst), sh.extras[key].Load(in.MinT, in.MaxT, dst))
	})
	if err == nil {
		err = loadFiles(files, key, in.MinT, in.MaxT, dst)
	}
	return sh.wrap(err)
}
