package ruleset

// RegisterPrefix and a Namespace are the key of the register that has that namespace's groups.
const RegisterPrefix = "rules/"
