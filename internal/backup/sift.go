package backup

import (
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"github.com/oklog/ulid/v2"
)

// LeftOut is a block or a tenant's folder that an import passes over.
type LeftOut struct {
	Name string `json:"name"`
	Why  string `json:"why"` // as in "is downsampled"
	// Covered says that other blocks have its samples.
	Covered bool `json:"covered"`
	// Lost says that the import lacks history for it: no other block has its samples, nobody has deleted them, and they may lie
	// between --from and --to.
	Lost bool `json:"lost,omitempty"`
}

func (b Block) isDownsampled() bool { return b.Thanos.Downsample.Resolution > 0 }

// sift leaves out the blocks that hold no samples, and those that a compactor or a rewrite has replaced. Their replacements may lack
// samples on purpose: a second replica's, or deleted ones. A source that is not yet marked stays, and is merged with its replacement.
func sift(blocks []Block, span Span) (kept []Block, leftOut []LeftOut) {
	raw, replaced := coverage{}, coverage{}
	for _, b := range blocks {
		if b.isDownsampled() {
			continue
		}
		raw.add(b, b.Compaction.Sources)
		if !b.marked {
			replaced.add(b, b.Compaction.Sources)
		}
		for _, rewrite := range b.Thanos.Rewrites { // Even if b is marked, since a compactor's block of it does not list these.
			raw.add(b, rewrite.Sources)
			replaced.add(b, rewrite.Sources)
		}
	}
	for _, b := range blocks {
		out := LeftOut{Name: b.Dir}
		switch {
		case b.unfinished && b.marked:
			out.Why = "has no meta.json, and is being deleted"
		case b.unfinished && raw.hasSource(filepath.Base(b.Dir)):
			out.Why = "has no meta.json, and other blocks have its samples"
			out.Covered = true
		case b.unfinished:
			out.Why = "has no meta.json, so it is being uploaded or deleted, or that has failed"
			out.Lost = true
		case b.isDownsampled() && raw.covers(b):
			out.Why = "is downsampled, and raw blocks have its samples"
			out.Covered = true
		case b.isDownsampled():
			out.Why = fmt.Sprintf("is downsampled, so it holds no samples, and raw blocks do not cover all of its time from %s to %s", date(b.MinTime), date(b.MaxTime))
			out.Lost = !b.marked && b.overlaps(span)
		case b.marked && replaced.covers(b):
			out.Why = "is marked for deletion, and other blocks replace it"
			out.Covered = true
		default:
			kept = append(kept, b)
			continue
		}
		leftOut = append(leftOut, out)
	}
	return kept, leftOut
}

// lostBlocks fails if the import lacks the history of any block.
func lostBlocks(all []LeftOut) error {
	lost := slices.DeleteFunc(slices.Clone(all), func(out LeftOut) bool { return !out.Lost })
	if len(lost) == 0 {
		return nil
	}
	return fmt.Errorf("the history of %d blocks is missing, such as %s, and all other blocks are imported. "+
		"Run the command again once an upload has ended, or give a --from after the downsampled blocks", len(lost), lost[0].Name)
}

func date(t int64) string { return time.UnixMilli(t).UTC().Format(time.RFC3339) }

// shard is the series whose hash leaves number-1 when divided by count. Mimir's compactor splits a source into blocks of one shard
// each, all of which name that source.
type shard struct{ number, count int }

func (b Block) shard() shard {
	var s shard
	_, err := fmt.Sscanf(b.Thanos.Labels[shardLabel], "%d_of_%d", &s.number, &s.count)
	if err != nil || s.number < 1 || s.number > s.count {
		return shard{1, 1}
	}
	return s
}

// coverage has the shards that some blocks hold of each of their sources.
type coverage map[[16]byte][]shard

func (c coverage) add(b Block, sources []ulid.ULID) {
	own := b.shard()
	for _, id := range sources {
		if !slices.Contains(c[id], own) {
			c[id] = append(c[id], own)
		}
	}
}

// hasSource reports whether the blocks hold all of the block with this ID.
func (c coverage) hasSource(name string) bool {
	id, err := ulid.ParseStrict(name)
	return err == nil && hasWholeSplit(c[id])
}

// covers reports whether the blocks hold all that b was made from.
func (c coverage) covers(b Block) bool {
	own := b.shard()
	for _, id := range b.Compaction.Sources {
		if !slices.Contains(c[id], own) && !hasWholeSplit(c[id]) {
			return false
		}
	}
	return len(b.Compaction.Sources) > 0
}

// hasWholeSplit reports whether some distinct shards include all of one split.
func hasWholeSplit(shards []shard) bool {
	present := map[int]int{}
	for _, s := range shards {
		present[s.count]++
		if present[s.count] == s.count {
			return true
		}
	}
	return false
}
