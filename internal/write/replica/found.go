package replica

import "harborline.example/tidemark/internal/cluster"

// Found is a shard as the disk had it at start-up. Set Shard and Checkpoint, Add the log's records in the order that
// they were written, and then call Anchor.
type Found struct {
	Shard      cluster.ShardID
	Checkpoint cluster.Position

	Log      History
	Commit   uint64 // known to be committed. Apply no further, so that a dropped tail never costs a reload
	Doubtful bool   // the disk is known to have lost something
	Broken   bool   // the store cannot open the shard
}

// Add takes a record, which replaces whatever came after prev. It returns false if the record is of no use.
func (f *Found) Add(prev cluster.Position, epoch uint32, commit uint64) bool {
	switch {
	case f.Log.Contains(prev):
		f.Log.Cut(prev.Index)
	case prev.Index <= f.Checkpoint.Index: // older records were trimmed, or a copy replaced them
		f.Log = HistoryAt(prev)
		f.Commit = 0
	default:
		f.Doubtful = true
		return false
	}
	f.Commit = max(min(f.Commit, prev.Index), commit)
	f.Log.Append(epoch)
	return true
}

// Anchor joins the log to the checkpoint. It returns false if they do not meet, and the records must be forgotten.
func (f *Found) Anchor() bool {
	meets := f.Log.Contains(f.Checkpoint) && !f.Broken
	if !meets {
		f.Log = HistoryAt(f.Checkpoint)
		f.Commit = 0
	}
	f.Commit = max(f.Commit, f.Checkpoint.Index)
	return meets
}
