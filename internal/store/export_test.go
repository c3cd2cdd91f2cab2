package store

// Verify is one scrub of the shard, at full speed.
func (sh *Shard) Verify() error { return sh.verify(unpaced) }

// EachSlot visits every live series and stream.
func (sh *Shard) EachSlot(visit func(Vitals)) {
	sh.reading(func() {
		for slot := range sh.live.all {
			v := sh.timesOf(slot)
			v.Labels = sh.live.labels(slot)
			visit(v)
		}
	})
}

// Work counts the values and rows that sel has looked at, in indexes and in catalogs.
func (sel *Selection) Work() int { return sel.trials.Work + sel.read.rows }

// Work counts the values, rows and series that l has looked at in memory.
func (l *Listing) Work() int { return l.trials.Work }

// Sieves reports whether sel builds the labels of series to match them.
func (sel *Selection) Sieves() bool { return sel.sieve != nil }

// Renewals counts the pools of labels that the shard has replaced.
func (sh *Shard) Renewals() (n int) {
	sh.reading(func() { n = sh.live.pool.Renewals })
	return n
}
