package controlapi

import (
	"harborline.example/tidemark/internal/cluster"
	"harborline.example/tidemark/internal/rpc"
)

// The methods about a bucket, with their requests and replies.
var (
	RestoreMethod = rpc.Method{Name: "control.restore", Lane: rpc.Bulk} // Restore; nothing
	SavingMethod  = rpc.Method{Name: "bucket.saving", Lane: rpc.Bulk}   // AskSaving; Saving
	LoadingMethod = rpc.Method{Name: "bucket.loading", Lane: rpc.Bulk}  // nothing; Loading
	SurveyMethod  = rpc.Method{Name: "bucket.survey", Lane: rpc.Bulk}   // AskSurvey; Survey

	UseFolderMethod = rpc.Method{Name: "control.folder", Lane: rpc.Bulk} // UseFolder; nothing
	FolderMethod    = rpc.Method{Name: "bucket.folder", Lane: rpc.Bulk}  // AskFolder; Folder
	LendMethod      = rpc.Method{Name: "bucket.lend", Lane: rpc.Bulk}    // AskLoan; an inventory as the body, or none
	ReadLentMethod  = rpc.Method{Name: "bucket.lent", Lane: rpc.Bulk}    // AskLent; some bytes as the body
)

// A Mark says that a shard's log up to a position has every write that was acknowledged before a time.
type Mark struct {
	Position cluster.Position `json:"position"`
	Time     int64            `json:"time_ms"`
}

// Reaches reports whether m is behind another mark in neither way.
func (m Mark) Reaches(other Mark) bool {
	return m.Position.Compare(other.Position) >= 0 && m.Time >= other.Time
}

// AskSaving asks a node about the shards that it leads.
type AskSaving struct {
	// Mark asks for ShardSaving.Now. Wanted asks to have shards saved that far at once.
	Mark   bool                     `json:"mark,omitempty"`
	Wanted map[cluster.ShardID]Mark `json:"wanted,omitempty"`
	// Overwrite gives up what the bucket has and the shards have lost.
	Overwrite bool `json:"overwrite,omitempty"`
}

// Saving says how far a node's shards are in the bucket at a URL.
type Saving struct {
	URL    string                          `json:"url"`
	Shards map[cluster.ShardID]ShardSaving `json:"shards"`
}

// ShardSaving is one shard of a Saving. A mark is zero if it is not known.
type ShardSaving struct {
	Saved   Mark   `json:"saved,omitzero"`
	Now     Mark   `json:"now,omitzero"`
	Samples int64  `json:"samples,omitempty"`
	Bytes   int64  `json:"bytes,omitempty"`
	Problem string `json:"problem,omitempty"`
	// Lasting says that the problem needs an operator.
	Lasting bool `json:"lasting,omitempty"`
	// Folder is the identity of the folder that has the shard, for a file:// URL.
	Folder string `json:"folder,omitempty"`
}

// AskFolder asks a node which folder it sees at a file:// URL.
type AskFolder struct {
	URL string `json:"url"`
}

// Folder answers AskFolder.
type Folder struct {
	Identity string `json:"identity"`
}

// UseFolder asks the leader to make Identity the map's BucketFolder, if the map still has URL and Former.
type UseFolder struct {
	From
	URL      string `json:"url"`
	Former   string `json:"former,omitempty"`
	Identity string `json:"identity"`
}

// AskLoan asks a replica for a snapshot that does without some of the objects that the bucket has lost.
type AskLoan struct {
	Cluster string          `json:"cluster"`
	Shard   cluster.ShardID `json:"shard"`
	Lost    []string        `json:"lost"`
}

// AskLent asks for an object of that snapshot, from an offset on.
type AskLent struct {
	Shard  cluster.ShardID `json:"shard"`
	Hash   [32]byte        `json:"hash"`
	Size   int64           `json:"size"`
	Offset int64           `json:"offset"`
}

// Loading is a node's part in a restore.
type Loading struct {
	// Empty are the shards that the node leads and that hold nothing, looked at while its map had this Attempt.
	Attempt string            `json:"attempt,omitempty"`
	Empty   []cluster.ShardID `json:"empty,omitempty"`
	HasData bool              `json:"has_data,omitempty"`
	// Busy counts the shards that it is loading. Failures are the last attempts of those that still wait.
	Busy     int           `json:"busy,omitempty"`
	Failures []LoadFailure `json:"failures,omitempty"`
}

// A LoadFailure says why a shard could not be loaded.
type LoadFailure struct {
	Shard cluster.ShardID `json:"shard"`
	Text  string          `json:"text"`
	// Damaged says that the bucket has lost an object. Remedy, if set, is a seed that does without the object.
	Damaged bool          `json:"damaged,omitempty"`
	Remedy  *cluster.Seed `json:"remedy,omitempty"`
}

// AskSurvey asks a node what a bucket holds.
type AskSurvey struct {
	URL         string `json:"url"`
	SkipDamaged bool   `json:"skip_damaged,omitempty"`
	// TakeOver first makes the prefix this cluster's.
	TakeOver bool `json:"take_over,omitempty"`
}

// A Survey is what a restore begins with.
type Survey struct {
	Origin   cluster.Origin   `json:"origin"`
	Settings cluster.Settings `json:"settings"`
	Grids    []*cluster.Grid  `json:"grids,omitempty"`
	// Manifests and Epochs are by shard.
	Manifests []uint64 `json:"manifests"`
	Epochs    []uint32 `json:"epochs"`
	// Folder is the identity of a folder that has been taken over.
	Folder string `json:"folder,omitempty"`
}

// A RestoreStep is one change that a restore makes to the map.
type RestoreStep string

// The steps.
const (
	CloseForRestore RestoreStep = "close"
	CancelRestore   RestoreStep = "cancel"
	BeginRestore    RestoreStep = "begin"  // with Survey
	Reseed          RestoreStep = "reseed" // with Seeds
)

// Restore asks the leader for a step.
type Restore struct {
	From
	Step    RestoreStep                      `json:"step"`
	Attempt string                           `json:"attempt,omitempty"`
	Survey  Survey                           `json:"survey,omitzero"`
	Seeds   map[cluster.ShardID]cluster.Seed `json:"seeds,omitempty"`
}
