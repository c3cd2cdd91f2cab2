package cluster

// Effort is what a node has lately spent its CPU on. It only guides placement.
type Effort struct {
	// CPU is that of the whole process, and Reads the part of it that went to each shard's reads and summaries, in millionths of a core.
	CPU   int64             `json:"cpu"`
	Reads map[ShardID]int64 `json:"reads,omitempty"`
	// Behind says that work has lately queued for the node's cores.
	Behind bool `json:"behind,omitempty"`
}

// ReadShare is a node's weight when a gateway picks a holder for an exact read, given the node's Effort.CPU. A node with a fifth
// more CPU gets about half the weight. That is steep enough to keep a shard's holders within a few tenths of each other. It is
// also smooth, so that gateways, which all hear the same figures, do not all move their reads at once.
func ReadShare(cpu int64) float64 {
	const idle = 20_000 // differences far below this are noise
	x := float64(cpu + idle)
	return 1 / (x * x * x * x)
}
