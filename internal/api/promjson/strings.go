package promjson

// Prometheus escapes only what JSON requires in a label set. Elsewhere it also
// escapes what could end a script in a page, as encoding/json does.
func plainInLabel(c byte) bool { return c >= ' ' && c != '"' && c != '\\' }

func plainInPage(c byte) bool { return plainInLabel(c) && c < 0x80 && c != '<' && c != '>' && c != '&' }

func isPlain(s string, plain func(byte) bool) bool {
	for i := range len(s) {
		if !plain(s[i]) {
			return false
		}
	}
	return true
}

// appendString appends a label's name or value.
func appendString(b []byte, s string) []byte {
	b = append(b, '"')
	if isPlain(s, plainInLabel) {
		return append(append(b, s...), '"')
	}
	const hex = "0123456789abcdef"
	for _, c := range []byte(s) {
		switch {
		case plainInLabel(c):
			b = append(b, c)
		case c >= ' ':
			b = append(b, '\\', c)
		case c == '\n':
			b = append(b, `\n`...)
		case c == '\r':
			b = append(b, `\r`...)
		case c == '\t':
			b = append(b, `\t`...)
		default:
			b = append(b, '\\', 'u', '0', '0', hex[c>>4], hex[c&15])
		}
	}
	return append(b, '"')
}
