package leader

// sequence follows a process's numbered reports, of which each builds on those before it, back to a full one.
type sequence struct {
	last     uint64
	unbroken bool // a full report has arrived, and every one since
}

// accept notes a report, and returns false for a repeat.
func (s *sequence) accept(number uint64, full bool) bool {
	if s.last != 0 && number <= s.last {
		return false
	}
	s.unbroken = full || (s.unbroken && number == s.last+1)
	s.last = number
	return true
}
