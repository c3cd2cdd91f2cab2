package cli

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// sheet prints lines and aligned rows. Whatever it is given stays text: a label value cannot steer the terminal.
type sheet struct{ *tabwriter.Writer }

func newSheet(w io.Writer) *sheet { return &sheet{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)} }

func (s *sheet) line(format string, args ...any) {
	fmt.Fprintln(s, printable(fmt.Sprintf(format, args...)))
}

func (s *sheet) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = printable(fmt.Sprint(cell))
	}
	fmt.Fprintln(s, strings.Join(texts, "\t"))
}

// section starts a new table after an empty line.
func (s *sheet) section(headings ...any) {
	s.line("")
	s.row(headings...)
}

// table is a section that is left out if it has no rows.
func (s *sheet) table(rows [][]any, headings ...any) {
	if len(rows) > 0 {
		s.section(headings...)
	}
	for _, cells := range rows {
		s.row(cells...)
	}
}

func printable(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, text)
}

func bytesText(n int64) string { return humanize.IBytes(uint64(max(n, 0))) }

func timeText(ms int64) string { return time.UnixMilli(ms).Format(time.DateTime) }
