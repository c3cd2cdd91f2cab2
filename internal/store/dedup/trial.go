package dedup

// trial switches on the rules that journal/pairs-last-rows.md compares. The zero value is the product's.
var trial trialRules

type trialRules struct {
	loneReach, loneInterval int64 // in place of Reach and of an hour
	unknownInterval         int64 // for streams that have no gap
	interval                int64 // the true one, as the target's up would tell it
	anyBeginning            bool  // near any replica's end of a kin is a handover
	nextShown               bool  // a series that is handed over lasts until a successor is shown after its own last value
}
