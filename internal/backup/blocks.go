package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"harborline.example/tidemark/internal/backup/frame"
	"harborline.example/tidemark/internal/fault"
)

// pieceSamples is how much of a block's series is in memory at once.
const pieceSamples = 1024

// Block is a Prometheus block on disk.
type Block struct {
	Dir string `json:"-"`
	// folder is the data folder or bucket that it belongs to.
	folder string
	marked bool // for deletion
	tsdb.BlockMeta
	Thanos thanosMeta `json:"thanos"`
}

// findBlocks returns, oldest first, the blocks that each of paths is or directly holds. What a data folder has only in
// its write-ahead log becomes blocks under scratch.
func findBlocks(ctx context.Context, scratch string, paths []string) (blocks []Block, zeroed []zeroedEnd, err error) {
	for i, path := range paths {
		found, ends, err := folderBlocks(ctx, filepath.Join(scratch, strconv.Itoa(i)), path)
		if err != nil {
			return nil, nil, err
		}
		if len(found) == 0 {
			return nil, nil, errors.Join(fault.Invalid("%s holds no Prometheus block", path), new(Loaded).noteZeroed(ends))
		}
		zeroed = append(zeroed, ends...)
		for i := range found {
			found[i].folder = filepath.Clean(path)
			if found[i].Dir == path {
				found[i].folder = filepath.Dir(found[i].folder)
			}
		}
		blocks = append(blocks, found...)
	}
	slices.SortFunc(blocks, func(a, b Block) int { return cmp.Compare(a.MinTime, b.MinTime) })
	blocks, err = rawOnly(withoutReplaced(blocks))
	return blocks, zeroed, err
}

// folderBlocks copies the logs first, so that what a running Prometheus moves from them into a block meanwhile is in one of the two.
func folderBlocks(ctx context.Context, scratch, path string) ([]Block, []zeroedEnd, error) {
	if _, err := os.ReadDir(path); err != nil {
		return nil, nil, fault.Invalid("%w", err)
	}
	copied, err := copyLogs(scratch, path)
	if err != nil {
		return nil, nil, fmt.Errorf("nothing was written: %w", err)
	}
	found, err := blocksIn(path)
	if err != nil || !copied.exist {
		return found, nil, err
	}
	logged, err := logBlocks(ctx, scratch, found, copied.renamed)
	if err != nil {
		return nil, nil, fmt.Errorf("the write-ahead log of %s: %w", path, err)
	}
	return append(found, logged...), copied.zeroed, nil
}

// mostListings is far more than a Prometheus that merges its blocks can spoil.
const mostListings = 100

// blocksIn returns the blocks that a folder had at one time. A running Prometheus replaces blocks by merged ones, so what was
// read counts only if the folder's list is the same afterwards.
func blocksIn(path string) ([]Block, error) {
	for range mostListings {
		before, err := blockFolders(path)
		if err != nil {
			return nil, err
		}
		blocks, readErr := readBlocks(before)
		after, err := blockFolders(path)
		if err != nil {
			return nil, err
		}
		if slices.Equal(before, after) {
			return blocks, readErr
		}
	}
	return nil, fmt.Errorf("the blocks in %s keep changing; import a snapshot", path)
}

// blockFolders returns path and those of its folders that may be blocks.
func blockFolders(path string) ([]string, error) {
	entries, err := os.ReadDir(path)
	if err != nil {
		return nil, err
	}
	dirs := []string{path}
	for _, e := range entries {
		// An extension marks a block that Prometheus is writing or deleting. Only root may look into lost+found.
		if !e.Type().IsRegular() && filepath.Ext(e.Name()) == "" && e.Name() != lostAndFound {
			dirs = append(dirs, filepath.Join(path, e.Name()))
		}
	}
	return dirs, nil
}

func readBlocks(dirs []string) (blocks []Block, _ error) {
	for _, dir := range dirs {
		if b, err := readBlock(dir); err == nil {
			blocks = append(blocks, b)
		} else if !errors.Is(err, errNoBlock) {
			return nil, fmt.Errorf("block %s: %w", dir, err)
		}
	}
	return blocks, nil
}

var errNoBlock = errors.New("not a block")

