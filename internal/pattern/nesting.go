package pattern

import "strings"

const (
	// freeDepth is how deep groups may lie in each other and count as nothing.
	freeDepth = 16
	// rereadsPerStep is how many bytes the parser may go over again for one step. It only searches searchedPerReread in the time of one.
	rereadsPerStep, searchedPerReread = 64, 256
)

// nestingEffort returns the steps for the text that the parser goes over again: a group's parts at each group around it, and all
// that follows a [: which no :] ends.
func nestingEffort(expr string) int {
	if strings.Count(expr, "(") <= freeDepth && !strings.Contains(expr, "[:") {
		return 0
	}
	var depth, rereads int
	lastNameEnd := strings.LastIndex(expr, ":]")
	inClass := false
	for i := 0; i < len(expr); {
		rest, size := expr[i:], 1
		switch {
		case strings.HasPrefix(rest, `\Q`):
			quoted, _, _ := strings.Cut(rest, `\E`)
			size = len(quoted)
		case rest[0] == '\\':
			size = 2
		case inClass && strings.HasPrefix(rest, "[:"):
			if lastNameEnd < i+2 {
				rereads += len(rest) / searchedPerReread
			} else if expr[i-1] == '-' { // It may end a range or begin a name, so assume the worst of what follows.
				rereads += len(rest) * max(depth+strings.Count(rest, "(")-freeDepth, 0)
				return (rereads + strings.Count(expr[lastNameEnd:], "[:")*len(rest)/searchedPerReread) / rereadsPerStep
			} else {
				size = strings.Index(rest[2:], ":]") + len("[::]")
			}
		case inClass:
			inClass = rest[0] != ']'
		case rest[0] == '[':
			inClass = true
			size = len(rest) - len(strings.TrimPrefix(strings.TrimPrefix(rest[1:], "^"), "]"))
		case rest[0] == '(':
			depth++
		case rest[0] == ')':
			depth = max(depth-1, 0)
		}
		rereads += size * max(depth-freeDepth, 0)
		i += size
	}
	return rereads / rereadsPerStep
}
