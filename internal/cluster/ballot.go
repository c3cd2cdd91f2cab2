package cluster

// A Ballot names one controller's term as leader, and orders the maps that leaders wrote. Its high bits count the terms. Its low
// bits are random, and tell apart two terms that have the same count because they did not know of each other, as after
// controllers lose their disks. Package fence has the rules.
type Ballot uint64

const ballotTagBits = 20

// Count returns how many ballots there have been, with this one.
func (r Ballot) Count() uint32 { return uint32(r >> ballotTagBits) }

// Next returns a ballot that follows r.
func (r Ballot) Next(random uint64) Ballot {
	return Ballot(r.Count()+1)<<ballotTagBits | Ballot(random%(1<<ballotTagBits))
}

// Follows reports whether a member that has taken a map of the ballot old may take one of r.
func (r Ballot) Follows(old Ballot) bool { return r == old || r.Count() > old.Count() }
