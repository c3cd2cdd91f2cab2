package ruleset

import (
	"fmt"
	"strings"

	"go.yaml.in/yaml/v3"

	"harborline.example/tidemark/internal/fault"
)

// maxKeys bounds a mapping that is decoded, such as a rule's labels.
const maxKeys = 1000

// maxRules bounds a namespace. With YAML's aliases, a small file can have very many.
const maxRules = 100_000

// CheckSize refuses a namespace that has too many rules, or whose groups' labels are too large to be copied into each of their rules.
func CheckSize(groups []GroupSpec) error {
	copied, rules := 0, 0
	for _, g := range groups {
		rules += len(g.Rules)
		if rules > maxRules {
			return fault.Invalid("a namespace may have %d rules at most", maxRules)
		}
		for name, value := range g.Labels {
			copied += (len(name) + len(value)) * len(g.Rules)
		}
		if copied > MaxFileBytes {
			return fault.Invalid("group %.200q: the groups' labels, counted once for each rule, take more than %d MiB", g.Name, MaxFileBytes>>20)
		}
	}
	return nil
}

// ParseMemory estimates the bytes that parsing a file takes. The YAML library builds a node for each key and value before
// anything can count them, so this counts the punctuation that may begin one.
func ParseMemory(content []byte) int64 {
	const nodeBytes, copies = 200, 3
	nodes := 0
	for i, c := range content {
		endsWord := i+1 == len(content) || content[i+1] <= ' ' || content[i+1] > '~'
		switch {
		case strings.IndexByte(",[{", c) >= 0, c == '-' && endsWord:
			nodes++
		case c == ':' && endsWord, c == '?' && endsWord, c == ':' && i > 0 && content[i-1] == '"':
			nodes += 2
		}
	}
	return int64(nodes*nodeBytes + len(content)*copies)
}

// checkKeys refuses a mapping with repeated or too many keys. The library compares all pairs, and words an error for each equal one.
func checkKeys(n *yaml.Node) error {
	if n.Alias != nil {
		n = n.Alias
	}
	if n.Kind != yaml.MappingNode {
		return nil
	}
	lines := map[string]int{}
	for i := 0; i+1 < len(n.Content); i += 2 {
		key := n.Content[i]
		if line, repeated := lines[key.Value]; repeated {
			return fmt.Errorf("line %d: the key %.100q is already defined at line %d", key.Line, key.Value, line)
		}
		if len(lines) == maxKeys {
			return fmt.Errorf("line %d: a mapping may have %d keys at most", key.Line, maxKeys)
		}
		lines[key.Value] = key.Line
		decoded := key
		if key.Value == "<<" {
			decoded = n.Content[i+1]
		}
		if err := checkAllKeys(decoded); err != nil {
			return err
		}
	}
	return nil
}

// checkAllKeys is checkKeys for a node and all within it. fitsExpanded has bounded those.
func checkAllKeys(n *yaml.Node) error {
	if n.Alias != nil {
		n = n.Alias
	}
	if err := checkKeys(n); err != nil {
		return err
	}
	for i, child := range n.Content {
		checked := n.Kind == yaml.MappingNode && (i%2 == 0 || n.Content[i-1].Value == "<<")
		if checked {
			continue
		}
		if err := checkAllKeys(child); err != nil {
			return err
		}
	}
	return nil
}
