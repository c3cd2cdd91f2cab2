package eval

import (
	"errors"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"text/template"
	"text/template/parse"
	"time"
	"unicode"

	"github.com/prometheus/prometheus/promql"
)

// These keep the texts of a task in proportion to its alerts.
const (
	// baseTextBytes is what any expansion may add to its template and its series' labels.
	baseTextBytes = 1 << 10
	// A task's annotations share spareTextBytes more, of which one may take maxTextBytes.
	spareTextBytes, maxTextBytes = 8 << 20, 1 << 20
	// maxValueBytes bounds the values that pass through the functions of one expansion. A queried series counts as seriesBytes.
	maxValueBytes, seriesBytes = 32 << 20, 320
	// maxSteps bounds the turns of loops, the calls of templates and the pieces of text in one expansion.
	maxSteps = 1_000_000
	// maxDepth bounds loops and calls within each other. The library takes time in the square of that to report an error.
	maxDepth = 200
	// maxTemplateTime is how long all expansions of a task may take.
	maxTemplateTime = 2 * time.Minute
)

var (
	errTextTooLong    = errors.New("the text is too long, and is cut here")
	errValuesTooLarge = errors.New("its queries and functions take too much memory")
	errTooDeep        = errors.New("its loops and calls are nested too deeply")
	errTooManySteps   = errors.New("it takes too many steps")
)

// ownTextBytes returns how long a text may be, whatever the other alerts take.
func ownTextBytes(text string, sample promql.Sample) int {
	return baseTextBytes + 2*(len(text)+int(sample.Metric.ByteSize()))
}

// meter collects the text of one expansion, and ends the expansion at a limit.
type meter struct {
	text       []byte
	limit      int // of text
	steps      int
	depth      int
	valueBytes int
}

func (m *meter) Write(piece []byte) (int, error) {
	m.steps++
	if m.steps > maxSteps {
		return 0, errTooManySteps
	}
	n := min(len(piece), m.limit-len(m.text))
	m.text = append(m.text, piece[:n]...)
	if n < len(piece) {
		return n, errTextTooLong
	}
	return n, nil
}

// countSteps begins each block with an empty text, so that the meter also hears of a loop or a recursion that prints nothing.
// It also puts the two nodes of depthActions around each loop and call.
//
// A continue in a loop's else goes on with the loop around that one. skipped is how many loops one in this block would leave so.
func countSteps(block *parse.ListNode, enter, leave parse.Node, skipped int) {
	if block == nil {
		return
	}
	nodes := []parse.Node{&parse.TextNode{NodeType: parse.NodeText}}
	for _, node := range block.Nodes {
		var branch parse.BranchNode
		inBody, inElse := skipped, skipped
		switch n := node.(type) {
		case *parse.ContinueNode:
			nodes = append(nodes, slices.Repeat([]parse.Node{leave}, skipped)...)
		case *parse.IfNode:
			branch = n.BranchNode
		case *parse.RangeNode:
			branch = n.BranchNode
			inBody = 0
			inElse++
		case *parse.WithNode:
			branch = n.BranchNode
		}
		countSteps(branch.List, enter, leave, inBody)
		countSteps(branch.ElseList, enter, leave, inElse)
		if node.Type() == parse.NodeRange || node.Type() == parse.NodeTemplate {
			nodes = append(nodes, enter, node, leave)
		} else {
			nodes = append(nodes, node)
		}
	}
	block.Nodes = nodes
}

const depthActions = "{{_descend 1}}{{_descend -1}}"

// watch makes a parsed template report its steps and its depth.
func (m *meter) watch(t *template.Template) {
	functions := template.FuncMap{"_descend": m.descend}
	actions := template.Must(template.New(t.Name()).Funcs(functions).Parse(depthActions)).Root.Nodes
	for _, defined := range t.Funcs(functions).Templates() {
		countSteps(defined.Root, actions[0], actions[1], 0)
	}
}

func (m *meter) descend(levels int) (string, error) {
	m.depth += levels
	if m.depth > maxDepth {
		return "", errTooDeep
	}
	return "", nil
}

// charge panics at the limit. The template library turns a function's panic into its error.
func (m *meter) charge(bytes int) {
	m.valueBytes += bytes
	if m.valueBytes > maxValueBytes {
		panic(errValuesTooLarge)
	}
}

