package report

import "fmt"

// Rules is what the system itself counted of its loaded rules in the timed part.
type Rules struct {
	Loaded int `json:"loaded"`
	Due    int `json:"due"` // evaluations, by the clock
	Done   int `json:"done"`
	Failed int `json:"failed"` // attempts, also those that were repeated
	Missed int `json:"missed"`
	// Within counts the evaluations by the most seconds from their time until they were stored. Only Tidemark has it.
	Within map[string]int `json:"within_seconds,omitempty"`
}

func (r *Rules) String() string {
	text := fmt.Sprintf("%d rules: %d of about %d evaluations done, %d failed, %d missed", r.Loaded, r.Done, r.Due, r.Failed, r.Missed)
	for _, bound := range RuleBounds() {
		if n, ok := r.Within[bound]; ok {
			text += fmt.Sprintf(", %.2f%% within %s s", 100*float64(n)/float64(max(r.Done, 1)), bound)
		}
	}
	return text
}

// RuleBounds returns the keys of Rules.Within.
func RuleBounds() []string { return []string{"0.25", "1", "30"} }
