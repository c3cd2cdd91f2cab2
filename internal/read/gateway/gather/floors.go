package gather

// Floors is the range of the retention floors of the shards that have answered. The zero value is of no shard.
type Floors struct {
	least, most int64
	isSet       bool
}

func floorsOf(floor int64) Floors { return Floors{floor, floor, true} }

// With returns the range of both.
func (f Floors) With(other Floors) Floors {
	switch {
	case !f.isSet:
		return other
	case !other.isSet:
		return f
	}
	return Floors{min(f.least, other.least), max(f.most, other.most), true}
}

// Highest also reports whether any shard had a lower one.
func (f Floors) Highest() (floor int64, areUneven bool) { return f.most, f.least < f.most }