// wrap returns the functions that a text mentions, each of which charges for its arguments before it runs.
func (m *meter) wrap(functions template.FuncMap, text string) template.FuncMap {
	maps.Copy(functions, template.FuncMap{ // the library's own that make text
		"print": fmt.Sprint, "printf": fmt.Sprintf, "println": fmt.Sprintln,
		"html": template.HTMLEscaper, "js": template.JSEscaper, "urlquery": template.URLQueryEscaper,
	})
	wrapped := template.FuncMap{}
	for name, function := range functions {
		if !strings.Contains(text, name) {
			continue
		}
		f := reflect.ValueOf(function)
		wrapped[name] = reflect.MakeFunc(f.Type(), func(args []reflect.Value) []reflect.Value {
			m.chargeCall(name, args)
			if f.Type().IsVariadic() {
				return f.CallSlice(args)
			}
			return f.Call(args)
		}).Interface()
	}
	return wrapped
}

// chargeCall also charges for the results of the two functions that can multiply their arguments.
func (m *meter) chargeCall(name string, args []reflect.Value) {
	before := m.valueBytes
	for _, arg := range args {
		m.chargeValue(arg.Interface())
	}
	switch name {
	case "printf":
		format := args[0].String()
		operands := m.valueBytes - before - len(format)
		m.charge(strings.Count(format, "[")*operands + paddingOf(format, widestAmong(args[1]))*mostPadded(args[1]))
	case "reReplaceAll":
		m.charge(args[1].Len() * (args[2].Len() + 1))
	}
}

func (m *meter) chargeValue(value any) {
	const wordBytes = 16
	m.charge(wordBytes)
	switch v := value.(type) {
	case []any:
		for _, item := range v {
			m.chargeValue(item)
		}
	case map[string]any:
		for _, item := range v {
			m.chargeValue(item)
		}
	case map[string]string:
		for name, item := range v {
			m.charge(len(name) + len(item))
		}
	default:
		if text := reflect.ValueOf(value); text.Kind() == reflect.String {
			m.charge(text.Len())
		}
	}
}

// mostPadded returns the most pieces that any of some operands has. fmt pads each piece of a list, a map or a struct.
func mostPadded(operands reflect.Value) int {
	most := 1
	for i := range operands.Len() {
		most = max(most, piecesOf(operands.Index(i)))
	}
	return most
}

func piecesOf(v reflect.Value) (pieces int) {
	switch v.Kind() {
	case reflect.Interface, reflect.Pointer:
		return piecesOf(v.Elem())
	case reflect.Slice, reflect.Map:
		for _, item := range v.Seq2() {
			pieces += 1 + piecesOf(item)
		}
	case reflect.Struct:
		for i := range v.NumField() {
			pieces += piecesOf(v.Field(i))
		}
	default:
		return 1
	}
	return pieces
}

// widestAmong returns the largest width that a "*" can take from some operands.
func widestAmong(operands reflect.Value) (widest int) {
	const most = 1_000_000 // that fmt takes
	for i := range operands.Len() {
		switch v := operands.Index(i).Elem(); {
		case v.CanInt():
			widest = max(widest, int(min(max(v.Int(), -v.Int()), most)))
		case v.CanUint():
			widest = max(widest, int(min(v.Uint(), most)))
		}
	}
	return widest
}

// paddingOf returns the most bytes that the widths and precisions of a format can add.
func paddingOf(format string, widest int) (bytes int) {
	for rest := format; strings.Contains(rest, "%"); {
		_, verb, _ := strings.Cut(rest, "%")
		flags := verb[:len(verb)-len(strings.TrimLeft(verb, "+-# .*[]0123456789"))]
		rest = strings.TrimPrefix(verb[len(flags):], "%") // What follows "%%" is text.
		bytes += strings.Count(flags, "*") * widest
		for number := range strings.FieldsFuncSeq(flags, func(r rune) bool { return !unicode.IsDigit(r) }) {
			n, _ := strconv.Atoi(number) // Out of range, it is the largest int.
			bytes += min(n, maxValueBytes)
		}
	}
	return bytes
}
