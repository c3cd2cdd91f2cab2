package backup

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunks"
	"github.com/prometheus/prometheus/tsdb/encoding"
	"github.com/prometheus/prometheus/tsdb/record"
	"github.com/prometheus/prometheus/tsdb/wlog"
)

// With the feature memory-snapshot-on-shutdown, Prometheus starts from a snapshot of its head. Its log then no longer stands alone:
// it uses references that only the snapshot defines, and gives those of ended series to new ones. But a snapshot also stays
// when the feature is turned off. The references tell which of the two the log goes on from.

// references is what some records say of series' references.
type references struct {
	decoder record.Decoder
	defined map[chunks.HeadSeriesRef]uint64 // the hash of the last labels
	used    map[chunks.HeadSeriesRef]bool   // by samples
}

func newReferences() references {
	return references{record.NewDecoder(nil, slog.New(slog.DiscardHandler)), map[chunks.HeadSeriesRef]uint64{}, map[chunks.HeadSeriesRef]bool{}}
}

func (r *references) defines(ref chunks.HeadSeriesRef) bool {
	_, ok := r.defined[ref]
	return ok
}

// addSaved takes a record of a snapshot.
func (r *references) addSaved(data []byte) error {
	const seriesRecord = 1
	fields := encoding.Decbuf{B: data}
	if fields.Byte() == seriesRecord {
		ref := chunks.HeadSeriesRef(fields.Be64())
		r.defined[ref] = r.decoder.DecodeLabels(&fields).Hash()
	}
	return fields.Err()
}

// addLogged takes a record of a log.
func (r *references) addLogged(data []byte) error {
	switch r.decoder.Type(data) {
	case record.Series:
		all, err := r.decoder.Series(data, nil)
		for _, s := range all {
			r.defined[s.Ref] = s.Labels.Hash()
		}
		return err
	case record.Samples, record.SamplesV2:
		all, err := r.decoder.Samples(data, nil)
		for _, s := range all {
			r.used[s.Ref] = true
		}
		return err
	case record.HistogramSamples, record.CustomBucketsHistogramSamples, record.HistogramSamplesV2:
		all, err := r.decoder.HistogramSamples(data, nil)
		for _, s := range all {
			r.used[s.Ref] = true
		}
		return err
	case record.FloatHistogramSamples, record.CustomBucketsFloatHistogramSamples, record.FloatHistogramSamplesV2:
		all, err := r.decoder.FloatHistogramSamples(data, nil)
		for _, s := range all {
			r.used[s.Ref] = true
		}
		return err
	}
	return nil
}

// withoutReplaced returns a record without the series whose references have gone to others.
func (r *references) withoutReplaced(data []byte) ([]byte, error) {
	if r.decoder.Type(data) != record.Series {
		return data, nil
	}
	all, err := r.decoder.Series(data, nil)
	all = slices.DeleteFunc(all, func(s record.RefSeries) bool { return r.defined[s.Ref] != s.Labels.Hash() })
	return new(record.Encoder).Series(all, nil), err
}

// lineage has the references of a snapshot, of the whole log, and of the part of the log that is replayed after the snapshot.
type lineage struct{ saved, whole, later references }

func (l *lineage) followsSnapshot() bool {
	for ref, hash := range l.later.defined {
		if l.saved.defines(ref) && l.saved.defined[ref] != hash {
			return false
		}
	}
	for ref := range l.later.used {
		if l.whole.defines(ref) && !l.later.defines(ref) && !l.saved.defines(ref) {
			return false
		}
	}
	return true
}

func (l *lineage) needsSnapshot() bool {
	for ref := range l.later.used {
		if l.saved.defines(ref) && !l.whole.defines(ref) {
			return true
		}
	}
	return false
}

