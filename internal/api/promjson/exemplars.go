package promjson

import "harborline.example/tidemark/internal/exemplar"

// Exemplars appends the result of query_exemplars.
func (e *Encoder) Exemplars(all []exemplar.Series) { list(e, all, e.seriesExemplars) }

func (e *Encoder) seriesExemplars(s *exemplar.Series) {
	e.Raw(`{"seriesLabels":`)
	e.labels(s.Labels)
	e.Raw(`,"exemplars":[`)
	separator := ""
	for x := range s.Records.All() {
		e.Raw(separator)
		separator = ","
		e.Raw(`{"labels":`)
		e.labels(x.Labels)
		e.Raw(`,"value":"`)
		e.Buf = appendFloat(e.Buf, x.V)
		e.Raw(`","timestamp":`)
		e.Buf = appendTime(e.Buf, x.T)
		e.Raw("}")
		e.maybeSpill()
	}
	e.Raw("]}")
}
