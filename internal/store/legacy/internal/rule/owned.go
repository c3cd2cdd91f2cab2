package rule

import "harborline.example/tidemark/internal/batch"

// Owned reports whether an exclusive sender has the series.
func (p *Series) Owned() bool {
	if p.old != nil {
		return batch.Sender{Replica: p.old.Handover().Writer}.Exclusive()
	}
	return batch.Sender{Replica: p.writer}.Exclusive()
}

// Process returns the start time of the process that wrote an Owned series last, or 0, and whether others were set apart from it.
func (p *Series) Process() (start int64, hasRivals bool) {
	if p.old != nil {
		return p.old.Handover().Start, false
	}
	for _, l := range p.lives.list {
		if l.last == p.newest.T {
			return l.start, p.lives.parted && l.sure
		}
	}
	return 0, false
}
