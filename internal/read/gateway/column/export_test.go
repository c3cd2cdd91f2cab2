package column

// EvalWithin is Eval with another limit on the cells of a window.
var EvalWithin = eval
