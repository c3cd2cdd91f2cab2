package cluster

// Effort is what a node has lately spent its CPU on, and how much room it has. It only guides placement.
type Effort struct {
	// CPU is that of the whole process, and Reads the part of it that went to each shard's reads, in millionths of a core.
	CPU   int64             `json:"cpu"`
	Reads map[ShardID]int64 `json:"reads,omitempty"`
	// MaxSeries is the node's limit on live series.
	MaxSeries int64 `json:"max_series"`
}
