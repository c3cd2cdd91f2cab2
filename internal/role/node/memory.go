package node

// A node's series come first, since samples cannot be computed again. Summaries and queries share what the series leave.

// summaryBudget is two fifths of the memory until the shards hold a quarter of it, and never under a thirty-second. It moves in
// steps, so that the planner need not hear of each new series.
func summaryBudget(memory, held int64) int64 {
	percent := max(memory/100, 1)
	return max(min(65-held/percent, 40)*percent, memory/32)
}

// queryLimit is what one query may hold, which is an eighth of the memory until lasting, the series with their indexes, and
// the summaries take 67%. A wide query takes about a third more than it counts.
func queryLimit(memory, lasting, summaries int64) int64 {
	return min(max((memory/100*84-lasting-summaries)/4*3, memory/32), memory/8)
}
