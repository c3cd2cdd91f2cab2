package ruleset

// RegisterPrefix and a Namespace are the key of the register that has that namespace's groups.
const RegisterPrefix = "rules/"

// RegistersOf returns the prefix of the keys of a tenant's namespaces.
func RegistersOf(tenant string) string { return RegisterPrefix + Namespace{Tenant: tenant}.String() }
