package store

// ChoosingWork returns what the entries so far have spent on choosing among replicas.
func (sh *Shard) ChoosingWork() int { return sh.replicas.Work() }

// LeavesChoiceToReads reports whether some live series has a turn that is not known.
func (sh *Shard) LeavesChoiceToReads() bool { return sh.replicas.LeavesChoiceToReads() }