func readBlock(dir string) (Block, error) {
	b := Block{Dir: dir}
	meta, err := os.ReadFile(filepath.Join(dir, "meta.json"))
	if _, noIndex := os.Stat(filepath.Join(dir, "index")); errors.Is(err, fs.ErrNotExist) && noIndex != nil {
		return b, errNoBlock
	} else if err != nil {
		return b, err
	}
	_, unmarked := os.Stat(filepath.Join(dir, "deletion-mark.json"))
	b.marked = unmarked == nil
	err = json.Unmarshal(meta, &b)
	return b, err
}

// source names the Prometheus that wrote b.
func (b Block) source() [2]string { return [2]string{b.folder, b.external(nil).String()} }

// overlaps reports whether b may hold a sample in s.
func (b Block) overlaps(s Span) bool {
	return s.From <= s.To && b.MinTime <= s.To && s.From < b.MaxTime
}

// Import loads what the blocks and data folders at paths hold in span, less what their tombstones delete, and only reads
// them. It writes nothing if any of that is past retention, or seems to lack external labels. Each series gets those
// that it lacks, as it does from Prometheus' remote write: its block's, and those given.
func (j *Job) Import(ctx context.Context, paths []string, given map[string]string, span Span) (Loaded, error) {
	scratch, err := os.MkdirTemp("", "tidemark-import")
	if err != nil {
		return Loaded{}, err
	}
	defer os.RemoveAll(scratch)
	blocks, zeroed, err := findBlocks(ctx, scratch, paths)
	if err != nil {
		return Loaded{}, err
	}
	if len(blocks) == 0 {
		return Loaded{}, fault.Invalid("nothing was written: every block is downsampled")
	}
	if err := oneTenant(blocks, given); err != nil {
		return Loaded{}, err
	}
	var samples int64
	for _, b := range blocks {
		samples += int64(b.Stats.NumSamples)
	}
	l, err := j.newLoader(ctx, span, samples)
	if err != nil {
		return Loaded{}, err
	}
	old := excess{span: l.tooOld()}
	for _, b := range blocks {
		if err := old.addBlock(ctx, b); err != nil {
			return Loaded{}, fmt.Errorf("nothing was written: block %s: %w", b.Dir, err)
		}
	}
	if err := l.refuse(old); err != nil {
		return Loaded{}, err
	}
	keepsReplica, err := l.checkLabels(ctx, blocks, given)
	if err != nil {
		return Loaded{}, err
	}
	blocks = slices.DeleteFunc(blocks, func(b Block) bool {
		if !b.overlaps(span) {
			l.note(Loaded{Skipped: int64(b.Stats.NumSamples), Floor: math.MinInt64})
		}
		return !b.overlaps(span)
	})
	for _, own := range bySource(blocks) {
		l.path = writePath
		if keepsReplica[own[0].source()] {
			l.path += keepReplica
		}
		if err := l.importSource(ctx, own, own[0].external(given)); err != nil {
			return l.result, fmt.Errorf("the import is unfinished, and safe to run again: %w", err)
		}
	}
	err = l.result.noteZeroed(zeroed)
	return l.result, err
}

// bySource returns the blocks of each Prometheus, in their order.
func bySource(blocks []Block) (sources [][]Block) {
	index := map[[2]string]int{}
	for _, b := range blocks {
		i, known := index[b.source()]
		if !known {
			i = len(sources)
			index[b.source()] = i
			sources = append(sources, nil)
		}
		sources[i] = append(sources[i], b)
	}
	return sources
}

// checkLabels fails if the blocks of any Prometheus lack its external labels. It says for each whether the label that names
// its replica must be kept.
func (l *loader) checkLabels(ctx context.Context, blocks []Block, given map[string]string) (map[[2]string]bool, error) {
	c, err := l.newLabelCheck(ctx, given)
	if err != nil {
		return nil, fmt.Errorf("nothing was written: %w", err)
	}
	keepsReplica := map[[2]string]bool{}
	for _, own := range bySource(blocks) {
		if keepsReplica[own[0].source()], err = c.check(ctx, own); err != nil {
			return nil, err
		}
	}
	return keepsReplica, nil
}

