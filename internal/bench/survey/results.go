package survey

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
)

// Result is the outcome of one case on one system at one size.
type Result struct {
	System  string  `json:"system"`
	Case    string  `json:"case"`
	Large   bool    `json:"large"`
	Seconds float64 `json:"seconds"`
	// CPUSeconds and PeakRSS are of all the system's processes. Cases of a single request have neither.
	CPUSeconds float64 `json:"cpu_seconds,omitempty"`
	PeakRSS    uint64  `json:"peak_rss,omitempty"`
	// Failure is why the case has no valid time. Wrong is set if that is a wrong answer.
	Failure string `json:"failure,omitempty"`
	Wrong   bool   `json:"wrong,omitempty"`
}

// Results holds outcomes in the order of their measuring. A later one replaces an earlier one of its kind.
type Results []Result

// Read appends the results in a JSON file.
func (all *Results) Read(path string) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	var more Results
	if err := json.Unmarshal(data, &more); err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	*all = append(*all, more...)
	return nil
}

// Verdict returns an error for each wrong answer.
func (all Results) Verdict() error {
	var wrong []error
	for _, r := range all {
		if r.Wrong {
			wrong = append(wrong, fmt.Errorf("%s, %s: %s", r.System, r.Case, r.Failure))
		}
	}
	return errors.Join(wrong...)
}

// row is one figure of one case. A cell is NaN if the case failed, and 0 if it was not run.
type row struct {
	name  string
	cells map[string][2]float64 // by system: small and large
}

func (all Results) rows() (systems []string, rows []row) {
	for _, r := range all {
		if !slices.Contains(systems, r.System) {
			systems = append(systems, r.System)
		}
		for i, figure := range []float64{1000 * r.Seconds, 1000 * r.CPUSeconds, float64(r.PeakRSS) / 1e6} {
			name := r.Case + [...]string{", ms", ", CPU ms", ", MB"}[i]
			if i > 0 && figure == 0 {
				continue
			}
			at := slices.IndexFunc(rows, func(r row) bool { return r.name == name })
			if at < 0 {
				at, rows = len(rows), append(rows, row{name, map[string][2]float64{}})
			}
			if r.Failure != "" {
				figure = math.NaN()
			}
			cell := rows[at].cells[r.System]
			if r.Large {
				cell[1] = figure
			} else {
				cell[0] = figure
			}
			rows[at].cells[r.System] = cell
		}
	}
	return systems, rows
}

// Print writes a table. Its last columns give Tidemark's large figure over its small one, and over the best peer's.
func (all Results) Print(out io.Writer) {
	systems, rows := all.rows()
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "small, large\t%s\tgrowth\tto best peer\n", strings.Join(systems, "\t"))
	for _, r := range rows {
		var ours [2]float64
		best := math.Inf(1)
		fmt.Fprint(table, r.name)
		for _, system := range systems {
			cell := r.cells[system]
			fmt.Fprintf(table, "\t%s, %s", figure(cell[0]), figure(cell[1]))
			if strings.HasPrefix(system, "tidemark") {
				ours = cell
			} else if cell[1] > 0 {
				best = min(best, cell[1])
			}
		}
		fmt.Fprintf(table, "\t%s\t%s\n", ratio(ours[1], ours[0]), ratio(ours[1], best))
	}
	_ = table.Flush() // as with the lines above, nothing can be done about a closed terminal
}

func ratio(a, b float64) string {
	if a == 0 {
		return "-"
	}
	return figure(a / b)
}

func figure(x float64) string {
	switch {
	case math.IsNaN(x):
		return "failed"
	case x == 0 || math.IsInf(x, 0):
		return "-"
	case x < 1:
		return fmt.Sprintf("%.2f", x)
	case x < 10:
		return fmt.Sprintf("%.1f", x)
	}
	return fmt.Sprintf("%.0f", x)
}
