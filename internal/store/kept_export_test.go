package store

// IndexBytes returns what the budget of indexes and tails holds.
func (s *Store) IndexBytes() int64 { return s.kept.Used() }