// overlapping groups the blocks of one Prometheus that share times, as those of its late samples do. A group is merged as
// Prometheus' queries merge it, so that it has one value at each time. The blocks are oldest first, and so are the groups.
func overlapping(blocks []Block) (groups [][]Block) {
	until := int64(math.MinInt64)
	for _, b := range blocks {
		if until <= b.MinTime {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], b)
		until = max(until, b.MaxTime)
	}
	return groups
}

func names(blocks []Block) string {
	list := make([]string, len(blocks))
	for i, b := range blocks {
		list[i] = "block " + b.Dir
	}
	return strings.Join(list, " or ")
}

// addBlock reads a block only if its bounds do not settle the count.
func (e *excess) addBlock(ctx context.Context, b Block) error {
	if !b.overlaps(e.span) {
		return nil
	}
	block, err := tsdb.OpenBlock(nil, b.Dir, nil, nil)
	if err != nil {
		return err
	}
	defer block.Close()
	if e.span.From <= b.MinTime && b.MaxTime <= e.span.To && b.Stats.NumTombstones == 0 {
		e.note(int64(b.Stats.NumSamples), b.MinTime)
		return nil
	}
	// To the end, since the library panics if it cuts a series off before any deletion but its first.
	return readShare(ctx, []*tsdb.Block{block}, &storage.SelectHints{Start: e.span.From, End: math.MaxInt64}, labels.EmptyLabels(), e)
}

// importSource loads the blocks of one Prometheus.
func (l *loader) importSource(ctx context.Context, blocks []Block, extra labels.Labels) error {
	from := func(read func(filler) error) error {
		for _, group := range overlapping(blocks) {
			if err := readGroup(group, extra, read); err != nil {
				return fmt.Errorf("%s: %w", names(group), err)
			}
		}
		return nil
	}
	if _, isUnnamed := streamOf(extra, l.cluster.ReplicaLabels); !isUnnamed {
		return from(func(fill filler) error { return l.run(ctx, fill) })
	}
	return l.load(ctx, from)
}

func readGroup(group []Block, extra labels.Labels, read func(filler) error) error {
	var blocks []*tsdb.Block
	for _, b := range group {
		block, err := tsdb.OpenBlock(nil, b.Dir, nil, nil)
		if err != nil {
			return err
		}
		defer block.Close()
		blocks = append(blocks, block)
	}
	return read(func(ctx context.Context, lane int, sink frame.Sink) error {
		return readShare(ctx, blocks, &storage.SelectHints{Start: math.MinInt64, End: math.MaxInt64, ShardIndex: uint64(lane), ShardCount: lanes}, extra, sink)
	})
}

func readShare(ctx context.Context, blocks []*tsdb.Block, share *storage.SelectHints, extra labels.Labels, sink frame.Sink) error {
	var sets []storage.SeriesSet
	for _, block := range blocks {
		q, err := tsdb.NewBlockQuerier(block, share.Start, share.End)
		if err != nil {
			return err
		}
		defer q.Close()
		sets = append(sets, q.Select(ctx, true, share, labels.MustNewMatcher(labels.MatchEqual, "", "")))
	}
	return copySeries(storage.NewMergeSeriesSet(sets, 0, storage.ChainedSeriesMerge), extra, sink)
}

func copySeries(set storage.SeriesSet, extra labels.Labels, sink frame.Sink) error {
	var (
		piece frame.Series
		it    chunkenc.Iterator
	)
	for set.Next() {
		piece.Labels, it = withExternal(set.At().Labels(), extra), set.At().Iterator(it)
		for more := true; more; {
			more = readPiece(it, &piece)
			if err := cmp.Or(it.Err(), sink.Add(&piece)); err != nil {
				return err
			}
		}
	}
	return set.Err()
}

// readPiece replaces the samples of s with the next of it, and reports whether more may follow.
func readPiece(it chunkenc.Iterator, s *frame.Series) bool {
	for s.T, s.V, s.H = s.T[:0], s.V[:0], s.H[:0]; len(s.T) < pieceSamples; {
		var (
			t int64
			v float64
			h *histogram.FloatHistogram
		)
		switch it.Next() {
		case chunkenc.ValNone:
			return false
		case chunkenc.ValFloat:
			t, v = it.At()
		default:
			t, h = it.AtFloatHistogram(nil)
		}
		s.T, s.V, s.H = append(s.T, t), append(s.V, v), append(s.H, unpadded(h))
	}
	return true
}
