// Package history writes the past of a workload as Prometheus' blocks, to time imports with.
package history

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/oklog/ulid/v2"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/index"

	"harborline.example/tidemark/internal/bench/estate"
)

// chunkSamples is where Prometheus cuts a chunk.
const chunkSamples = 120

// stretches is one label set's samples, oldest first.
type stretches struct {
	labels labels.Labels
	parts  []estate.Series
}

// WriteBlock writes the samples in [from, to) as a block in dir, with Prometheus' own encoders.
func WriteBlock(ctx context.Context, dir string, e *estate.Estate, from, to time.Time) (tsdb.BlockMeta, error) {
	meta := tsdb.BlockMeta{ULID: ulid.MustNew(ulid.Now(), rand.Reader), MinTime: from.UnixMilli(), MaxTime: to.UnixMilli(), Version: 1}
	meta.Compaction = tsdb.BlockMetaCompaction{Level: 1, Sources: []ulid.ULID{meta.ULID}}
	dir = filepath.Join(dir, meta.ULID.String())
	chunkWriter, err := chunks.NewWriter(filepath.Join(dir, "chunks"))
	if err != nil {
		return meta, err
	}
	indexWriter, err := index.NewWriter(ctx, filepath.Join(dir, "index"))
	if err != nil {
		return meta, errors.Join(err, chunkWriter.Close())
	}
	err = writeSeries(indexWriter, chunkWriter, sortedSeries(e, meta), &meta)
	if err := errors.Join(err, indexWriter.Close(), chunkWriter.Close()); err != nil {
		return meta, err
	}
	content, err := json.Marshal(meta)
	if err != nil {
		return meta, err
	}
	return meta, os.WriteFile(filepath.Join(dir, "meta.json"), content, 0o600)
}

func sortedSeries(e *estate.Estate, meta tsdb.BlockMeta) []*stretches {
	byLabels := map[string]*stretches{}
	for s := range e.Select(nil, 0, meta.MinTime, meta.MaxTime-1) {
		lset := s.Labels()
		key := string(lset.Bytes(nil))
		if byLabels[key] == nil {
			byLabels[key] = &stretches{labels: lset}
		}
		byLabels[key].parts = append(byLabels[key].parts, s)
	}
	return slices.SortedFunc(maps.Values(byLabels), func(a, b *stretches) int { return labels.Compare(a.labels, b.labels) })
}

func writeSeries(indexWriter *index.Writer, chunkWriter *chunks.Writer, all []*stretches, meta *tsdb.BlockMeta) error {
	symbols := map[string]bool{}
	for _, s := range all {
		s.labels.Range(func(l labels.Label) {
			symbols[l.Name] = true
			symbols[l.Value] = true
		})
	}
	for _, symbol := range slices.Sorted(maps.Keys(symbols)) {
		if err := indexWriter.AddSymbol(symbol); err != nil {
			return err
		}
	}
	for i, s := range all {
		metas := s.chunks(meta)
		if len(metas) == 0 {
			continue
		}
		if err := chunkWriter.WriteChunks(metas...); err != nil {
			return err
		}
		if err := indexWriter.AddSeries(storage.SeriesRef(i), s.labels, metas...); err != nil {
			return err
		}
		meta.Stats.NumSeries++
		meta.Stats.NumChunks += uint64(len(metas))
	}
	return nil
}

// chunks encodes the samples that lie in a block's time, and counts them there.
func (s *stretches) chunks(meta *tsdb.BlockMeta) (metas []chunks.Meta) {
	var appender chunkenc.Appender
	last := meta.MinTime - 1
	for _, part := range s.parts {
		for k := part.From; k < part.To; k++ {
			t, v := part.At(k)
			if t <= last || t >= meta.MaxTime {
				continue
			}
			if len(metas) == 0 || metas[len(metas)-1].Chunk.NumSamples() == chunkSamples {
				chunk := chunkenc.NewXORChunk()
				appender, _ = chunk.Appender() // That of an empty chunk cannot fail.
				metas = append(metas, chunks.Meta{Chunk: chunk, MinTime: t})
			}
			appender.Append(0, t, v)
			metas[len(metas)-1].MaxTime = t
			last = t
			meta.Stats.NumSamples++
		}
	}
	return metas
}
