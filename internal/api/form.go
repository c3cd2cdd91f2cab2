package api

import "net/http"

// operatorFormBytes holds the drop rules, blocked queries and promoted attributes that a restore gives one tenant.
const operatorFormBytes = 4 * maxFormBytes

// Upload marks a command's handler that reads and bounds its own body, such as a rule file. Any other command's body is a form.
type Upload struct{ http.Handler }

// readCommandForm parses a command's form, and counts it until the request ends. No part of it goes to a file.
func (s *Server) readCommandForm(w http.ResponseWriter, r *http.Request, serves audience) error {
	most := int64(maxFormBytes)
	if serves == wholeCluster {
		most = operatorFormBytes
	}
	p := readParamsUpTo(w, r, most)
	if p.err != nil {
		return p.err
	}
	return s.memory.holdForm(p, memoryWait)
}
