package ruleset

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/rulefmt"
	"github.com/prometheus/prometheus/promql/parser"
	"go.yaml.in/yaml/v3"

	"harborline.example/tidemark/internal/fault"
	"harborline.example/tidemark/internal/pattern"
	"harborline.example/tidemark/internal/read/shared/split"
)

const (
	// MaxFileBytes bounds one rule file. 30,000 rules of kube-prometheus' kind take about 20 MiB.
	MaxFileBytes = 32 << 20
	// MaxNameBytes bounds the name of a namespace or a group.
	MaxNameBytes = 1024

	minInterval = model.Duration(100 * time.Millisecond)
)

// ParseFile returns the groups of a file. Its error names the line of the first fault.
func ParseFile(content []byte) ([]GroupSpec, error) {
	documents, err := readDocuments(content)
	if err != nil {
		return nil, fault.Invalid("%w", err)
	}
	f := file{names: map[string]bool{}}
	for _, d := range documents {
		if err := f.addDocument(d); err != nil {
			return nil, fault.Invalid("%w", err)
		}
	}
	if len(f.groups) == 0 && f.otherKind != nil {
		return nil, fault.Invalid("%w", f.otherKind)
	}
	if err := CheckSize(f.groups); err != nil {
		return nil, err
	}
	return f.groups, nil
}

// ParseGroup reads a document that is a single group.
func ParseGroup(content []byte) (GroupSpec, error) {
	documents, err := readDocuments(content)
	if err != nil {
		return GroupSpec{}, fault.Invalid("%w", err)
	}
	if len(documents) != 1 {
		return GroupSpec{}, fault.Invalid("expected one group, but found %d YAML documents", len(documents))
	}
	g, err := readGroup(documents[0])
	if err != nil {
		return GroupSpec{}, fault.Invalid("%w", err)
	}
	return g, nil
}

// CheckName returns an error if a text cannot name a namespace or a group.
func CheckName(name string) error {
	if name == "" || len(name) > MaxNameBytes || !utf8.ValidString(name) {
		return fault.Invalid("a name must be 1 to %d bytes of UTF-8", MaxNameBytes)
	}
	if name == "." || name == ".." {
		return fault.Invalid("a name of one or two dots cannot stand in a URL")
	}
	return nil
}

