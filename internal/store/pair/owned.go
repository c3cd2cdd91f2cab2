package pair

import "harborline.example/tidemark/internal/write/batch"

// Owned reports whether an exclusive sender has the series.
func (p *Series) Owned() bool { return batch.Sender{Replica: p.writer}.Exclusive() }
