package engine

import (
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/batch"
	"harborline.example/tidemark/internal/read/shared/split"
)

// everyReplicaParser adds batch.EveryReplica to each selector. Annotations so keep their positions in the user's text.
type everyReplicaParser struct{ parser.Parser }

func (p everyReplicaParser) ParseExpr(text string) (parser.Expr, error) {
	expr, err := p.Parser.ParseExpr(text)
	if err != nil {
		return nil, err
	}
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok && !split.NamesInfoLabels(selector, path) {
			selector.LabelMatchers = append(selector.LabelMatchers, batch.EveryReplica())
		}
		return nil
	})
	return expr, nil
}
