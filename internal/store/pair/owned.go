package pair

import "harborline.example/tidemark/internal/write/batch"

// Owned reports whether an exclusive sender has the series.
func (p *Series) Owned() bool {
	if p.old != nil {
		return batch.Sender{Replica: p.old.Handover().Writer}.Exclusive()
	}
	return batch.Sender{Replica: p.writer}.Exclusive()
}
