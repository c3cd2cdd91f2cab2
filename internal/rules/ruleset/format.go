package ruleset

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// Format returns the YAML of a GroupSpec, or of maps and lists of them. Reading it gives the same texts again.
func Format(v any) ([]byte, error) {
	var f formatter
	switch v := v.(type) {
	case GroupSpec:
		f.addGroup(v, nil, func(g GroupSpec) any { return g })
	case map[string][]GroupSpec:
		for _, name := range slices.Sorted(maps.Keys(v)) {
			f.addNamespace(name, v[name])
		}
	}
	if f.text == nil {
		return formatWhole(v)
	}
	return f.text, f.err
}

// formatter formats a few rules at a time, since the library takes twenty times the memory of its output.
// To get the indentation of a later item, it formats that after a stand-in, and cuts the stand-in's text off.
type formatter struct {
	text []byte
	err  error
}

func (f *formatter) addNamespace(name string, groups []GroupSpec) {
	within := func(groups ...GroupSpec) any { return map[string][]GroupSpec{name: groups} }
	if len(groups) == 0 {
		f.add(within(), nil)
		return
	}
	f.addGroup(groups[0], nil, func(g GroupSpec) any { return within(g) })
	for _, g := range groups[1:] {
		f.addGroup(g, within(GroupSpec{}), func(g GroupSpec) any { return within(GroupSpec{}, g) })
	}
}

func (f *formatter) addGroup(g GroupSpec, standIn any, within func(GroupSpec) any) {
	const pieceRules = 100
	first := min(len(g.Rules), pieceRules)
	rest := g.Rules[first:]
	g.Rules = g.Rules[:first]
	f.add(within(g), standIn)
	for piece := range slices.Chunk(rest, pieceRules) {
		before := []RuleSpec{{}}
		f.add(within(GroupSpec{Rules: slices.Concat(before, piece)}), within(GroupSpec{Rules: before}))
	}
}

// add appends the text of v, less that of its beginning, which may be nil.
func (f *formatter) add(v, beginning any) {
	var cut []byte
	text, err := formatWhole(v)
	if err == nil && beginning != nil {
		cut, err = formatWhole(beginning)
	}
	if err != nil {
		f.err = err
		return
	}
	f.text = append(f.text, text[len(cut):]...)
}

func formatWhole(v any) ([]byte, error) {
	text, err := json.Marshal(v)
	if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(strings.NewReader(string(text)))
	decoder.UseNumber()
	return yaml.Marshal(nextNode(decoder))
}

// nextNode converts one value of valid JSON, and keeps the order of its members.
func nextNode(decoder *json.Decoder) *yaml.Node {
	token, _ := decoder.Token()
	switch t := token.(type) {
	case json.Delim:
		n := &yaml.Node{Kind: yaml.SequenceNode}
		if t == '{' {
			n.Kind = yaml.MappingNode
		}
		for decoder.More() {
			n.Content = append(n.Content, nextNode(decoder))
		}
		_, _ = decoder.Token() // the closing bracket
		return n
	case string:
		return &yaml.Node{Kind: yaml.ScalarNode, Tag: "!!str", Value: t, Style: styleOf(t)}
	case json.Number:
		return &yaml.Node{Kind: yaml.ScalarNode, Value: t.String()}
	}
	return &yaml.Node{Kind: yaml.SequenceNode} // a group with no rules
}

// styleOf quotes the texts that the library would change: it drops or misindents the leading white space of a block.
func styleOf(text string) yaml.Style {
	if text == "<<" || strings.TrimLeftFunc(text, unicode.IsSpace) != text {
		return yaml.DoubleQuotedStyle
	}
	return 0
}