// copySnapshot copies the memory snapshot of the data folder dir to scratch, if the log that is there goes on from it.
// A snapshot has only each series' newest chunk, so it is of no use unless hasChunks.
// It returns the references that it has had to change in scratch.
func copySnapshot(scratch, dir string, hasChunks bool) (renaming, error) {
	snapshot, savedUntil, _, err := tsdb.LastChunkSnapshot(dir)
	if errors.Is(err, record.ErrNotFound) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	const remedy = "Stop Prometheus cleanly and import again, or import a snapshot from its API"
	l := lineage{newReferences(), newReferences(), newReferences()}
	if err := eachRecord(wholeLog(snapshot), l.saved.addSaved); err != nil {
		return nil, fmt.Errorf("%s is damaged: %w. %s", snapshot, err, remedy)
	}
	wal := filepath.Join(scratch, "wal")
	if _, last, err := wlog.Segments(wal); err != nil || last < savedUntil { // The log has been removed since.
		return nil, err
	}
	if _, err := eachReplayed(wal, -1, l.whole.addLogged); err != nil {
		return nil, err
	}
	checkpoint, err := eachReplayed(wal, savedUntil, l.later.addLogged)
	switch {
	case err != nil || !l.followsSnapshot():
		return nil, err
	case !hasChunks && l.needsSnapshot():
		return nil, fmt.Errorf("%s is damaged or being written, and the log does not name all its series. %s", filepath.Join(dir, chunksDir), remedy)
	case !hasChunks:
		return nil, nil
	case checkpoint != "": // It keeps every series that has had a reference which is in use.
		if err := rewriteLog(checkpoint, l.later.withoutReplaced); err != nil {
			return nil, err
		}
	}
	renamed := l.aliases()
	if err := errors.Join(renameChunks(scratch, renamed), renameLate(scratch, renamed)); err != nil {
		return nil, err
	}
	return renamed, os.CopyFS(filepath.Join(scratch, filepath.Base(snapshot)), os.DirFS(snapshot))
}

// renaming gives some series' references new ones.
type renaming map[chunks.HeadSeriesRef]chunks.HeadSeriesRef

func (r renaming) of(ref chunks.HeadSeriesRef) chunks.HeadSeriesRef { return cmp.Or(r[ref], ref) }

// aliases maps each reference that only the log before the snapshot defines to the snapshot's for the same series.
// A series that returns to the head gets a second reference. A replay goes back to the first, but its chunks and late samples keep the second.
func (l *lineage) aliases() renaming {
	saved := map[uint64]chunks.HeadSeriesRef{}
	for ref, hash := range l.saved.defined {
		saved[hash] = ref
	}
	aliases := renaming{}
	for ref, hash := range l.whole.defined {
		if to, ok := saved[hash]; ok && !l.saved.defines(ref) && !l.later.defines(ref) {
			aliases[ref] = to
		}
	}
	return aliases
}

// renameChunks changes the references of the chunks that have been copied to scratch.
func renameChunks(scratch string, renamed renaming) error {
	if len(renamed) == 0 {
		return nil
	}
	old, err := os.MkdirTemp(scratch, "renamed")
	if err != nil {
		return err
	}
	defer os.RemoveAll(old)
	if err := os.Rename(filepath.Join(scratch, chunksDir), filepath.Join(old, chunksDir)); err != nil {
		return err
	}
	isWhole, err := copyChunks(scratch, old, renamed)
	if err == nil && !isWhole {
		return fmt.Errorf("the copy of %s in %s is damaged", chunksDir, scratch)
	}
	return err
}

// renameLate changes the references in the log of late samples that has been copied to scratch.
func renameLate(scratch string, renamed renaming) error {
	late := filepath.Join(scratch, "wbl")
	if _, err := os.Stat(late); len(renamed) == 0 || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	decoder := record.NewDecoder(nil, slog.New(slog.DiscardHandler))
	encoder := record.Encoder{EnableSTStorage: true} // Its one record takes all schemas.
	return rewriteLog(late, func(data []byte) ([]byte, error) {
		switch decoder.Type(data) {
		case record.Samples, record.SamplesV2:
			all, err := decoder.Samples(data, nil)
			for i := range all {
				all[i].Ref = renamed.of(all[i].Ref)
			}
			return encoder.Samples(all, nil), err
		case record.HistogramSamples, record.CustomBucketsHistogramSamples, record.HistogramSamplesV2:
			all, err := decoder.HistogramSamples(data, nil)
			for i := range all {
				all[i].Ref = renamed.of(all[i].Ref)
			}
			data, _ = encoder.HistogramSamples(all, nil)
			return data, err
		case record.FloatHistogramSamples, record.CustomBucketsFloatHistogramSamples, record.FloatHistogramSamplesV2:
			all, err := decoder.FloatHistogramSamples(data, nil)
			for i := range all {
				all[i].Ref = renamed.of(all[i].Ref)
			}
			data, _ = encoder.FloatHistogramSamples(all, nil)
			return data, err
		}
		return data, nil
	})
}