func readDocuments(content []byte) (documents []*yaml.Node, _ error) {
	if len(content) > MaxFileBytes {
		return nil, fmt.Errorf("it is larger than %d MiB; split it", MaxFileBytes>>20)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	budget := 2 * MaxFileBytes
	for {
		var d yaml.Node
		err := decoder.Decode(&d)
		if errors.Is(err, io.EOF) {
			return documents, nil
		}
		if err != nil {
			return nil, err
		}
		if !fitsExpanded(&d, &budget, 0) {
			return nil, fmt.Errorf("line %d: the document nests too deeply, or its aliases expand to more than %d MiB", d.Line, 2*MaxFileBytes>>20)
		}
		documents = append(documents, d.Content...)
	}
}

// fitsExpanded takes the size of a node from budget. The library's own guard sees only one group at a time.
func fitsExpanded(n *yaml.Node, budget *int, depth int) bool {
	const nodeBytes, maxDepth = 4, 200
	*budget -= nodeBytes + len(n.Value)
	if *budget < 0 || depth > maxDepth {
		return false
	}
	if n.Alias != nil {
		return fitsExpanded(n.Alias, budget, depth+1)
	}
	return !slices.ContainsFunc(n.Content, func(child *yaml.Node) bool { return !fitsExpanded(child, budget, depth+1) })
}

// file collects the groups of a file's documents.
type file struct {
	groups    []GroupSpec
	names     map[string]bool
	otherKind error // describes a Kubernetes object that was passed over
}

func (f *file) addDocument(n *yaml.Node) error {
	fields, err := fieldsOf(n, "a rule file")
	if err != nil {
		return err
	}
	switch kind := fields["kind"]; kind.Value {
	case "":
		// mimirtool's files have a namespace, but here the file's name decides.
		if err := onlyKnown(fields, "a rule file", "groups", "namespace"); err != nil {
			return err
		}
		return f.addGroups(fields["groups"], "")
	case "PrometheusRule":
		return f.addManifest(n, fields["metadata"])
	case "List", "PrometheusRuleList":
		return eachItem(fields["items"], "items", f.addDocument)
	default:
		f.otherKind = fmt.Errorf("line %d: it holds a %.100s, and no PrometheusRule", kind.Line, kind.Value)
		return nil
	}
}

func (f *file) addManifest(n *yaml.Node, metadata yaml.Node) error {
	described, err := fieldsOf(&metadata, "metadata")
	if err != nil {
		return err
	}
	for _, value := range []yaml.Node{described["name"], described["namespace"]} {
		if err := checkAllKeys(&value); err != nil {
			return err
		}
	}
	var manifest struct {
		Metadata struct{ Name, Namespace string }
		Spec     yaml.Node
	}
	if err := n.Decode(&manifest); err != nil {
		return err
	}
	if manifest.Spec.IsZero() {
		return fmt.Errorf("line %d: the PrometheusRule has no spec", n.Line)
	}
	fields, err := fieldsOf(&manifest.Spec, "spec")
	if err != nil {
		return err
	}
	if err := onlyKnown(fields, "spec", "groups"); err != nil {
		return err
	}
	unsetEmptyDurations(fields["groups"])
	return f.addGroups(fields["groups"], cmp.Or(manifest.Metadata.Namespace, "default")+"/"+manifest.Metadata.Name+"/")
}

// unsetEmptyDurations treats `interval: ""` and `for: ""` as absent, as the Operator does. Prometheus refuses them.
func unsetEmptyDurations(list yaml.Node) {
	for _, item := range list.Content {
		for i := 0; i+1 < len(item.Content); i += 2 {
			value := item.Content[i+1]
			switch item.Content[i].Value {
			case "rules":
				unsetEmptyDurations(*value)
			case "interval", "for":
				if value.Kind == yaml.ScalarNode && value.Value == "" {
					value.Tag = "!!null"
				}
			}
		}
	}
}

// addGroups puts prefix before a name that an earlier manifest has taken, since the Operator keeps manifests apart.
func (f *file) addGroups(list yaml.Node, prefix string) error {
	own := map[string]bool{}
	return eachItem(list, "groups", func(n *yaml.Node) error {
		g, err := readGroup(n)
		if err != nil {
			return err
		}
		repeated := own[g.Name]
		own[g.Name] = true
		if f.names[g.Name] && !repeated {
			g.Name = prefix + g.Name
		}
		if repeated || f.names[g.Name] {
			return fmt.Errorf("line %d: the group name %q is repeated in the same file", n.Line, g.Name)
		}
		f.names[g.Name] = true
		f.groups = append(f.groups, g)
		return nil
	})
}

func readGroup(n *yaml.Node) (g GroupSpec, _ error) {
	if err := checkAllKeys(n); err != nil {
		return g, err
	}
	// Thanos' partial_response_strategy changes nothing, since no answer here is partial.
	fields, err := checkFields(n, "a group", "name", "interval", "query_offset", "limit", "labels", "rules", "partial_response_strategy")
	if err != nil {
		return g, err
	}
	if err := eachItem(fields["rules"], "rules", checkRule); err != nil {
		return g, err
	}
	if err := n.Decode(&g); err != nil {
		return g, err
	}
	if err := CheckName(g.Name); err != nil {
		return g, fmt.Errorf("line %d: the group's name: %w", n.Line, err)
	}
	if g.Interval != 0 && g.Interval < minInterval {
		return g, fmt.Errorf("line %d: the shortest interval is %s", fields["interval"].Line, minInterval)
	}
	for name, value := range g.Labels {
		validName := model.UTF8Validation.IsValidLabelName(name) && name != model.MetricNameLabel
		if !validName || !utf8.ValidString(value) {
			return g, fmt.Errorf("line %d: invalid label %q", fields["labels"].Line, name)
		}
	}
	return g, nil
}

func checkRule(n *yaml.Node) error {
	fields, err := checkFields(n, "a rule", "record", "alert", "expr", "for", "keep_firing_for", "labels", "annotations")
	if err != nil {
		return err
	}
	var spec RuleSpec
	if err := n.Decode(&spec); err != nil {
		return err
	}
	name := cmp.Or(spec.Record, spec.Alert)
	if spec.Expr != "" {
		if _, err := parseExpr(spec.Expr); err != nil {
			return fmt.Errorf("line %d: rule %q: could not parse expression: %w", fields["expr"].Line, name, err)
		}
	}
	rule := rulefmt.Rule(spec)
	if faults := rule.Validate(rulefmt.RuleNode{}, model.UTF8Validation, pattern.Parser(anyFunctions())); len(faults) > 0 {
		return fmt.Errorf("line %d: rule %q: %w", n.Line, name, faults[0].Unwrap())
	}
	return nil
}

// anyFunctions returns a parser that knows the experimental functions too, so that rules are the same whatever a gateway's flags are.
// A gateway without those functions refuses to load such a rule, and fails its evaluations.
func anyFunctions() parser.Parser {
	return parser.NewParser(parser.Options{EnableExperimentalFunctions: true})
}

// parseExpr also applies the limits on a query's shape.
func parseExpr(text string) (parser.Expr, error) {
	expr, err := split.Parse(anyFunctions(), text)
	if err != nil {
		return nil, err
	}
	if t := expr.Type(); t != parser.ValueTypeVector && t != parser.ValueTypeScalar {
		return nil, fmt.Errorf("its result is a %s, and must be an instant vector or a scalar", parser.DocumentedType(t))
	}
	return expr, nil
}

// checkFields refuses unknown fields and bad durations. The library's own errors for those have no line.
func checkFields(n *yaml.Node, what string, known ...string) (map[string]yaml.Node, error) {
	fields, err := fieldsOf(n, what)
	if err != nil {
		return nil, err
	}
	for _, name := range []string{"interval", "query_offset", "for", "keep_firing_for"} {
		if value, ok := fields[name]; ok {
			if err := value.Decode(new(model.Duration)); err != nil {
				return nil, fmt.Errorf("line %d: %s: %w", value.Line, name, err)
			}
		}
	}
	return fields, onlyKnown(fields, what, known...)
}

func fieldsOf(n *yaml.Node, what string) (fields map[string]yaml.Node, _ error) {
	if tag := n.ShortTag(); tag != "!!map" && tag != "!!null" {
		return nil, fmt.Errorf("line %d: %s must be a YAML mapping", n.Line, what)
	}
	if err := checkKeys(n); err != nil {
		return nil, err
	}
	err := n.Decode(&fields)
	return fields, err
}

func onlyKnown(fields map[string]yaml.Node, what string, known ...string) error {
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		if !slices.Contains(known, name) {
			return fmt.Errorf("line %d: %s has no field %.100q", fields[name].Line, what, name)
		}
	}
	return nil
}

func eachItem(list yaml.Node, what string, visit func(*yaml.Node) error) error {
	if list.Alias != nil {
		list = *list.Alias
	}
	if tag := list.ShortTag(); tag != "!!seq" && tag != "!!null" {
		return fmt.Errorf("line %d: %s must be a list", list.Line, what)
	}
	for _, item := range list.Content {
		if err := visit(item); err != nil {
			return err
		}
	}
	return nil
}
