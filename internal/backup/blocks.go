package backup

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/tsdb"

	"harborline.example/tidemark/internal/backup/tsblock"
	"harborline.example/tidemark/internal/bucket/object"
	"harborline.example/tidemark/internal/fault"
)

const metaFile, deletionMark = "meta.json", "deletion-mark.json"

// Block is a Prometheus block in a folder or a bucket.
type Block struct {
	Dir string `json:"-"` // its path or URL
	// folder is the data folder or bucket that it belongs to.
	folder     string
	marked     bool         // for deletion
	unfinished bool         // It has no meta.json, which is uploaded last and deleted first.
	remote     *bucketFiles // nil in a folder
	tsdb.BlockMeta
	Thanos thanosMeta `json:"thanos"`
}

// found is what an import has been given.
type found struct {
	blocks  []Block // oldest first
	leftOut []LeftOut
	zeroed  []zeroedEnd
}

// findBlocks returns the blocks that each of paths is or directly holds. What a data folder has only in its write-ahead log
// becomes blocks under scratch.
func (j *Job) findBlocks(ctx context.Context, scratch string, paths []string, span Span) (all found, _ error) {
	for i, path := range paths {
		blocks, zeroed, err := j.blocksAt(ctx, filepath.Join(scratch, strconv.Itoa(i)), path)
		if err != nil {
			return all, err
		}
		if len(blocks) == 0 {
			return all, errors.Join(j.explainNoBlocks(ctx, path), lostRecords(zeroed))
		}
		all.blocks = append(all.blocks, blocks...)
		all.zeroed = append(all.zeroed, zeroed...)
	}
	slices.SortFunc(all.blocks, func(a, b Block) int { return cmp.Or(cmp.Compare(a.MinTime, b.MinTime), a.ULID.Compare(b.ULID)) })
	unwanted := map[string]bool{}
	for _, b := range all.blocks {
		if !b.unfinished && !b.has(j.Only) {
			unwanted[b.Dir] = true
		}
	}
	all.blocks, all.leftOut = sift(all.blocks, span) // A replacement may have other labels than its sources.
	all.blocks = slices.DeleteFunc(all.blocks, func(b Block) bool { return unwanted[b.Dir] })
	all.leftOut = slices.DeleteFunc(all.leftOut, func(out LeftOut) bool { return unwanted[out.Name] })
	if len(all.blocks)+len(all.leftOut) == 0 {
		return all, fault.Invalid("nothing was written, since no block has the external labels of --only")
	}
	return all, nil
}

func (j *Job) blocksAt(ctx context.Context, scratch, address string) ([]Block, []zeroedEnd, error) {
	path, isLocal, err := localPath(address)
	if err != nil {
		return nil, nil, err
	}
	if !isLocal {
		blocks, err := j.bucketBlocks(ctx, address)
		return blocks, nil, err
	}
	blocks, zeroed, err := folderBlocks(ctx, scratch, path)
	for i := range blocks {
		blocks[i].folder = filepath.Clean(path)
		if blocks[i].Dir == path {
			blocks[i].folder = filepath.Dir(blocks[i].folder)
		}
	}
	return blocks, zeroed, err
}

// localPath returns the folder that a path or a file:// URL names.
func localPath(address string) (path string, isLocal bool, _ error) {
	if !object.IsURL(address) {
		return address, true, nil
	}
	clean, err := object.CleanURL(address)
	if err != nil {
		return "", false, fault.Invalid("%w", err)
	}
	u, err := url.Parse(clean)
	if err != nil {
		return "", false, err
	}
	return u.Path, u.Scheme == "file", nil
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
	has := func(name string) bool {
		_, err := os.Stat(filepath.Join(dir, name))
		return err == nil
	}
	b := Block{Dir: dir}
	meta, err := os.ReadFile(filepath.Join(dir, metaFile))
	if errors.Is(err, fs.ErrNotExist) {
		b.unfinished = has(tsblock.IndexFile) || has(tsblock.ChunksFolder)
		if !b.unfinished {
			return b, errNoBlock
		}
		return b, nil
	}
	if err != nil {
		return b, err
	}
	b.marked = has(deletionMark)
	err = json.Unmarshal(meta, &b)
	return b, err
}

// source names the Prometheus that wrote b.
func (b Block) source() [2]string { return [2]string{b.folder, b.external(nil).String()} }

// isInOrder is false for a block that says that it holds late samples.
func (b Block) isInOrder() bool {
	return !b.Compaction.FromOutOfOrder() && b.Thanos.Labels[lateLabel] == ""
}

// overlaps reports whether b may hold a sample in s.
func (b Block) overlaps(s Span) bool {
	return s.From <= s.To && b.MinTime <= s.To && s.From < b.MaxTime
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
