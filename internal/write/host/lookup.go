package host

import "harborline.example/tidemark/internal/batch"

// answerLookup runs on the connection's reader, so it never waits for a recall.
func (h *Host) answerLookup(sent *batch.Keys) []byte {
	m := h.cfg.Control.Map()
	if m == nil {
		return batch.AppendLookupAnswer(nil, false)
	}
	for _, lesson := range sent.Lessons {
		if t := h.readyKeys(m, lesson.Shard); t != nil {
			t.Learn(lesson.Series)
			t.recall.CompareAndSwap(lesson.Recall, 0)
		}
	}
	t := h.readyKeys(m, sent.Lookup.Shard)
	return batch.AppendLookupAnswer(nil, t != nil && !t.Has(sent.Lookup.Key))
}
