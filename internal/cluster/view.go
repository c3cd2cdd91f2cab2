package cluster

// View says who serves a shard under one epoch. Nodes propose views, and the controller only compares and sets them.
type View struct {
	Epoch   uint32 `json:"epoch"` // 0: the shard has never been led, so nothing has been acknowledged
	Primary ID     `json:"primary,omitempty"`
	InSync  []ID   `json:"in_sync,omitempty"` // includes Primary; each holds every acknowledged entry
}

// Proposal is accepted only if View.Epoch is one above the shard's current epoch.
type Proposal struct {
	Shard ShardID `json:"shard"`
	View  View    `json:"view"`
}
