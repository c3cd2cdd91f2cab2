package otlp

import "harborline.example/tidemark/internal/fault"

// OpenTelemetry's decoder recurses as deeply as attribute values nest, and builds
// a large struct from as little as two bytes. Unchecked, one body could overflow
// the stack, which ends the process, or take gigabytes.
const (
	maxDepth    = 100
	maxMessages = 4 << 20
	// messageBytes is about what one decoded message occupies.
	messageBytes = 128
)

// survey bounds from above how many messages a body holds and how deeply they nest.
type survey struct{ messages, depth int }

func (s *survey) enter(depth int) { s.messages, s.depth = s.messages+1, max(s.depth, depth) }

func (s *survey) err() error {
	switch {
	case s.depth > maxDepth:
		return fault.Limit("the body nests more than %d levels deep", maxDepth)
	case s.messages > maxMessages:
		return fault.Limit("the body has more than %d items: send smaller batches", maxMessages)
	}
	return nil
}

// proto knows no schema, so it takes every length-delimited field for a message as
// far as it parses. It accepts more than any decoder does, so that nothing which
// one would reach is hidden from it.
func (s *survey) proto(data []byte, depth int) {
	s.enter(depth)
	for len(data) > 0 && s.depth <= maxDepth {
		var tag, size uint64
		tag, data = looseVarint(data)
		switch tag & 7 {
		case 0:
			_, data = looseVarint(data)
		case 1:
			size = 8
		case 5:
			size = 4
		case 2:
			size, data = looseVarint(data)
			if size <= uint64(len(data)) {
				s.proto(data[:size], depth+1)
			}
		}
		data = data[min(size, uint64(len(data))):]
	}
}

func looseVarint(data []byte) (v uint64, rest []byte) {
	for i, c := range data {
		v |= uint64(c&0x7f) << (7 * i)
		if c < 0x80 {
			return v, data[i+1:]
		}
	}
	return v, nil
}

func (s *survey) json(data []byte) {
	depth, quoted := 0, false
	for i := 0; i < len(data); i++ {
		switch c := data[i]; {
		case c == '"':
			quoted = !quoted
		case quoted && c == '\\':
			i++
		case quoted:
		case c == '{' || c == '[':
			depth++
			s.enter(depth)
		case c == '}' || c == ']':
			depth--
		}
	}
}
