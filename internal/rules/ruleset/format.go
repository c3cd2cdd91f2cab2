package ruleset

import (
	"encoding/json"
	"strings"
	"unicode"

	"go.yaml.in/yaml/v3"
)

// Format returns the YAML of a GroupSpec, or of maps and lists of them. Reading it gives the same texts again.
func Format(v any) ([]byte, error) {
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
