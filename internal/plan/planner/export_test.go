package planner

// Estimate lets the replay give every policy the sizes that the planner expects.
var Estimate = estimate
