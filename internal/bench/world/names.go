package world

import (
	"fmt"
	"strings"
)

// Words from which names are composed.
const (
	domainWords    = "booking tracking customs billing routing berth manifest tariff fleet warehouse courier pallet quote claims yard crane reefer invoice dispatch identity"
	roleWords      = "api worker gateway sync indexer scheduler store notifier pricer planner ledger search exporter auditor cache"
	subsystemWords = "queue cache pool batch ledger index stream lease retry session journal upload webhook lock scan cursor"
	subjectWords   = "reads writes events jobs messages lookups commits polls flushes merges checks orders"
	dimensionWords = "kind operation outcome queue stage tier"
	valueWords     = "create read update delete list watch renew cancel confirm settle expire replay"
)

// word returns the i-th word of a list, wrapping around, and how many times it wrapped.
func word(list string, i int) (string, int) {
	words := strings.Fields(list)
	return words[i%len(words)], i / len(words)
}

func numbered(name, separator string, n int) string {
	if n == 0 {
		return name
	}
	return fmt.Sprint(name, separator, n+1)
}

func serviceName(i int) string {
	domain, i := word(domainWords, i)
	role, i := word(roleWords, i)
	return numbered(domain+"-"+role, "-", i)
}

// namespaceName puts about eight services in a namespace.
func namespaceName(service, services int) string {
	domain, i := word(domainWords, service%max(2, services/8))
	return numbered(domain, "-", i)
}

// tailName returns a different name for every rank.
func tailName(rank int) string {
	subsystem, i := word(subsystemWords, rank)
	subject, i := word(subjectWords, i)
	domain, i := word(domainWords, i)
	return numbered(domain, "", i) + "_" + subsystem + "_" + subject
}
