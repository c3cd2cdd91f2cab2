package cluster

// Reign orders the terms of leadership that wrote maps. It is a count, and below that random bits, which tell apart two
// terms that did not know of each other. Package fence has the rules.
type Reign uint64

const reignTagBits = 20

// Count returns how many reigns there have been, with this one.
func (r Reign) Count() uint32 { return uint32(r >> reignTagBits) }

// Next returns a reign that follows r.
func (r Reign) Next(random uint64) Reign {
	return Reign(r.Count()+1)<<reignTagBits | Reign(random%(1<<reignTagBits))
}

// Follows reports whether a member that has taken a map of the reign old may take one of r.
func (r Reign) Follows(old Reign) bool { return r == old || r.Count() > old.Count() }
