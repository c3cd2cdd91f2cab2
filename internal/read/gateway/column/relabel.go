package column

import (
	"context"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"harborline.example/tidemark/internal/pattern"
)

// relabel is label_replace and label_join.
func (ev *evaluator) relabel(n *parser.Call) (vector, bool) {
	var args []string
	for _, arg := range n.Args[1:] {
		text, ok := arg.(*parser.StringLiteral)
		if !ok {
			return nil, false
		}
		args = append(args, text.Val)
	}
	valueOf := joiner(args[1], args[2:])
	if n.Func.Name == "label_replace" {
		valueOf = replacer(ev.ctx, args[1], args[2], args[3])
	}
	if valueOf == nil || invalidName(args[0]) {
		return nil, false
	}
	vec, ok := ev.vector(n.Args[0])
	if !ok {
		return nil, false
	}
	b := labels.NewBuilder(labels.EmptyLabels())
	for i, s := range vec {
		value, set := valueOf(s.labels)
		if ev.ctx.Err() != nil { // An expression may be slow.
			return nil, false
		}
		if set {
			b.Reset(s.labels)
			vec[i].labels = b.Set(args[0], value).Labels()
		}
	}
	return unite(vec)
}

func invalidName(name string) bool { return !model.UTF8Validation.IsValidLabelName(name) }

// A labeller gives a series' new value for a label, or false to leave it. It is nil for invalid arguments.
type labeller func(labels.Labels) (string, bool)

func joiner(separator string, names []string) labeller {
	if slices.ContainsFunc(names, invalidName) {
		return nil
	}
	values := make([]string, len(names))
	return func(ls labels.Labels) (string, bool) {
		for i, name := range names {
			values[i] = ls.Get(name)
		}
		return strings.Join(values, separator), true
	}
}

func replacer(ctx context.Context, template, name, expr string) labeller {
	r, err := pattern.NewReplacer(expr, template)
	if err != nil {
		return nil
	}
	return func(ls labels.Labels) (string, bool) { return r.Replace(ctx, ls.Get(name)) }
}
