package engine

import (
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/batch"
)

// everyReplicaParser adds batch.EveryReplica to each selector. Annotations so keep their positions in the user's text.
type everyReplicaParser struct{ parser.Parser }

func (p everyReplicaParser) ParseExpr(text string) (parser.Expr, error) {
	expr, err := p.Parser.ParseExpr(text)
	if err != nil {
		return nil, err
	}
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if selector, ok := node.(*parser.VectorSelector); ok && !namesInfoLabels(selector, path) {
			selector.LabelMatchers = append(selector.LabelMatchers, batch.EveryReplica())
		}
		return nil
	})
	return expr, nil
}

// namesInfoLabels reports whether a selector is the second argument of info, whose matchers say which labels to add.
func namesInfoLabels(selector parser.Expr, path []parser.Node) bool {
	if len(path) == 0 {
		return false
	}
	call, ok := path[len(path)-1].(*parser.Call)
	return ok && call.Func.Name == "info" && call.Args[0] != selector
}
